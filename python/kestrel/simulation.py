"""Starts a vehicle, injects faults and reads the results, by driving the kestrel program."""

import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import time
import tomllib
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from types import TracebackType
from typing import Any

from kestrel import _core
from kestrel._command import PROGRAM

Line = dict[str, Any]
Value = str | bytes | bytearray | int | float | bool | Sequence[str] | Mapping[str, str | float]

INTERRUPTED = 130  # the status of a run that was wound up early, with no promise broken
LONGEST_NS = 10**17  # of a run
WIND_UP = signal.SIGUSR1  # asks for that, however often it is sent


class KestrelError(Exception):
    """The program refused its input or failed, with its own message."""


class ProgramFailed(AssertionError):
    """A node's program threw, crashed, hung or failed a check of its own."""

    def __init__(self, run: "Run") -> None:
        super().__init__("\n".join(failure["text"] for failure in run.summary["program_failures"]))
        self.run = run


def _as_toml(value: Value) -> str:
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{_as_toml(key)} = {_as_toml(inner)}" for key, inner in value.items()) + "}"
    if isinstance(value, (bytes, bytearray, memoryview)):
        return f'"{value.hex()}"'
    if isinstance(value, float) and not math.isfinite(value):
        return str(float(value))
    if isinstance(value, int) and value >= 2**63:  # past TOML's integers
        return f'"{value}"'
    return json.dumps(value, ensure_ascii=False)


class Fault:
    """One [[fault]] table of a scenario file: Fault("burst", bus="a", frames=2, class_="attitude")."""

    def __init__(self, kind: str, **fields: Value) -> None:
        self.fields = {"kind": kind} | {key.removesuffix("_"): value for key, value in fields.items()}

    def pairs(self) -> list[str]:
        return [f"{key}={_as_toml(value)}" for key, value in self.fields.items()]


def _program() -> str:
    # A pip installation has its own, whether or not its environment is activated.
    own = shutil.which("kestrel", path=sysconfig.get_path("scripts")) if PROGRAM.exists() else None
    program = shutil.which(os.environ.get("KESTREL", own or "kestrel"))
    if program is None:
        raise KestrelError("the kestrel program is not on the PATH, and KESTREL does not name it")
    return program


class _Process(subprocess.Popen[str]):
    """The program, with its true exit status. Popen alone gives 0 wherever SIGCHLD is ignored."""

    def __init__(self, command: Sequence[str | Path], stdout: int, stderr: int) -> None:
        self._status_file = tempfile.NamedTemporaryFile(prefix="kestrel-status-")
        environment = os.environ | {"KESTREL_STATUS_FILE": self._status_file.name}
        super().__init__(
            command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr, env=environment, text=True
        )

    def wait(self, timeout: float | None = None) -> int:
        status = super().wait(timeout)
        if not self._status_file.closed:
            with self._status_file as file:
                status = self.returncode = status or int(file.read() or -signal.SIGKILL)
        return status


def _lines(*arguments: str | Path) -> Iterator[str]:
    with _Process([_program(), *arguments], subprocess.PIPE, subprocess.PIPE) as process:
        assert process.stdout and process.stderr
        yield from process.stdout
        message = process.stderr.read()
    if process.returncode not in (0, 1):
        raise KestrelError(message.strip())


def analyze(vehicle: str | Path, protocol: str = "kestrel") -> Line:
    """What `kestrel analyze --json` prints."""
    result: Line = json.loads("".join(_lines("analyze", vehicle, "--json", "--protocol", protocol)))
    return result


@dataclass(frozen=True)
class Run:
    """A finished run."""

    folder: Path
    promises_held: bool
    output: str  # all that the program and the nodes printed

    @property
    def summary(self) -> Line:
        summary: Line = json.loads((self.folder / "summary.json").read_text())
        return summary

    def history(self, **wanted: object) -> Iterator[Line]:
        """The lines that have all the given values, such as history(ev="deliver", node="fc-a")."""
        for line in map(json.loads, _lines("history", self.folder)):
            if wanted.items() <= line.items():
                yield line

    def log(self) -> Iterator[Line]:
        """The agreed log, as recovered from the disks."""
        return map(json.loads, _lines("log", self.folder))


