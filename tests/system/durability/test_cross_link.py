"""A cross-link refills disks, and nothing else depends on it."""

import json
import shutil

import pytest
from running import Running, eventually
from runs import json_lines, summary_of
from sketches import crash, fault, write_scenario
from stored import gather, spread

COMPUTERS = "fc-a", "fc-b", "fc-c"


@pytest.fixture
def linked(root, tmp_path):
    """linked(RATE, LINE...) gives six-nodes with a link, and with those further lines in [hardware]."""

    def write(mbit_s=100, *lines, source="vehicles/six-nodes.toml"):
        text, keys = (root / source).read_text(), "\n".join([f"cross_link_mbit_s = {mbit_s}", *lines])
        text += "" if "[hardware]" in text else "\n[hardware]\n"
        (tmp_path / "linked.toml").write_text(text.replace("[hardware]", f"[hardware]\n{keys}"))
        return tmp_path / "linked.toml"

    return write


def swap(node, at_ms, disk="empty"):
    return crash(node, at_ms, restart_after_ms=10, disk=disk)


def on_link(kind, at_ms, **more):
    return fault(kind, at_ms, bus="link", **more)


def refill_ms(summary, disks=1):
    assert (summary["refills"]["replaced"], summary["refills"]["whole"]) == (disks, disks)
    return summary["refills"]["slowest_us"] / 1000


def test_the_example_loses_nothing_on_real_processes_and_has_the_same_history_in_one(kestrel, root, tmp_path):
    files = root / "examples/cross_link/vehicle.toml", root / "examples/cross_link/swaps.toml"
    for name, options in (
        ("apart", []),
        ("together", ["--in-process"]),
        ("eager", ["--in-process", "--eager"]),
    ):
        kestrel("run", *files, *options, "--out", tmp_path / name)
        kestrel("diff", tmp_path / "apart", tmp_path / name)
    summary = summary_of(tmp_path / "apart")
    assert refill_ms(summary, 3) < 60
    assert (summary["passed_limit"], summary["refused_from_correct"], summary["late"]) == (None, 0, 0)
    assert summary["promises"]["durability"]["verdict"] == "held"


def test_computers_on_other_machines_have_the_same_history(kestrel, binary, linked, tmp_path):
    swapped = "--inject", '{kind="crash", node="fc-b", at_ms=60, restart_after_ms=5, disk="empty"}'
    spread(binary, linked(), tmp_path, *swapped)
    gather(tmp_path)
    kestrel("run", linked(), "--duration", 0.1, *swapped, "--in-process", "--out", tmp_path / "here")
    kestrel("diff", tmp_path / "run", tmp_path / "here")
    assert refill_ms(summary_of(tmp_path / "run")) < 30


def test_a_link_with_nothing_to_copy_changes_no_history(kestrel, six, linked, tmp_path):
    others = crash("imu", 200, restart_after_ms=50), fault("noise", 0, bus="a", frame_error_rate=0.01)
    troubles = on_link("noise", 0, frame_error_rate=0.5), on_link("split", 300, side=["fc-a"], for_ms=100)
    histories = []
    for vehicle, faults in (six, others), (linked(), others + troubles):
        kestrel(
            "run", vehicle, write_scenario(tmp_path, 1, *faults), "--in-process", "--out", tmp_path / "run"
        )
        histories.append(json_lines(kestrel("history", tmp_path / "run").stdout))
    assert [line["kind"] for line in histories[1] if line.get("bus") == "link"] == ["noise", "split"]
    assert histories[0] == [line for line in histories[1] if line.get("bus") != "link"]
    assert summary_of(tmp_path / "run")["share_judged"] > 0.99


# The log of 2 s has 100 kB. That takes 80 ms at 10 Mbit/s, and about 5 s on the buses.
@pytest.mark.parametrize(
    "trouble",
    [
        on_link("bus_down", 2060),
        on_link("link_down", 2060, node="fc-a"),
        on_link("split", 2060, side=["fc-a"]),
    ],
    ids=lambda trouble: trouble["kind"],
)
def test_the_buses_finish_a_refill_from_where_a_cut_link_left_it(simulate, six, linked, tmp_path, trouble):
    alone = refill_ms(simulate(six, write_scenario(tmp_path, 8, swap("fc-a", 2000))))
    summary = simulate(linked(10), write_scenario(tmp_path, 6, swap("fc-a", 2000), trouble))
    assert 0.2 * alone < refill_ms(summary) < 0.6 * alone


@pytest.mark.parametrize(
    "trouble, most_ms",
    [
        (on_link("noise", 0, frame_error_rate=0.3, last_bit_share=0.5), 200),
        (on_link("link_down", 0, node="fc-b"), 50),
        (on_link("bus_down", 2012, for_ms=100), 200),
        (crash("fc-b", 2013, restart_after_ms=2), 100),
        (fault("pause", 2013, node="fc-a", for_ms=30), 100),
        (fault("bus_down", 1999, bus="both", for_ms=300), 350),
        (fault("sync_fail", 2012, node="fc-a", for_ms=50), 120),
        (fault("power_cycle", 2013, for_ms=5), 120),
    ],
    ids=["losses", "one holder", "a break", "the holder reboots", "a pause", "no bus", "syncs fail", "power"],
)
def test_a_refill_outlasts(simulate, linked, tmp_path, trouble, most_ms):
    assert refill_ms(simulate(linked(), write_scenario(tmp_path, 2.6, swap("fc-a", 2000), trouble))) < most_ms


