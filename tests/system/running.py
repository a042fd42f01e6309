"""A `kestrel` command in the background, for tests that act on it while it runs."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

# Seconds after which work is taken to hang. It is no measure of speed, so a busy machine must not reach it.
HANG_S = 900


def eventually(condition, what, patience=300):
    deadline = time.monotonic() + patience
    while not (result := condition()):
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.01)
    return result


def process_state(pid):
    """The kernel's letter, or None once the process is dead."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in "ZX" else state


class Running:
    def __init__(self, binary, arguments, folder, log, env=None, **options):
        self.binary, self.folder, self.log = binary, Path(folder), Path(log)
        with self.log.open("w") as output:
            self.process = subprocess.Popen(
                [binary, *map(str, arguments)],
                stdout=output,
                stderr=output,
                start_new_session=True,
                env={**os.environ, **(env or {})},
                **options,
            )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def output(self):
        return self.log.read_text()

    def pids(self):
        return json.loads((self.folder / "pids.json").read_text())

    def status(self):
        result = subprocess.run(
            [self.binary, "status", self.folder, "--json"], capture_output=True, timeout=60
        )
        assert self.process.poll() is None, self.output()
        return json.loads(result.stdout) if result.returncode == 0 else None

    def awaited(self):
        """The nodes without which the run has not begun."""
        result = subprocess.run(
            [self.binary, "status", self.folder], capture_output=True, text=True, timeout=60
        )
        assert self.process.poll() is None, self.output()
        return set(result.stderr.partition("is waiting for ")[2].strip().split(", "))

    def wait_for_view(self, size):
        def reached():
            status = self.status()
            members = status and sum(node["state"] == "member" for node in status["nodes"])
            return status if status and len(status["view"]) == size == members else None

        return eventually(reached, f"a view of {size}")

    def run_on(self, seconds):
        """Waits for that much more bus time."""
        target = eventually(self.status, "an answer")["time_s"] + seconds
        eventually(lambda: self.status()["time_s"] >= target, "progress")

    def wait(self, status=0):
        assert self.process.wait(timeout=HANG_S) == status, self.output()

    def interrupt(self):
        """Ctrl-C, which a terminal sends to the whole foreground group. Every promise must have held."""
        os.killpg(self.process.pid, signal.SIGINT)
        self.wait(130)


def await_under_way(binary, folder):
    def time_s():
        result = subprocess.run([binary, "status", folder, "--json"], capture_output=True, timeout=60)
        return json.loads(result.stdout)["time_s"] if result.returncode == 0 else 0

    eventually(lambda: time_s() > 0.6, "a run under way")
    return json.loads((folder / "pids.json").read_text())["bus"]
