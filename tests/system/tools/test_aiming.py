"""`campaign --around`: what it finds, what it says, and that branches are the runs that they stand for."""

import shlex
import shutil
import sys

import pytest
from c_programs import compile_c
from pools import results_of
from runs import summary_of
from sketches import stream, write_vehicle

HEAD = f"#!{sys.executable} -S\nimport kestrel, os, random, sys, tempfile\nfrom kestrel import MS\n"
# It opens a valve at 200 ms and shuts it 10 ms later. A restart in between finds it open.
VALVE = """
class Valve(kestrel.Application):
    def on_start(self):
        self.note = os.environ["KESTREL_FILES"] + "/open"
        if os.path.exists(self.note):
            FOUND_OPEN
        elif self.node.now_ns < 200 * MS:
            self.node.set_timer(200 * MS)

    def on_timer(self):
        if os.path.exists(self.note):
            return os.remove(self.note)
        open(self.note, "w").close()
        self.node.reached("opened")
        self.node.set_timer(self.node.now_ns + 10 * MS)

kestrel.run(Valve())
"""
# All that it sends depends on what a copy must have for itself: random numbers, offsets and files.
DIARIST = """
class Diarist(kestrel.Application):
    def on_start(self):
        random.seed(1)
        self.diary = open("diary", "ab+", buffering=0)
        self.table = open("table", "rb", buffering=0)
        self.twin = os.dup(self.table.fileno())
        self.scratch = tempfile.NamedTemporaryFile(buffering=0)
        self.node.set_timer(self.node.now_ns + 20 * MS)

    def on_timer(self):
        self.diary.write(self.table.read(1))
        sizes = os.path.getsize("diary"), self.diary.tell(), self.table.tell(), random.randrange(256)
        self.scratch.write(b"x")
        sizes += os.lseek(self.twin, 0, os.SEEK_CUR), os.path.getsize(self.scratch.name), 0, 0
        self.node.submit("unit.out", bytes(size % 256 for size in sizes))
        self.node.reached("tick")
        self.node.set_timer(self.node.now_ns + 20 * MS)

kestrel.run(Diarist())
"""


@pytest.fixture
def here(kestrel, environment, tmp_path):
    return lambda *words, status=0: kestrel(*words, cwd=tmp_path, env=environment, status=status)


@pytest.fixture
def aim(here, tmp_path):
    """aim(PROGRAM, WORDS...) runs a campaign of a vehicle whose node `unit` has that program, if any."""

    def run(program, *words, status=0, out="out"):
        vehicle = write_vehicle(
            tmp_path,
            ["a", "b", "c"],
            ["unit"],
            stream("unit.out", "unit", 20, "slow"),
            stream("a.out", "a", 50),
        )
        if program:
            (tmp_path / "unit.py").write_text(HEAD + program)
            (tmp_path / "unit.py").chmod(0o755)
            vehicle.write_text(
                vehicle.read_text().replace('"unit"\n', '"unit"\nprogram = ["./unit.py"]\n', 1)
            )
        return here(
            "campaign", vehicle.name, "--duration", 0.7, "--jobs", 2, "--out", out, *words, status=status
        )

    return run


def without(summary, *keys):
    return {key: value for key, value in summary.items() if key not in keys}


@pytest.mark.parametrize(
    "found_open, check",
    [
        ('self.node.check(False, "it was left open")', "assertion"),
        ("raise OSError('left open')", "exception"),
    ],
)
def test_a_bug_in_a_short_window_is_found_shrunk_and_replayed(aim, here, tmp_path, found_open, check):
    words = "--around", "opened", "--kinds", "crash", "--seeds", 12, "--examples", 1
    result = aim(VALVE.replace("FOUND_OPEN", found_open), *words, status=1)
    summary = summary_of(tmp_path / "out")
    (example,) = summary["failures"][f"program/{check}"]["examples"]
    mark = summary["marks"]["opened"]
    assert example["faults"] == 1 and "shrunk 1 of 1" in result.stderr
    assert mark["aimed_runs"] == summary["runs"] == 12 and mark["failed_runs"] == summary["failed_runs"] < 12
    assert 0 < mark["disturbed"] <= mark["reached"] and list(mark["disturbed_by"]) == ["crash"]
    assert bool(summary["replayed_runs"]) == (check == "exception")
    replay = shlex.split(result.stdout.partition("Replay:\n")[2].splitlines()[0])[1:]
    assert "left open" in here(*replay, status=1).stdout
    (tmp_path / "unit.py").write_text(HEAD + VALVE.replace("FOUND_OPEN", "os.remove(self.note)"))
    here(*replay)


