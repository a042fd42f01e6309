"""Marks the one assertion by which a test of a known bug may fail. See docs/testing.md."""

import contextlib
import traceback

# What messages fail that wait too long for the bus.
HELD_UP = "timeliness/deadline", "timeliness/flagged-late", "timeliness/refused"


class KnownBreach(AssertionError):
    """The only exception that `pytest.mark.known_failure` expects."""


@contextlib.contextmanager
def known_breach():
    """Only an `assert` that stands in the block itself counts. One in a fixture or helper fails the test."""
    try:
        yield
    except AssertionError as failure:
        _here, _block, *helpers = traceback.walk_tb(failure.__traceback__)
        if helpers:
            raise
        raise KnownBreach(failure) from failure
