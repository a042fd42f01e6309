"""Exact sums for the values of signals that a float cannot hold.

`fractions` is slow to import, so this module is loaded only when such a value comes.
"""

import operator
from fractions import Fraction
from typing import Any


class ExactFloat(float):
    """The float nearest to `exact`. Submitting it sends `exact`."""

    exact: Fraction


def meant_by(digits: str) -> Fraction:
    """0.001 means a thousandth, but 5.960464477539063e-08 means the power of two that it is short for."""
    written, stored = Fraction(digits), Fraction(float(digits))
    return written if written.denominator == 1 else min(written, stored, key=lambda one: abs(one.numerator))


def wide_value(raw: str, scale: str, offset: str) -> float:
    step, zero = meant_by(scale), meant_by(offset)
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
        steps = (Fraction(*value.as_integer_ratio()) - meant_by(offset)) / meant_by(scale)
    except (OverflowError, ValueError):
        return ""
    return str(int(steps + Fraction(1 if steps > 0 else -1, 2)))
