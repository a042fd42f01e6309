import itertools

from .search import put, search


def shyness(n, off=None):
    """One round, among computers that may be shy. Can one give its vote up although a majority has its log?

    A computer is (its log; what it is doing; whether a mishap in the round makes it shy). Any number are shy
    from before, but only a minority has such a mishap or a log other than a. All hear every frame, and a wait
    ends only while no frame is waiting for the bus. What a vouch may confirm does not depend on when it is
    sent, so `vouching` covers the safety of all this.
    """

    def breach(state):
        return any(log == "a" and doing == "stood" for log, doing, _ in state)

    def hear(state, said, is_vouch):
        def react(log, doing):
            if doing in ("shy", "misgives", "has shown") and log == said:
                return "votes"
            return "misgives" if doing == "shy" and is_vouch else doing

        return tuple((log, react(log, doing), fated) for log, doing, fated in state)

    def steps(state):
        if state == ():
            kinds = itertools.product("abc", ["shy", "votes"], [False, True])
            for start in itertools.combinations_with_replacement(kinds, n):
                if sum(log != "a" or fated for log, _, fated in start) <= n // 2:
                    yield f"the round begins with {start}", start
            return
        shows = off != "show before standing"
        quiet = all(doing != "votes" and (doing != "misgives" or not shows) for _, doing, _ in state)
        for c, (log, doing, fated) in enumerate(state):

            def become(doing, others=state):
                return tuple(sorted(put(others, c, (log, doing, False))))

            if doing == "votes":
                yield f"one vouches for {log}", become("has vouched", hear(state, log, True))
                if fated:
                    yield f"one with {log} has a mishap", become("shy")
            elif doing == "misgives" and shows:
                yield f"one shows {log}", become("has shown", hear(state, log, False))
            elif doing == "shy" and quiet:
                yield f"one with {log} has waited in silence", become("votes")
            elif doing in ("misgives", "has shown") and quiet:
                seconded = (
                    log,
                    "has vouched",
                    False,
                ) in state and off != "no doubt of a log that has a vouch"
                yield f"one with {log} has waited in doubt", become("votes" if seconded else "stood")

    return search((), steps, breach)
