"""A small fleet on a pool, whose pace a test controls."""

import json
import shlex

from running import eventually
from runs import summary_of

VEHICLE = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "gauge", program = ["./gauge.py"]}]
stream = [{name = "level", sender = "gauge", class = "control", bytes = 4, period_ms = 50}]
"""
# While the file `slow` exists, the vehicle crawls after its first second, so no test races it to its end.
GAUGE = """#!/usr/bin/python3
import os, pathlib, time, kestrel
slow = pathlib.Path({slow!r})
{start}
class Gauge(kestrel.Application):
    ticks = 0
    def on_view(self, view):
        if self.ticks == 0:
            self.on_timer()
    def on_timer(self):
        self.ticks += 1
        self.node.set_timer(self.ticks * kestrel.MS)
        {tick}
        if self.ticks % 50 == 25:
            self.node.submit("level", {payload})
        if self.ticks > 1000 and slow.exists():
            time.sleep(0.04)
kestrel.run(Gauge())
"""


class Fleet:
    def __init__(self, pool, *options, payload="self.ticks.to_bytes(4, 'little')", start="", tick=""):
        """`start` and `tick` are more lines for its program."""
        self.pool, self.out, self.slow = pool, pool.folder / "pooled", pool.folder / "slow"
        (pool.folder / "vehicle.toml").write_text(VEHICLE)
        (pool.folder / "gauge.py").write_text(
            GAUGE.format(slow=str(self.slow), payload=payload, start=start, tick=tick)
        )
        (pool.folder / "gauge.py").chmod(0o755)
        self.slow.touch()
        self.arguments = "fleet", "vehicle.toml", "--duration", 8, *options, "--out", self.out
        self.command = pool.submit(*self.arguments)
        self.command.says("on the pool")

    def await_roll(self, condition):
        def roll():
            vehicles = json.loads(self.pool.kestrel("status", self.out, "--json").stdout or "{}").get(
                "vehicles"
            )
            return vehicles if vehicles and all(map(condition, vehicles)) else None

        return eventually(roll, "the vehicles are as wanted", 300)

    def await_checkpoint(self, time_s):
        deeds = self.out / "pool/deeds.json"
        eventually(
            lambda: deeds.exists()
            and json.loads(deeds.read_text())[0][1]["checkpoint"]["at_ns"] > time_s * 1e9,
            "a checkpoint",
            300,
        )

    def machine(self, name):
        return next(machine for machine in self.pool.machines if name.endswith(str(machine.folder)))

    def inject(self, vehicle, *fault):
        result = self.pool.kestrel("inject", self.out, "--vehicle", vehicle, *fault)
        assert result.returncode == 0, result.stderr

    def expect_exact_histories(self, *injections, status=0):
        """Each is what one machine gives for the same faults."""
        self.slow.unlink(missing_ok=True)
        self.command.wait(status)
        eventually(lambda: not list(self.pool.folder.glob("m*/jobs/*")), "the workers' copies go", 300)
        for run, count in zip(summary_of(self.out)["runs"], injections, strict=True):
            assert run["replay"].count("kind =") == count and "inexact" not in run["replay"]
            from_folder = "replay", self.out / run["folder"], "--out", "replay"
            for replay in shlex.split(run["replay"])[1:], from_folder:
                assert self.pool.kestrel(*replay).returncode == 0
                assert self.pool.kestrel("diff", "replay", self.out / run["folder"]).returncode == 0


def is_flying(vehicle):
    return vehicle["state"] == "running" and vehicle["time_s"] > 1


def fly_unfollowed(pool, payload, *options, **lines):
    """Gives a fleet whose vehicle has ended with no command to collect it, and the machine that has it."""
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, *options, payload=payload, **lines)
    fleet.await_roll(is_flying)
    fleet.command.kill()
    fleet.slow.unlink()
    fleet.await_roll(lambda vehicle: vehicle["state"] == "finished")
    return fleet, machine


def without_wall_times(value):
    if isinstance(value, dict):
        return {key: without_wall_times(one) for key, one in value.items() if key != "wall_s"}
    return list(map(without_wall_times, value)) if isinstance(value, list) else value
