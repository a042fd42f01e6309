"""Membership, and Recovery's time to rejoin."""

from bound import Bound
from history import History, Stint
from spans import NEVER, Spans
from standing import Standing

Views = list[tuple[int, frozenset[str]]]


def views_of(stint: Stint) -> Views:
    return [(t, frozenset(d.entry.data)) for t, d in zip(stint.times, stint.got) if d.entry.stream is None]


def overdue_view(node: str, views: Views, excused: Spans, due: int, end: int) -> int | None:
    """The first instant from `due` to `end` at which a witness with no excuse has the node in its view."""
    for (installed, members), (replaced, _) in zip(views, [*views[1:], (NEVER, None)]):
        asked = excused.first_outside(max(installed, due))
        # A view that is replaced at once still counts, if it came too late.
        if node in members and asked < end and (asked < replaced or due < asked == installed):
            return asked
    return None


def check_removals(history: History, bound: Bound) -> None:
    health = bound.health
    witnesses = []
    for stint in history.all_stints:
        excused = health.incorrect[stint.node] | health.catching_up_alone[stint.node] | bound.stalled
        excused |= health.wiring.unsettled
        witnesses.append((stint.node, views_of(stint), excused | ~Spans([(stint.times[0], stint.left)])))
    for node, failures in health.failed.items():
        for start, end in failures.pairs:
            due = bound.stalled.after(start, history.vehicle.removal_us)
            if due >= end:
                continue
            for witness, views, excused in witnesses:
                if seen := overdue_view(node, views, excused, due, min(end, history.end)):
                    text = f"{node} fails at {start} and is due out at {due}, but {witness} has it at {seen}"
                    history.flag("Membership", "removal-time", text)
                    break


def check_absences(history: History, standing: Standing) -> None:
    for stint in standing.wrong_departures:
        check = "correct-excluded" if stint.left == stint.end else "correct-removed"
        history.flag("Membership", check, f"{stint.node} at {stint.left}")
    for node, start, _, end in standing.late_returns:
        history.flag("Recovery", "rejoin-time", f"{node} is healthy at {start} and outside until {end}")


def slowest_crash_removal(history: History, bound: Bound) -> int:
    """From a member's crash to the first view without it, where it stayed down and the group stayed up."""
    times, restarts = [0], Spans((hole.after, hole.after + 1) for hole in history.holes())
    for stint in history.all_stints:
        if stint.removal and stint.end < stint.removal.t and not stint.excluded:
            excuses = ~bound.health.failed[stint.node] | bound.stalled | restarts
            if not excuses.touches(stint.end, stint.removal.t):
                times.append(stint.removal.t - stint.end)
    return max(times)
