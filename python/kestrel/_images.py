"""Turns a replicated state into its image and back, and refuses one that would not come back whole."""

import contextlib
import io
import marshal
import pickle
from collections import defaultdict
from collections.abc import Callable, Iterable
from enum import Enum
from types import FunctionType, SimpleNamespace
from typing import Any, Generic, TypeVar

from kestrel.application import Application

State = TypeVar("State")

# The last format in which equal values give equal bytes, whichever objects they share.
_IMAGE_FORMAT = 2
_PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes})
_DELETED = None  # in an image, the key of the attributes that a new state has and this one no longer does


class _Bare:
    pass


class _Namespace(SimpleNamespace):
    pass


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


def _require_only_attributes(state: object) -> None:
    kind = type(state)
    if any(vars(base).get("__slots__") for base in kind.__mro__) or not hasattr(state, "__dict__"):
        raise TypeError("a state with __slots__ needs save() and load(image)")
    # A type that is written in C, such as dict or deque, keeps its contents in the object itself.
    bare = _Namespace if isinstance(state, SimpleNamespace) else _Bare
    if kind.__basicsize__ > bare.__basicsize__ or kind.__itemsize__:
        raise TypeError("a state that derives from a built-in type needs save() and load(image)")


def _saves_itself(state: object) -> bool:
    if not callable(getattr(state, "save", None)):
        return False
    if not callable(getattr(state, "load", None)):
        raise TypeError("a state with save() needs load(image) too")
    return True


def _data_of(kind: type) -> dict[str, object]:
    return {
        f"{base.__name__}.{name}": value
        for base in kind.__mro__[:-1]
        for name, value in list(vars(base).items())
        if not name.startswith("__") and not hasattr(type(value), "__get__")
    }


class _Describer(pickle.Pickler):
    """Its output is only compared. So it takes what pickle refuses, and looks into the program's classes."""

    module = ""  # of the state

    def reducer_override(self, value: Any) -> Any:
        if value is str:
            return NotImplemented
        if isinstance(value, type) and value.__module__ == self.module and not issubclass(value, Enum):
            return str, (value.__qualname__,), _data_of(value)
        if isinstance(value, (type, FunctionType)):
            return str, (value.__qualname__,)
        if isinstance(value, defaultdict) and value and value.default_factory:
            usual = value.default_factory()  # which a mere look-up adds
            if type(usual) in _PLAIN or type(usual) in (tuple, list, dict, set):
                value = {k: v for k, v in value.items() if type(v) is not type(usual) or v != usual}
                return str, ("defaultdict",), value
        if isinstance(value, defaultdict):
            return str, ("defaultdict",), dict(value)
        if not isinstance(value, Application):
            with contextlib.suppress(Exception):  # a lock, say, whose __reduce__ may raise anything
                if not isinstance(reduced := value.__reduce_ex__(4), str):
                    return str, (type(value).__qualname__,), (reduced[1:3], [*map(_listed, reduced[3:5])])
        return str, (type(value).__qualname__,)


def _listed(items: Iterable[object] | None) -> list[object]:
    return list(items or ())


def _contents(value: object, kind: type) -> bytes:
    """Changes when the value does."""
    describer = _Describer(file := io.BytesIO())
    describer.module = kind.__module__
    with contextlib.suppress(RecursionError):  # what came before that still counts
        describer.dump(value)
    return file.getvalue()


def _class_data(kind: type) -> dict[str, bytes]:
    return {name: _contents(value, kind) for name, value in _data_of(kind).items()}


class Saver(Generic[State]):
    """Makes all the states of one replica."""

    def __init__(self, new_state: Callable[[], State]) -> None:
        self._new_state = new_state
        # Of the first, and so before any input.
        self._kind: type | None = None
        self._class_data: dict[str, bytes] = {}
        self._attributes: dict[str, bytes] = {}

    def new(self) -> State:
        state = self._make()
        self._require_same_class(state)
        for name, contents in self._attributes.items():
            if contents != _contents(getattr(state, name, None), type(state)):
                raise TypeError(f"a new state's {name} is not as it was at first, so other states share it")
        return state

    def save(self, state: Any) -> bytes:
        if _saves_itself(state):
            if isinstance(image := state.save(), int):
                raise TypeError("a state's save() must return bytes")
            return bytes(image)
        _require_only_attributes(state)
        self._require_same_class(state)
        attributes = vars(state)
        seen: dict[int, str] = {}
        for name, value in attributes.items():
            _require_plain(value, f"state.{name}", seen)
        if deleted := sorted(self._attributes.keys() - attributes.keys()):
            attributes = attributes | {_DELETED: deleted}
        return marshal.dumps(attributes, _IMAGE_FORMAT)

    def load(self, image: bytes) -> State:
        state: Any = self._make()
        if _saves_itself(state):
            state.load(image)
            return state
        attributes = marshal.loads(image)
        deleted = attributes.pop(_DELETED, ())
        if gained := sorted(self._attributes.keys() - attributes.keys() - set(deleted)):
            raise TypeError(f"the state needs a new name for a new layout: its checkpoint has no {gained[0]}")
        vars(state).clear()
        vars(state).update(attributes)
        return state

    def _make(self) -> State:
        state = self._new_state()
        if self._kind is None:
            self._kind = type(state)
            if not _saves_itself(state):
                self._class_data = _class_data(self._kind)
                attributes = getattr(state, "__dict__", {})
                self._attributes = {name: _contents(value, self._kind) for name, value in attributes.items()}
        return state

    def _require_same_class(self, state: object) -> None:
        """What the class holds is in no image, so it must be constant."""
        if _saves_itself(state):
            return
        if type(state) is not self._kind:
            raise TypeError("a state that changes its class needs save() and load(image)")
        now = _class_data(type(state))
        for name in sorted(now.keys() | self._class_data.keys()):
            if now.get(name) != self._class_data.get(name):
                raise TypeError(
                    f"{name} has changed, but it belongs to the class and is not saved with the state. "
                    "Set it on self, in __init__."
                )
