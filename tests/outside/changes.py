"""What docs/changes.md promises of a node that leaves, and of one with the wrong plan."""

from bound import Bound
from health import Health
from history import History, Line, Message
from spans import MS, NEVER, Spans, more_than

# The docs give "about 40 ms" after the last delivery and "200 ms". These only catch a node that is stuck.
LEAVE_US = REFUSE_US = 500 * MS


def is_open_at(message: Message, line: Line) -> bool:
    """Within an instant, a node's lines are in the order in which they happened."""
    told = [(outcome["t"], outcome["number"]) for outcome in message.outcomes]
    return message.t < line["t"] and (not told or told[0] > (line["t"], line["number"]))


def check_leavers(history: History, health: Health) -> None:
    """It refuses at once, reports `excluded` once, when it has every outcome, and does not rejoin."""
    for node, leaving in health.leaving.items():
        for asked, off in leaving.pairs:
            own = [m for m in history.messages.values() if m.node == node]
            for m in (m for m in own if asked < m.t <= m.told < off):
                if (m.outcome, m.told) != ("refuse", m.t):
                    history.flag("Membership", "leave-refusal", f"{m} is not refused at once")
            reports = [
                line for line in history.exclusions if line["node"] == node and asked <= line["t"] < off
            ]
            joins = [stint.times[0] for stint in history.stints[node] if stint.times[0] < off]
            for index, line in enumerate(reports):
                early = any(m.life == line["life"] and is_open_at(m, line) for m in own)
                again = index > 0 and not any(reports[index - 1]["t"] <= t <= line["t"] for t in joins)
                if early or again:
                    history.flag("Membership", "leave-excluded", f"{node} at {line['t']}")
            for t in (t for t in joins if reports and reports[0]["t"] < t):
                history.flag("Membership", "leave-rejoin", f"{node} at {t}")


def check_leaves(history: History, bound: Bound) -> None:
    for fault in (fault for fault in history.faults if fault["kind"] == "left"):
        node, t = fault["node"], fault["t"]
        kills = (f["t"] for f in history.faults if f["t"] < t and node in history.killed_by(f))
        for message in history.open_messages(node, max(kills, default=-1) + 1, t):
            history.flag("No silent failure", "left-unanswered", f"{message} is open at {t}")
    for node, leaving in bound.health.leaving.items():
        # A computer may have to wait for another to return.
        if node not in history.vehicle.computers:
            # It must wait for its outcomes, whose times are judged elsewhere.
            own = (m for m in history.messages.values() if m.node == node and m.outcomes)
            waiting = Spans((m.t, m.told) for m in own)
            since = untroubled_for(LEAVE_US, leaving, node, bound)
            if since and untroubled_for(3 * history.vehicle.grace_us, leaving & ~waiting, node, bound):
                history.flag("Membership", "leave-time", f"{node} still cannot leave, from {since[0]}")


def check_wrong_plans(history: History, bound: Bound) -> None:
    # A majority of the computers that share another plan are a group by right.
    plans = bound.health.wrong_plan
    other_group = more_than(history.vehicle.majority - 1, (plans[node] for node in history.vehicle.computers))
    other_group = other_group.extended(history.vehicle.grace_us)
    for node, wrong in plans.items():
        for stint in history.stints[node]:
            if stint.times[0] in wrong & ~other_group:
                history.flag("Agreement", "wrong-plan-joins", f"{node} at {stint.times[0]}")
        refusals = [f["t"] for f in history.faults if (f["kind"], f.get("node")) == ("plan_refused", node)]
        for t in (t for t in refusals if t not in wrong | other_group):
            history.flag("Recovery", "right-plan-refused", f"{node} at {t}")
        unaware = wrong & ~other_group & ~Spans((t, wrong.first_outside(t)) for t in refusals)
        if since := untroubled_for(REFUSE_US, unaware, node, bound):
            history.flag("No silent failure", "wrong-plan-unnoticed", f"{node}, from {since[0]}")


def untroubled_for(length: int, spans: Spans, node: str, bound: Bound) -> list[int]:
    """The start of each of these stretches that lasts so long with nothing else wrong at the node."""
    health, faults = bound.health, bound.history.faults
    errors = Spans((fault["t"], fault["t"] + 1) for fault in faults if fault["kind"] == "omission")
    troubled = bound.beyond | errors | health.paused[node] | health.babbling[node] | health.cut_off[node]
    calm = spans & ~(troubled | Spans([(bound.history.end, NEVER)]))
    return [start for start, end in calm.pairs if end - start > length]
