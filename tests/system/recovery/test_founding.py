"""What must hold before an era is founded, and before its messages are taken."""

import os
import random
import subprocess
from pathlib import Path

import pytest
from known import known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle


COMPUTERS = ["fc-a", "fc-b", "fc-c"]


@pytest.mark.parametrize("call", ["fdatasync", "pread"])
def test_positions_rise_although_two_disks_failed_throughout_one_start(kestrel, history_of, tmp_path, call):
    """Those two are the next start's majority, and must know of any era that was founded meanwhile."""
    library, out = tmp_path / "bad.so", tmp_path / "run"
    source = Path(__file__).parents[1] / "shims/two_bad_disks.cpp"
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", library], check=True)
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], stream("rate", "imu", 5))
    kestrel("run", vehicle, write_scenario(tmp_path, 0.2), "--out", out)
    failing = os.environ | {"LD_PRELOAD": str(library), "FAILING": call}
    kestrel("run", vehicle, write_scenario(tmp_path, 0.2), "--out", out, "--resume", env=failing, status=None)
    missing = write_scenario(tmp_path, 0.2, {"kind": "crash", "node": "fc-c", "at_power_on": True})
    kestrel("run", vehicle, missing, "--out", out, "--resume", status=None)
    positions = [view["pos"] for view in history_of(out, "--node", "imu", "--event", "view")]
    assert len(positions) >= 2 and positions == sorted(positions)


@pytest.mark.parametrize("away_ms", [9, 11, 13, 15, 17, 19])
def test_no_group_starts_before_the_old_plans_members_are_hushed(kestrel, history_of, six, tmp_path, away_ms):
    """The two beyond the cut acknowledge each other, and miss the founding."""
    vehicle, out = tmp_path / "vehicle.toml", tmp_path / "run"
    vehicle.write_text(six.read_text() + "\n[hardware]\nguardian = false\ndisk_sync_ms = 0.5\n")
    faults = [fault("wrong_plan", 100, node=node) for node in COMPUTERS]
    faults.append(fault("split", 100, bus="both", side=["imu", "camera"], for_ms=away_ms))
    scenario = write_scenario(tmp_path, 0.2, *faults)
    trace = kestrel("run", vehicle, scenario, "--trace", "--out", out, status=None).stdout
    founded = next(view["t"] for view in history_of(out, "--event", "view") if view["life"] == 2)
    rows = [line.split() for line in trace.splitlines() if " camera.image" in line or " imu." in line]
    assert 100_000 + away_ms * 1000 < max(float(row[0]) for row in rows if row[2:3] == ["a"]) + 2000 < founded


def cuts_around_a_carry(seed):
    """The first two make one computer carry its log on, and the third is likely to strike that one."""
    draw, computers = random.Random(seed), ["computer-1", "computer-2", "computer-3"]
    at_ms = 30 + 10 * draw.random()
    first, second = draw.sample(computers, 2)
    for node, for_ms, gap_ms in (
        (first, draw.uniform(0.5, 3), draw.uniform(1, 5)),
        (second, draw.uniform(0.3, 2), draw.uniform(4, 16)),
        (draw.choice([second, second, *computers]), draw.uniform(2, 10), 0),
    ):
        yield fault("link_down", round(at_ms, 3), node=node, bus="both", for_ms=round(for_ms, 3))
        at_ms += for_ms + gap_ms


@pytest.mark.parametrize("seed", [82, 266, 380, 526, 623, 678, 840, 852, 910, 1273, 1296, 1335, 1370, 4426])
def test_heirs_that_are_no_members_confirm_no_message_that_nobody_delivers(simulate, root, tmp_path, seed):
    for phases in range(seed, seed + 20):  # until the same cuts cause a carry
        scenario = write_scenario(tmp_path, 0.2, *cuts_around_a_carry(seed), seed=phases)
        summary = simulate(root / "vehicles/nodes-3.toml", scenario, judged=False)
        assert summary["promises"]["durability"]["verdict"] == "held"
        if summary["marks"]["carry"] > 0:
            return
    pytest.fail("no log was carried")


