"""Less usual ways in which a pooled program looks for files, or waits."""

import pytest
from known import known_breach
from pooled_fleets import Fleet

AWAIT_HELPER = """
import contextlib, signal, subprocess
def on_child(*_):
    raise ChildProcessError
def await_helper():
    signal.signal(signal.SIGCHLD, on_child)
    # It ends once this process sleeps in the read.
    wait = f"until [ $(cut -d' ' -f3 /proc/{os.getpid()}/stat) = S ]; do :; done; sleep 2"
    with contextlib.suppress(ChildProcessError):
        subprocess.Popen(wait, shell=True)
        os.read(os.pipe()[0], 1)
"""


@pytest.fixture
def far(tmp_path_factory):
    """An empty folder outside the job's, as its programs name it."""
    return f"../{tmp_path_factory.mktemp('far').name}"


def fly(make_pool, *options, **lines):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, *options, **lines)
    fleet.slow.unlink()
    fleet.command.wait(0, 1, 2)
    return fleet.command.process.returncode


def test_a_distant_file_is_missed_although_realpath_looks_for_it(make_pool, tmp_path, far):
    (tmp_path / far / "gains.ini").touch()
    start = f"__import__('ctypes').CDLL(None).realpath(b'{far}/gains.ini', None)"
    assert fly(make_pool, start=start) == 2


@pytest.mark.known_failure("what the command's own start of the programs wrote counts as an input")
def test_a_program_may_list_the_distant_folder_of_its_outputs(make_pool, far):
    start = f"os.makedirs('{far}', exist_ok=True); os.listdir('{far}'); "
    start += f"open(f'{far}/{{time.time_ns()}}.log', 'w'); time.sleep(0.1)"
    status = fly(make_pool, start=start)
    with known_breach():
        assert status == 0


@pytest.mark.known_failure("the worker gives the handler SA_RESTART")
def test_the_end_of_a_child_still_ends_a_pooled_programs_read(make_pool):
    tick = "self.ticks == 500 and await_helper()"
    status = fly(make_pool, "--stall-limit", 5, start=AWAIT_HELPER, tick=tick)
    with known_breach():
        assert status == 0
