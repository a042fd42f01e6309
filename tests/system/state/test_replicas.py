"""A [[state]] through faults, with the stand-in that a replica without a program keeps."""

import json

import pytest
from runs import json_lines, summary_of
from sketches import crash, fault, stream, tables, write_scenario, write_vehicle

COMPUTERS = ["c0", "c1", "c2"]
STATE = {"name": "obc", "replicas": COMPUTERS, "bytes": 200, "inputs": ["command"], "class": "slow"}
PAIR_STATE = {"replicas": ["fc-c", "gw-a"], "inputs": ["wheel.speed", "battery.charge"], "class": "telemetry"}
# After the power cycle only c1 has the last seconds. It goes after the restart, before they are copied.
HOLDER_AWAY = [crash("c2", 300), fault("power_cycle", 4000, for_ms=50, disk="empty", nodes=["c0"])]


@pytest.fixture
def vehicle(tmp_path):
    def write(*states, head="", streams=(), **keys):
        traffic = stream("command", "radio", 10), stream("other", "radio", 2), *streams
        path = write_vehicle(tmp_path, COMPUTERS, ["radio", "unit"], *traffic, head=head)
        path.write_text(path.read_text() + tables("state", [STATE | keys, *states]))
        return path

    return write


def state_of(summary):
    return summary["states"][0]


@pytest.mark.parametrize("head", ["", "data_bitrate = 4_000_000", '[hardware]\nadapter = "stock"'])
def test_a_joiner_is_in_step_in_the_time_that_analyze_prints(kestrel, simulate, vehicle, tmp_path, head):
    path = vehicle(head=head, bytes=4000)
    promised = json.loads(kestrel("analyze", path, "--json", status=None).stdout)["states"][0]["join_us"]
    assert f"in step within {-(-promised // 1000):.0f} ms" in kestrel("analyze", path, status=None).stdout
    crashes = [crash(node, 1100 + 3100 * n, restart_after_ms=200) for n, node in enumerate(COMPUTERS)]
    state = state_of(simulate(path, write_scenario(tmp_path, 10, *crashes)))
    assert (state["joins_judged"], state["in_step"]) == (3, COMPUTERS)
    assert 0 < state["slowest_join_us"] <= promised


def test_the_analysis_counts_one_publisher(kestrel, vehicle):
    def load(**keys):
        path = vehicle(head="consent = false", bytes=4000, **keys)
        result = kestrel("analyze", path, "--json", "--omissions", 0, "--crashes", 0)
        return json.loads(result.stdout)

    one, all_five = load(replicas=["c0"]), load(replicas=[*COMPUTERS, "radio", "unit"])
    assert one["states"][0]["load"] > 0.1
    assert all_five["load"] - one["load"] < 0.05


@pytest.mark.parametrize("replicas", [COMPUTERS, ["unit"]])
def test_no_replica_is_in_step_while_the_only_holder_of_an_input_is_away(
    simulate, vehicle, tmp_path, replicas
):
    path = vehicle(replicas=replicas)
    away = simulate(path, write_scenario(tmp_path, 9, *HOLDER_AWAY, crash("c1", 4260)))
    assert state_of(away)["in_step"] == []
    back = simulate(
        path, write_scenario(tmp_path, 14, *HOLDER_AWAY, crash("c1", 4260, restart_after_ms=5000))
    )
    assert (state_of(back)["in_step"], state_of(back)["doubts"]) == (replicas, 0)
    assert state_of(back)["slowest_rebuild_us"] > 5e6


def test_patience_lets_them_go_on_and_each_is_told_even_later(simulate, vehicle, tmp_path):
    faults = *HOLDER_AWAY, crash("c1", 4260, restart_after_ms=5000)
    state = state_of(simulate(vehicle(patience_ms=500), write_scenario(tmp_path, 11, *faults)))
    assert (state["in_step"], state["doubts"]) == (COMPUTERS, 3)
    assert 500e3 < state["slowest_rebuild_us"] < 4e6


def test_no_patience_at_all_brings_no_doubt_while_every_computer_is_there(simulate, vehicle, tmp_path):
    cycles = fault("power_cycle", 1500, for_ms=20, every_ms=1300)
    state = state_of(simulate(vehicle(patience_ms=0), write_scenario(tmp_path, 5, cycles)))
    assert (state["rebuilds"], state["doubts"]) == (3, 0)


