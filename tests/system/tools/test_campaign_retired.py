"""A campaign runs a user's vehicle as it is declared, whatever it has retired."""

import pytest
from runs import summary_of

OLD = '\n[[node]]\nname = "old"\nretired = true\n'
STREAM = '[[stream]]\nname = "{}"\nsender = "{}"\nclass = "bulk"\nbytes = 8\nperiod_ms = {}\nburst = {}\n'
ADDITIONS = {
    "nothing else": OLD,
    "a load that would not fit": OLD + STREAM.format("old.image", "old", 3.1, 12),
    "a chain through the last stream": OLD
    + STREAM.format("new", "fc-b", 100, 1)
    + '[[chain]]\nname = "x"\nstreams = ["imu.rates", "new"]\ndeadline_ms = 400\n',
}


@pytest.mark.parametrize("addition", ADDITIONS)
def test_every_run_stays_inside_the_proof(kestrel, six, tmp_path, addition):
    (vehicle := tmp_path / "vehicle.toml").write_text(six.read_text() + ADDITIONS[addition])
    kestrel("campaign", vehicle, "--proof", "--seeds", 4, "--no-shrink", "--out", tmp_path / "out")
    summary = summary_of(tmp_path / "out")
    assert summary["runs_in_proof"] == 4 and "resumed" not in summary["faults"]
