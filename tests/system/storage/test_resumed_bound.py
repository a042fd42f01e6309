"""A resume may lengthen `removal_ms`, as a run of 0.4.0 on a crowded bus needs."""

import re
import shutil

import pytest
from stored import changed

QUICK = ["--duration", 0.2, "--in-process"]


@pytest.fixture
def crowded(root, tmp_path):
    return shutil.copytree(root / "tests/released/0.4.0/crowded", tmp_path / "crowded")


def with_removal(vehicle, setting):
    return changed(vehicle, vehicle.with_name("changed.toml"), "[bound]", f"[bound]\n{setting}")


@pytest.mark.parametrize("as_advised", [False, True])
def test_a_run_of_a_vehicle_that_is_now_refused_resumes(kestrel, crowded, as_advised):
    vehicle, run = crowded / "vehicle.toml", crowded / "run"
    said = kestrel("run", vehicle, *QUICK, "--out", crowded / "new", status=2).stderr
    if as_advised:
        vehicle = with_removal(vehicle, re.search(r"removal_ms = \d+", said)[0])
    before = kestrel("log", run).stdout
    status = kestrel("run", vehicle, *QUICK, "--resume", "--out", run, status=None).returncode
    after = kestrel("log", run).stdout
    assert status in ([0] if as_advised else [0, 1]) and after.startswith(before) and after != before


@pytest.mark.parametrize("ms, said", [(19, "[bound] has changed"), (21, "set removal_ms = ")])
def test_removal_ms_is_not_shortened_nor_lengthened_too_little(kestrel, crowded, ms, said):
    vehicle = with_removal(crowded / "vehicle.toml", f"removal_ms = {ms}")
    assert said in kestrel("run", vehicle, *QUICK, "--resume", "--out", crowded / "run", status=2).stderr


def test_a_longer_removal_ms_excuses_no_earlier_breach(kestrel, crowded):
    vehicle = with_removal(crowded / "vehicle.toml", "removal_ms = 80")
    said = kestrel("run", vehicle, *QUICK, "--resume", "--out", crowded / "broken", status=2).stderr
    assert "would excuse a breach" in said
