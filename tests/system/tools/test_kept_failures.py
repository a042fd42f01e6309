"""What failed, or was never tried, does not come to pass through a kill, a resume or a merge."""

import json
import os
import shutil
import signal
import sys

import pytest
from junitparser import JUnitXml
from running import Running, await_under_way, eventually
from runs import summary_of


def test_junit_has_an_error_for_a_run_that_was_killed(kestrel, binary, six, tmp_path):
    run = tmp_path / "run"
    with Running(binary, ["run", six, "--duration", 3000, "--out", run], run, tmp_path / "log") as flight:
        os.kill(await_under_way(binary, run), signal.SIGKILL)
        flight.process.wait()
    kestrel("check", run, "--junit", tmp_path / "run.xml", status=None)
    (suite,) = JUnitXml.fromfile(str(tmp_path / "run.xml"))
    results = {case.name: type(case.result[0]).__name__ for case in suite if case.result}
    assert (results["finished"], results["not_judged"]) == ("Error", "Skipped")


def test_status_shows_a_failure_after_its_bus_has_died_and_in_a_resume(
    kestrel, binary, heater, environment, tmp_path
):
    fleet, shown = tmp_path / "fleet", []
    for sound, more in (False, []), (True, ["--resume"]):
        vehicle = heater(f"def on_view(self, view): self.node.check({sound}, 'too hot')")
        words = ["fleet", vehicle, "--vehicles", 1, "--duration", 3000, "--out", fleet, *more]
        with Running(binary, words, fleet, tmp_path / "log", environment) as flight:
            bus = await_under_way(binary, fleet / "vehicle-001")
            shown.append(
                json.loads(kestrel("status", fleet / "vehicle-001", "--json").stdout)["program_failed"]
            )
            os.kill(bus, signal.SIGKILL)
            flight.process.wait()
        shown.append("PROGRAM FAILED" in kestrel("status", fleet).stdout)
    assert shown == [True] * 4


def merge_after_resumes(kestrel, root, tmp_path, shards):
    """Only the first of two shards has flown before."""
    fleet = (
        "fleet",
        root / "vehicles/nodes-3.toml",
        "--duration",
        0.1,
        "--out",
        tmp_path / "out",
        "--vehicles",
    )
    kestrel(*fleet, 1)
    for shard in shards:
        kestrel(*fleet, 2, "--resume", "--shard", f"{shard}/2")
    return kestrel("merge", tmp_path / "out", status=None).returncode


@pytest.mark.parametrize(
    "shards, status",
    [("121", 2), ("112", 2), ("1211", 2), ("2111", 2), ("1212", 0), ("2121", 0), ("1221", 0)],
)
def test_merge_refuses_a_shard_of_new_vehicles_that_is_behind(kestrel, root, tmp_path, shards, status):
    assert merge_after_resumes(kestrel, root, tmp_path, shards) == status


@pytest.mark.parametrize("edited, status", [("unused.py", 0), ("law.py", 2), ("gains/__init__.py", 2)])
def test_merge_goes_by_the_programs_and_their_modules_and_not_by_their_folders(
    kestrel, heater, environment, tmp_path, tmp_path_factory, edited, status
):
    heater("pass", "import law")
    (tmp_path / "gains").mkdir()
    for name, text in ("law.py", "import gains"), ("gains/__init__.py", ""), ("unused.py", ""):
        (tmp_path / name).write_text(text)
    other = shutil.copytree(tmp_path, tmp_path_factory.mktemp("other") / "checkout")
    (other / edited).write_text("GAIN = 2")
    for shard, folder in enumerate([tmp_path, other], 1):
        words = "campaign vehicle.toml --seeds 2 --duration 0.05 --no-random-faults --out out --shard".split()
        kestrel(*words, f"{shard}/2", cwd=folder, env=environment)
    kestrel("merge", tmp_path / "out", other / "out", status=status)


@pytest.mark.parametrize("kills, failure", [(1, "program/exception"), (9, "simulator/untried")])
def test_a_campaign_runs_again_what_was_killed_from_outside(
    kestrel, heater, environment, tmp_path, kills, failure
):
    vehicle = heater(
        f"""
        def on_start(self): self.node.set_timer(50 * kestrel.MS)
        def on_timer(self):
            with open("{tmp_path}/tries", "a") as tries: tries.write("x")
            if os.path.getsize("{tmp_path}/tries") <= {kills}: os.kill(os.getpid(), 9)
            raise ValueError("too hot")
        """
    )
    options = "--seeds 1 --duration 0.1 --no-random-faults --no-shrink --out out".split()
    kestrel("campaign", vehicle, *options, cwd=tmp_path, env=environment, status=1)
    assert list(summary_of(tmp_path / "out")["failures"]) == [failure]


