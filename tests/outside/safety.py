"""Agreement, Order, No silent failure and Durability: the promises that hold whatever the timing."""

from collections.abc import Callable

from health import Health
from history import Entry, History, Line, Message, Stint
from spans import NEVER
from standing import Standing


def check_stints(history: History) -> None:
    for node, stints in history.stints.items():
        last = -1
        for stint in stints:
            first, positions = stint.got[0], [delivery.pos for delivery in stint.got]
            if first.entry.stream is not None or node not in first.entry.data:
                history.flag("Agreement", "joining-view", f"{node} starts at position {first.pos}")
            if first.pos <= last:
                history.flag("Order", "position-repeats", f"{node} at position {first.pos}")
            last = positions[-1]
            whole = list(range(first.pos, first.pos + len(positions)))
            if positions != whole:
                history.flag("Order", "rise-by-one", f"{node} after position {first.pos}")
                if sorted(positions) != whole:
                    history.flag("Agreement", "every-position-once", f"{node} after position {first.pos}")
            if stint.removal and stint.removal.pos < last:
                history.flag(
                    "Agreement", "not-a-member", f"{node} delivers past position {stint.removal.pos}"
                )


def check_holes(history: History, standing: Standing) -> None:
    for hole in history.holes():
        if hole not in standing.excused_holes:
            check = "needless-restart" if hole.is_restart else "hole"
            history.flag("Order", check, f"positions jump at {hole.after}, and no fault excuses that")


def check_outcomes(history: History, standing: Standing) -> None:
    promise, health = "No silent failure", standing.health
    restarts = [hole.after for hole in standing.excused_holes]

    def cannot_find_out(message: Message) -> bool:
        """It lost its membership, and never came back, or the log or the group no longer had the answer."""
        outside = health.outside[message.node]
        lost = (outside & ~standing.wronged[message.node]).touches(message.t, message.told)
        # A leaver must give its outcomes before `excluded`, which alone is no loss of membership.
        if message.told in health.leaving[message.node] and not outside.touches(message.t, message.told - 1):
            if not (lost and standing.removable(message.node, message.told)):
                restarted = any(message.t < t <= message.told for t in restarts)
                return restarted or message.told in standing.quorum_lost
        if not lost:
            return False
        back = outside.first_outside(message.told)
        if back >= history.next_crash(message.node, message.t):
            return True
        if back - message.t > history.vehicle.retention_us:
            return True
        # A sender that is cut off or paused goes on submitting to a group that has already restarted.
        joined = (s.times[0] for s in history.stints[message.node] if s.times[0] <= message.t <= s.end)
        since = next(joined, message.t)
        return any(since < after <= back for after in restarts)

    for message in history.messages.values():
        if len(message.outcomes) > 1:
            history.flag(promise, "two-outcomes", str(message))
        elif not message.outcomes and history.next_crash(message.node, message.t) == NEVER:
            history.flag(promise, "no-outcome", str(message))
        elif message.outcome == "refuse" and message.pos is not None:
            history.flag(promise, "refused-but-delivered", f"{message} at position {message.pos}")
        elif message.outcome == "unknown":
            short_of_disks = message.told in standing.bound.short_of_disks[message.node]
            if not short_of_disks and not cannot_find_out(message):
                history.flag(promise, "needless-unknown", f"{message}, told at {message.told}")


def check_late_flags(history: History, health: Health) -> None:
    promise = "No silent failure"
    for stint in history.all_stints:
        for t, (pos, entry, late) in zip(stint.times, stint.got):
            if (message := history.message_at.get(pos)) is None or entry != history.agreed[pos]:
                continue
            if t > message.deadline and not late and not health.paused[message.node].touches(message.t, t):
                history.flag(promise, "late-unflagged", f"{message} takes {t - message.t} us to {stint.node}")
            if message.node == stint.node and message.life == stint.life:
                if message.outcome == "accept" and message.outcomes[0]["late"] != late:
                    history.flag(promise, "accept-flag", str(message))


