"""Membership, and Recovery's time to rejoin."""

from bisect import bisect_right

from bound import Bound
from history import History, Stint
from spans import MS, NEVER, Spans

REJOIN_US = 200 * MS


def views_of(stint: Stint) -> list[tuple[int, frozenset[str]]]:
    return [(t, frozenset(d.entry.data)) for t, d in zip(stint.times, stint.got) if d.entry.stream is None]


def check_removals(history: History, bound: Bound) -> None:
    health = bound.health
    witnesses = []
    for stint in history.all_stints:
        excused = health.incorrect[stint.node] | health.catching_up_alone[stint.node] | bound.stalled
        witnesses.append((stint.node, views_of(stint), excused | ~Spans([(stint.times[0], stint.left)])))
    for node, failures in health.failed.items():
        for start, end in failures.pairs:
            due = bound.stalled.after(start, history.vehicle.removal_us)
            for witness, views, excused in witnesses:
                asked = excused.first_outside(due)
                installed = bisect_right(views, asked, key=lambda view: view[0])
                if asked < min(end, history.end) and installed and node in views[installed - 1][1]:
                    out = next((t for t, members in views[installed:] if node not in members), "no time")
                    text = (
                        f"{node} fails at {start} and is due out at {asked}, but {witness} sees it at {out}"
                    )
                    history.flag("Membership", "removal-time", text)
                    break


def check_correct_nodes_stay(history: History, bound: Bound) -> dict[str, Spans]:
    """Returns the stretches that each node spent outside because of a breach."""
    health, wrongly_outside = bound.health, {}
    for node, stints in history.stints.items():
        removable = health.incorrect[node].extended(history.vehicle.grace_us + 1)
        wrongs = []
        for stint in stints:
            t = stint.left
            # Its own leaving may take the run beyond the bound, so the instant before decides.
            if t == NEVER or t in removable or t - 1 in bound.beyond_but_for_bursts:
                continue
            check = "correct-excluded" if t == stint.end else "correct-removed"
            history.flag("Membership", check, f"{node} at {t}")
            wrongs.append((t, health.outside[node].first_outside(t)))
        wrongly_outside[node] = Spans(wrongs) & ~health.incorrect[node]
    return wrongly_outside


def check_rejoins(history: History, bound: Bound) -> None:
    health = bound.health
    for node, outside in health.outside.items():
        waiting = outside & ~health.incorrect[node] & ~health.no_quorum & Spans([(0, history.end)])
        for start, end in waiting.pairs:
            if end > bound.outage.after(start, REJOIN_US):
                history.flag(
                    "Recovery", "rejoin-time", f"{node} is healthy at {start} and outside until {end}"
                )


def slowest_crash_removal(history: History, bound: Bound) -> int:
    """From a member's crash to the first view without it, where it stayed down and the group stayed up."""
    times = [0]
    for stint in history.all_stints:
        if stint.removal and stint.end < stint.removal.t and not stint.excluded:
            if not (~bound.health.failed[stint.node] | bound.stalled).touches(stint.end, stint.removal.t):
                times.append(stint.removal.t - stint.end)
    return max(times)