def _require_programs(run: Run) -> None:
    if run.summary["program_failures"]:
        raise ProgramFailed(run)
    if {"programs_unattached", "programs_unheard"} & run.summary["counters"].keys():
        raise KestrelError(f"a program was not judged:\n{run.output.strip()}")


@dataclass(frozen=True)
class _Wait:
    node: str | None
    line: Line  # the last of its stream that it looked at


class Simulation:
    """A running vehicle. Leaving its `with` block stops it.

    Faults come from a scenario file or from `faults`, and are then exactly repeatable. Those given to
    inject() strike at once, so they are best used with `realtime`, or with `held`.

    A `held` run stands at time 0, and goes on only in step(), wait_for() and wait(). So a test that uses
    those, send() and inject() has the same history every time. On any other run, the first step(), wait_for()
    or send() holds it wherever it has got to.
    """

    def __init__(
        self,
        vehicle: str | Path,
        scenario: str | Path | None = None,
        *,
        out: str | Path,
        faults: Sequence[Fault] = (),
        duration_s: float | None = None,
        seed: int | None = None,
        protocol: str | None = None,
        realtime: bool = False,
        held: bool = False,
    ) -> None:
        if faults and scenario:
            raise ValueError("give a scenario file or a list of faults, not both")
        self.folder = Path(out)
        self._waited = False
        self._held = held
        self._time_us: int | None = None  # once it is known to be held
        self._unseen: deque[Line] = deque()  # delivered between the last wait's message and the stop
        self._last_wait: _Wait | None = None  # unless a step() or send() has followed
        self._looks_from_us = 0
        self._vehicle = Path(vehicle).absolute()
        self._scratch = tempfile.TemporaryDirectory(prefix="kestrel-")
        self._output = Path(self._scratch.name, "output")
        if faults:
            scenario = Path(self._scratch.name, "faults.toml")
            tables = ("\n".join(["[[fault]]", *fault.pairs(), ""]) for fault in faults)
            scenario.write_text("duration_s = 10\n" + "".join(tables), encoding="utf-8")
        options = {"out": out, "duration": duration_s, "seed": seed, "protocol": protocol}
        command = [_program(), "run", vehicle, *([scenario] if scenario else [])]
        command += [f"--{name}={value}" for name, value in options.items() if value is not None]
        command += ["--realtime"] if realtime else []
        command += ["--stop-at=0"] if held else []
        with self._output.open("w") as output:
            self._process = _Process(command, output.fileno(), subprocess.STDOUT)

    def __enter__(self) -> "Simulation":
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        must_look = kind is None and not self._waited
        try:
            if must_look:
                # Until it answers, it may yet refuse its input.
                with contextlib.suppress(KestrelError):
                    self.status()
        finally:
            # After a Ctrl-C, which the run has had too, SIGTERM would end it without a verdict.
            self._process.send_signal(WIND_UP)
        try:
            status = self._process.wait()
            if must_look and status not in (0, INTERRUPTED, -WIND_UP):
                self.wait()
            elif must_look and status != -WIND_UP and (self.folder / "summary.json").exists():
                _require_programs(Run(self.folder, status == 0, self._output.read_text(errors="replace")))
        finally:
            self._scratch.cleanup()

    def status(self) -> Line:
        """The view, leader, load and error counters. Waits for the vehicle to start."""
        while True:
            try:
                status: Line = json.loads("".join(_lines("status", self.folder, "--json")))
                return status
            except KestrelError:
                if self._process.poll() is not None:
                    raise KestrelError(f"the run has ended:\n{self._output.read_text()}") from None
                time.sleep(0.02)

    def pids(self) -> dict[str, int]:
        """The process of each node and of "bus", for sending real signals."""
        self.status()
        pids: dict[str, int] = json.loads((self.folder / "pids.json").read_text())
        return pids

    def inject(self, fault: Fault) -> None:
        """Says so on standard error if the fault had no effect."""
        if self._time_us is None:
            self.status()
            answer = "".join(_lines("inject", self.folder, *fault.pairs()))
        else:
            answer = self._ask(_core.inject, "\n".join(fault.pairs())) + "\n"
        if " had no effect: " in answer:
            print(f"kestrel: {answer}", end="", file=sys.stderr)

    def send(self, stream: str, data: bytes | bytearray | Mapping[str, str | float] = b"") -> None:
        """Makes the stream's sender submit a message now, given as its bytes or by its signals."""
        self._look_from_now()
        self.inject(
            Fault("send", stream=stream, **{"signals" if isinstance(data, Mapping) else "data": data})
        )

    def step(self, seconds: float) -> float:
        """Lets that much vehicle time pass, and returns the vehicle time in seconds."""
        self._hold()
        self._step(round(seconds * 1e9))
        return self._look_from_now() / 1e6

    def wait_for(
        self,
        stream: str,
        test: Callable[[Line], object] = bool,
        within_s: float = 1,
        *,
        node: str | None = None,
    ) -> Line:
        """Steps until a message of the stream is delivered that passes `test`, and returns its history line.

        It looks at those that follow the last step(), send() or wait_for(), as `node` delivers them, or else
        the first computer to do so. The run then stands at most a millisecond later. Raises TimeoutError if
        none comes within that much vehicle time, or before the run's end.
        """
        end_us = self._hold() + round(within_s * 1e6)
        last = None
        after = self._last_wait.line["pos"] if self._last_wait else -1
        if self._last_wait and self._last_wait.node != node:
            self._unseen = self._delivered_beside(self._last_wait.line, node)
        while True:
            while self._unseen:
                line = self._unseen.popleft()
                if line["stream"] == stream and line["pos"] > after:
                    self._last_wait = _Wait(node, line)
                    if test(line):
                        return line
                    last = line
            if not self._held or self._hold() >= end_us:
                when = f"by {end_us / 1e6} s" if self._held else "before the run ended"
                self._look_from_now()
                raise TimeoutError(f"no such message of {stream} came {when}; the last was {last}")
            self._step(1000 * end_us, False, stream, node or "")

    def _look_from_now(self) -> int:
        self._looks_from_us = self._hold()
        self._unseen.clear()
        self._last_wait = None
        return self._looks_from_us

    def _delivered_beside(self, line: Line, node: str | None) -> deque[Line]:
        """What that node, or the first computer, has delivered since then. No member is a second ahead."""
        if node is None:
            nodes = tomllib.loads(self._vehicle.read_text(encoding="utf-8-sig"))["node"]
            names = [one["name"] for one in nodes if one.get("role") == "computer"]
        else:
            names = [node]
        from_ms = max(self._looks_from_us + 1, line["t"] - 1_000_000) / 1000
        lines = map(json.loads, _lines("history", self.folder, "--event=deliver", f"--from-ms={from_ms:.3f}"))
        first: dict[int, Line] = {}
        for one in sorted((one for one in lines if one["node"] in names), key=lambda one: one["t"]):
            first.setdefault(one["pos"], one)
        return deque(first[position] for position in sorted(first))

    def _hold(self) -> int:
        """Returns the vehicle time in microseconds."""
        if self._time_us is None:
            self.status()
            self._step(0)
        assert self._time_us is not None
        return self._time_us

    def _ask(self, request: Callable[..., str], *arguments: object) -> str:
        try:
            return request(os.fsencode(self.folder), *arguments)
        except RuntimeError as error:
            raise KestrelError(f"{self.folder}: {error}") from None

    def _step(self, time_ns: int, from_now: bool = True, until: str = "", node: str = "") -> None:
        *messages, stop = self._ask(_core.step, min(time_ns, LONGEST_NS), from_now, until, node).split("\n")
        self._unseen = deque(map(json.loads, messages))
        self._held = stop.startswith("stopped")
        self._time_us = round(float(stop.split()[-2]) * 1e6)

    def wait(self, timeout_s: float | None = None) -> Run:
        """Lets the run go on to its end.

        Raises ProgramFailed if a program did. So does leaving the `with` block without having waited.
        """
        if self._held:
            self._held, self._time_us = False, None
            # If it has ended already, its status says why.
            with contextlib.suppress(KestrelError):
                self.status()
                list(_lines("continue", self.folder))
        status = self._process.wait(timeout_s)
        self._waited = True
        output = self._output.read_text(errors="replace")
        if status not in (0, 1):
            raise KestrelError(output.strip())
        run = Run(self.folder, status == 0, output)
        _require_programs(run)
        return run
