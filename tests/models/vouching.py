import collections
import itertools

from .search import prefixes, put, search


def vouching(n, depth, rejoins, off=None):
    """Vouching and rejoining in one era. Can two logs that differ both be acted on?

    A computer is (its log, or None without a vote; its nonce; every prefix that it has vouched for). A voter
    vouches for all that it has, since more vouches can only do more harm. Without a vote it may take up any
    log at all, which covers a snapshot from a diverged computer.
    """

    def acted(state):
        count = collections.Counter(p for _, _, vouched in state[0] for p in vouched)
        need = n // 2 + 1
        chosen = [p for p in count if count[p] >= need]
        if off == "majority of all":  # the view has shrunk by two, and a majority of the rest will do
            chosen += [p for p in count if p[0] == "a" and ("a",) in chosen and count[p] >= need - 1]
        if off == "wide hash":  # one vouch matches a log that it was not made for
            short = [p for p in count if count[p] == need - 1]
            chosen += short[:1] if chosen else []
        return chosen

    def breach(state):
        return any(p[: len(q)] != q[: len(p)] for p, q in itertools.combinations(acted(state), 2))

    def steps(state):
        computers, used = state
        frames = ["a", "b"] + [f"join{i}" for i in range(1, used + 1)]

        def become(c, log, nonce, used=used):
            vouched = tuple(sorted({*computers[c][2], *prefixes(log or ())}))
            return tuple(sorted(put(computers, c, (log, nonce, vouched)), key=repr)), used

        for c, (log, nonce, _) in enumerate(computers):
            if c and computers[c] == computers[c - 1]:
                continue
            if log is not None:
                for frame in frames if len(log) < depth else ():
                    yield f"a voter with {log} hears {frame}", become(c, log + (frame,), nonce)
                if used < rejoins:
                    fresh = nonce if nonce and off == "nonce for each log" else used + 1
                    yield f"a voter with {log} restarts or leaves, nonce {fresh}", become(
                        c, None, fresh, used + 1
                    )
                if off == "append only" and log and log not in acted(state):
                    yield f"a voter takes back the end of {log}", become(c, log[:-1], nonce)
                continue
            join = f"join{nonce}"
            offers = [p for p in acted(state) if join in p or off == "join before voting"]
            if off == "join is vouched":
                offers = [p + (join,) for p in [(), *acted(state)] if len(p) < depth]
            for p in offers:
                yield f"nonce {nonce} gets a vote on {p}", become(c, p, nonce)

    return search(((((), 0, ()),) * n, 0), steps, breach)
