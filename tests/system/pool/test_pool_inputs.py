"""Awkward programs give one machine's result on a pool, or are refused if their inputs differ there."""

import os
import signal

import pytest
from pooled_fleets import VEHICLE, without_wall_times
from running import eventually
from runs import summary_of

GAUGE = """#!/usr/bin/python3
import contextlib, glob, os, signal, subprocess, time, kestrel
FAR = "../far/gains.ini"
def look_among_signals():
    signal.signal(signal.SIGALRM, lambda *_: None)
    for pause_us in range(5000):  # so that some signal falls inside a lookup, however long those take
        signal.setitimer(signal.ITIMER_REAL, (1 + pause_us % 100) / 1e6)
        os.stat("gauge.py")
    signal.setitimer(signal.ITIMER_REAL, 0)
def on_child(*_):
    raise ChildProcessError
def await_helper():
    signal.signal(signal.SIGCHLD, on_child)
    # It ends once this process sleeps in the read.
    wait = f"until [ $(cut -d' ' -f3 /proc/{{os.getpid()}}/stat) = S ]; do :; done; sleep 0.5"
    with contextlib.suppress(ChildProcessError):
        subprocess.Popen(wait, shell=True)
        os.read(os.pipe()[0], 1)
class Gauge(kestrel.Application):
    ticks = level = 0
    def on_view(self, view):
        if self.ticks == 0:
            self.on_timer()
    def on_timer(self):
        self.ticks += 1
        self.node.set_timer(self.node.now_ns + 50 * kestrel.MS)
        if self.ticks == {tick}:
            {line}
        self.node.submit("level", self.level.to_bytes(4, "little"))
    def on_excluded(self):
        {excluded}
kestrel.run(Gauge())
"""
CAMPAIGN = "campaign vehicle.toml --duration 0.8 --no-shrink --seeds 4 --no-random-faults".split()
FLEET = "fleet vehicle.toml --duration 0.8 --vehicles 2".split()
IN_THE_REHEARSAL, AFTER_IT = 5, 14
DISTANT = "assert not os.path.exists(FAR)"
OTHER_BYTES = "self.level = int(os.path.exists(FAR))"
REFUSED = {
    "a nearby file": ("assert not (os.path.exists('near.ini') and open('near.ini').read())", 1),
    "a distant file": (DISTANT, 1),
    "other bytes for a distant file": (OTHER_BYTES, 0),
    "defaults for a distant file": ("os.path.exists(FAR) or open(FAR, 'w'); assert not open(FAR).read()", 1),
    "a crowded folder": ("assert len(glob.glob('*.csv')) < 2100", 1),
    "a variable": ("assert 'GAIN' not in os.environ", 1),
}
UNDISTURBED = {
    "nothing awkward": "pass",
    "a signal handler": "look_among_signals()",
    "waits for SIGCHLD": "await_helper()",
    "lists its distant outputs": "os.makedirs('../logs', exist_ok=True); os.listdir('../logs'); "
    "open(f'../logs/{time.time_ns()}', 'w')",
}


class Desk:
    """A project, a distant file and a variable that only the submitter has."""

    def __init__(self, pool, line="pass", tick=IN_THE_REHEARSAL, excluded="pass"):
        self.pool, self.top = pool, pool.folder / "desk"
        self.folder = self.top / "job"
        for file in self.top / "far/gains.ini", self.folder / "near.ini":
            file.parent.mkdir(parents=True)
            file.write_text("1")
        for number in range(2100 * ("*.csv" in line)):
            (self.folder / f"{number}.csv").touch()
        (self.folder / "vehicle.toml").write_text(VEHICLE)
        (self.folder / "gauge.py").write_text(GAUGE.format(line=line, tick=tick, excluded=excluded))
        (self.folder / "gauge.py").chmod(0o755)

    def add_line(self, line):
        """For every tick."""
        program = self.folder / "gauge.py"
        program.write_text(program.read_text().replace("self.ticks += 1", f"self.ticks += 1; {line}"))

    def start(self, words, where, *options):
        name = f"{words[0]}-{where}"
        words = [self.pool.binary, *words, *options, "--out", self.pool.folder / name]
        return self.pool.start(words + ["--pool"] * (where != "alone"), name, self.folder, GAIN="1")

    def run_both(self, where, status, *options):
        """Gives what a campaign and a fleet have printed."""
        commands = [self.start(words, where, *options) for words in (CAMPAIGN, FLEET)]
        for command in commands:
            command.wait(status)
        return [command.output() for command in commands]

    def summary(self, name):
        return without_wall_times(summary_of(self.pool.folder / name))


