"""Replicated state for a program in Python. docs/state.md is its manual."""

import marshal
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

from kestrel.application import Application, Message

# The last format in which equal values give equal bytes, whichever objects they share.
_IMAGE_FORMAT = 2
_PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes})


def _require_plain(value: object, path: str, seen: dict[int, str]) -> None:
    """Raises TypeError unless that value would come back from an image just as it is."""
    if type(value) in _PLAIN:
        return
    advice = "Use another, or give the state save() and load(image)."
    if not isinstance(value, (tuple, list, dict, set, frozenset)) or type(value).__module__ != "builtins":
        raise TypeError(f"{path} is a {type(value).__name__}, which cannot be saved as it is. {advice}")
    if isinstance(value, (list, dict, set)) and (first := seen.setdefault(id(value), path)) is not path:
        raise TypeError(f"{path} is the same object as {first}, and would be loaded as a copy. {advice}")
    if isinstance(value, dict):
        _require_plain(tuple(value), f"a key of {path}", seen)
    for key, item in value.items() if isinstance(value, dict) else enumerate(value):
        if type(item) not in _PLAIN:
            _require_plain(item, f"{path}[{key!r}]", seen)


class _Applies(Protocol):
    def apply(self, message: Message) -> object:
        ...


State = TypeVar("State", bound=_Applies)


class StateMachine(Generic[State]):
    """One state of a program that has several. `new_state` makes the state before any input.

    The state's `apply(message)` may read only the message and the state, and change only the state. Its
    attributes must be numbers, strings, bytes, None, and tuples, lists, sets and dicts of those, none of
    them shared. Any other state needs `save() -> bytes`, which gives equal bytes for equal states,
    and `load(image)`.
    """

    def __init__(self, new_state: Callable[[], State]) -> None:
        self._new_state = new_state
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
        self._state = self._new_state()
        return self._state.apply

    def _save(self) -> bytes:
        if save := getattr(self._state, "save", None):
            return bytes(save())
        if any(vars(kind).get("__slots__") for kind in type(self._state).__mro__):
            raise TypeError("a state with __slots__ needs save() and load(image)")
        if any(kind.__module__ == "builtins" for kind in type(self._state).__mro__[:-1]):
            raise TypeError("a state that derives from a built-in type needs save() and load(image)")
        seen: dict[int, str] = {}
        for name, value in vars(self._state).items():
            _require_plain(value, f"state.{name}", seen)
        return marshal.dumps(vars(self._state), _IMAGE_FORMAT)

    def _load(self, image: bytes) -> None:
        if load := getattr(self._state, "load", None):
            load(image)
        else:
            self._state.__dict__ = marshal.loads(image)


class Replicated(Application, StateMachine[State]):
    """A program that is a replica of the [[state]] of that name."""

    def __init__(self, name: str, new_state: Callable[[], State]) -> None:
        StateMachine.__init__(self, new_state)
        self._state_name = name

    def machine(self, name: str) -> StateMachine[State] | None:
        return self if name == self._state_name else None
