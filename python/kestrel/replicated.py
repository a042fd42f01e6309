"""Replicated state for a program in Python. docs/state.md is its manual."""

from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

from kestrel import _images
from kestrel.application import Application, Message


class _Applies(Protocol):
    def apply(self, message: Message) -> object:
        ...


State = TypeVar("State", bound=_Applies)


class StateMachine(Generic[State]):
    """One state of a program that has several. `new_state` makes the state before any input.

    The state's `apply(message)` may read only the message and the state, and change only the state. Its
    attributes must be numbers, strings, bytes, None, and tuples, lists, sets and dicts of those, none of
    them shared, and none kept in the class. Any other state needs `save() -> bytes`, which gives equal bytes
    for equal states, and `load(image)`.
    """

    def __init__(self, new_state: Callable[[], State]) -> None:
        self._saver = _images.Saver(new_state)
        self._state = new_state()
        self._in_step = False

    @property
    def state(self) -> State | None:
        """None unless this replica is in step. Do not keep it: it may be another object the next time."""
        return self._state if self._in_step else None

    def on_in_step(self, position: int) -> None:
        """The state has every input up to that position, and gets each later one before on_deliver does."""

    def on_out_of_step(self) -> None:
        """The state is None until the next on_in_step."""

    def on_doubt(self, position: int) -> None:
        """Just before on_in_step: the state may lack accepted inputs, since patience_ms ran out there."""

    def _reset(self) -> Callable[[Message], object]:
        return self._use(self._saver.new())

    def _load(self, image: bytes) -> Callable[[Message], object]:
        return self._use(self._saver.load(image))

    def _use(self, state: State) -> Callable[[Message], object]:
        self._state = state
        return state.apply

    def _save(self) -> bytes:
        return self._saver.save(self._state)

    def _save_again(self, image: bytes) -> bytes:
        return self._saver.save(self._saver.load(image))


class Replicated(Application, StateMachine[State]):
    """A program that is a replica of the [[state]] of that name."""

    def __init__(self, name: str, new_state: Callable[[], State]) -> None:
        StateMachine.__init__(self, new_state)
        self._state_name = name

    def machine(self, name: str) -> StateMachine[State] | None:
        return self if name == self._state_name else None