@pytest.fixture
def pool(make_pool):
    made = make_pool()
    made.servers[0].start(cores=2)
    return made


@pytest.mark.parametrize("program", UNDISTURBED)
def test_a_pool_gives_one_machines_summary_and_says_how_many_runs_it_compared(pool, program):
    desk = Desk(pool, UNDISTURBED[program])
    desk.run_both("alone", 0)
    for kind, count, output in zip(["campaign", "fleet"], [4, 1], desk.run_both("pooled", 0)):
        assert desk.summary(f"{kind}-pooled") == desk.summary(f"{kind}-alone")
        assert desk.summary(f"{kind}-pooled")["compared_if_pooled"] == count
        assert f"gave the same history and failures: {count}." in output and "NOT COMPARED" not in output


@pytest.mark.parametrize(
    "program, tick",
    [*((name, IN_THE_REHEARSAL) for name in REFUSED), *((name, AFTER_IT) for name in list(REFUSED)[1:])],
)
def test_a_program_whose_inputs_differ_on_the_pool_has_no_verdict(pool, program, tick):
    line, status_alone = REFUSED[program]
    desk = Desk(pool, line, tick)
    if tick == IN_THE_REHEARSAL:
        desk.run_both("alone", status_alone)
    cause = "its rehearsal differs" if tick == IN_THE_REHEARSAL else "flies it otherwise than this machine"
    for output in desk.run_both("pooled", 2):
        assert ("near.ini, which has not travelled" if "near" in line else cause) in output
    assert not (pool.folder / "campaign-pooled/summary.json").exists()
    assert pool.kestrel("merge", "campaign-pooled").returncode != 0


@pytest.mark.parametrize("tick", [IN_THE_REHEARSAL, AFTER_IT], ids=["early", "late"])
def test_a_program_that_sends_the_wall_clock_passes_uncompared(pool, tick):
    desk = Desk(pool, "self.level = time.time_ns() % 2**32", tick)
    for kind, output in zip(["campaign", "fleet"], desk.run_both("pooled", 0)):
        assert "NOT COMPARED, since your programs do not repeat a run" in output
        assert desk.summary(f"{kind}-pooled")["compared_if_pooled"] == 0


def test_such_a_program_must_still_fail_alike(pool):
    Desk(pool, f"self.level = time.time_ns() % 2**32; {DISTANT}", AFTER_IT).run_both("pooled", 2)


