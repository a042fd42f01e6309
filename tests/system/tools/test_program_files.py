"""A verdict is on the programs that it names, and no run sees the files of another."""

import hashlib
import shutil

import pytest
from runs import summary_of
from sketches import crash, write_scenario

CAMPAIGN = "campaign vehicle.toml --no-random-faults --no-shrink --duration 0.1 --seeds 4 --jobs 1".split()
COUNT_BOOTS = """
    def on_start(self):
        with open(PATH, "a") as boots:
            boots.write("x")
"""


@pytest.fixture
def here(kestrel, environment, tmp_path):
    return lambda *words, status=0, cwd=tmp_path: kestrel(*words, cwd=cwd, env=environment, status=status)


@pytest.mark.parametrize("path", ["boots", "state/boots"])
def test_each_run_has_its_own_working_directory(here, heater, tmp_path, path):
    heater(COUNT_BOOTS, f"PATH = {path!r}")
    (tmp_path / "state").mkdir()
    scenario = write_scenario(tmp_path, 0.1, crash("heater", 30, restart_after_ms=10))
    here(*CAMPAIGN[:2], scenario, *CAMPAIGN[2:], "--out", "out")
    assert not (tmp_path / path).exists()
    assert [(tmp_path / f"out/files/seed-{seed}" / path).read_text() for seed in range(1, 5)] == ["xx"] * 4
    assert not list((tmp_path / "out").glob("running-*"))


FLEET = "fleet vehicle.toml --duration 0.1 --vehicles 3 --out out".split()


@pytest.mark.parametrize("path, kept", [("boots", "boots"), ("old", "old"), ("../boots", "parent/boots")])
def test_each_vehicle_has_its_own_working_directory_through_resumes(here, heater, tmp_path, path, kept):
    heater(COUNT_BOOTS, f"PATH = {path!r}")
    (desk := tmp_path / "desk").mkdir()
    for name in "old", "untouched":
        (desk / name).write_text("o")
    for more, boots in ([], "x"), (["--resume"], "xx"), ([], "x"):
        here("fleet", "../vehicle.toml", *FLEET[2:], *more, cwd=desk)
        for folder in (desk / f"out/vehicle-00{number}/working-files" for number in (1, 2, 3)):
            written = {str(file.relative_to(folder)) for file in folder.rglob("*") if file.is_file()}
            assert written == {kept} and (folder / kept).read_text() == "o" * (path == "old") + boots
    assert (desk / "old").read_text() == "o" and not list(tmp_path.glob("boots")) + list(desk.glob("boots"))
    assert not list(desk.glob("out/.*.working"))


def test_what_a_vehicle_has_deleted_or_renamed_stays_so_through_resumes(here, heater, tmp_path):
    look = """        boots = os.path.getsize(PATH)
        assert [os.path.exists(name) for name in ("flag", "large", "inbox/a")] == [boots == 1] * 3
        if boots == 1:
            os.remove("flag"), os.remove("large"), os.rename("inbox", "done")
        assert open("done/a").read() == "command"
    """
    heater(COUNT_BOOTS + look, "PATH = 'boots'")
    (tmp_path / "inbox").mkdir()
    given = {"flag": "", "large": "x" * (2 << 20), "inbox/a": "command"}
    for name, text in given.items():
        (tmp_path / name).write_text(text)
    for more in [], ["--resume"], ["--resume"]:
        here(*FLEET, *more)
    assert (tmp_path / "out/vehicle-003/working-files/boots").read_text() == "xxx"
    assert all((tmp_path / name).exists() for name in given)


def test_a_resume_finds_what_the_programs_of_a_killed_vehicle_had_written(here, heater, tmp_path):
    once = tmp_path / "once"
    kill = f"""        self.node.set_timer(800 * kestrel.MS)
    def on_timer(self):
        if not os.path.exists("{once}"):
            open("{once}", "w")
            os.kill(json.load(open(os.environ["KESTREL_DIR"] + "/pids.json"))["bus"], 9)
    """
    heater(COUNT_BOOTS + kill, "import json\nPATH = 'boots'")
    fleet = "fleet vehicle.toml --duration 1 --vehicles 1 --out out".split()
    here(*fleet, status=2)
    here(*fleet, "--resume")
    assert (tmp_path / "out/vehicle-001/working-files/boots").read_text() == "xx"


