"""A resume leaves the verdict on the earlier parts as it was, and says when it cannot be replayed."""

import json
import shutil

from sketches import fault, stream, write_scenario, write_vehicle
from stored import changed

QUICK = ["--duration", 0.1]


def test_a_resume_does_not_excuse_what_its_last_part_left_undelivered(kestrel, root, tmp_path):
    command = "run", root / "examples/canely/vehicle.toml", "--protocol", "totcan", "--out", tmp_path
    kestrel(*command, root / "examples/canely/two-flips.toml", status=1)
    assert "[some-not-all]" in kestrel(*command, *QUICK, "--resume", status=1).stdout
    kestrel("check", tmp_path, status=1)


def test_a_resume_does_not_excuse_a_missing_outcome(kestrel, six, tmp_path):
    run, history = tmp_path / "run", tmp_path / "history.jsonl"
    kestrel("run", six, *QUICK, "--out", run)
    outcomes = kestrel("history", run, "--event", "accept").stdout.splitlines()
    kestrel("run", six, *QUICK, "--resume", "--out", run)
    history.write_text(kestrel("history", run).stdout.replace(outcomes[-1] + "\n", ""))
    assert "[no-outcome]" in kestrel("check", run, "--history", history, status=1).stdout


def test_a_resume_does_not_excuse_an_unknown_in_the_last_instant_of_a_part(kestrel, six, tmp_path):
    """A history is given, so that the breach does not rest on a bug."""
    run, history = tmp_path / "run", tmp_path / "history.jsonl"
    kestrel("run", six, *QUICK, "--out", run)
    accept = kestrel("history", run, "--event", "accept").stdout.splitlines(keepends=True)[-1]
    kestrel("run", six, *QUICK, "--resume", "--out", run)
    lines = kestrel("history", run).stdout.splitlines(keepends=True)
    cycle = next(line for line in lines if "power_cycle" in line)
    unknown = {key: json.loads(accept)[key] for key in ("node", "life", "stream", "n")}
    unknown = {"ev": "unknown", "t": json.loads(cycle)["t"]} | unknown
    lines.remove(accept)
    lines.insert(lines.index(cycle), json.dumps(unknown) + "\n")
    history.write_text("".join(lines))
    assert "[needless-unknown]" in kestrel("check", run, "--history", history, status=1).stdout


def test_outcomes_in_the_last_instant_of_a_part_count(kestrel, six, tmp_path):
    run, history = tmp_path / "run", tmp_path / "history.jsonl"
    kestrel("run", six, write_scenario(tmp_path, 0.3, fault("pause", 290, node="fc-c")), "--out", run)
    kestrel("run", six, *QUICK, "--resume", "--out", run)
    history.write_text(kestrel("history", run).stdout)
    assert '"unknown"' in history.read_text()
    kestrel("check", run, "--history", history)


def test_a_more_urgent_class_does_not_lengthen_the_graces_of_earlier_parts(kestrel, tmp_path):
    tick = stream("tick", "a", 2.5, "fast", offset_ms=0, bytes=1)
    image = stream("image", "camera", 1000, offset_ms=105, burst=76)
    plain = write_vehicle(tmp_path, ["a", "b", "c"], ["camera"], tick, image)
    first = changed(plain, tmp_path / "first.toml", "control = 10", "fast = 4\ncontrol = 10")
    later = changed(first, tmp_path / "later.toml", "fast = 4", "faster = 3\nfast = 4")
    scenario = write_scenario(tmp_path, 0.3, fault("pause", 99, node="camera", for_ms=0.5))
    kestrel("run", first, scenario, "--out", tmp_path / "run", status=1)
    kestrel("run", later, "--duration", 0.05, "--resume", "--out", tmp_path / "run", status=1)
    kestrel("check", tmp_path / "run", status=1)


def replay_of(run):
    return json.loads((run / "summary.json").read_text())["replay"]


def test_the_replay_of_a_run_whose_scenario_was_edited_is_inexact(kestrel, six, tmp_path):
    for options, seed, inexact in ([], 1, False), (["--resume"], 1, False), (["--resume"], 2, True):
        kestrel("run", six, write_scenario(tmp_path, 0.1, seed=seed), *options, "--out", tmp_path / "run")
        assert ("# inexact" in replay_of(tmp_path / "run")) == inexact


def test_the_replay_of_a_run_that_another_release_began_is_inexact(kestrel, root, tmp_path):
    stored = root / "tests/released/0.4.0"
    run = shutil.copytree(stored / "run", tmp_path / "run")
    kestrel("run", stored / "vehicle.toml", *QUICK, "--resume", "--out", run)
    assert "# inexact" in replay_of(run)
