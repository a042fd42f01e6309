"""Finds the submit behind each delivered position, since a `deliver` line does not name it."""

from bisect import bisect_right
from collections import Counter, defaultdict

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

    def candidates(pos: int) -> list[Message]:
        equal = unclaimed[history.agreed[pos].data]
        return equal[: bisect_right(equal, history.first_seen[pos], key=lambda message: message.t)]

    # Each position that can be explained, and the rank of the last accepted message before it.
    floors: dict[int, int] = {}
    needed: Counter[object] = Counter()
    floor = -1
    for pos in positions:
        if pos in history.message_at:
            floors[pos] = floor = rank[history.message_at[pos]]
        elif len(candidates(pos)) > needed[history.agreed[pos].data]:
            needed[history.agreed[pos].data] += 1
            floors[pos] = floor
        else:
            history.flag("Agreement", "not-submitted-or-twice", f"{history.agreed[pos]} at position {pos}")

    ceiling = len(submits)
    accepted = {message.data for message in submits if message.outcome == "accept"}
    for pos, floor in reversed(floors.items()):
        if pos not in history.message_at:
            fitting = candidates(pos) or unclaimed[history.agreed[pos].data]
            found = max(fitting, key=lambda m: (floor < rank[m] < ceiling, m.outcome != "refuse", rank[m]))
            if not floor < rank[found] < ceiling and found.data in accepted:
                history.flag("Agreement", "not-submitted-or-twice", f"{found.entry} again at position {pos}")
                continue
            unclaimed[found.data].remove(found)
            found.pos, history.message_at[pos] = pos, found
        message = history.message_at[pos]
        if rank[message] >= ceiling or message.t > history.first_seen[pos]:
            history.flag("Order", "stream-order", f"{message} at position {pos}")
        ceiling = rank[message]