@pytest.mark.parametrize(
    "at_ms, jam",
    [
        (389.8, fault("burst", 389.8, frames=50)),
        (389, fault("noise", 389, frame_error_rate=0.9, for_ms=15)),
        (389, fault("bus_down", 389, bus="both", stuck="dominant", for_ms=15)),
        (389, fault("babble", 389, node="noisy", for_ms=15)),
    ],
    ids=["burst", "noise", "stuck", "babble"],
)
def test_a_jam_hides_no_computer_that_starts_in_time(simulate, history_of, tmp_path, at_ms, jam):
    """fc-c misses an era and fc-a forgets it. Only fc-b knows, which starts within 50 ms of those two."""
    head = "[hardware]\nguardian = false" if jam["kind"] == "babble" else ""
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu", "noisy"], stream("rate", "imu", 2), head=head)
    faults = [
        crash("fc-c", 200, restart_after_ms=120),
        crash("fc-b", 215, restart_after_ms=5),
        crash("fc-a", 315, restart_after_ms=25, disk="old"),
        crash("fc-b", 315, restart_after_ms=at_ms - 315),
    ]
    for seed in range(1, 16):
        simulate(vehicle, write_scenario(tmp_path, 0.5, *faults, jam, seed=seed), judged=False)
        views = history_of(tmp_path / "run", "--node", "imu", "--event", "view")
        assert views[-1]["t"] > 390_000
        assert [view["pos"] for view in views] == sorted(view["pos"] for view in views), seed


@pytest.mark.parametrize("frames, every_ms", [(10, 5), (6, 4), (20, 8)])
def test_short_bursts_do_not_keep_a_majority_waiting_for_a_dead_computer(
    simulate, tmp_path, frames, every_ms
):
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["imu"], stream("rate", "imu", 10))
    bursts = fault("burst", 150, frames=frames, every_ms=every_ms)
    restarts = [crash(node, 200, restart_after_ms=10) for node in ("c0", "c1")]
    simulate(vehicle, write_scenario(tmp_path, 0.6, crash("c2", 100), bursts, *restarts))


@pytest.mark.parametrize("after_ms", [-2, -1, 0.5, 2])
def test_a_disk_is_not_blank_after_a_reboot_at_its_late_first_join(simulate, history_of, tmp_path, after_ms):
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], stream("state", "fc-b", 5))
    late = {"kind": "link_down", "node": "fc-c", "for_ms": 100, "at_power_on": True}
    simulate(vehicle, write_scenario(tmp_path, 0.2, late))
    at_ms = history_of(tmp_path / "run", "--event", "view", "--node", "fc-c")[0]["t"] / 1000 + after_ms
    faults = late, crash("fc-c", at_ms, restart_after_ms=20), crash("fc-a", at_ms)
    assert simulate(vehicle, write_scenario(tmp_path, 0.5, *faults))["group_restarts"] == 1


@pytest.mark.known_failure(
    "it is a member before its era is synced", "recovery/rejoin-time", "recovery/refill-time"
)
def test_a_new_disk_is_not_blank_after_a_reboot_just_after_its_join(simulate, history_of, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], stream("rate", "imu", 5))
    swap = crash("fc-b", 100, restart_after_ms=20, disk="empty")
    simulate(vehicle, write_scenario(tmp_path, 0.3, swap))
    views = history_of(tmp_path / "run", "--event", "view", "--node", "fc-b")
    at_ms = next(view["t"] for view in views if view["life"] == 2) / 1000 + 1
    faults = swap, crash("fc-b", at_ms, restart_after_ms=20), crash("fc-a", at_ms)
    summary = simulate(vehicle, write_scenario(tmp_path, 0.5, *faults), judged=False)
    with known_breach():
        assert (summary["group_restarts"], summary["violations"]) == (1, 0)


def test_a_computer_may_start_at_any_step_of_the_founding(simulate, history_of, root, tmp_path):
    scenario = tmp_path / "late.toml"
    in_first_view = set()
    for restart_ms in (5, *range(25, 36), *range(46, 90, 3)):
        fault = f'kind = "crash", node = "fc-c", at_power_on = true, restart_after_ms = {restart_ms}'
        scenario.write_text(f"duration_s = 0.06\nfault = [{{{fault}}}]\n")
        simulate(root / "vehicles/kestrel-9.toml", scenario)
        in_first_view.add(history_of(tmp_path / "run", "--event", "view", "--node", "fc-c")[0]["pos"] == 0)
    assert in_first_view == {True, False}
