"""What the vehicle file says about a signal's values."""

from typing import NamedTuple


class Signal(NamedTuple):
    unit: str
    scale: float  # the step between two values
    minimum: float  # as the file states them, and not enforced; both are 0 if it states none
    maximum: float
    labels: dict[float, str]  # by value, as Node.decode gives it