@pytest.mark.parametrize("is_damaged", [True, False])
def test_an_input_that_is_accepted_long_after_the_restart_is_not_missed(
    simulate, history_of, vehicle, tmp_path, is_damaged
):
    """Unless a disk is damaged, the other two have ended the era, and the input is never accepted."""
    faults = [fault("sync_fail", 500, node=node, for_ms=110) for node in ("c1", "c2")]
    faults += [fault("link_down", 598, node="radio", for_ms=2000), crash("c0", 600, restart_after_ms=1400)]
    faults += [crash(node, 600, restart_after_ms=50) for node in ("c1", "c2")]
    faults += [fault("disk_corrupt", 599, node="c1")] * is_damaged
    assert state_of(simulate(vehicle(), write_scenario(tmp_path, 3.5, *faults)))["in_step"] == COMPUTERS
    accepts = history_of(tmp_path / "run", "--event", "accept", "--stream", "command", "--from-ms", 2000)
    assert any(line["pos"] < 2**30 for line in accepts) == is_damaged


def test_retention_waits_for_the_next_checkpoint(kestrel, simulate, vehicle, tmp_path):
    heavy = [stream("heavy", "radio", 5, "slow", bytes=100)]
    path = vehicle(head="[hardware]\ndisk_retention_s = 1", replicas=["unit"], streams=heavy)

    def oldest_receipt():
        first = json_lines(kestrel("log", tmp_path / "run").stdout)[0]["pos"]
        receipts = kestrel("history", tmp_path / "run", "--event", "accept", "--stream", "obc.receipt@unit")
        return next(line["t"] for line in json_lines(receipts.stdout) if line["pos"] >= first)

    simulate(path, write_scenario(tmp_path, 45, crash("unit", 5500)))
    assert 3e6 < oldest_receipt() < 5.5e6
    simulate(path, write_scenario(tmp_path, 45))
    assert oldest_receipt() > 20e6


def test_a_rebuild_takes_no_longer_on_a_long_log(simulate, vehicle, tmp_path):
    def rebuild_us(at_ms):
        cycle = fault("power_cycle", at_ms, for_ms=50, disk="empty", nodes=["c0"])
        return state_of(simulate(vehicle(), write_scenario(tmp_path, at_ms / 1000 + 2, cycle)))[
            "slowest_rebuild_us"
        ]

    assert 0 < rebuild_us(40_500) < 2 * rebuild_us(4_500)


def test_a_replica_without_a_disk_catches_up_on_a_bus_with_less_spare_time_than_load(
    simulate, vehicle, tmp_path
):
    path = vehicle(replicas=["unit"], streams=[stream("heavy", "radio", 2.6, "slow", bytes=100)])
    summary = simulate(path, write_scenario(tmp_path, 8, crash("unit", 1500, restart_after_ms=5000)))
    assert summary["bus_load"]["a"] > 0.7
    assert state_of(summary)["in_step"] == ["unit"] and state_of(summary)["slowest_rebuild_us"] < 1e6


def test_replicas_share_their_surveys_while_a_refill_leaves_them_little_time(simulate, root, tmp_path):
    """Each replica's disk ends at another position. Three surveys apiece took 2.7 s."""
    keys = {"replicas": ["fc-a", "fc-b", "fc-c"], "bytes": 1024, "class": "bulk"}
    state = STATE | keys | {"inputs": ["imu-a.accel", "wheel-1.speed", "fc-a.state"]}
    (tmp_path / "v.toml").write_text(
        (root / "vehicles/kestrel-9.toml").read_text() + tables("state", [state])
    )
    cycle = fault("power_cycle", 3550, for_ms=234, disk="empty", nodes=["fc-b"])
    summary = simulate(tmp_path / "v.toml", write_scenario(tmp_path, 6, cycle), "--seed", 1005)
    assert state_of(summary)["in_step"] == keys["replicas"] and state_of(summary)["slowest_rebuild_us"] < 2e6


def test_two_states_share_a_node_and_its_fetch(simulate, vehicle, tmp_path):
    second = STATE | {"name": "payload", "replicas": ["unit", "radio"], "inputs": ["command", "other"]}
    faults = crash("unit", 1200, restart_after_ms=100), fault("power_cycle", 2700, for_ms=50)
    summary = simulate(vehicle(second, replicas=["unit"]), write_scenario(tmp_path, 5, *faults))
    assert [state["in_step"] for state in summary["states"]] == [["unit"], ["radio", "unit"]]


def test_gateways_can_keep_a_state_of_a_devices_readings(simulate, root, tmp_path):
    text = (root / "tests/system/devices/pair.toml").read_text()
    (tmp_path / "v.toml").write_text(text + tables("state", [STATE | PAIR_STATE]))
    faults = crash("gw-a", 1200, restart_after_ms=300), fault("power_cycle", 2700, for_ms=50)
    state = state_of(simulate(tmp_path / "v.toml", write_scenario(tmp_path, 5, *faults)))
    assert (state["rebuilds"], state["in_step"]) == (1, PAIR_STATE["replicas"])


