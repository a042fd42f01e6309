"""A branch gives what the same scenario gives when it is flown afresh, or else it is flown afresh."""

import os
import signal
import sys

import pytest
from runs import summary_of

VEHICLE = """bound = {crashes = 0}
classes = {control = 20}
node = [{name = "fc", role = "computer"}, {name = "unit", program = ["unit.py"]}]
stream = [{name = "out", sender = "unit", class = "control", bytes = 1, period_ms = 100}]
"""
# It is branched at its mark, and after that it sends what it finds.
PROGRAM = """#!{python} -S
import ctypes, fcntl, kestrel, os, shutil, signal, time
def is_locked():
    try:
        fcntl.flock(open("active"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False
def detach():
    if os.fork() == 0:
        os.setsid()
        if os.fork() == 0:
            open(f"{daemons}/{{os.getpid()}}", "w"), time.sleep(999)
        os._exit(0)
    os.wait()
libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
{first}
class Unit(kestrel.Application):
    def on_start(self):
        self.node.set_timer(1100 * kestrel.MS)
    def on_timer(self):
        if self.node.now_ns < 1200 * kestrel.MS:
            self.node.reached("mark")
            return self.node.set_timer(1200 * kestrel.MS)
        self.node.submit("out", bytes([int({found})]))
        {last}
kestrel.run(Unit())
"""
TEMPORARY = "os.environ['TMPDIR'] + '/note'"
# Its first lines, what it sends, what it does then, and why it is replayed.
PROGRAMS = {
    "a replaced file": ("", "open('active').read()", "shutil.copy2('safe', 'active')", None),
    "a temporary file": ("", f"os.path.exists({TEMPORARY})", f"open({TEMPORARY}, 'w')", None),
    "a lock": ("fcntl.flock(held := open('active'), fcntl.LOCK_EX)", "is_locked()", "", "holds a lock"),
    "a mapping": (
        "import mmap\nview = mmap.mmap(os.open('active', os.O_RDONLY), 0, mmap.MAP_PRIVATE)",
        "os.write(os.open('active', os.O_WRONLY), b'7') and view[0]",
        "",
        "files mapped",
    ),
    "an alarm": ("signal.alarm(999)", "signal.alarm(0) > 0", "", "has a timer"),
    "a timer": (
        "libc.timer_create(0, None, ctypes.byref(timer))",
        "libc.timer_delete(timer) == 0",
        "",
        "has a timer",
    ),
    "a blocked signal": (
        "signal.pthread_sigmask(signal.SIG_BLOCK, [10]), signal.raise_signal(10)",
        "len(signal.sigpending())",
        "",
        "has a signal waiting",
    ),
    "an early daemon": ("detach()", "0", "", "has left another process running"),
    "a late daemon": ("", "0", "detach()", None),
}


@pytest.fixture
def daemons(tmp_path):
    (folder := tmp_path / "daemons").mkdir()
    yield folder
    for pid in os.listdir(folder):
        os.kill(int(pid), signal.SIGKILL)


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_branch_gives_what_an_ordinary_run_does(kestrel, environment, tmp_path, daemons, name):
    first, found, last, why = PROGRAMS[name]
    (desk := tmp_path / "desk").mkdir()
    program = PROGRAM.format(python=sys.executable, daemons=daemons, first=first, found=found, last=last)
    for file, text in {"vehicle.toml": VEHICLE, "unit.py": program, "active": "1", "safe": "2"}.items():
        (desk / file).write_text(text)
        os.utime(desk / file, (1_700_000_000,) * 2)
    (desk / "unit.py").chmod(0o755)
    words = "campaign vehicle.toml --around mark --kinds flip --duration 1.3 --seeds 4 --examples 0".split()
    for out, more in ("branched", []), ("afresh", ["--no-branch"]):
        kestrel(*words, *more, "--out", tmp_path / out, cwd=desk, env=environment | {"TMPDIR": str(tmp_path)})
    branched, afresh = summary_of(tmp_path / "branched"), summary_of(tmp_path / "afresh")
    assert branched["histories"] == afresh["histories"] and branched["messages"] > 0
    assert [why in reason for reason in branched["replayed_runs"]] == [True] * bool(why)
