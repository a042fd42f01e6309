"""Every disk of a loaded vehicle is replaced in turn, at the pace of the channel's spare capacity."""

import json
import tomllib

import cases
import pytest
from breaches import failures_in
from inputs import NINE_WITH_LIFE_SIGNS
from judge import failed_by_summary
from runs import json_lines

FIRST_MS = 750
AWAY_MS = 100
ALLOWANCE = 1.0  # over the time that the entries would take as plain frames, back to back
REJOIN_MS = 0  # Durability gives no time for a swap's snapshot and inventories


@pytest.fixture
def copy_ms(simulate):
    """copy_ms(VEHICLE, LOG_MS, REJOINS) is how long the spare capacity takes to copy that much of the log."""

    def measure(file, log_ms, rejoins):
        vehicle = tomllib.loads(file.read_text())
        spare = 1 - simulate(file, "--duration", 0.5, judged=False)["bus_load"]["a"]
        bits = sum(
            s.get("burst", 1) * cases.frame_bits(s["bytes"]) / s["period_ms"] for s in vehicle["stream"]
        )
        return (
            log_ms * bits * 1000 / vehicle.get("bitrate", 1_000_000) * ALLOWANCE + rejoins * REJOIN_MS
        ) / spare

    return measure


@pytest.fixture
def swap_in_turn(simulate, copy_ms, tmp_path):
    """The last disk goes as soon as the first could have been refilled."""

    def run(vehicle, seed=1):
        nodes = tomllib.loads(vehicle.read_text())["node"]
        computers = [node["name"] for node in nodes if node.get("role") == "computer"]
        last_ms = FIRST_MS + AWAY_MS + copy_ms(vehicle, FIRST_MS + AWAY_MS, len(computers) - 1)
        scenario = f"duration_s = {last_ms / 1000 + 0.3:.3f}\nseed = {seed}\n"
        for turn, node in enumerate(reversed(computers)):
            at_ms = FIRST_MS + (last_ms - FIRST_MS) * turn / (len(computers) - 1)
            scenario += f'[[fault]]\nkind = "crash"\nnode = "{node}"\nat_ms = {at_ms:.1f}\n'
            scenario += f'restart_after_ms = {AWAY_MS}\ndisk = "empty"\n'
        (tmp_path / "swaps.toml").write_text(scenario)
        return simulate(vehicle, tmp_path / "swaps.toml")

    return run


def run_script(simulate, folder, vehicle, script, seed):
    files = folder / "vehicle.toml", folder / "scenario.toml"
    for file, document in zip(files, (vehicle, cases.make_scenario(vehicle, script, seed))):
        file.write_text(cases.to_toml(document))
    simulate(*files)


@pytest.mark.parametrize("name", ["kestrel-9", "six-nodes", "long-messages", "hot-senders", "loop-rates"])
def test_the_oldest_entries_are_copied_before_the_last_disk_goes(swap_in_turn, root, name):
    swap_in_turn(root / f"vehicles/{name}.toml")


@pytest.mark.parametrize("seed", [2, 7303, 7305])
def test_a_vehicle_of_mostly_prompt_messages_refills_in_time(swap_in_turn, tmp_path, seed):
    (tmp_path / "station.toml").write_text(cases.to_toml(cases.make_vehicle("station")))
    swap_in_turn(tmp_path / "station.toml", seed)


def test_a_refill_keeps_its_pace_to_the_end(kestrel, copy_ms, root, tmp_path):
    vehicle = root / "vehicles/kestrel-9.toml"
    done_ms = 1000 + round(copy_ms(vehicle, 1000, 1))
    (tmp_path / "swap.toml").write_text(
        f"""duration_s = {done_ms / 1000 + 0.05}
        fault = [
          {{kind = "crash", node = "fc-b", at_ms = 900, restart_after_ms = 100, disk = "empty"}},
          {{kind = "power_cycle", at_ms = {done_ms}, for_ms = 10, nodes = OTHERS, disk = "empty"}},
        ]""".replace(
            "OTHERS", '["fc-a", "fc-c", "dh-a", "dh-b"]'
        )
    )
    kestrel("run", vehicle, tmp_path / "swap.toml", "--in-process", "--out", tmp_path / "run", status=None)
    positions = [line["pos"] for line in json_lines(kestrel("log", tmp_path / "run", status=None).stdout)]
    assert positions[:12_000] == list(range(12_000))


