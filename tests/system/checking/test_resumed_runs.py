"""What the checker makes of a run that is resumed."""

import json
import shutil

import pytest
from runs import summary_of


def test_a_run_that_kept_its_own_releases_promises_passes_and_resumes(kestrel, root, tmp_path):
    """Two nodes lost opposite buses, and both stayed members, as 0.3 promised."""
    stored = root / "tests/released/0.3.0/two-links"
    run = shutil.copytree(stored / "run", tmp_path / "run")
    promises = json.loads(kestrel("check", run, "--json").stdout)["promises"]
    assert (promises["membership"]["verdict"], promises["durability"]["verdict"]) == ("not judged", "held")
    assert "before 0.4" in promises["membership"]["why"]
    kestrel("run", stored / "vehicle.toml", "--duration", 0.2, "--out", run, "--resume", "--in-process")


@pytest.mark.parametrize("node", ["fc-a", "imu"])
def test_a_node_that_crashes_at_a_resumed_runs_first_view_owes_no_rejoin(simulate, six, node):
    simulate(six, "--duration", 0.1)
    simulate(six, "--resume", "--duration", 0.3, "--inject", f'{{kind = "crash", node = "{node}"}}')


def test_a_node_that_is_added_before_the_record_has_any_history_is_no_failed_one(simulate, six, tmp_path):
    simulate(six, "--duration", 0.01)
    record = tmp_path / "run/record.kr"
    whole = record.read_bytes()
    record.write_bytes(whole[: 16 + 80 + int.from_bytes(whole[20:24], "little")])
    larger = tmp_path / "larger.toml"
    larger.write_text(six.read_text() + '\n[[node]]\nname = "sun-sensor"\n')
    simulate(larger, "--resume", "--duration", 0.1, judged=False)
    promises = summary_of(tmp_path / "run")["promises"]
    assert (promises["membership"]["verdict"], promises["recovery"]["breaches"]) == ("held", 0)


@pytest.mark.parametrize("back", [", restart_after_ms = 200", ""], ids=["in this part", "in the next"])
def test_a_parts_last_lines_are_judged_ahead_of_the_resume_in_a_history(kestrel, six, tmp_path, back):
    crash = f'{{kind = "crash", node = "fc-a", at_ms = 50, disk = "empty"{back}}}'
    pause = '{kind = "pause", node = "fc-b", at_ms = 200}'
    (faults := tmp_path / "faults.toml").write_text(f"duration_s = 0.3\nfault = [{crash}, {pause}]")
    options = "--in-process", "--out", tmp_path / "run"
    kestrel("run", six, faults, *options)
    kestrel("run", six, "--duration", 0.3, "--resume", *options)
    (history := tmp_path / "history.jsonl").write_text(lines := kestrel("history", tmp_path / "run").stdout)
    assert '"ev":"unknown"' in lines
    kestrel("check", six, "--history", history)
    assert '"part_finished":true' in lines
