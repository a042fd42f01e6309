"""Turns a replicated state into its image and back, and refuses one that would not come back whole."""

import io
import marshal
import pickle
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any, Generic, TypeVar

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


def _contents(value: object) -> bytes | None:
    """Changes when the value does. None for what is no data, such as a lock."""
    pickler = pickle.Pickler(file := io.BytesIO())
    pickler.fast = True  # so that it does not depend on which objects are shared
    try:
        pickler.dump(value)
    except Exception:  # a value's own __reduce__ may raise anything
        return None
    return file.getvalue()


def _class_data(kind: type) -> dict[str, bytes | None]:
    return {
        f"{base.__name__}.{name}": _contents(value)
        for base in kind.__mro__[:-1]
        for name, value in list(vars(base).items())
        if not name.startswith("__") and not hasattr(type(value), "__get__")
    }


class Saver(Generic[State]):
    """Makes all the states of one replica."""

    def __init__(self, new_state: Callable[[], State]) -> None:
        self._new_state = new_state
        # Of the first, and so before any input.
        self._kind: type | None = None
        self._class_data: dict[str, bytes | None] = {}
        self._attributes: dict[str, bytes | None] = {}

    def new(self) -> State:
        state = self._make()
        self._require_same_class(state)
        for name, contents in self._attributes.items():
            if contents != _contents(getattr(state, name, None)):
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
                self._attributes = {k: _contents(v) for k, v in getattr(state, "__dict__", {}).items()}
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