def test_a_clock_that_ticks_between_the_rehearsal_and_the_workers_is_no_other_input(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    (day := tmp_path / "day").write_text("1")
    desk = Desk(pool, f"self.level = int(open('{day}').read())")
    commands = [desk.start(words, "pooled") for words in (CAMPAIGN, FLEET)]
    for command in commands:
        command.says("has no machine")
    day.write_text("2")
    pool.add_machine().start()
    for command in commands:
        command.wait(0)


def test_a_file_that_is_sent_keeps_its_age(pool):
    desk = Desk(pool, "assert os.path.getmtime('near.ini') == 1e8")
    os.utime(desk.folder / "near.ini", (1e8, 1e8))
    desk.run_both("pooled", 0, "--send", "near.ini")


@pytest.mark.parametrize("name", [b"caf\xe9.ini", b".git/HEAD"], ids=["latin-1", "repository"])
def test_a_file_that_send_leaves_out_has_a_decoy(pool, name):
    desk = Desk(pool, f"os.path.exists({name}) and open({name}).read()")
    file = desk.folder / os.fsdecode(name)
    file.parent.mkdir(exist_ok=True)
    file.write_text("1")
    assert all("which has not travelled" in output for output in desk.run_both("pooled", 2, "--send", "."))


def test_a_name_that_cannot_travel_is_refused(pool):
    desk, name = Desk(pool), os.fsdecode(b"caf\xe9.ini")
    (desk.folder / name).write_text("1")
    assert all("its name is not UTF-8" in output for output in desk.run_both("pooled", 2, "--send", name))


def test_a_distant_file_counts_once_it_is_sent(pool):
    Desk(pool, DISTANT).run_both("pooled", 1, "--send", "../far")


def test_a_program_that_fails_for_want_of_a_distant_file_is_not_blamed(pool):
    desk = Desk(pool, "assert os.path.exists(FAR)", AFTER_IT)
    for output in desk.run_both("pooled", 2):
        assert "on the submitter it passes, and on the worker it fails" in output
    summary = desk.summary("fleet-pooled")
    assert len(summary["missing"]) == 2 and "failed_without_result" not in summary
    fetched = pool.kestrel("pool", "fetch", "fleet-pooled").stdout.split()
    assert len(fetched) == 2 and all("salvaged" in folder for folder in fetched)


def test_a_difference_excuses_no_failure_that_this_machine_has_too(pool):
    desk = Desk(pool, f"self.node.check(False, 'too hot'); {OTHER_BYTES}", AFTER_IT)
    desk.start(FLEET, "pooled").wait(1)
    assert "too hot" in str(desk.summary("fleet-pooled")["failed_without_result"])


def test_a_file_that_is_read_only_in_a_rare_situation_is_missed(pool):
    desk = Desk(pool, excluded=DISTANT)
    words = "campaign vehicle.toml --duration 0.6 --no-shrink".split()
    desk.start(words, "alone", "--seeds", 24).wait(1)
    failed = desk.summary("campaign-alone")["failures"]["program/exception"]["first"]
    seeds = [0, *(int(name.removeprefix("seed-")) for name in failed)]
    # The first four runs are compared in any case.
    rare = next(seed for before, seed in zip(seeds, seeds[1:]) if seed - before > 4)
    command = desk.start(words, "pooled", "--seed", rare - 4, "--seeds", 6)
    command.wait(2)
    assert f"seed-{rare}: " in command.output() and "on the worker it passes" in command.output()


def test_so_it_is_in_a_fleet(pool):
    desk = Desk(pool, excluded=DISTANT)
    (desk.folder / "cut.toml").write_text(
        'fault = [{kind = "pause", node = "gauge", at_ms = 100, for_ms = 200}]'
    )
    command = desk.start([*FLEET[:-1], 6, "--scenario-file", "6=cut.toml"], "pooled")
    command.wait(2)
    assert "vehicle-006: LOST" in command.output()


@pytest.mark.parametrize("own", ["--vehicle-file=3=variant.toml", "--scenario-file=3=crash.toml"])
def test_a_vehicle_with_files_of_its_own_is_compared(pool, own):
    desk = Desk(pool, f"if os.sys.argv[1:] or self.node.life > 1: {DISTANT}", AFTER_IT - 4)
    (desk.folder / "variant.toml").write_text(VEHICLE.replace('gauge.py"', 'gauge.py", "variant"'))
    (desk.folder / "crash.toml").write_text(
        'fault = [{kind = "crash", node = "gauge", at_ms = 20, restart_after_ms = 20}]'
    )
    command = desk.start([*FLEET[:-1], 3, own], "pooled")
    command.wait(2)
    assert "vehicle-003: LOST" in command.output()


@pytest.mark.parametrize("tick", [1, AFTER_IT - 1], ids=["early", "late"])
def test_a_module_that_a_program_writes_hides_no_failure(pool, tick):
    desk = Desk(pool, "assert 'GAIN' not in os.environ", AFTER_IT)
    desk.add_line(f"self.ticks == {tick} and open('table.py', 'w').write(f'BY = {{os.getpid()}}')")
    (desk.folder / "table.py").write_text("BY = 0")
    for words in CAMPAIGN, FLEET:
        assert desk.start(words, "pooled").process.wait() != 0


def test_a_worker_that_fails_the_rehearsal_leaves_the_job_to_the_others(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    desk = Desk(pool, "self.level = int('GAIN' in os.environ)")
    desk.run_both("alone", 0)
    commands = [desk.start(words, "pooled") for words in (CAMPAIGN, FLEET)]
    eventually(lambda: pool.servers[0].join.output().count("its rehearsal differs") == 2, "its refusals", 300)
    for command in commands:
        command.process.send_signal(signal.SIGSTOP)  # or it would soon find the pool hopeless
    pool.add_machine().start(GAIN="1").join.says("joined")
    for command in commands:
        command.process.send_signal(signal.SIGCONT)
    for kind, command in zip(["campaign", "fleet"], commands):
        command.wait(0)
        assert desk.summary(f"{kind}-pooled") == desk.summary(f"{kind}-alone")


@pytest.mark.parametrize(
    "words", [[*CAMPAIGN[:-2], 12, "--no-random-faults"], [*FLEET[:-1], 8]], ids=lambda w: w[0]
)
def test_a_late_worker_that_differs_after_the_rehearsal_is_compared_too(make_pool, tmp_path, words):
    pool = make_pool()
    pool.servers[0].start(GAIN="1")
    # The sound machine flies five runs, and then waits until the other has flown one.
    count = f"count = open('{tmp_path}/' + os.environ.get('MACHINE', 'desk') + '.count', 'a')"
    count += "; count.write('.'); count.flush()"
    wait = f"until [ -e {tmp_path}/m1.count ]; do sleep 0.05; done"
    line = f"{count}; os.environ.get('MACHINE') == 'm0' and count.tell() == 6 and os.system('{wait}'); "
    desk = Desk(pool, line + "self.level = int('GAIN' in os.environ)", AFTER_IT)
    command = desk.start(words, "pooled")
    eventually(
        lambda: (tmp_path / "m0.count").exists() and (tmp_path / "m0.count").stat().st_size == 6,
        "six runs",
        300,
    )
    pool.add_machine().start()
    command.wait(2)
    assert "m1 flies it otherwise than this machine" in command.output()


@pytest.mark.parametrize("seconds, status", [(1, 0), (2, 2)])
def test_a_fleet_is_compared_for_as_long_as_it_is_told(pool, seconds, status):
    desk = Desk(pool, OTHER_BYTES, tick=30)
    desk.start("fleet vehicle.toml --duration 3 --vehicles 1".split(), "pooled", "--compare", seconds).wait(
        status
    )


def test_a_resumed_fleet_is_compared_too(pool):
    desk = Desk(pool, OTHER_BYTES, AFTER_IT)
    desk.start(FLEET, "pooled", "--send", "../far").wait(0)
    command = desk.start(FLEET, "pooled", "--resume")
    command.wait(2)
    assert "flies it otherwise than this machine" in command.output()


def test_a_program_that_is_edited_meanwhile_is_not_compared(make_pool):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    desk = Desk(pool)
    commands = [desk.start(words, "pooled") for words in (CAMPAIGN, FLEET)]
    for command in commands:
        command.says("has no machine")
    (desk.folder / "gauge.py").write_text(GAUGE.format(line="1 / 0", tick=1, excluded="pass"))
    pool.add_machine().start()
    for command in commands:
        command.wait(0)
        assert f"NOT COMPARED, since {desk.folder}/gauge.py has changed" in command.output()


@pytest.mark.parametrize("words, status", [(CAMPAIGN, 2), (FLEET, 1)], ids=["campaign", "fleet"])
def test_a_failure_in_one_rehearsal_is_not_flown_away(pool, tmp_path, words, status):
    (unlucky := tmp_path / "unlucky").touch()
    desk = Desk(
        pool, f"if os.path.exists('{unlucky}'): os.remove('{unlucky}'); self.node.check(False, 'too hot')"
    )
    command = desk.start(words, "pooled")
    command.wait(status)
    assert "too hot" in command.output() and "rehearsal" in command.output()


@pytest.mark.parametrize("tick", [1, AFTER_IT - 1], ids=["early", "late"])
def test_a_program_that_writes_a_file_which_travels_is_still_compared(pool, tick):
    log = "../far/gauge.log"
    desk = Desk(pool, "assert 'GAIN' not in os.environ", AFTER_IT)
    desk.add_line(f"self.ticks == {tick} and open('{log}', 'a').write('up')")
    (desk.folder / log).touch()
    for words in CAMPAIGN, FLEET:
        command = desk.start(words, "pooled", "--send", log)
        command.wait(2)
        assert "flies it otherwise than this machine" in command.output()


@pytest.mark.parametrize("words", [CAMPAIGN, FLEET], ids=lambda words: words[0])
def test_a_file_that_the_rehearsal_makes_is_not_taken_for_an_input(pool, words):
    desk = Desk(pool, "open('boots', 'a').write('x'); open('boots').read()")
    desk.start(words, "pooled").wait(0)
