"""Fixtures for the tests that drive the built program. KESTREL names another build of it."""

import collections
import contextlib
import fcntl
import itertools
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

import known_failures
import pytest
from breaches import failures_in
from known import KnownBreach
from pools import Pool, can_make_networks
from running import HANG_S
from runs import json_lines, summary_of

ROOT = Path(__file__).resolve().parents[2]
LISTED, DIFFERENCES = pytest.StashKey[list[str]](), pytest.StashKey[list[str]]()
NO_XFAIL = "xfail would excuse a crash too. Use pytest.mark.known_failure, as docs/testing.md describes."
FATAL_SIGNALS = signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV, signal.SIGTRAP
# As Python and as a shell report them.
CRASHED = {status for number in FATAL_SIGNALS for status in (-number, 128 + number)}


def pytest_configure():
    os.environ["KESTREL_INVARIANTS"] = "1"


def shared_work(item):
    """Names the work that this test shares with others, which one worker should then run together."""
    if "once" in item.fixturenames:
        return f"{item.path.stem}.{getattr(item, 'callspec', None) and item.callspec.params.get('name')}"
    fixtures = (definitions[-1] for definitions in item._fixtureinfo.name2fixturedefs.values())
    return next((f"{item.path.stem}.{each.argname}" for each in fixtures if each.scope == "module"), None)


def interleaved(items):
    """Each folder is spread over the whole run. Tests of one kind wait alike, or contend for one thing."""
    folders = collections.defaultdict(list)
    for item in items:
        folders[item.path.parent].append(item)
    places = {item: index / len(kind) for kind in folders.values() for index, item in enumerate(kind)}
    return sorted(items, key=places.get)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if config.getoption("loadgroup", False):  # which keeps together those that share a fixture
        items[:] = interleaved(items)
    for item in items:
        if item.get_closest_marker("xfail"):
            raise pytest.UsageError(f"{item.nodeid}: {NO_XFAIL}")
        if known := item.get_closest_marker("known_failure"):
            item.add_marker(pytest.mark.xfail(reason=known.args[0], raises=KnownBreach, strict=True))
        if "expect_known" in item.fixturenames:
            item.add_marker(pytest.mark.may_be_known)
        if shared := shared_work(item):
            item.add_marker(pytest.mark.xdist_group(shared))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """A test makes all its other checks before it is held against the known failures."""
    report = (yield).get_result()

    def fail(why):
        report.outcome, report.longrepr = "failed", why
        vars(report).pop("wasxfail", None)

    if hasattr(report, "wasxfail") and not (call.excinfo and call.excinfo.errisinstance(KnownBreach)):
        fail(NO_XFAIL)
    elif report.when == "call" and not report.failed:
        if differences := "".join(item.stash.get(DIFFERENCES, [])):
            fail(f"{known_failures.NOT_AS_KNOWN}\n{differences}")
        elif report.passed and (listed := item.stash.get(LISTED, [])):
            report.outcome, report.wasxfail = "skipped", ", ".join(listed)


@pytest.fixture
def expect_known(request):
    """expect_known(KIND, {INPUT: failures_in(FOLDER)}) requires each input to fail just as it is listed."""
    listed = request.node.stash[LISTED] = []
    differences = request.node.stash[DIFFERENCES] = []

    def expect(kind, found):
        named = {f"{kind}.{name}": failures for name, failures in found.items()}
        for name, failures in named.items():
            assert not known_failures.unlistable(failures), f"{name}: {failures}"
        request.node.user_properties.append(("failures", json.dumps(named)))
        over = request.node.get_closest_marker("over_ceiling")
        differences.append(known_failures.differences(kind, found, over.kwargs if over else {}))
        if over and not known_failures.differences(kind, found):
            differences.append("It is under its ceilings again, so remove the mark.\n")
        listed.extend(f"{name} {check}" for name, failures in named.items() for check in failures)

    return expect


@pytest.fixture
def once(tmp_path_factory, worker_id):
    """once(NAME, WORK) gives WORK's result, as JSON carries it. Only the first worker to ask runs it."""
    base = tmp_path_factory.getbasetemp()

    def run(name, work):
        with open((base if worker_id == "master" else base.parent) / f"{name}.json", "a+") as kept:
            fcntl.flock(kept, fcntl.LOCK_EX)
            if kept.seek(0, 2) == 0:
                json.dump(work(), kept)
            kept.seek(0)
            return json.load(kept)

    return run


@pytest.fixture(scope="session")
def root():
    """The checkout."""
    return ROOT


@pytest.fixture(scope="session")
def binary():
    return Path(os.environ.get("KESTREL", ROOT / "build/release/kestrel")).resolve()


