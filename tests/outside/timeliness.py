"""Timeliness, which also covers Recovery's "deadlines hold again"."""

from bisect import bisect_right
from collections import defaultdict

from bound import Bound
from history import History, Message
from spans import MS, NEVER
from standing import Standing

ACCEPT_US = 50 * MS
SYNCS_TO_ACCEPT = 3


def flag(bound: Bound, message: Message, check: str, text: str) -> None:
    """Soon after the time allowed for recovery, it is also a failure to recover."""
    for promise in ["Timeliness"] + ["Recovery"] * (message.t in bound.recovering):
        bound.history.flag(promise, check, f"{message} {text}")


def accept_due(bound: Bound, sender: str, delivered: int) -> int:
    """50 ms on, if they hold a stretch of three syncs with f+1 disks. Otherwise 50 ms into the next such."""
    length = SYNCS_TO_ACCEPT * bound.vehicle.sync_us
    stretches = ((max(start, delivered), end) for start, end in (~bound.short_of_copies[sender]).pairs)
    start = next((start for start, end in stretches if end - start >= length), NEVER)
    return (delivered if start + length <= delivered + ACCEPT_US else start) + ACCEPT_US


def check_outcome_times(history: History, standing: Standing) -> None:
    bound, health = standing.bound, standing.health
    absent = {node: spans & ~standing.wronged[node] for node, spans in health.absent.items()}

    def promised(message: Message, until: int) -> bool:
        excuses = bound.no_deadline[message.stream], absent[message.node]
        return not any(spans.touches(message.t, until) for spans in excuses)

    for message in history.messages.values():
        catching_up = health.catching_up[message.node]
        shutting_down = message.t in health.leaving[message.node] and message.told == message.t
        # A leaver that a fault has put out gives its outcomes before it says so.
        put_out = all(message.told in spans[message.node] for spans in (health.leaving, health.removable))
        if put_out and message.outcomes and message.outcomes[0].get("reason") == "excluded":
            continue
        if message.outcome == "refuse" and not shutting_down:
            # What happens after the message was due explains nothing, unless it had no deadline.
            due = NEVER if catching_up.touches(message.t, message.deadline) else message.deadline
            if promised(message, min(message.told, due)):
                flag(bound, message, "refused", f"is refused as {message.outcomes[0]['reason']}")
        if message.pos in history.first_seen:
            delivered = history.first_seen[message.pos]
            accepted = message.told if message.outcome == "accept" else history.end
            if accepted <= delivered + ACCEPT_US:
                continue
            due = accept_due(bound, message.node, delivered)
            # While it waits for the disks, a message may also end `unknown`. That is judged elsewhere.
            answered = min(accepted, message.told) if due > delivered + ACCEPT_US else accepted
            if answered > due and promised(message, due):
                flag(bound, message, "accept-time", f"is not accepted by {due}")


def has_deadline(history: History, bound: Bound, message: Message, delivered: int) -> bool:
    """Whether the run, the stream and the sender gave no excuse for a delivery at that time."""
    health, sender = bound.health, message.node
    until = min(delivered, message.deadline)
    excuses = bound.no_deadline[message.stream], health.paused[sender], health.cut_off[sender]
    if any(spans.touches(message.t, until) for spans in excuses):
        return False
    # What a babbler held back has no deadline while it catches up. What it sent in an earlier life has.
    if health.babbling[sender].touches(message.t, until):
        until = delivered
    return not health.catching_up[sender].touches(
        message.t, min(until, history.next_crash(sender, message.t))
    )


def check_deadlines(history: History, bound: Bound) -> dict[str, int]:
    """Returns each stream's slowest delivery among those that had a deadline."""
    health = bound.health
    away = {node: health.absent[node] | health.catching_up[node] for node in history.vehicle.nodes}
    slowest: dict[str, int] = defaultdict(int)

    def owed(message: Message, node: str, t: int) -> bool:
        present = not away[node].touches(message.t, min(t, message.deadline))
        return present and has_deadline(history, bound, message, t)

    for stint in history.all_stints:
        for t, (pos, entry, late) in zip(stint.times, stint.got):
            m = history.message_at.get(pos)
            if m is None or not (late or t > m.deadline or t - m.t > slowest[m.stream]):
                continue
            if entry != history.agreed[pos] or not owed(m, stint.node, t):
                continue
            slowest[m.stream] = max(slowest[m.stream], t - m.t)
            if t > m.deadline:
                flag(bound, m, "deadline", f"takes {t - m.t} us to {stint.node}")
            elif late and not health.absent[m.node].touches(m.t, t):
                flag(bound, m, "flagged-late", f"after {t - m.t} us at {stint.node}")
        for pos in history.positions[bisect_right(history.positions, stint.got[-1].pos) :]:
            if pos >= (stint.removal.pos if stint.removal else NEVER):
                break
            m = history.message_at.get(pos)
            if m is None or m.deadline >= min(stint.left, history.end):
                continue
            if owed(m, stint.node, max(m.deadline, history.first_seen[pos])):
                flag(bound, m, "undelivered", f"never reaches {stint.node}")
    return slowest