@pytest.mark.parametrize("at_ms", [2070, 2110, 2170, 2210])
def test_a_page_that_only_the_asker_has_read_is_sent_again_at_once(kestrel, six, tmp_path, at_ms):
    """The new disk's computer restarts in the middle of it. The others go long before the refill's end."""
    (tmp_path / "swap.toml").write_text(
        f"""duration_s = 2.75
        fault = [
          {{kind = "crash", node = "fc-c", at_ms = 2000, restart_after_ms = 10, disk = "empty"}},
          {{kind = "crash", node = "fc-c", at_ms = {at_ms}, restart_after_ms = 1}},
          {{kind = "power_cycle", at_ms = 2700, for_ms = 10, nodes = ["fc-a", "fc-b"], disk = "empty"}},
        ]"""
    )
    kestrel("run", six, tmp_path / "swap.toml", "--in-process", "--out", tmp_path / "run", status=None)
    positions = [line["pos"] for line in json_lines(kestrel("log", tmp_path / "run", status=None).stdout)]
    assert positions[:700] == list(range(700))


def test_more_eras_than_one_inventory_holds_are_all_refilled(simulate, root, tmp_path):
    cycles = [f'{{kind = "power_cycle", at_ms = {90 * turn}, for_ms = 1}}' for turn in range(1, 41)]
    swaps = [
        f'{{kind = "crash", node = "fc-{node}", at_ms = {at_ms}, restart_after_ms = 10, disk = "empty"}}'
        for node, at_ms in zip("abc", (3700, 4300, 4900))
    ]
    (tmp_path / "eras.toml").write_text(f"duration_s = 5\nfault = [{', '.join(cycles + swaps)}]")
    assert (
        simulate(root / "tests/released/0.3.0/vehicle.toml", tmp_path / "eras.toml")["group_restarts"] == 40
    )


def test_a_crash_and_then_f_lost_disks_leave_no_member_without_its_outcome(kestrel, root, tmp_path):
    """Only three computers have some entries. One crashes before its sync, and the others' disks go next."""
    (tmp_path / "losses.toml").write_text(
        """duration_s = 0.4
        fault = [
          {kind = "sync_fail", node = "dh-a", at_ms = 110, for_ms = 53},
          {kind = "link_down", node = "fc-b", bus = "both", at_ms = 120, for_ms = 25},
          {kind = "link_down", node = "fc-c", bus = "both", at_ms = 120, for_ms = 25},
          {kind = "crash", node = "dh-a", at_ms = 163, restart_after_ms = 2},
          {kind = "crash", node = "fc-a", at_ms = 187, restart_after_ms = 10, disk = "empty"},
          {kind = "crash", node = "dh-b", at_ms = 187, restart_after_ms = 10, disk = "empty"},
        ]"""
    )
    files = root / "vehicles/kestrel-9.toml", tmp_path / "losses.toml"
    kestrel("run", *files, "--in-process", "--out", tmp_path / "run", status=None)
    promises = json.loads((tmp_path / "run/summary.json").read_text())["promises"]
    assert promises["no_silent_failure"]["verdict"] == "held"


def test_last_copies_go_first_although_a_newcomer_has_others_to_send(simulate, tmp_path):
    """One disk is in mid-refill when a second goes back to an old copy, and the third is emptied next."""
    run_script(simulate, tmp_path, cases.make_vehicle("cubesat"), "crashes", 41004)


def prompt_station(folder, load):
    vehicle = cases.make_vehicle("station", load)
    streams = [s | {"class": "control"} if s["class"] != "attitude" else s for s in vehicle["stream"]]
    vehicle |= {"stream": streams, "classes": {"attitude": 2, "control": 14}}
    (folder / "station.toml").write_text(cases.to_toml(vehicle))
    return folder / "station.toml"


@pytest.mark.parametrize("seed", [1, 4])
def test_a_vehicle_of_only_urgent_and_prompt_messages_refills_in_time(swap_in_turn, tmp_path, seed):
    """Its channel is idle for an eighth of the time, and no message can take a life-sign's place."""
    swap_in_turn(prompt_station(tmp_path, 0.645), seed)


