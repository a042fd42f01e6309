"""Finds the submit behind each delivered position, since a `deliver` line does not name it."""

from bisect import bisect_right
from collections import defaultdict

from history import History, Message


def match_positions(history: History) -> None:
    """Fills `message_at` and each message's `pos`, and flags what no submit can explain."""
    for message in history.messages.values():
        if message.outcome == "accept":
            message.pos = pos = message.outcomes[0]["pos"]
            if history.agreed.get(pos) == message.entry and message.t <= history.first_seen[pos]:
                if history.message_at.setdefault(pos, message) is not message:
                    history.flag("Durability", "position-accepted-twice", str(message))
    positions: dict[str | None, list[int]] = defaultdict(list)
    for pos in history.positions:
        positions[history.agreed[pos].stream].append(pos)
    positions.pop(None, None)
    for stream, delivered in positions.items():
        _match_stream(history, history.by_stream.get(str(stream), []), delivered)


def _match_stream(history: History, submits: list[Message], positions: list[int]) -> None:
    """Works backwards and takes the latest submit that fits, so equal payloads never make a false breach."""
    rank = {message: index for index, message in enumerate(submits)}
    unclaimed: dict[object, list[Message]] = defaultdict(list)
    for message in submits:
        if message.pos is None:
            unclaimed[message.data].append(message)
    floors, floor = [], -1
    for pos in positions:
        floors.append(floor)
        floor = rank[history.message_at[pos]] if pos in history.message_at else floor

    ceiling = len(submits)
    for pos, floor in zip(reversed(positions), reversed(floors)):
        if pos not in history.message_at:
            equal = unclaimed[history.agreed[pos].data]
            earlier = equal[: bisect_right(equal, history.first_seen[pos], key=lambda message: message.t)]
            if not earlier:
                history.flag("Agreement", "not-submitted-or-twice", f"{history.agreed[pos]} at {pos}")
                continue
            found = max(earlier, key=lambda m: (floor < rank[m] < ceiling, m.outcome != "refuse", rank[m]))
            equal.remove(found)
            found.pos, history.message_at[pos] = pos, found
        message = history.message_at[pos]
        if rank[message] >= ceiling:
            history.flag("Order", "stream-order", f"{message} at position {pos}")
        ceiling = rank[message]
