"""Users' own programs on nodes, in C++ and Python, and the Python package that drives vehicles."""

import site
import subprocess
import sys
import textwrap

import pytest
from running import HANG_S


def succeed(*command, **options):
    result = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, timeout=HANG_S, **options
    )
    assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
    return result.stdout


@pytest.fixture
def with_heater(heater, tmp_path, kestrel, environment):
    """Runs the example vehicle with this class body as the heater's program, and returns what it printed."""

    def run(body, faults="", status=0):
        scenario = tmp_path / "scenario.toml"
        scenario.write_text("duration_s = 1.4\n" + textwrap.dedent(faults))
        files = heater(body), scenario
        result = kestrel("run", *files, "--out", tmp_path / "run", env=environment, status=status)
        return [line[2:] for line in result.stdout.splitlines() if line.startswith("> ")], result.stderr

    return run


def test_the_python_example_passes_its_own_tests(root, environment, tmp_path):
    options = ["-p", "kestrel.testing", "-p", "no:cacheprovider", "--basetemp", tmp_path / "inner"]
    succeed(sys.executable, "-m", "pytest", *options, root / "examples/python", env=environment)


def test_timers_keep_vehicle_time_and_every_submit_has_one_outcome(with_heater):
    lines, _ = with_heater(
        """
        def on_start(self):
            self.node.submit("heater.state", b"a")
            self.node.set_timer(300 * kestrel.MS)
        def on_timer(self):
            print("> timer", self.node.now_ns, self.node.submit("heater.state", b"b"))
        def on_deliver(self, message):
            if message.stream in self.node.streams:
                self.position = message.position
                print("> deliver", message.data, message.late)
        def on_accept(self, stream, n, position, late):
            print("> accept", stream, n, position == self.position)
        def on_refuse(self, stream, n, reason):
            print("> refuse", stream, n, reason)
        """
    )
    assert lines == [
        "refuse heater.state 0 not_member",
        "timer 300000000 1",
        "deliver b'b' False",
        "accept heater.state 1 True",
    ]


def test_a_paused_program_is_excluded_and_replays_what_it_missed(with_heater):
    lines, _ = with_heater(
        """
        seen, away = 0, False
        def on_deliver(self, message):
            self.seen = message.position
        def on_excluded(self):
            self.away = True
            print("> excluded")
        def on_view(self, view):
            if self.away:
                self.node.replay(self.seen + 1, view.position)
            self.away = False
        def on_fetched(self, entry):
            print(">", entry.stream if isinstance(entry, kestrel.Message) else "heater" in entry.members)
        def on_fetch_done(self):
            print("> done")
        """,
        """
        [[fault]]
        kind = "pause"
        node = "heater"
        at_ms = 400
        for_ms = 400
        """,
    )
    assert lines == ["excluded", "False", "thermometer.reading", "done"]


def test_a_program_sees_a_bus_fail_and_heal(with_heater):
    lines, _ = with_heater(
        """
        def on_bus_health(self, bus, working):
            if self.node.now_ns > 100 * kestrel.MS:
                print(">", bus, working)
        """,
        """
        [[fault]]
        kind = "bus_down"
        bus = "b"
        at_ms = 400
        for_ms = 400
        """,
    )
    assert lines == ["b False", "b True"]


def test_a_program_that_throws_says_why_and_counts_as_a_crash(with_heater, kestrel, tmp_path):
    _, errors = with_heater(
        """
        def on_deliver(self, message):
            self.node.submit("heater.state", b"too long")
        """,
        status=1,
    )
    assert "heater.state carries 1 bytes, not 8" in errors and "heater.py" in errors
    assert '"kind":"crash","node":"heater"' in kestrel("history", tmp_path / "run").stdout


def test_the_computers_stay_identical_only_with_kestrel(root, tmp_path, environment):
    picture = tmp_path / "plot.png"
    output = succeed(sys.executable, root / "examples/closed_loop/compare.py", picture, env=environment)
    ours, plain = ([int(word) for word in line.split() if word.isdigit()] for line in output.splitlines())
    assert ours[0] == 0 and ours[1] > 140
    assert plain[0] > 100
    assert picture.read_bytes().startswith(b"\x89PNG")


def test_an_installed_kestrel_builds_and_runs_programs_repeatably(binary, tmp_path):
    prefix, build = tmp_path / "prefix", tmp_path / "build"
    succeed("cmake", "--install", binary.parent, "--prefix", prefix)
    examples = prefix / "share/kestrel/examples"
    succeed("cmake", "-S", examples / "closed_loop", "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}")
    succeed("cmake", "--build", build)
    installed = {
        "PATH": f"{prefix / 'bin'}:{build}:/usr/bin",
        "PYTHONPATH": ":".join(site.getsitepackages([prefix])),
    }

    histories = []
    for out in (tmp_path / "first", tmp_path / "second"):
        files = [examples / "closed_loop/vehicle.toml", examples / "closed_loop/faults.toml"]
        succeed("kestrel", "run", *files, "--duration", 0.6, "--out", out, env=installed)
        histories.append(succeed("kestrel", "history", out, env=installed))
    assert histories[0] == histories[1] and '"life":2' in histories[0]

    succeed("kestrel", "run", examples / "python/vehicle.toml", "--out", tmp_path / "heater", env=installed)
    assert '"stream":"heater.state"' in succeed("kestrel", "log", tmp_path / "heater", env=installed)