def test_a_link_that_loses_nearly_everything_does_not_hold_the_buses_back(simulate, six, linked, tmp_path):
    alone = refill_ms(simulate(six, write_scenario(tmp_path, 3, swap("fc-a", 500))))
    noise = on_link("noise", 0, frame_error_rate=0.97)
    assert refill_ms(simulate(linked(), write_scenario(tmp_path, 3, swap("fc-a", 500), noise))) < 1.1 * alone


@pytest.mark.parametrize(
    "source, mbit_s",
    [
        ("vehicles/six-nodes.toml", 1.8),
        ("vehicles/lander.toml", 100),
        ("examples/flatsat/vehicle.toml", 1000),
    ],
)
def test_a_refill_keeps_the_promised_pace_of_the_link(simulate, linked, tmp_path, source, mbit_s):
    summary = simulate(linked(mbit_s, source=source), write_scenario(tmp_path, 5, swap("leader", 3000)))
    assert refill_ms(summary) < (1500 if mbit_s < 2 else 400)


@pytest.mark.parametrize("mbit_s", [0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 100])
def test_the_disks_are_counted_at_once_whichever_medium_ends_the_refill(kestrel, linked, tmp_path, mbit_s):
    """A slow link shares the work with the buses. Otherwise the next lists would come 4 s after the last."""
    scenario = write_scenario(tmp_path, 2, swap("fc-a", 500))
    traced = kestrel("run", linked(mbit_s), scenario, "--in-process", "--trace", "--out", tmp_path / "run")
    whole_us = 1000 * (500 + refill_ms(summary_of(tmp_path / "run")))
    lines = (line.split() for line in (traced.stdout + traced.stderr).splitlines())
    lists_us = [float(words[0]) for words in lines if words[4:5] in (["reply"], ["pressing_reply"])]
    assert any(whole_us - 15_000 < at < whole_us + 400_000 for at in lists_us)


def test_one_batch_serves_two_new_disks(simulate, linked, tmp_path):
    vehicle, carried = linked(source="vehicles/kestrel-9.toml"), []
    for swaps in [swap("fc-b", 4000)], [swap("fc-b", 4000), swap("dh-a", 4000.3)]:
        carried.append(
            simulate(vehicle, write_scenario(tmp_path, 4.1, *swaps))["counters"]["cross_link_bytes"]
        )
    assert 180_000 < carried[0] < carried[1] < 1.25 * carried[0]


def test_a_log_of_many_eras_is_copied_with_its_closed_holes(kestrel, simulate, linked, tmp_path):
    cycles = [fault("power_cycle", 100 * turn, for_ms=5) for turn in range(1, 31)]
    swaps = [swap(node, 3500 + 100 * turn) for turn, node in enumerate(COMPUTERS)]
    assert refill_ms(simulate(linked(), write_scenario(tmp_path, 4, *cycles, *swaps)), 3) < 60


def test_a_log_with_more_holes_than_a_map_can_show_is_copied(simulate, linked, tmp_path):
    """No hole is closed while a computer is missing."""
    missing = fault("link_down", 0, node="dh-b", bus="both"), on_link("link_down", 0, node="dh-b")
    cycles = [fault("power_cycle", 120 * turn, for_ms=5) for turn in range(1, 31)]
    scenario = write_scenario(tmp_path, 4.3, *missing, *cycles, swap("fc-b", 4000))
    assert refill_ms(simulate(linked(source="vehicles/kestrel-9.toml"), scenario)) < 150


def test_old_and_damaged_disks_are_mended(kestrel, simulate, linked, tmp_path):
    damage = [fault("disk_corrupt", 2200, node="fc-b")] * 5
    simulate(linked(), write_scenario(tmp_path, 3.5, swap("fc-a", 2000, "old"), *damage))
    whole = kestrel("log", tmp_path / "run").stdout
    for disk in "node-00", "node-01":
        shutil.copytree(tmp_path / "run", tmp_path / disk)
        for other in (tmp_path / disk / "disks").iterdir():
            for segment in [] if other.name == disk else other.glob("*.klog"):
                segment.unlink()
        assert kestrel("log", tmp_path / disk).stdout == whole


def test_a_computer_that_is_off_the_buses_keeps_its_disk_up_to_date(simulate, linked, tmp_path):
    """On the buses, what it has missed would be scarce once the other disk has gone, and data would yield."""
    faults = fault("link_down", 200, node="fc-c", bus="both", for_ms=1000), swap("fc-a", 1230)
    summary = simulate(linked(), write_scenario(tmp_path, 1.6, *faults))
    assert refill_ms(summary) < 50 and summary["refills"]["scarce_us"] == 0