@pytest.fixture(scope="session")
def kestrel(binary):
    """kestrel("frame", "123#00") runs the program and checks its exit status. None allows any but a crash."""

    def run(*arguments, status=0, timeout=HANG_S, **options):
        result = subprocess.run(
            [binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options
        )
        assert result.returncode not in CRASHED, result.stderr[-4000:]
        assert status in (None, result.returncode), result.stdout[-4000:] + result.stderr[-4000:]
        return result

    return run


@pytest.fixture(scope="session")
def history_of(kestrel):
    """history_of(FOLDER, OPTIONS...) gives the lines of `kestrel history`."""
    return lambda *arguments: json_lines(kestrel("history", *arguments).stdout)


@pytest.fixture
def failures_of(request):
    """failures_of(RESULT, FOLDER) gives the checks that a `kestrel run` failed.

    If the test is marked as a known failure, the mark must name each of them.
    """

    def read(result, folder):
        assert result.returncode in (0, 1), result.stderr
        print(shlex.join(map(str, result.args)))
        failed = failures_in(folder)
        assert result.returncode == int(bool(failed)), result.stdout
        if known := request.node.get_closest_marker("known_failure"):
            unnamed = {check: pin["first"] for check, pin in failed.items() if check not in known.args[1:]}
            assert not unnamed, f"The known failure does not name {unnamed}"
        return failed

    return read


@pytest.fixture
def simulate(kestrel, failures_of, expect_known, request, tmp_path):
    """simulate(ARGUMENTS...) runs in one process, into tmp_path / "run", and gives the summary.

    Every promise must hold, unless judged=False. A known failure calls the input `run.TEST`, and a test's
    later runs `run.TEST-2` and so on.
    """
    name, runs = re.sub(r"\W+", "-", request.node.name.removeprefix("test_")).strip("-"), itertools.count(1)

    def run(*arguments, judged=True):
        result = kestrel("run", *arguments, "--in-process", "--out", tmp_path / "run", status=None)
        failed = failures_of(result, tmp_path / "run")
        if judged:
            expect_known("run", {name if (count := next(runs)) == 1 else f"{name}-{count}": failed})
        return summary_of(tmp_path / "run")

    return run


@pytest.fixture
def run_breaking(kestrel, tmp_path):
    """run_breaking(CHECKS, ARGUMENTS...) gives the summary of a run that must fail just those checks."""

    def run(checks, *arguments, **options):
        result = kestrel("run", *arguments, "--out", tmp_path / "run", status=int(bool(checks)), **options)
        summary = summary_of(tmp_path / "run")
        failed = {breach["check"] for promise in summary["promises"].values() for breach in promise["first"]}
        assert (failed, summary["program_failures"]) == (checks, []), result.stdout
        return summary

    return run


@pytest.fixture(scope="session")
def shared_data():
    """Third-party samples kept beside the checkout."""
    folder = ROOT.parent / "shared/data"
    if not folder.is_dir():
        pytest.skip("no sample data beside the checkout")
    return folder


@pytest.fixture(scope="session")
def six(root):
    """The small example vehicle."""
    return root / "vehicles/six-nodes.toml"


@pytest.fixture(scope="session")
def environment(binary):
    """In which the examples' programs and the Python package are found."""
    build = binary.parent
    return os.environ | {"PATH": f"{build}:{os.environ['PATH']}", "PYTHONPATH": str(build / "python")}


@pytest.fixture
def heater(root, tmp_path):
    """heater(BODY) gives the Python example's vehicle, with this class body as the heater's program."""

    def write(body, before="", after=""):
        program = tmp_path / "heater.py"
        program.write_text(
            f"#!{sys.executable}\nimport kestrel, os, sys\n{before}\nclass Heater(kestrel.Application):\n"
            + textwrap.indent(textwrap.dedent(body), "    ")
            + f"\ntry:\n    kestrel.run(Heater())\nfinally:\n    {after or 'pass'}\n"
        )
        program.chmod(0o755)
        vehicle = tmp_path / "vehicle.toml"
        vehicle.write_text((root / "examples/python/vehicle.toml").read_text())
        return vehicle

    return write


@pytest.fixture
def other_volume(tmp_path):
    others = [one for one in ("/dev/shm", "/var/tmp") if os.stat(one).st_dev != tmp_path.stat().st_dev]
    if not others:
        pytest.skip("no second file system")
    with tempfile.TemporaryDirectory(dir=others[0]) as folder:
        yield Path(folder)


@pytest.fixture
def own_mounts(tmp_path):
    """The words that give a command mounts of its own."""
    unshare = ["unshare", "--user", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "mount", "--bind", tmp_path, tmp_path], capture_output=True).returncode:
        pytest.skip("this user cannot mount a file system of its own")
    return unshare


@pytest.fixture
def make_pool(binary, environment, tmp_path):
    """make_pool(SERVERS) gives a Pool that is yet to be started. All its processes end with the test."""
    with contextlib.ExitStack() as stack:

        def make(servers=1, network=False):
            if network and not can_make_networks():
                pytest.skip("this user cannot make a network of its own")
            return stack.enter_context(Pool(binary, tmp_path, environment, servers, network))

        yield make