@pytest.mark.parametrize("load", [0.55, 0.6])
@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_a_vehicle_with_less_of_such_messages_refills_in_time(swap_in_turn, tmp_path, load, seed):
    """At 0.6 a snapshot takes 60 ms, and the joiner must keep every frame of that time."""
    swap_in_turn(prompt_station(tmp_path, load), seed)


@pytest.mark.over_ceiling(timeliness=23)
def test_a_vehicle_of_only_urgent_and_prompt_messages_fits_at_full_load(simulate, tmp_path):
    simulate(prompt_station(tmp_path, 0.645), "--duration", 1)


@pytest.mark.parametrize("seed", [2, 6])
def test_every_message_has_its_outcome_although_a_quarter_of_all_frames_are_lost(
    kestrel, root, tmp_path, seed
):
    """Asks for rounds once filled the buses, and left excluded senders no room to find out."""
    (tmp_path / "noise.toml").write_text(
        'duration_s = 1\nfault = [{kind = "noise", at_ms = 100, bus = "both", frame_error_rate = 0.25}]'
    )
    files = root / "vehicles/streams-1000.toml", tmp_path / "noise.toml"
    kestrel("run", *files, "--seed", seed, "--in-process", "--out", tmp_path / "run", status=None)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert summary["unknown"] == 0 and summary["accepted"] > 2000


AWAY_THEN_LOST = {
    "the first snapshot is stale": """seed = 151
        fault = [
          {kind = "pause", node = "dh-a", at_ms = 79.114, for_ms = 25},
          {kind = "pause", node = "fc-b", at_ms = 78.974, for_ms = 25},
          {kind = "sync_fail", node = "dh-b", at_ms = 68.942, for_ms = 52.963},
          {kind = "crash", node = "dh-b", at_ms = 108.526, restart_after_ms = 2},
          {kind = "crash", node = "fc-c", at_ms = 172.176, restart_after_ms = 10, disk = "empty"},
          {kind = "crash", node = "fc-a", at_ms = 172.176, restart_after_ms = 10, disk = "empty"},
        ]""",
    "later messages have their copies first": """seed = 393
        fault = [
          {kind = "link_down", node = "fc-c", bus = "both", at_ms = 75.199, for_ms = 8},
          {kind = "link_down", node = "dh-b", bus = "both", at_ms = 75.137, for_ms = 8},
          {kind = "sync_fail", node = "fc-a", at_ms = 65.132, for_ms = 47.697},
          {kind = "crash", node = "fc-a", at_ms = 88.249, restart_after_ms = 2},
          {kind = "crash", node = "dh-a", at_ms = 154.801, restart_after_ms = 10, disk = "empty"},
          {kind = "crash", node = "fc-b", at_ms = 154.801, restart_after_ms = 10, disk = "empty"},
        ]""",
}


@pytest.mark.parametrize("case", AWAY_THEN_LOST)
def test_entries_that_two_disks_take_with_them_leave_no_hole_below_an_accept(kestrel, root, tmp_path, case):
    (tmp_path / "losses.toml").write_text("duration_s = 0.45\n" + AWAY_THEN_LOST[case])
    files = root / "vehicles/kestrel-9.toml", tmp_path / "losses.toml"
    kestrel("run", *files, "--in-process", "--out", tmp_path / "run", status=None)
    promises = json.loads((tmp_path / "run/summary.json").read_text())["promises"]
    assert promises["no_silent_failure"]["verdict"] == promises["durability"]["verdict"] == "held"


def failures_after(kestrel, folder, scenario):
    (folder / "losses.toml").write_text(scenario)
    files = NINE_WITH_LIFE_SIGNS, folder / "losses.toml"
    kestrel("run", *files, "--in-process", "--out", folder / "run", status=None)
    return failed_by_summary(json.loads((folder / "run/summary.json").read_text()))


