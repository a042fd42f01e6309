import itertools

from .search import put, search


def upholding(n, frames, off=None):
    """One carry, by computer 0. Can bytes that a minority has misread be confirmed?

    A log is a string: a is a frame as it was sent and x a misreading, each with its number; C is the carry
    and R its release. Any computer may miss any frame. The heirs take a snapshot of the carrier's log at any
    moment after the carry.
    `upheld` is how much of that log the senders had answered for when the carry was offered, or None.
    """
    need = n // 2 + 1

    def confirmed(logs, prefix):
        return sum(log.startswith(prefix) for log in logs) >= need

    def breach(state):
        return any("x" in log and confirmed(state[0], log[: log.index("x") + 2]) for log in state[0])

    def takes_data(log):
        return "C" not in log or "R" in log or off == "data is void until the release"

    def steps(state):
        logs, sent, upheld = state
        own = logs[0]
        for readings in itertools.product(("a", "x", ""), repeat=n) if sent < frames else ():
            if readings.count("x") < need:
                read = tuple(
                    log + f"{one}{sent}" * (one != "" and takes_data(log)) for log, one in zip(logs, readings)
                )
                yield f"a frame is read as {readings}", (read, sent + 1, upheld)
        if upheld is None and ("x" not in own or off == "senders uphold what is carried"):
            yield f"the senders uphold '{own}'", (logs, sent, len(own))
        if (
            upheld is not None
            and "C" not in own
            and (len(own) == upheld or off == "no data before the carry")
        ):
            yield f"'{own}' is carried", (put(logs, 0, own + "C"), sent, upheld)
        if "C" in own and "R" not in own:
            for heir in range(1, need):
                yield f"heir {heir} takes '{own}'", (put(logs, heir, own), sent, upheld)
            if confirmed(logs, own[: own.index("C") + 1]):
                released = tuple(log + "R" * ("C" in log) for log in logs)
                yield "the release passes", (released, sent, upheld)

    return search((("",) * n, 0, None), steps, breach)
