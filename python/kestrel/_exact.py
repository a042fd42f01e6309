"""Exact sums for the values of signals that a float cannot hold.

`fractions` is slow to import, so this module is loaded only when such a value comes.
"""

import operator
from fractions import Fraction
from typing import Any


class ExactFloat(float):
    """The float nearest to `exact`. Submitting it sends `exact`."""

    exact: Fraction


def wide_value(raw: str, scale: str, offset: str) -> float:
    step, zero = Fraction(scale), Fraction(offset)
    exact = int(raw) * step + zero
    if step.denominator == zero.denominator == 1:
        return int(exact)
    value = ExactFloat(exact)
    value.exact = exact
    return value


def wide_raw(value: Any, scale: str, offset: str) -> str:
    """The digits of the nearest step, or none if the value is not finite."""
    if hasattr(value, "__index__"):
        value = operator.index(value)
    elif isinstance(value, ExactFloat):
        value = value.exact
    elif not hasattr(value, "as_integer_ratio"):
        value = float(value)
    try:
        steps = (Fraction(*value.as_integer_ratio()) - Fraction(offset)) / Fraction(scale)
    except (OverflowError, ValueError):
        return ""
    return str(int(steps + Fraction(1 if steps > 0 else -1, 2)))
