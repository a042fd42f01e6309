"""Write a node's software in Python, and drive simulated vehicles from scripts and tests."""

import os
from importlib import import_module
from typing import TYPE_CHECKING

from kestrel._core import Node, PlantHost
from kestrel.application import MS, SECOND, US, Application, Fate, Message, Refusal, View, run
from kestrel.plant import Plant
from kestrel.replicated import Replicated, StateMachine
from kestrel.signals import Signal

if TYPE_CHECKING:
    from kestrel.simulation import Fault, KestrelError, ProgramFailed, Run, Simulation, analyze

__all__ = [
    "MS",
    "SECOND",
    "US",
    "Application",
    "Fate",
    "Fault",
    "KestrelError",
    "Message",
    "Node",
    "Plant",
    "PlantHost",
    "ProgramFailed",
    "Refusal",
    "Replicated",
    "Run",
    "Signal",
    "Simulation",
    "StateMachine",
    "View",
    "analyze",
    "run",
]


def __getattr__(name: str) -> object:
    """Loads `simulation` on demand. It is slow to import, and a node's program has no use for it."""
    if name not in (*__all__, "simulation"):
        raise AttributeError(f"module 'kestrel' has no attribute {name!r}")
    simulation = import_module("kestrel.simulation")
    return simulation if name == "simulation" else getattr(simulation, name)


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})


if "KESTREL_NODE" in os.environ or "KESTREL_PLANT" in os.environ:
    import_module("kestrel._stray").watch()  # a thread may fail before `run`
if _launcher := os.environ.pop("KESTREL_FORK_FOR", None):
    import_module("kestrel._fork_server").offer(int(_launcher))
# A tracer of allocations puts back the allocator that it found when it stops.
if "KESTREL_LAYOUT" in os.environ and not import_module("_tracemalloc").is_tracing():
    import_module("kestrel._core").fix_addresses()