def test_a_mark_that_only_a_fault_leads_to_is_aimed_at_too(aim, tmp_path):
    """The valve is opened only after a restart, so its bug takes two faults."""
    program = VALVE.replace("FOUND_OPEN", 'self.node.check(False, "it was left open")').replace(
        "< 200 * MS:\n            self.node.set_timer(200 * MS)",
        "> 0:\n            self.node.set_timer(self.node.now_ns + 30 * MS)",
    )
    aim(program, "--around", "all", "--kinds", "crash", "--seeds", 48, "--examples", 1, status=1)
    summary = summary_of(tmp_path / "out")
    assert summary["marks"]["opened"]["failed_runs"] > 0
    assert summary["failures"]["program/assertion"]["examples"][0]["faults"] == 2


def test_branches_have_the_histories_and_files_of_ordinary_runs(aim, tmp_path):
    (tmp_path / "table").write_bytes(bytes(range(256)))
    for out, more in ("branched", []), ("afresh", ["--no-branch"]):
        aim(DIARIST, "--around", "tick", "--seeds", 16, "--examples", 0, *more, out=out)
    branched, afresh = summary_of(tmp_path / "branched"), summary_of(tmp_path / "afresh")
    assert (branched["replayed_runs"], afresh["replayed_runs"]) == ({}, {"--no-branch": 16})
    assert without(branched, "plan", "replayed_runs") == without(afresh, "plan", "replayed_runs")
    diaries = [
        [(tmp_path / f"{out}/files/seed-{seed}/diary").read_bytes() for seed in range(1, 17)]
        for out in ("branched", "afresh")
    ]
    assert diaries[0] == diaries[1] and len(set(diaries[0])) > 4
    assert not list((tmp_path / "branched").glob("running-*")) and not (tmp_path / "diary").exists()


@pytest.mark.parametrize("example, around", [("closed_loop", "frame:vouch"), ("c", "frame:beat")])
def test_programs_in_c_and_cpp_and_their_plants_branch(here, root, binary, tmp_path, example, around):
    vehicle = root / "examples" / example / "vehicle.toml"
    if example == "c":
        vehicle = shutil.copy(vehicle, tmp_path)
        (tmp_path / "streams.h").write_text(here("plan", vehicle, "--c").stdout)
        for source in root.glob("examples/c/*.c"):
            compile_c(binary, source, tmp_path / source.stem, "-I", tmp_path)
    for out, more in ("branched", []), ("afresh", ["--no-branch"]):
        words = "--around", around, "--seeds", 4, "--duration", 0.15, "--jobs", 1, "--kinds", "crash,pause"
        here("campaign", vehicle, *words, *more, "--out", out)
    branched, afresh = summary_of(tmp_path / "branched"), summary_of(tmp_path / "afresh")
    assert branched["replayed_runs"] == {} and branched["histories"] == afresh["histories"]


@pytest.mark.parametrize(
    "first, why",
    [
        ("import _thread, time\n_thread.start_new_thread(time.sleep, (999,))", "has threads"),
        ("log = open(OUTSIDE, 'a')", "has a file open for writing that is not its run's own"),
        ("import sqlite3\n(db := sqlite3.connect('db')).execute('pragma user_version=1')", "has an SQLite"),
        ("pipe = os.pipe()", "has a socket, a pipe or a device open"),
        ("import mmap\nshared = mmap.mmap(-1, 9)", "has shared memory"),
        ("os.posix_spawnp('true', ['true'], os.environ)", "has started another process"),
    ],
)
def test_a_program_that_cannot_be_forked_is_replayed(aim, tmp_path, first, why):
    program = VALVE.replace("FOUND_OPEN", "os.remove(self.note)")
    first = first.replace("OUTSIDE", repr(str(tmp_path / "log")))
    said = aim(first + program, "--around", "opened", "--seeds", 3).stdout
    assert f"3 runs were replayed from the start, and not branched: the program of unit {why}" in said
    aim(program, "--around", "opened", "--seeds", 3, out="forked")
    assert summary_of(tmp_path / "out")["histories"] == summary_of(tmp_path / "forked")["histories"]


def test_hard_links_are_not_taken_for_two_files(aim):
    link = "if not os.path.exists('a'):\n    open('a', 'w').close(), os.link('a', 'b')"
    program = link + VALVE.replace("FOUND_OPEN", "os.remove(self.note)")
    assert (
        "not branched: a program has made a hard link" in aim(program, "--around", "all", "--seeds", 1).stdout
    )