def test_a_run_reads_whatever_the_real_directory_leads_to(here, heater, tmp_path):
    files = {"desk/small": 9, "desk/large": 2 << 20, "desk/a/b/deep": 3, "above": 5}
    files |= {f"desk/crowded/{number}": 1 for number in range(300)}
    for name, size in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(bytes(size))
    (tmp_path / "desk/link").symlink_to("../above")
    sizes = {
        "small": 9,
        "large": 2 << 20,
        "a/b/deep": 3,
        "crowded/299": 1,
        "link": 5,
        "crowded/../../above": 5,
    }
    walk = "assert sum(len(names) for _, _, names in os.walk('crowded/..')) > 300"
    heater("pass", f"{walk}\nassert all(len(open(name).read()) == size for name, size in {sizes}.items())")
    here("campaign", "../vehicle.toml", *CAMPAIGN[2:], "--out", "out", cwd=tmp_path / "desk")
    assert not (tmp_path / "desk/out/files").exists()


def test_a_runs_files_last_through_restarts_and_resumes_and_no_longer(here, heater, tmp_path):
    heater(COUNT_BOOTS, "PATH = os.environ['KESTREL_FILES'] + '/boots'")
    run = "run", "vehicle.toml", write_scenario(tmp_path, 0.1, crash("heater", 30, restart_after_ms=10))
    for more, boots in ([], "xx"), (["--resume"], "xxxx"), ([], "xx"):
        here(*run, "--out", "run", *more)
        assert (tmp_path / "run/files/boots").read_text() == boots
    assert (tmp_path / "run/earlier/001/files/boots").read_text() == "xxxx"


def editing(tmp_path, at_start, edit):
    """A program's first lines, which run `edit` in that one of its starts."""
    starts = tmp_path / "starts"
    return f"open('{starts}', 'a').write('x')\nif os.path.getsize('{starts}') == {at_start}:\n    {edit}"


@pytest.mark.parametrize("name, at_start", [("heater.py", 1), ("heater.py", 5), ("own.py", 3), ("gains", 3)])
def test_a_campaign_stops_when_a_program_changes(here, heater, tmp_path, name, at_start):
    vehicle = heater(
        "pass", "import own\n" + editing(tmp_path, at_start, f"open('{tmp_path / name}', 'a').write('#')")
    )
    vehicle.write_text(vehicle.read_text().replace('heater.py"', 'heater.py", "gains"'))
    for file in "own.py", "gains":
        (tmp_path / file).touch()
    assert f"{name} changed during the campaign" in here(*CAMPAIGN, "--out", "out", status=2).stderr
    assert not (tmp_path / "out/summary.json").exists()


def test_a_run_is_flown_again_if_its_program_was_changed_and_changed_back(here, heater, tmp_path):
    real = repr(str(tmp_path / "heater.py"))
    heater("pass", editing(tmp_path, 3, f"text = open({real}).read(); open({real}, 'w').write(text); 1 / 0"))
    here(*CAMPAIGN, "--out", "out")
    assert len((tmp_path / "starts").read_text()) == 6


def test_a_program_may_write_to_its_argument(here, heater, tmp_path):
    vehicle = heater(COUNT_BOOTS, "PATH = sys.argv[1]")
    vehicle.write_text(vehicle.read_text().replace('heater.py"', f'heater.py", "{tmp_path}/notes"'))
    (tmp_path / "notes").touch()
    assert "taken for their output" in here(*CAMPAIGN, "--out", "out").stderr


@pytest.mark.parametrize("command", [["run"], ["fleet", "--vehicles", 2, "--at-once", 1]])
def test_a_summary_names_each_program_that_was_started(here, heater, tmp_path, command):
    heater("pass", editing(tmp_path, 1, f"open('{tmp_path}/heater.py', 'a').write('#')"))
    shutil.copy(tmp_path / "heater.py", tmp_path / "before")
    faults = [crash("heater", 30, restart_after_ms=10)] if command == ["run"] else []
    here(*command, "vehicle.toml", write_scenario(tmp_path, 0.1, *faults), "--out", "out")
    named = [one["sha256"] for one in summary_of(tmp_path / "out")["inputs"] if "heater" in one["file"]]
    assert named == [
        hashlib.sha256((tmp_path / name).read_bytes()).hexdigest() for name in ("before", "heater.py")
    ]
