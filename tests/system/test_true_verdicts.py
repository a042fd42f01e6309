"""A verdict is neither a false pass nor a false alarm."""

import json
import shutil

import pytest


def test_a_run_that_kept_its_own_releases_promises_passes_and_resumes(kestrel, root, tmp_path):
    """Two nodes lost opposite buses, and both stayed members, as 0.3 promised."""
    stored = root / "tests/released/0.3.0/two-links"
    run = shutil.copytree(stored / "run", tmp_path / "run")
    promises = json.loads(kestrel("check", run, "--json").stdout)["promises"]
    assert (promises["membership"]["verdict"], promises["durability"]["verdict"]) == ("not judged", "held")
    assert "before 0.4" in promises["membership"]["why"]
    kestrel("run", stored / "vehicle.toml", "--duration", 0.2, "--out", run, "--resume", "--in-process")


def test_a_slow_start_without_faults_excuses_no_deadline(kestrel, root, tmp_path):
    """Every message misses its deadline, and the first view may leave out two of the five computers."""
    vehicle = root / "tests/verdicts/slow-start.toml"
    kestrel("run", vehicle, "--duration", 0.3, "--in-process", "--out", tmp_path / "run", status=1)
    assert "breaks a promise" in kestrel("adversary", vehicle, "--climbs", 4, "--steps", 40, status=1).stderr


def test_a_search_that_judged_nothing_does_not_pass(kestrel, six, tmp_path):
    vehicle = tmp_path / "bare.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\nmonitor = false\n")
    assert "nothing was judged" in kestrel("adversary", vehicle, "--climbs", 1, "--steps", 5, status=2).stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a repeat is taken for the stream's next message"
)
def test_plain_can_keeps_its_order_although_all_payloads_are_alike(simulate, six, tmp_path):
    """It delivers a repeated frame twice at some nodes, and reorders nothing."""
    fault = '{kind = "last_bit", bus = "a", at_ms = 50, every_ms = 100}'
    (tmp_path / "zeros.toml").write_text(f'duration_s = 1\npayload = "zeros"\nfault = [{fault}]')
    assert (
        simulate(six, tmp_path / "zeros.toml", "--protocol", "native")["promises"]["order"]["breaches"] == 0
    )