def test_modules_are_found_beside_the_target_of_a_link_and_in_a_plain_folder(
    kestrel, heater, environment, tmp_path
):
    vehicle = heater("pass", "from gnc import law")
    (tmp_path / "source/gnc").mkdir(parents=True)
    (tmp_path / "source/gnc/law.py").touch()
    (tmp_path / "heater").symlink_to((tmp_path / "heater.py").rename(tmp_path / "source/main"))
    vehicle.write_text(vehicle.read_text().replace("heater.py", "heater"))
    kestrel("run", vehicle, "--duration", 0.01, "--out", tmp_path / "run", env=environment)
    assert any(one["file"].endswith("gnc/law.py") for one in summary_of(tmp_path / "run")["inputs"])


@pytest.mark.parametrize("end", ["finished", "interrupted", "killed"])
def test_a_shard_keeps_a_failure_until_its_programs_change(
    kestrel, binary, heater, environment, tmp_path, end
):
    out, flaky = tmp_path / "fleet", tmp_path / "flaky"
    program = f"def on_view(self, view): self.node.check(not os.path.exists('{flaky}'), 'too hot')"
    length = ["--duration", 0.1] if end == "finished" else ["--duration", 3000, "--realtime"]
    words = ["fleet", heater(program), "--vehicles", 1, "--shard", "1/1", "--out", out, *length]

    def fly():
        with Running(binary, words, out / "vehicle-001", tmp_path / "log", environment) as shard:
            if end != "finished":
                shard.run_on(0.6)
                os.kill(shard.pids()["bus"], signal.SIGKILL if end == "killed" else signal.SIGTERM)
            return shard.process.wait()

    flaky.touch()
    assert fly() == 1
    flaky.unlink()
    with Running(binary, words, out, tmp_path / "again", environment) as again:
        eventually(
            lambda: again.process.poll() is not None or list(out.glob("earlier/*/vehicle-*")), "its choice"
        )
        assert again.process.poll() == 1 and "failed before" in again.output()
    assert "PROGRAM FAILED" in kestrel("merge", out, status=1).stdout
    heater(program + "  # mended")
    assert fly() == (0 if end == "finished" else 2)


def test_a_campaign_keeps_a_check_that_failed_before_a_kill(kestrel, heater, environment, tmp_path):
    vehicle = heater(
        """
        def on_start(self): self.node.set_timer(30 * kestrel.MS)
        def on_timer(self):
            if hasattr(self, "failed"): os.kill(os.getpid(), 9)
            if os.path.exists("tried"): return
            self.failed = open("tried", "w")
            self.node.check(False, "too hot")
            self.node.set_timer(60 * kestrel.MS)
        """
    )
    options = "--seeds 1 --duration 0.1 --no-random-faults --no-shrink --out out".split()
    kestrel("campaign", vehicle, *options, cwd=tmp_path, env=environment, status=1)
    assert list(summary_of(tmp_path / "out")["failures"]) == ["program/assertion"]


@pytest.mark.parametrize("between", ["a shorter resume", "a move"])
def test_a_shard_keeps_a_failure_through_a_resume_or_a_move(kestrel, heater, environment, tmp_path, between):
    vehicle = heater("def on_view(self, view): self.node.check('FLAKY' not in os.environ, 'too hot')")
    shard = "fleet", vehicle, "--vehicles", 1, "--shard", "1/1", "--out", tmp_path / "out", "--duration"
    kestrel(*shard, 0.2, env=environment | {"FLAKY": "1"}, status=1)
    if between == "a move":
        (tmp_path / "out/vehicle-001").rename(tmp_path / "to study")
    else:
        kestrel(*shard, 0.1, "--resume", env=environment, status=1)
    kestrel(*shard, 0.2, env=environment, status=1)
    kestrel("merge", tmp_path / "out", status=1)


def test_a_campaign_keeps_a_crash_that_came_before_another_nodes_kill(kestrel, heater, environment, tmp_path):
    vehicle = heater(
        """
        def on_start(self): self.node.set_timer((90 if "victim" in sys.argv else 30) * kestrel.MS)
        def on_timer(self):
            if os.path.exists(mark := f"{sys.path[0]}/tried-{len(sys.argv)}"): return
            open(mark, "w").close()
            os.kill(os.getpid(), 9) if "victim" in sys.argv else 1 / 0
        """
    )
    program = f'program = ["{sys.executable}", "{tmp_path}/heater.py"'
    vehicle.write_text(
        "bound = {crashes = 1}\nclasses = {control = 100}\n"
        'stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 50}]\n'
        + "".join(f'[[node]]\nname = "{name}"\nrole = "computer"\n' for name in "abc")
        + f'[[node]]\nname = "heater"\n{program}]\n[[node]]\nname = "victim"\n{program}, "victim"]\n'
    )
    options = "--seeds 1 --duration 0.2 --no-random-faults --no-shrink --out out".split()
    kestrel("campaign", vehicle, *options, cwd=tmp_path, env=environment, status=1)
    assert (tmp_path / "tried-2").exists() and "program/exception" in summary_of(tmp_path / "out")["failures"]
