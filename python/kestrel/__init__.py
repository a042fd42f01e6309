"""Write a node's software in Python, and drive simulated vehicles from scripts and tests."""

from kestrel._core import Node
from kestrel.application import MS, SECOND, US, Application, Message, Refusal, View, run
from kestrel.signals import Signal
from kestrel.simulation import Fault, KestrelError, ProgramFailed, Run, Simulation, analyze

__all__ = [
    "MS",
    "SECOND",
    "US",
    "Application",
    "Fault",
    "KestrelError",
    "Message",
    "Node",
    "ProgramFailed",
    "Refusal",
    "Run",
    "Signal",
    "Simulation",
    "View",
    "analyze",
    "run",
]
