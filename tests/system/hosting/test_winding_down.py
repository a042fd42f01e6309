"""What becomes of the messages that are open as a run ends."""

import pytest
from known import known_breach
from runs import summary_of
from sketches import fault, stream, write_scenario, write_vehicle


@pytest.fixture(params=[(40, 256), (1200, 8)], ids=["long", "many"])
def backlog(request, kestrel, tmp_path):
    """The summary of a run that ends 100 ms after the release of 1.4 s of messages."""
    count, size = request.param
    streams = [stream(f"s{i}", "camera", 4000, "slow", offset_ms=1900, bytes=size) for i in range(count)]
    vehicle = write_vehicle(
        tmp_path, ["a", "b", "c"], ["camera"], *streams, head="bitrate = 125_000", bound="removal_ms = 160"
    )
    vehicle.write_text(vehicle.read_text().replace("slow = 200", "slow = 4000"))
    kestrel("run", vehicle, "--duration", 2, "--in-process", "--out", tmp_path / "run", status=None)
    return summary_of(tmp_path / "run")


def test_a_backlog_that_outlasts_the_run_has_true_outcomes(backlog):
    assert backlog["refused"] > 0 and backlog["accepted"] > 0 and backlog["unknown"] == 0
    assert {name for name, promise in backlog["promises"].items() if promise["first"]} <= {"timeliness"}


@pytest.mark.known_failure("a run may go on for only 1 s", "no_silent_failure/needless-unknown")
def test_a_backlog_that_outlasts_the_run_is_not_refused(backlog):
    with known_breach():
        assert backlog["refused"] == 0


@pytest.mark.known_failure("a run may go on for only 1 s", "no_silent_failure/needless-unknown")
def test_no_message_is_unknown_if_the_disks_return_in_the_last_moment(simulate, six, tmp_path):
    failing = [fault("sync_fail", 190, node=node, for_ms=1005) for node in ("fc-a", "fc-b")]
    with known_breach():
        assert simulate(six, write_scenario(tmp_path, 0.2, *failing), judged=False)["violations"] == 0
