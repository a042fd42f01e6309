"""Many frames that wait to be confirmed cause no carry, and do not hold one up."""

from inputs import VEHICLES
from sketches import crash, fault, stream, write_scenario, write_vehicle


COMPUTERS = ["c0", "c1", "c2"]


def test_a_sensor_that_tired_of_a_long_standstill_still_answers_in_one_frame(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], *(stream(f"r{n}", "imu", 1) for n in range(3)))
    faults = crash("c0", 100), fault("babble", 105, node="c1", for_ms=150)
    assert (
        simulate(vehicle, write_scenario(tmp_path, 0.5, *faults))["promises"]["membership"]["verdict"]
        == "held"
    )


def test_vouches_that_wait_behind_forty_urgent_frames_restart_nothing(simulate, tmp_path):
    vehicle = VEHICLES / "forty-urgent-frames.toml"
    for seed in range(1, 9):
        summary = simulate(vehicle, write_scenario(tmp_path, 1, seed=seed), judged=False)
        assert summary["group_restarts"] == summary["exclusions"] == 0, seed
