"""A program's failure fails the run, whenever and on whichever thread it comes, and across a resume."""

import shutil

import pytest
from runs import summary_of

FAIL = "import atexit, threading\ndef fail(*_): raise ValueError('too hot')\n"
THREAD = "(thread := threading.Thread(target={})).start(); thread.join()"
UNAWAITED = """
import asyncio
async def task(): fail()
async def main(): asyncio.create_task(task()); await asyncio.sleep(0)
asyncio.run(main())
"""
METER = """
    def on_deliver(self, message): self.node.check_state("reading", message.position, message.data)
    def on_view(self, view): self.node.replay(0, view.position)
    def on_fetched(self, entry):
        if isinstance(entry, kestrel.Message):
            self.node.check_state("reading", entry.position, entry.data + os.environb.get(b"BUG", b""))
    """


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    def run(*arguments, status, **variables):
        options = "--duration", 0.6, "--out", tmp_path / "run"
        kestrel("run", *arguments, *options, env=environment | variables, status=status)
        return summary_of(tmp_path / "run")["program_failures"]

    return run


@pytest.mark.parametrize(
    "before, body",
    [
        (THREAD.format("fail"), "pass"),
        ("", "def on_view(self, view): " + THREAD.format("fail")),
        ("atexit.register(fail)", "pass"),
        ("atexit.register(sys.exit, 'ValueError: too hot')", "pass"),
        (UNAWAITED, "pass"),
        ("", "def on_start(self): type('Brief', (), {'__del__': fail})()"),
    ],
)
def test_an_exception_that_python_only_prints_fails_the_run(fly, heater, before, body):
    assert "ValueError: too hot" in fly(heater(body, FAIL + before), status=1)[0]["error"]


@pytest.mark.parametrize("name", ["on_start", "on_view"])
@pytest.mark.parametrize("form", ["async def {}(*_): pass", "def {}(*_): yield", "async def {}(*_): yield"])
def test_a_callback_whose_body_would_never_run_fails_the_run(fly, heater, form, name):
    assert f"{name} must be a plain function" in fly(heater(form.format(name)), status=1)[0]["error"]


def test_a_threads_exception_outlives_a_crash_of_its_node(fly, heater, tmp_path):
    (tmp_path / "crash.toml").write_text(
        'duration_s = 1\nfault = [{kind = "crash", node = "heater", at_ms = 100}]'
    )
    vehicle = heater("def on_view(self, view): " + THREAD.format("fail"), FAIL)
    assert "too hot" in fly(vehicle, tmp_path / "crash.toml", status=1)[0]["error"]


def test_a_thread_may_end_by_exit(fly, heater):
    assert fly(heater("def on_view(self, view): " + THREAD.format("sys.exit"), FAIL), status=0) == []


def test_a_state_is_compared_with_those_of_earlier_parts(fly, heater):
    vehicle = heater(METER)
    assert fly(vehicle, status=0) == fly(vehicle, "--resume", status=0) == []
    assert [one["cause"] for one in fly(vehicle, "--resume", status=1, BUG="x")] == ["state"]


def test_states_from_after_a_restored_backup_are_not_compared(fly, heater, tmp_path):
    vehicle = heater(METER)
    fly(vehicle, status=0)
    shutil.copytree(tmp_path / "run", tmp_path / "backup")
    fly(vehicle, "--resume", "--seed", 2, status=0)
    shutil.copy(tmp_path / "run/logs/states.txt", tmp_path / "backup/logs")
    shutil.rmtree(tmp_path / "run")
    shutil.move(tmp_path / "backup", tmp_path / "run")
    assert fly(vehicle, "--resume", "--seed", 3, status=0) == []


def test_a_set_of_names_has_one_order_in_every_run(fly, heater, tmp_path):
    vehicle, logs = heater("def on_start(self): print(set('abcdefghijklmnop'))"), set()
    for _ in range(2):
        fly(vehicle, status=0)
        logs.add((tmp_path / "run/logs/heater.log").read_text())
    assert len(logs) == 1 and "'p'" in logs.pop()
