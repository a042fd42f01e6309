"""Under a retention limit, last messages are refilled like the rest of the log."""

import json
import re
import shutil

import pytest
from runs import json_lines
from sketches import crash, fault, stream, tables, write_scenario, write_vehicle

FD = "data_bitrate = 8_000_000\nmax_frame_bytes = 64\n"


def settings(count, size, gap_ms):
    return [
        stream(f"s{n}", "sensor", 1_000_000, "slow", bytes=size, offset_ms=10 + gap_ms * n)
        for n in range(count)
    ]


def vehicle_with(folder, *streams, head="", hardware="", retention_s=0.1):
    head += f"[hardware]\ndisk_retention_s = {retention_s}\n{hardware}"
    return write_vehicle(folder, ["a", "b", "c"], ["sensor", "clock"], *streams, head=head)


def five_computers(folder, *streams):
    head = "[hardware]\ndisk_retention_s = 0.2"
    return write_vehicle(
        folder, list("abcde"), ["sensor"], stream("tick", "sensor", 0.6), *streams, head=head
    )


def swap(node, at_ms):
    return crash(node, at_ms, restart_after_ms=1, disk="empty")


@pytest.mark.parametrize(
    "head, hardware, count, size, gap_ms",
    [
        # The spare capacity needs about 230 ms for a log with the tables, and 110 ms with the settings.
        (FD, "", 400, 256, 260),
        (FD, "cross_link_mbit_s = 0.6", 400, 256, 280),
        ("", "", 200, 8, 120),
        ("", "cross_link_mbit_s = 0.1", 200, 8, 140),
    ],
    ids=["tables", "tables-slow-link", "settings", "settings-slow-link"],
)
@pytest.mark.parametrize("order", ["abc", "cba"])
def test_swaps_at_the_promised_pace_lose_no_last_message(
    kestrel, tmp_path, head, hardware, count, size, gap_ms, order
):
    once = settings(count, size, 2)
    vehicle = vehicle_with(tmp_path, stream("tick", "clock", 5), *once, head=head, hardware=hardware)
    swaps = [swap(node, 9000 + gap_ms * place) for place, node in enumerate(order)]
    kestrel("run", vehicle, write_scenario(tmp_path, 10.2, *swaps), "--in-process", "--out", tmp_path / "run")
    for other in "node-00", "node-02":
        shutil.rmtree(tmp_path / "run/disks" / other)
    log = json_lines(kestrel("log", tmp_path / "run", status=None).stdout)
    assert {line.get("stream") for line in log} >= {one["name"] for one in once}
    assert next(line["pos"] for line in log if line.get("stream") == "tick") > 2 * count


def test_restarts_beside_a_dead_computer_leave_the_refill_its_pace(simulate, tmp_path):
    """Their holes cannot be closed, so no disk covers them. The spare capacity needs 0.1 s."""
    vehicle = five_computers(tmp_path, *settings(20, 8, 3))
    faults = [crash("e", 300), swap("a", 7000)]
    for at_ms in range(500, 6500, 300):
        faults += [fault("power_cycle", at_ms, for_ms=5), crash("e", at_ms + 6)]
    refills = simulate(vehicle, write_scenario(tmp_path, 7.5, *faults))["refills"]
    assert refills["whole"] == 1 and refills["slowest_us"] < 200_000


def test_no_limit_passes_what_has_yet_to_be_accepted(kestrel, history_of, tmp_path):
    """The first log file is sealed at 3.2 s, while only its disk can be written."""
    vehicle = vehicle_with(tmp_path, stream("image", "sensor", 0.8, bytes=256), head=FD)
    full = [fault("disk_full", 2900, node=node) for node in "bc"]
    run = tmp_path / "run"
    kestrel("run", vehicle, write_scenario(tmp_path, 3.5, *full), "--in-process", "--out", run)
    assert (run / "disks/node-00/00000001.klog").exists()
    accepted = history_of(run, "--event", "accept")[-1]["pos"]
    logged = {line["pos"] for line in json_lines(kestrel("log", run).stdout)}
    assert logged >= set(range(accepted, accepted + 600))


def test_the_retention_time_is_part_of_the_plan(kestrel, tmp_path):
    def fingerprint(head):
        vehicle = write_vehicle(tmp_path, ["a", "b", "c"], ["sensor"], stream("s", "sensor", 10), head=head)
        return re.search(r"fingerprint = \w+", kestrel("plan", vehicle).stdout)[0]

    heads = ["", *(f"hardware = {{disk_retention_s = {time}}}" for time in (0.3, 30))]
    assert len(set(map(fingerprint, heads))) == 3


KEPT = {
    "sporadic": ([stream(f"s{n}", "sensor", 10, "slow", min_gap_ms=1) for n in range(20)], ""),
    "tables": ([stream("tick", "clock", 1), *settings(300, 256, 15)], ""),
    "state": (
        [stream(f"s{n}", "sensor", 10, "slow") for n in range(30)],
        tables(
            "state",
            [
                {
                    "name": "obc",
                    "replicas": ["a", "b"],
                    "bytes": 8000,
                    "inputs": ["s0"],
                    "class": "slow",
                    "every_ms": 3000,
                }
            ],
        ),
    ),
}


@pytest.mark.parametrize("name", KEPT)
def test_analyze_allows_for_all_that_the_disks_keep(kestrel, simulate, tmp_path, name):
    streams, state = KEPT[name]
    vehicle = vehicle_with(tmp_path, *streams, retention_s=0.5)
    vehicle.write_text(vehicle.read_text() + state)
    printed_s = json.loads(kestrel("analyze", vehicle, "--json", status=None).stdout)["disk"]["refill_s"]
    refills = simulate(vehicle, write_scenario(tmp_path, 12 + printed_s, swap("c", 12_000)))["refills"]
    assert refills["whole"] == 1 and refills["slowest_us"] / 1e6 > printed_s / 5


def test_swaps_lose_no_last_message_of_many_eras_beside_a_dead_computer(simulate, tmp_path):
    once = (stream(f"s{n}", "sensor", 1e6, "slow", ground=True) for n in range(80))
    faults = [crash("e", 300)]
    for n, at_ms in enumerate(range(500, 12_500, 150)):
        faults += [fault("power_cycle", at_ms, for_ms=5), crash("e", at_ms + 6)]
        faults.append(fault("send", at_ms + 120, stream=f"s{n}", data="00" * 8))
    faults += [swap(node, 13_500 + 250 * place) for place, node in enumerate("abcd")]
    summary = simulate(five_computers(tmp_path, *once), write_scenario(tmp_path, 15.5, *faults), judged=False)
    assert summary["violations"] == 0
