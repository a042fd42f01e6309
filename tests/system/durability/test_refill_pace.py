"""Whatever else takes the channel, disks that are replaced as slowly as Durability asks lose nothing."""

import json
import re
import sys

import pytest
from inputs import NINE_WITH_LIFE_SIGNS, files_of
from known import HELD_UP, known_breach
from runs import json_lines, summary_of


COMPUTERS = ["fc-a", "fc-b", "fc-c", "dh-a", "dh-b"]


def swaps(*times_ms, away_ms=20, order=COMPUTERS):
    return [
        {"kind": "crash", "node": node, "at_ms": at_ms, "restart_after_ms": away_ms, "disk": "empty"}
        for node, at_ms in zip(order, times_ms)
    ]


def write_scenario(file, duration_s, faults):
    tables = ("[[fault]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in one.items()) for one in faults)
    file.write_text(f"duration_s = {duration_s}\nseed = 1\n" + "".join(tables))
    return file


@pytest.fixture
def fly(simulate, tmp_path):
    """fly(VEHICLE, FAULTS) gives the summary of a run that ends just after the last of them begins."""

    def run(vehicle, faults):
        duration_s = max(fault["at_ms"] for fault in faults) / 1000 + 0.2
        return simulate(vehicle, write_scenario(tmp_path / "faults.toml", duration_s, faults), judged=False)

    return run


@pytest.fixture
def nine():
    """The times in this file are at the limit of its spare capacity."""
    return NINE_WITH_LIFE_SIGNS


def losses(summary):
    durability = summary["promises"]["durability"]
    assert durability["verdict"] != "not judged"
    assert summary["passed_limit"] or not durability["first"], durability  # no mark excuses that
    return [breach["what"] for breach in durability["first"]]


def flapping(node, every_ms):
    return [{"kind": "link_down", "node": node, "at_ms": 570, "for_ms": 1, "every_ms": every_ms}]


def spaced(last_ms):
    return swaps(*(500 + (last_ms - 500) * turn // 4 for turn in range(5)))


def bunched(last_ms, order=COMPUTERS):
    return swaps(500, last_ms - 170, last_ms - 170, last_ms, last_ms, order=order)


# Kestrel-9's spare capacity copies its first 520 ms of log by 2.75 s, and by 3.1 s beside a node's rejoins.
PLANS = {
    "in turn": spaced(2750),
    "at the last moment": bunched(2750),
    "in turn, as a sensor flaps": spaced(3100) + flapping("sun-1", 50),
    "at the last moment, as a sensor flaps": bunched(3100) + flapping("sun-1", 50),
    "slowly, as a computer flaps": spaced(6500) + flapping("dh-b", 100),
    "at the last moment, as a computer flaps": bunched(3100) + flapping("dh-b", 100),
    "at the last moment, as the first computer flaps": bunched(3100, COMPUTERS[::-1]) + flapping("fc-a", 100),
    "slowly, while a disk is full": [
        *spaced(6500),
        {"kind": "disk_full", "node": "dh-b", "at_ms": 750, "for_ms": 5750},
    ],
}


MARKS = {
    "at the last moment, as a sensor flaps": pytest.mark.known_failure(
        "a flapping node's snapshots cost the refill about 250 messages, past the limit",
        "durability/lost",
        "membership/correct-removed",
    ),
}


@pytest.mark.parametrize("plan", [pytest.param(one, marks=MARKS.get(one, ())) for one in PLANS])
def test_every_disk_is_replaced_at_no_cost_but_to_the_slowest_class(fly, nine, plan):
    """Or to any other that is not protected, while messages are scarce."""
    summary = fly(nine, PLANS[plan])
    times = summary["max_latency_within_bound_us"]
    assert {name for name, us in times.items() if us > summary["latency_us"][name]["deadline"]} <= {"bulk"}
    lost = losses(summary)
    assert all(int(more) < 250 for what in lost for more in re.findall(r"at (\d+) more", what))
    assert lost == [] or "sensor" in plan
    with known_breach():
        assert lost == []
        assert "rejoin-time" not in {breach["check"] for breach in summary["promises"]["recovery"]["first"]}


@pytest.mark.parametrize("plan", [spaced, bunched])
def test_a_refill_uses_the_time_that_musters_free(fly, root, plan):
    """They leave 21% of the bus spare, against 15%, which copies those 520 ms by 2.13 s."""
    assert losses(fly(root / "vehicles/kestrel-9.toml", plan(2130))) == []


@pytest.mark.parametrize("node, every_ms", [("sun-1", 50), ("dh-b", 100), ("fc-a", 100)])
def test_four_disks_go_as_soon_as_a_refill_beside_a_flapping_node_could_have_ended(fly, nine, node, every_ms):
    """The last two go half a second later, which is still far past the limit of f at once."""
    order = COMPUTERS[:: -1 if node == "fc-a" else 1]
    assert losses(fly(nine, swaps(500, 3100, 3100, 3600, 3600, order=order) + flapping(node, every_ms))) == []


def test_the_last_copies_are_on_a_computer_that_flaps(fly, nine):
    assert losses(fly(nine, spaced(3100) + flapping("dh-b", 100))) == []


def test_four_disks_go_at_the_last_moment_of_a_short_refill(fly, root):
    """The spare capacity copies the first 220 ms of log by 1.595 s."""
    order = [f"computer-{number}" for number in range(1, 6)]
    faults = swaps(200, 1433, 1433, 1603, 1603, order=order)
    assert losses(fly(root / "vehicles/hot-senders.toml", faults)) == []


@pytest.fixture
def drawn_losses(simulate):
    """drawn_losses(NAME): of a vehicle and swaps that were drawn just inside Durability's limit."""
    return lambda name, *options: losses(simulate(*files_of(f"swaps-{name}"), *options, judged=False))


@pytest.mark.parametrize("name", ["slow-bus", "three-computers", "nine-computers"])
def test_swaps_follow_each_other_quickly_on_a_slow_bus(drawn_losses, name):
    assert drawn_losses(name) == []


@pytest.mark.parametrize("seed", range(1, 9))
def test_nine_computers_outlive_their_swaps_at_other_seeds(drawn_losses, seed):
    assert drawn_losses("nine-computers", "--seed", seed) == []


def test_a_swap_in_a_refill_that_a_power_cycle_broke_off_pays_for_no_page_twice(drawn_losses):
    assert drawn_losses("listed-twice") == []


@pytest.mark.parametrize("name", ["one-holder-left", "three-holders-left"])
def test_one_swap_after_a_restart_costs_no_deadline(simulate, name):
    simulate(*files_of(f"swaps-{name}"))


@pytest.mark.parametrize("name", ["old-disk-flaps", "last-holder-flaps"])
def test_one_of_three_computers_flaps_while_the_other_disks_go(drawn_losses, name):
    assert drawn_losses(name) == []


@pytest.mark.parametrize(
    "name",
    ["no-patient-data", "power-cycle", "new-disk-flaps", "short-log"],
)
def test_every_disk_goes_within_one_refill_on_a_vehicle_without_patient_data(drawn_losses, name):
    with known_breach():
        assert drawn_losses(name) == []


def test_what_two_computers_miss_during_a_refill_goes_first(fly, nine):
    """Those entries have three copies, one on the new disk, and all older ones have four."""
    away = [{"kind": "pause", "node": node, "at_ms": 1100, "for_ms": 50} for node in ("dh-a", "fc-b")]
    faults = swaps(1000, 1800, 1800, 2200, order=["fc-a", "dh-b", "fc-c", "fc-a"])
    assert losses(fly(nine, faults + away)) == []


@pytest.mark.parametrize(
    "name", ["flickering-buses", "rebooting-computer", "slow-software", "new-disk-keeps-losing-its-links"]
)
def test_a_refill_gets_on_although_its_pages_keep_being_broken_off(drawn_losses, name):
    assert drawn_losses(name) == []


def test_a_new_disk_that_flaps_beside_f_full_ones_is_refilled(fly, root):
    full = [{"kind": "disk_full", "node": f"computer-{number}", "at_ms": 10} for number in (2, 3)]
    order = [f"computer-{number}" for number in (5, 1, 4)]
    flaps = {"kind": "link_down", "node": order[0], "at_ms": 623, "for_ms": 1, "every_ms": 100}
    faults = [*full, *swaps(473, 4322, 4322, away_ms=100, order=order), flaps]
    assert losses(fly(root / "vehicles/nodes-64.toml", faults)) == []


def test_disks_that_were_refilled_without_a_group_found_a_later_era(simulate, six, tmp_path):
    """No disk has recorded an era by then, but two hold the first one's entries."""
    faults = [
        {"kind": "crash", "node": "fc-c", "at_ms": 200},
        *swaps(300, 1300),
        {"kind": "power_cycle", "at_ms": 2300, "for_ms": 20, "nodes": ["fc-c"], "disk": "empty"},
    ]
    simulate(six, write_scenario(tmp_path / "faults.toml", 2.6, faults))


def test_a_page_outlives_a_power_cut_13_ms_later(drawn_losses):
    assert drawn_losses("unsynced-page") == []


def test_a_holder_takes_over_on_a_bus_that_is_never_idle(simulate):
    assert losses(simulate(*files_of("swaps-silent-asker"), judged=False)) == []


@pytest.mark.parametrize("seed", [1, 2, 4, 5, 6])
def test_the_last_holder_is_paused_between_two_swaps(drawn_losses, seed):
    assert drawn_losses("paused-holder", "--seed", seed) == []


def parts_of(kestrel, tmp_path, *arguments):
    """The time in ms and the sender of each frame of a refill."""
    run = kestrel("run", *arguments, "--in-process", "--trace", "--out", tmp_path / "run", status=None)
    lines = [line.split() for line in run.stdout.splitlines()]
    return [(float(line[0]) / 1000, line[5]) for line in lines if line[2:5:2] == ["a", "refill"]]


def test_scarce_entries_have_a_new_sender_within_16_ms(kestrel, tmp_path):
    """The sender c2 dies at 429 ms. Its disk comes back empty, which makes those entries scarce."""
    parts = parts_of(kestrel, tmp_path, *files_of("swaps-paused-holder"), "--seed", 2)
    assert [sender for at, sender in parts if at < 429][-1] == "c2"
    assert losses(summary_of(tmp_path / "run")) == []
    resumed_ms = min(at for at, sender in parts if at > 429 and sender != "c2")
    assert resumed_ms < 445


def test_a_sender_that_dies_in_mid_page_is_replaced_within_16_ms(kestrel, tmp_path):
    """c2 dies while it sends, by 429 ms. Its disk comes back empty, which makes those entries scarce."""
    vehicle, scenario = files_of("swaps-paused-holder")
    sent_ms, sender = [
        one for one in parts_of(kestrel, tmp_path, vehicle, scenario, "--seed", 2) if one[0] < 429
    ][-1]
    assert sender == "c2"
    dies_ms = round(sent_ms + 0.2, 3)
    (tmp_path / "aimed.toml").write_text(scenario.read_text().replace("429.18", str(dies_ms)))
    parts = parts_of(kestrel, tmp_path, vehicle, tmp_path / "aimed.toml", "--seed", 2)
    assert min(at for at, sender in parts if at > dies_ms and sender != "c2") < dies_ms + 15.8
    assert losses(summary_of(tmp_path / "run")) == []


def test_another_holder_goes_on_where_the_sender_died(kestrel, nine, tmp_path):
    def parts(*faults):
        return parts_of(
            kestrel, tmp_path, nine, write_scenario(tmp_path / "faults.toml", 1.5, [*swaps(200), *faults])
        )

    plain, broken = parts(), parts({"kind": "crash", "node": "fc-b", "at_ms": 600})
    assert {sender for _, sender in broken} == {"fc-b", "fc-c"}
    assert min(at for at, sender in broken if sender == "fc-c") < 650
    assert len(broken) < len(plain) + 60


@pytest.mark.parametrize("seed", [2, 6])
def test_the_census_between_two_lists_of_needs_waits_for_no_backlog(drawn_losses, seed):
    assert drawn_losses("starved-census", "--seed", seed) == []


@pytest.mark.parametrize("name", ["new-disk-flaps-slowly", "last-holder-restarts"])
def test_a_computer_keeps_dropping_out_while_every_disk_goes(drawn_losses, name):
    assert [loss for seed in range(1, 5) for loss in drawn_losses(name, "--seed", seed)] == []


def test_five_disks_go_within_two_seconds_beside_long_snapshots(fly, root):
    order = [f"computer-{number}" for number in range(1, 6)]
    faults = swaps(200, 625, 1050, 1475, 1900, order=order)
    assert losses(fly(root / "vehicles/streams-1000.toml", faults)) == []


TOO_SOON = pytest.mark.known_failure(
    "four disks go at once, before a refill beside repeated rejoins has ended", "durability/lost"
)


@pytest.mark.parametrize("others_ms", [3000, pytest.param(2000, marks=TOO_SOON)])
def test_an_old_disk_is_refilled_although_the_first_computer_never_stays_for_a_census(
    kestrel, fly, nine, tmp_path, others_ms
):
    old = {"kind": "crash", "node": "dh-b", "at_ms": 600, "restart_after_ms": 20, "disk": "old"}
    others = {
        "kind": "power_cycle",
        "at_ms": others_ms,
        "for_ms": 10,
        "disk": "empty",
        "nodes": COMPUTERS[:4],
    }
    assert fly(nine, [*flapping("fc-a", 70), old, others])["passed_limit"]
    log = json_lines(kestrel("log", tmp_path / "run", status=None).stdout)
    assert [line["pos"] for line in log[:2000]] == list(range(2000))
    with known_breach():
        assert [line["pos"] for line in log[:5000]] == list(range(5000))


def test_a_new_disk_gets_only_what_the_retention_limit_keeps(fly, root, tmp_path):
    """The disks still hold all three seconds, which would take longer to copy than the swaps leave."""
    vehicle = (root / "vehicles/nodes-3.toml").read_text()
    (tmp_path / "brief.toml").write_text(f"{vehicle}\n[hardware]\ndisk_retention_s = 0.2\n")
    order = [f"computer-{number}" for number in (1, 2, 3)]
    assert losses(fly(tmp_path / "brief.toml", swaps(3000, 3800, 4600, order=order))) == []


@pytest.mark.parametrize("every_ms", [100, 150])
def test_a_disk_goes_back_to_an_old_copy_as_the_first_computer_flaps(fly, nine, every_ms):
    old = {"kind": "crash", "node": "dh-b", "at_ms": 600, "restart_after_ms": 20, "disk": "old"}
    others = swaps(6800, 7000, 7200, 7400, order=["dh-a", "fc-c", "fc-b", "fc-a"])
    assert losses(fly(nine, [*flapping("fc-a", every_ms), old, *others])) == []


@pytest.mark.parametrize("name", ["kestrel-9", "hot-senders", "loop-rates", "same-tick"])
def test_one_swap_costs_no_deadline(simulate, root, tmp_path, name):
    swap = {"kind": "crash", "node": "leader", "at_ms": 200, "restart_after_ms": 20, "disk": "empty"}
    summary = simulate(root / f"vehicles/{name}.toml", write_scenario(tmp_path / "swap.toml", 2.5, [swap]))
    assert summary["marks"]["refill"] > 0


SECOND_FAULTS = {
    "a second swap just misses the first one's snapshot": swaps(200, 208, order=["dh-b", "dh-a"]),
    "a holder pauses and comes back with its disk": [
        *swaps(200, 200, order=["dh-b", "dh-a"]),
        {"kind": "pause", "node": "fc-b", "at_ms": 350, "for_ms": 30},
    ],
}


@pytest.mark.parametrize("case", SECOND_FAULTS)
def test_a_second_fault_in_a_refill_costs_no_deadline(simulate, nine, tmp_path, case):
    simulate(nine, write_scenario(tmp_path / "faults.toml", 2, SECOND_FAULTS[case]))


@pytest.mark.parametrize(
    "seed",
    [81003956, 81001392, 81018201, 81019605, 81000636],
    ids=[
        "a paused server",
        "a server that was cut off",
        "swaps before any census",
        "a nearly full bus",
        "a census in mid-page",
    ],
)
def test_a_refill_presses_for_no_debt_that_it_does_not_owe(kestrel, tmp_path, seed):
    kestrel("campaign", "--seed", seed, "--seeds", 1, "--examples", 0, "--out", tmp_path / "campaign")


@pytest.mark.known_failure(
    "Durability counts on all of the spare capacity, so the swaps' own frames are at the cost of bulk",
    *HELD_UP,
    "recovery/rejoin-time",
)
def test_disks_replaced_in_turn_at_the_limit_cost_no_deadline(fly, nine):
    summary = fly(nine, swaps(1000, 2212, 3425, 4637, 5850, away_ms=100))
    with known_breach():
        assert summary["late"] == summary["refused_from_correct"] == 0


def test_last_copies_are_rescued_on_a_channel_with_nothing_to_spare(fly, six, tmp_path):
    raw = 'name = "raw"\nsender = "camera"\nclass = "bulk"\nbytes = 8\nperiod_ms = 4.4\nburst = 10\n'
    (tmp_path / "full.toml").write_text(f"{six.read_text()}\n[[stream]]\n{raw}")
    summary = fly(tmp_path / "full.toml", swaps(200, 3000, 6000))
    assert summary["bus_load"]["a"] > 0.99 and losses(summary) == []


REPLAYER = """
import kestrel

class Replayer(kestrel.Application):
    reacts = False
    position = 0
    def on_start(self):
        self.node.set_timer(100 * kestrel.MS)
    def on_deliver(self, message):
        self.position = message.position
    def on_timer(self):
        self.on_fetch_done()
    def on_fetch_done(self):
        self.node.replay(FIRST, self.position)

kestrel.run(Replayer())
"""


@pytest.mark.parametrize("nodes", [1, 4])
def test_replays_without_end_leave_the_refill_its_pace(kestrel, six, environment, tmp_path, nodes):
    vehicle = six.read_text()
    for node in range(nodes):
        program = tmp_path / f"panel-{node}.py"
        program.write_text(f"#!{sys.executable}\nFIRST = {7 * node}\n{REPLAYER}")
        program.chmod(0o755)
        vehicle += f'\n[[node]]\nname = "panel-{node}"\nprogram = ["{program}"]\n'
    (tmp_path / "panels.toml").write_text(vehicle)
    scenario = write_scenario(tmp_path / "swaps.toml", 2.1, swaps(500, 1800, 1900))
    kestrel(
        "run", tmp_path / "panels.toml", scenario, "--out", tmp_path / "run", env=environment, status=None
    )
    summary = summary_of(tmp_path / "run")
    assert summary["program_failures"] == [] and losses(summary) == []


def test_the_start_of_a_page_outlives_its_sender(kestrel, fly, nine, tmp_path):
    """The first page takes 160 ms. Its sender dies before that, and then all other disks that have it go."""
    others = {"kind": "power_cycle", "at_ms": 690, "for_ms": 10, "disk": "empty", "nodes": COMPUTERS[1:]}
    fly(nine, swaps(500) + [{"kind": "crash", "node": "fc-b", "at_ms": 660}, others])
    log = json_lines(kestrel("log", tmp_path / "run", status=None).stdout)
    assert [line["pos"] for line in log[:50]] == list(range(50))


def test_the_start_of_a_page_outlives_a_power_cut(kestrel, fly, nine, tmp_path):
    """The power goes before the first page has ended, and with it all other disks."""
    others = {"kind": "power_cycle", "at_ms": 660, "for_ms": 10, "disk": "empty", "nodes": COMPUTERS[1:]}
    fly(nine, [*swaps(500), others])
    log = json_lines(kestrel("log", tmp_path / "run", status=None).stdout)
    assert [line["pos"] for line in log[:50]] == list(range(50))


def test_a_log_of_many_eras_is_not_counted_again_and_again(kestrel, simulate, root, tmp_path):
    """Each census of 120 eras takes ten rounds of inventories."""
    cycles = [{"kind": "power_cycle", "at_ms": 60 * turn, "for_ms": 1} for turn in range(1, 121)]
    vehicle = root / "tests/released/0.3.0/vehicle.toml"
    others = {"kind": "power_cycle", "at_ms": 7900, "for_ms": 10, "disk": "empty", "nodes": ["fc-b", "fc-c"]}
    faults = [*cycles, *swaps(7300), others]
    assert losses(simulate(vehicle, write_scenario(tmp_path / "eras.toml", 8, faults), judged=False)) == []


@pytest.mark.parametrize("name, sync_ms", [("kestrel-9", 1), ("sporadic", 5)])
def test_one_full_disk_costs_no_deadline(simulate, root, tmp_path, name, sync_ms):
    vehicle = (root / f"vehicles/{name}.toml").read_text()
    (tmp_path / "vehicle.toml").write_text(f"{vehicle}\n[hardware]\ndisk_sync_ms = {sync_ms}\n")
    full = {"kind": "disk_full", "node": "leader", "at_ms": 100}
    summary = simulate(tmp_path / "vehicle.toml", write_scenario(tmp_path / "full.toml", 2, [full]))
    assert summary["load_by_purpose"]["a"]["disk"] < 0.04


def losing_inside_the_limits(simulate, name, seeds):
    summaries = {seed: simulate(*files_of(name), "--seed", seed, judged=False) for seed in seeds}
    return [
        seed
        for seed, summary in summaries.items()
        if summary["passed_limit"] is None and summary["promises"]["durability"]["verdict"] == "broken"
    ]


@pytest.mark.parametrize("name", ["slow-start-of-a-short-refill", "slow-start-with-a-retention-limit"])
def test_a_short_refill_loses_nothing_inside_the_limits(simulate, name):
    """The seed draws the old disk's age, and so decides whether the second swap is past the limit."""
    assert not losing_inside_the_limits(simulate, name, range(1, 121))


def test_swaps_lose_nothing_while_splits_keep_cutting_off_the_first_new_disk(simulate):
    assert not losing_inside_the_limits(simulate, "cuts-starve-the-refill-on-can-fd", range(401, 521))
