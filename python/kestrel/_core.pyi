# Black lays stubs out more tightly than flake8 likes.
# flake8: noqa: E301,E302
from collections.abc import Iterable
from typing import Any

from kestrel.application import Application, Message
from kestrel.plant import Plant
from kestrel.signals import Signal

class Node:
    """The node, as its application sees it. Every call may be made from inside any callback."""

    @property
    def name(self) -> str: ...
    @property
    def life(self) -> int:
        """This node's starts, counted from 1."""
    @property
    def now_ns(self) -> int:
        """Vehicle time: 0 until the run's first view is installed, and the time since then."""
    @property
    def streams(self) -> list[str]:
        """The streams that this node sends."""
    def submit(self, stream: str, data: bytes | dict[str, Any]) -> int:
        """Takes bytes, or signals by name, each a number or a label. Returns the message's number in its stream.

        ValueError for a wrong stream, size, signal or value.
        """
    def decode(self, message: Message) -> dict[str, float]:
        """The signals that the message carries. One that can only be whole is an int."""
    def signals(self, stream: str) -> dict[str, Signal]:
        """The units, limits and labels of a stream's signals."""
    def set_timer(self, at_ns: int | None) -> None:
        """Asks for one on_timer at that vehicle time, in place of any earlier request."""
    def replay(self, first: int, end: int, streams: Iterable[str] | None = None) -> bool:
        """Fetches positions from first up to end, or only the messages of those streams there.

        False during a fetch, after leaving, or with no log.
        """
    def fetch_latest(self) -> bool:
        """Fetches the last logged message of every stream."""
    def sense(self, output: str) -> float:
        """An output of the plant, as of its last step. ValueError if there is no such output."""
    def actuate(self, input: str, value: float) -> None:
        """Sets an input of the plant, until it is set again or this node is switched off."""
    def leave(self) -> bool:
        """Leaves the group once every message has its outcome. False for a computer that a majority needs."""
    @property
    def clock_error_ns(self) -> int | None: ...
    def shortfall(self) -> tuple[int, int]:
        """On a computer: its disk's entries that are short of f+1 copies, and those that any disk lacks."""
    def check(self, condition: object, what: str) -> None:
        """If the condition is false the run goes on, but fails with this text."""
    def check_state(self, name: str, position: int, state: bytes) -> None:
        """Every node that gives this name and position must give the same bytes."""
    def reached(self, name: str) -> None:
        """Marks a moment that a scenario's fault can follow. It changes no history."""

class PlantHost:
    """The simulator, as the plant sees it. Values go by their names in the vehicle's [plant], and start at 0."""

    @property
    def seed(self) -> int:
        """The run's, for noise and for conditions that differ from run to run."""
    @property
    def now_ns(self) -> int:
        """True vehicle time. In on_step, the end of that step."""
    def read(self, input: str) -> float: ...
    def write(self, output: str, value: float) -> None: ...
    def check(self, condition: object, what: str) -> None:
        """If the condition is false the run goes on, but fails with this text."""

def note_stray_failure(what: bytes) -> None: ...
def die_with_parent(parent: int) -> None: ...
def fix_addresses() -> None: ...
def inject(folder: bytes, fault: str) -> str: ...
def step(folder: bytes, time_ns: int, from_now: bool, until: str, node: str) -> str: ...
def run(application: Application) -> int: ...
def run_plant(plant: Plant) -> int: ...