def test_a_computer_with_another_plan_is_not_heard(simulate, linked, tmp_path):
    faults = fault("wrong_plan", 500, node="fc-a"), swap("fc-a", 1000)
    summary = simulate(linked(), write_scenario(tmp_path, 1.5, *faults))
    assert (summary["refills"]["replaced"], summary["refills"]["whole"]) == (1, 0)
    assert sum(one.stat().st_size for one in (tmp_path / "run/disks/node-00").glob("*.klog")) < 1000


def test_a_retention_limit_is_taken_over_and_a_resume_goes_on(kestrel, linked, tmp_path):
    vehicle = linked(100, "disk_retention_s = 0.3")
    for options in [], ["--resume"]:
        scenario = write_scenario(
            tmp_path, 2, *(swap(node, 1500 + 100 * turn) for turn, node in enumerate(COMPUTERS))
        )
        kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", *options)
    assert refill_ms(summary_of(tmp_path / "run"), 6) < 60


def test_a_resume_may_add_or_remove_the_link_and_each_part_is_judged_by_its_own(
    kestrel, six, linked, tmp_path
):
    run = tmp_path / "run"
    parts = (
        (six, 3, [swap("fc-a", 700)]),
        (linked(), 0.3, [swap("fc-b", 100), on_link("noise", 0, frame_error_rate=0.01)]),
        (six, 0.1, []),
    )
    for whole, (vehicle, seconds, faults) in zip((1, 2, 2), parts):
        scenario = write_scenario(tmp_path, seconds, *faults)
        kestrel("run", vehicle, scenario, "--in-process", "--out", run, *["--resume"] * run.exists())
        judged = json.loads(kestrel("check", run, "--json").stdout)["refills"]
        assert judged["whole"] == whole and judged["slowest_us"] > 1_500_000
    kestrel("replay", run, "--in-process", "--out", tmp_path / "again")
    kestrel("diff", run, tmp_path / "again")


def test_status_shows_the_link_and_its_faults(kestrel, binary, linked, tmp_path):
    arguments = "run", linked(), "--duration", 3600, "--out", tmp_path / "run"
    with Running(binary, arguments, tmp_path / "run", tmp_path / "log") as run:
        assert run.wait_for_view(6)["cross_link"]["state"] == "working"
        kestrel("inject", tmp_path / "run", "split", "bus=link", "side=fc-a")
        status = run.status()
        assert "cross-link split" in status["troubles"] and status["faults"][0]["bus"] == "link"
        assert status["bus_state"] == {"a": "working", "b": "working"}
        assert "100 Mbit/s (split)" in kestrel("status", tmp_path / "run").stdout
        kestrel("inject", tmp_path / "run", "repair", "bus=link")
        kestrel("inject", tmp_path / "run", "crash", "node=fc-a", "disk=empty", "restart_after_ms=5")
        eventually(
            lambda: (now := run.status())["nodes"][0]["life"] == 2 and not now["troubles"], "a whole disk"
        )
        run.interrupt()


def test_analyze_gives_both_times_of_a_refill(kestrel, six, linked):
    def disk(vehicle):
        return json.loads(kestrel("analyze", vehicle, "--proof", "--json").stdout)["disk"]

    alone, quick, slow = disk(six), disk(linked()), disk(linked(1))
    assert 600 < quick["refill_s"] < 800 and quick["refill_on_buses_s"] == alone["refill_s"]
    assert slow["refill_s"] == alone["refill_s"] and 1.7 < slow["cross_link"]["least_mbit_s"] < 1.8
    assert "cross-link of 100 Mbit/s" in kestrel("analyze", linked(), "--proof").stdout


def test_a_campaign_adds_faults_of_the_link_to_the_others(kestrel, six, linked, tmp_path):
    drawn = []
    for name, vehicle in ("alone", six), ("linked", linked()):
        kestrel("campaign", vehicle, "--seeds", 12, "--duration", 0.3, "--out", tmp_path / name)
        drawn.append(summary_of(tmp_path / name)["faults"])
    assert (
        {kind: count for kind, count in drawn[1].items() if "cross_link" not in kind} == drawn[0] != drawn[1]
    )


@pytest.mark.parametrize(
    "wrong, words",
    [
        (on_link("burst", 0, frames=2), "only bus_down, link_down, split and noise"),
        (on_link("link_down", 0, node="imu"), "is not a computer"),
        (on_link("split", 0, side=["imu"]), "some of them and not all"),
        (on_link("split", 0, side=list(COMPUTERS)), "some of them and not all"),
    ],
)
def test_a_fault_that_cannot_strike_the_link_is_refused(kestrel, six, linked, tmp_path, wrong, words):
    arguments = write_scenario(tmp_path, 1, wrong), "--out", tmp_path / "run"
    assert words in kestrel("run", linked(), *arguments, status=2).stderr
    assert "has no cross-link" in kestrel("run", six, *arguments, status=2).stderr