def check_log(history: History, log_lines: list[Line], kept_from: int) -> None:
    """A retention limit drops a disk's oldest entries, so it explains nothing from `kept_from` on."""

    def expired(pos: int, t: int) -> bool:
        return pos < kept_from and history.end - t > history.vehicle.retention_us

    log = {line["pos"]: Entry.of(line) for line in log_lines}
    if [line["pos"] for line in log_lines] != sorted(log):
        history.flag("Durability", "log-order", "the log repeats a position or is out of order")
    for pos, entry in log.items():
        if history.agreed.get(pos, entry) != entry:
            history.flag("Agreement", "log-differs", f"position {pos}")
    last = {line["stream"]: line["pos"] for line in log_lines if "stream" in line}
    for message in history.messages.values():
        if message.outcome != "accept":
            continue
        position = message.outcomes[0]["pos"]
        is_superseded = last.get(message.stream, 0) > position
        dropped = message.pos not in log and is_superseded and expired(position, message.t)
        if log.get(message.pos) != message.entry and not dropped:
            history.flag("Durability", "lost", f"{message} at position {message.pos}")
    check_log_holes(history, sorted(log), expired)


def check_log_holes(history: History, logged: list[int], expired: Callable[[int, int], bool]) -> None:
    """The log may end early, or jump when the group restarts. But it cannot skip what led up to an accept."""
    accepted = {message.pos for message in history.messages.values() if message.outcome == "accept"}
    skipped = None
    for before, pos in zip([-1, *logged], logged):
        if pos != before + 1:
            skipped = pos - 1 if pos - 1 in history.agreed and pos - 1 not in accepted else None
        if skipped is not None and pos in accepted:
            if not expired(skipped, history.first_seen[skipped]):
                history.flag("Durability", "log-hole", f"the log lacks position {skipped}")
            skipped = None


def check_members_deliver(history: History, standing: Standing) -> None:
    """What a node that is still a correct member at the end has not delivered, it never will."""
    health = standing.health

    def stayed(stint: Stint) -> bool:
        unfit = health.incorrect[stint.node] | health.catching_up[stint.node]
        return stint.end == NEVER and history.end not in unfit

    def had_correct_member(t: int) -> bool:
        """Members that all leave the group without a fault of their own are no excuse."""
        return any(
            not standing.removable(stint.node, min(stint.left, history.end))
            for stint in history.all_stints
            if stint.times[0] <= t < stint.left
        )

    accepted = {m.outcomes[0]["pos"]: m for m in history.messages.values() if m.outcome == "accept"}
    for pos, message in accepted.items():
        if history.agreed.get(pos) == message.entry:
            continue
        # While the buses become crosswise, even correct members may leave.
        holes = [
            hole for hole in standing.excused_holes if message.t <= hole.after and hole.before <= message.told
        ]
        free = any(hole.after in standing.restarting_crosswise for hole in holes if hole.after < NEVER)
        if free and pos not in history.agreed:
            continue
        quorum_lost = standing.quorum_lost.touches(message.t, message.told)
        if pos in history.agreed or not quorum_lost or had_correct_member(message.t):
            history.flag("Durability", "accepted-undelivered", f"{message} at position {pos}")
    for stint in history.all_stints:
        first, last = stint.got[0].pos, stint.got[-1].pos
        owed_until = last
        if stayed(stint):
            owed_until = stint.removal.pos if stint.removal else NEVER
            if last + 1 in history.first_seen and last + 1 < owed_until:
                history.flag("Agreement", "member-stops", f"{stint.node} stops at position {last}")
        got = {delivery.pos for delivery in stint.got}
        if skipped := [pos for pos in accepted.keys() - got if first < pos < owed_until]:
            history.flag("Durability", "member-lacks", f"{stint.node} lacks position {min(skipped)}")
