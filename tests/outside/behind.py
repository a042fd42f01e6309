"""Computers that were misled or missed a frame, and when that excuses a restart of the group.

A history shows no frames. So a cut is taken to miss one, and a pause to fill the queue at the highest rate.
"""

from bisect import bisect_left
from itertools import permutations

from history import History
from spans import MS, NEVER, Spans, more_than

SHORTEST_FRAME_BITS = 47
LONGEST_BEHIND_US = 100 * MS
BRIEF_US = 3 * MS
RECENT_US = 30 * MS


def overflows(history: History, paused: Spans) -> Spans:
    fills_us = round(history.vehicle.rx_queue * SHORTEST_FRAME_BITS * history.vehicle.bit_us)
    return Spans((start + fills_us, end) for start, end in paused.pairs)


def behind(history: History, node: str, missing: Spans, hindered: Spans) -> Spans:
    """Until it rejoins, delivers a later message, or 100 ms after the fault ends."""

    def caught_up(missed: int) -> int:
        limit = min(NEVER, hindered.first_outside(missed - 1) + LONGEST_BEHIND_US)
        for stint in history.stints[node]:
            for index in range(bisect_left(stint.times, missed), bisect_left(stint.times, limit)):
                message = history.message_at.get(stint.got[index].pos)
                if index == 0 or (message and message.t >= missed - 1):
                    return stint.times[index]
        return limit

    return Spans((start, caught_up(end)) for start, end in missing.pairs)


def excusing(
    history: History, fallen: dict[str, Spans], failed: dict[str, Spans], faulty: dict[str, Spans]
) -> Spans:
    """While most are behind or failed, and one failed badly, not long before another fell behind."""
    computers, excused = history.vehicle.computers, Spans()
    lacking = {node: fallen[node] | failed[node] for node in computers}
    for one, another in permutations(computers, 2):
        # When each such failure began, and when it had become one.
        failures = [
            (start, start + BRIEF_US + 1) for start, end in faulty[one].pairs if end - start > BRIEF_US
        ]
        failures += [(f["t"], f["t"]) for f in history.faults if one in history.killed_by(f)]
        for fell, until in fallen[another].pairs:
            since = min((known for began, known in failures if began >= fell - RECENT_US), default=NEVER)
            excused |= Spans([(max(fell, since), until)]) & lacking[one]
    return excused & more_than(history.vehicle.majority - 1, lacking.values())