def test_a_seeds_run_is_the_same_however_the_campaign_is_shared_out(aim, here, tmp_path):
    words = "--around", "frame:snapshot", "--around", "stream:a.out", "--examples", 0
    whole = *words, "--seed", 100, "--seeds", 80
    aim(None, *whole, out="whole", status=None)
    for shard in "1/2", "2/2":
        aim(None, *whole, "--shard", shard, out="shards", status=None)
    here("merge", "shards", "--examples", 0, status=None)
    summary = summary_of(tmp_path / "whole")
    assert summary == summary_of(tmp_path / "shards") and summary["finished_seeds"] == "100-179"
    assert all(mark["aimed_runs"] > 0 and mark["disturbed"] > 0 for mark in summary["marks"].values())
    histories = 0
    for first, seeds in (100, 23), (123, 1), (124, 56):
        aim(None, *words, "--seed", first, "--seeds", seeds, "--baseline", "whole", out=first, status=None)
        part = summary_of(tmp_path / str(first))
        assert (part["baseline"]["same_runs"], part["baseline"]["new_failed_runs"]) == (seeds, 0)
        histories += int(part["histories"], 16)
    assert histories % 2**64 == int(summary["histories"], 16)


def test_a_pool_gives_one_machines_results(aim, make_pool, tmp_path):
    words = "--around", "opened", "--seed", 127, "--seeds", 4
    aim(VALVE.replace("FOUND_OPEN", "os.remove(self.note)"), *words, out="alone")
    pool = make_pool()
    pool.servers[0].start(cores=2)
    pool.submit("campaign", "vehicle.toml", "--duration", 0.7, *words, "--out", "pooled").wait(0)
    assert results_of(tmp_path / "pooled") == results_of(tmp_path / "alone")
    timed = "--duration", 0.05, "--no-random-faults", "--seeds", 4000, "--minutes", 1e-9, "--out", "timed"
    pool.submit("campaign", "vehicle.toml", *timed).wait(0)
    assert 0 < summary_of(tmp_path / "timed")["runs"] < 4000 and not pool.status()["jobs"]


def test_the_satellites_planted_bug_shows_only_when_it_is_planted(here, root, tmp_path):
    sound = (root / "examples/tern/vehicle.toml").read_text()
    scenario = (root / "examples/tern/late-switch.toml").read_text().replace("18_000", "100")
    crash = '[[fault]]\nkind = "crash"\nnode = "ObcA"\nafter = {reached = "armed"}\n'
    (tmp_path / "scenario.toml").write_text(scenario + crash)
    for vehicle, status in (sound, 0), (sound.replace('"obc"', '"obc", "view"'), 1):
        (tmp_path / "vehicle.toml").write_text(vehicle)
        said = here("run", "vehicle.toml", "scenario.toml", "--duration", 0.2, "--out", "run", status=status)
    assert "is not the same in ObcB as in ObcC" in said.stdout


def test_faults_keep_inside_the_bound_if_asked(aim, tmp_path):
    said = aim(None, "--around", "stream:a.out", "--within-bound", "--seeds", 64, status=None).stdout
    assert int(said.partition(" of 64 runs stayed inside")[0].split()[-1]) >= 58


def test_marks_that_are_never_reached_are_named(aim, tmp_path):
    program = VALVE.replace("FOUND_OPEN", "os.remove(self.note)")
    words = "--around", "opened", "--around", "shut", "--seeds", 1, "--kinds", "flip"
    assert "never reached: shut\n" in aim(program, *words).stdout
    assert summary_of(tmp_path / "out")["marks"]["shut"]["reached"] == 0
    said = aim(
        program.replace('"opened"', '"ajar"'), *words, "--baseline", "out", status=1, out="next"
    ).stdout
    assert "NOT TRIED" in said and '"opened" is no longer reached' in said
    assert not summary_of(tmp_path / "next")["programs_passed"]


@pytest.mark.parametrize(
    "words, cause",
    [
        (["--around", "stream:b.out"], "no such stream"),
        (["--around", "armed"], "has a program"),
        (["--around", "frame:"], "frame:KIND"),
        (["--around", "frame:beat", "--relentless"], "its own faults"),
        (["--no-branch"], "needs --around"),
        (["--minutes", "0"], "above 0"),
    ],
)
def test_what_cannot_be_aimed_at_is_refused(aim, words, cause):
    assert cause in aim(None, *words, status=2).stderr


@pytest.mark.parametrize("around", [[], ["--around", "stream:a.out"]])
def test_a_campaign_that_is_out_of_time_says_what_it_finished_and_can_go_on(aim, tmp_path, around):
    words = *around, "--seeds", 70, "--kinds", "flip"
    said = aim(None, *words, "--minutes", 1e-9).stdout
    summary = summary_of(tmp_path / "out")
    assert (summary["runs"], summary["missing_shards"]) == (1, [])
    assert f"The time was up. Finished: seeds {summary['finished_seeds']}." in said
    aim(None, *words)
    aim(None, *words, out="whole")
    assert summary_of(tmp_path / "out") == summary_of(tmp_path / "whole")