def test_a_standstill_does_not_use_up_a_probation(kestrel, tmp_path):
    """The quorum needs two computers that have just come back, and whose snapshot once took 180 ms."""
    scenario = """duration_s = 0.919
        seed = 143
        fault = [
          {kind = "pause", node = "fc-c", at_ms = 77.374, for_ms = 199.287},
          {kind = "pause", node = "fc-b", at_ms = 77.377, for_ms = 199.287},
          {kind = "crash", node = "dh-a", at_ms = 281.977, restart_after_ms = 2},
          {kind = "crash", node = "dh-b", at_ms = 469.046, restart_after_ms = 10, disk = "empty"},
          {kind = "crash", node = "fc-a", at_ms = 469.046, restart_after_ms = 10, disk = "empty"},
        ]"""
    assert failures_after(kestrel, tmp_path, scenario) == {}


def test_a_second_of_log_that_only_two_disks_ever_had(kestrel, expect_known, tmp_path):
    """No bus could copy it in the 200 ms within which dh-a must rejoin."""
    scenario = """duration_s = 1.8
        fault = [
          {kind = "sync_fail", node = "dh-a", at_ms = 90, for_ms = 1060},
          {kind = "link_down", node = "fc-b", bus = "both", at_ms = 100, for_ms = 1000},
          {kind = "link_down", node = "fc-c", bus = "both", at_ms = 100, for_ms = 1000},
          {kind = "crash", node = "dh-a", at_ms = 1150, restart_after_ms = 2},
          {kind = "crash", node = "fc-a", at_ms = 1360, restart_after_ms = 10, disk = "empty"},
          {kind = "crash", node = "dh-b", at_ms = 1360, restart_after_ms = 10, disk = "empty"},
        ]"""
    failures_after(kestrel, tmp_path, scenario)
    expect_known("refill", {"never-on-three-disks": failures_in(tmp_path / "run")})


def test_an_era_whose_entries_are_on_no_disk_ends_and_the_next_accepts(history_of, simulate, six, tmp_path):
    """Only fc-a's disk has a second of log, and is replaced. That era could accept no later message."""
    (tmp_path / "losses.toml").write_text(
        """duration_s = 2.6
        fault = [
          {kind = "sync_fail", node = "fc-b", at_ms = 90, for_ms = 1160},
          {kind = "link_down", node = "fc-c", bus = "both", at_ms = 100, for_ms = 1000},
          {kind = "crash", node = "fc-b", at_ms = 1250, restart_after_ms = 2},
          {kind = "crash", node = "fc-a", at_ms = 1450, restart_after_ms = 10, disk = "empty"},
        ]"""
    )
    summary = simulate(six, tmp_path / "losses.toml", judged=False)
    last = history_of(tmp_path / "run", "--from-ms", 2500, "--event", "accept,refuse,unknown")
    assert summary["promises"]["durability"]["verdict"] == "held"
    assert len(last) > 500 and {line["ev"] for line in last} == {"accept"}


def test_a_loss_on_buses_with_nothing_to_spare_is_a_breach_and_names_the_limit(kestrel, tmp_path):
    vehicle = kestrel("generate", "--shape", "small-frames", "--load", 0.95).stdout
    computers = [node["name"] for node in tomllib.loads(vehicle)["node"] if node.get("role") == "computer"]
    scenario = "duration_s = 2.3\n"
    for at_ms, nodes in ((500, computers[:2]), (1000, computers[2:4]), (1100, computers[4:])):
        scenario += f'[[fault]]\nkind = "power_cycle"\nat_ms = {at_ms}\nfor_ms = 10\n'
        scenario += f'nodes = {json.dumps(nodes)}\ndisk = "empty"\n'
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    for file, text in zip(files, (vehicle, scenario)):
        file.write_text(text)
    run = kestrel("run", *files, "--in-process", "--out", tmp_path / "run", status=1)
    for verdict in (run, kestrel("check", tmp_path / "run", status=1)):
        assert "the disks lack the message that was accepted" in verdict.stdout
        assert "more than f disks were lost or old at once" in verdict.stdout


def test_inventories_leave_a_slow_bus_time_for_the_refill(simulate, root):
    case = root / "tests/resumed/inventories-on-a-slow-bus"
    simulate(case / "earlier-vehicle.toml", case / "earlier-scenario.toml")
    simulate(case / "vehicle.toml", case / "scenario.toml", "--resume")
