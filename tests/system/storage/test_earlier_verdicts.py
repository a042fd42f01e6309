"""A resume with a changed vehicle leaves the verdict on the earlier parts as it was."""

import json

import pytest
from runs import summary_of
from sketches import crash, fault, stream, write_scenario, write_vehicle

COMPUTERS = ["c0", "c1", "c2"]
URGENT = [stream(f"u{n}", COMPUTERS[n % 3], 4, "attitude", offset_ms=n / 2) for n in range(8)]
SLOW = stream("slow", "c0", 10, "slow")
SWAPS = [crash(node, at, restart_after_ms=20, disk="empty") for node, at in (("c0", 2000), ("c1", 2500))]


def vehicle_with(folder, streams):
    vehicle = write_vehicle(folder, COMPUTERS, [], *streams, SLOW)
    vehicle.write_text(vehicle.read_text().replace("control = 10", "attitude = 3"))
    return vehicle


@pytest.mark.parametrize("keep", [[], ["--keep", 100]], ids=["whole", "in volumes"])
def test_a_refill_is_judged_by_the_overhead_of_its_own_plan(kestrel, tmp_path, keep):
    run = "--in-process", "--out", tmp_path / "run", *keep
    kestrel("run", vehicle_with(tmp_path, URGENT), write_scenario(tmp_path, 6, *SWAPS), *run)
    refills = summary_of(tmp_path / "run")["refills"]
    assert refills["scarce_us"] > 100_000
    for streams in [], URGENT[:4], URGENT[:4], []:
        kestrel("run", vehicle_with(tmp_path, streams), "--resume", "--duration", 0.1, *run)
        assert summary_of(tmp_path / "run")["refills"] == refills
    assert json.loads(kestrel("check", tmp_path / "run", "--json").stdout)["refills"] == refills


def test_a_longer_removal_ms_makes_no_earlier_claim_too_early(kestrel, history_of, tmp_path):
    def fly(removal_ms, *more):
        vehicle = write_vehicle(
            tmp_path,
            COMPUTERS,
            [],
            stream("speed", "wheel", 10, "slow", can_id=0x181),
            head='bitrate = 500_000\nsegment = [{name = "wheels", gateways = ["c0", "c1"]}]',
            bound=f"removal_ms = {removal_ms}",
        )
        vehicle.write_text(vehicle.read_text() + '[[node]]\nname = "wheel"\nsegment = "wheels"\n')
        kestrel("run", vehicle, *more, "--in-process", "--out", tmp_path / "run")

    fly(20, write_scenario(tmp_path, 0.3, fault("link_down", 100, node="c0", segment="wheels")))
    assert any("via" in line for line in history_of(tmp_path / "run", "--event", "deliver"))
    fly(40, "--resume", "--duration", 0.1)