def test_a_resume_rebuilds_it_and_may_add_another(kestrel, vehicle, tmp_path):
    def resume(path, status=0):
        options = "--duration", 2, "--in-process", "--resume", "--out", tmp_path / "run"
        return kestrel("run", path, *options, status=status).stderr

    kestrel("run", vehicle(), "--duration", 2, "--in-process", "--out", tmp_path / "run")
    assert "give it a new name" in resume(vehicle(bytes=300), 2)
    assert "give it a new name" in resume(vehicle(inputs=["other"]), 2)
    more = {"streams": [stream("added", "unit", 1)], "every_ms": 300}
    resume(vehicle(STATE | {"name": "new", "inputs": ["added", "command"]}, **more))
    assert [state["in_step"] for state in summary_of(tmp_path / "run")["states"]] == [COMPUTERS] * 2
    resume(vehicle(**more))
    assert [state["rebuilds"] for state in summary_of(tmp_path / "run")["states"]] == [2]
    kestrel("check", tmp_path / "run")


def test_a_campaign_finds_nothing_wrong(kestrel, vehicle, tmp_path):
    options = "--seeds", 30, "--jobs", 1, "--no-shrink", "--out", tmp_path / "campaign"
    kestrel("campaign", vehicle(every_ms=150, replicas=["c0", "c1", "unit"]), *options, status=None)
    summary = summary_of(tmp_path / "campaign")
    assert summary["runs"] == 30 and [check for check in summary["failures"] if "state" in check] == []


@pytest.mark.parametrize(
    "keys, words",
    [
        ({"bytes": 65537}, "65536"),
        ({"replicas": []}, "at least one replica"),
        ({"replicas": ["c0", "c0"]}, "among the replicas twice"),
        ({"replicas": ["c9"]}, "c9"),
        ({"inputs": ["obc.mark@c0"]}, "no stream named"),
        ({"transfer_ms": 1}, "transfer_ms must be at least"),
        ({"streams": [stream("obc.part@c1", "c1", 50)]}, "needs the name of the stream"),
    ],
)
def test_a_mistake_in_the_table_is_named(kestrel, vehicle, keys, words):
    error = kestrel("analyze", vehicle(**keys), status=2).stderr
    assert words in error and "vehicle.toml:" in error


def test_retention_goes_on_though_no_membership_has_a_second_checkpoint(kestrel, simulate, vehicle, tmp_path):
    heavy = [stream("heavy", "radio", 5, "slow", bytes=100)]
    path = vehicle(head="[hardware]\ndisk_retention_s = 1", streams=heavy, every_ms=30_000)
    simulate(path, write_scenario(tmp_path, 45, fault("power_cycle", 10_000, for_ms=50, every_ms=10_000)))
    log = json_lines(kestrel("log", tmp_path / "run").stdout)
    assert 100 <= sum(line.get("stream") == "command" for line in log) < 2500


@pytest.mark.parametrize(
    "faults",
    [
        [
            crash("c1", 299),
            fault("leave", 300, node="c0"),
            crash("unit", 3000, restart_after_ms=9),
        ],
        [crash("unit", 300, restart_after_ms=100), crash("c1", 700), fault("leave", 701, node="c0")],
    ],
    ids=["between checkpoints", "during one"],
)
@pytest.mark.parametrize("replicas", [["c0", "radio", "unit"], ["c0", "unit"]])
def test_a_leaver_that_must_stay_holds_up_no_checkpoint(
    simulate, history_of, vehicle, tmp_path, faults, replicas
):
    path = vehicle(replicas=replicas, bytes=4000, every_ms=1000)
    state = state_of(simulate(path, write_scenario(tmp_path, 8, *faults)))
    assert history_of(tmp_path / "run", "--event", "refuse", "--node", "c0")
    assert state["in_step"] == replicas and state["checkpoints"] >= 6


def test_the_only_replica_does_not_follow_its_new_disks_refill_through_the_log(simulate, vehicle, tmp_path):
    def rebuild_us(at_ms):
        path = vehicle(replicas=["c0"], bytes=64)
        cycle = fault("power_cycle", at_ms, for_ms=50, disk="empty", nodes=["c0"])
        summary = simulate(path, write_scenario(tmp_path, at_ms / 1000 + 4, cycle))
        return state_of(summary)["slowest_rebuild_us"]

    assert 0 < rebuild_us(40_700) < rebuild_us(4_700) + 1e6


def test_a_replica_without_a_disk_fetches_no_other_streams_last_messages(simulate, vehicle, tmp_path):
    others = [stream(f"slow-{n}", COMPUTERS[n % 3], 10_000, "slow", bytes=256) for n in range(240)]
    path = vehicle(replicas=["unit"], inputs=["other"], streams=others, bytes=64, **{"class": "control"})
    path.write_text(path.read_text().replace("slow = 200", "slow = 1000"))
    state = state_of(
        simulate(path, write_scenario(tmp_path, 14, crash("unit", 10_900, restart_after_ms=100)))
    )
    assert state["in_step"] == ["unit"] and state["slowest_rebuild_us"] < 1e6
