from .search import search


def counts(pool, offers, off=None):
    """One stream's counts. Can a frame be taken for another message?

    A babbler repeats any of its last `pool` attempts, and a sender offers up to `offers` frames at a time.
    The state is (the next number in the sender's own log, the next that the majority expects, the next that
    the sender has seen confirmed, whether the logs still match, those attempts, whether it has rejoined).
    An attempt is a number of this membership, or of the last one less `old`, or None for a rinse.
    """
    lap = pool + offers - (2 if off == "the lap outlasts the babbler's memory" else 0)
    window = lap + (1 if off == "a sender stays within a lap of its confirmed log" else 0)
    old, wrong = 10 * lap, ()

    def steps(state):
        own, expected, confirmed, same, tried, rejoined = state

        def outcomes(frame, tried):
            ours, theirs = (frame - own) % lap == 0, (frame - expected) % lap == 0
            if theirs and frame != expected:
                yield f"{frame} is taken for {expected}", wrong
                return
            for mine, majority in {(False, False), (ours, theirs), (ours, False), (False, theirs)}:
                after = own + mine, expected + majority, confirmed, same and mine == majority
                yield f"{frame} is kept by sender {mine}, majority {majority}", (*after, tried, rejoined)

        for frame in range(own, min(own + offers, confirmed + window, lap + offers)):
            yield from outcomes(frame, (*tried[1:], frame))
        for frame in set(tried) - {None}:
            yield from outcomes(frame, tried)
        if same:
            yield "a vouch", (own, expected, own, same, tried, rejoined)
        if not rejoined:
            rinsed = [None if off != "rinse" or frame is None else frame - old for frame in tried]
            yield "it rejoins", (0, 0, 0, True, tuple(rinsed), True)

    return search((0, 0, 0, True, (None,) * pool, False), steps, lambda state: state == wrong)


def rations(pool, offers, ration, off=None):
    """The same for a member that babbles now and then, which makes the repeated frames recent again.

    The state is (the next number that the majority expects, the attempts, the rinse frames that the sender
    owes, the number that it may not offer while it owes any). The last is None if it owes none.
    """
    lap, wrong = pool + offers + ration, ()
    allowed = lap if off == "a rinse rations the data" else ration

    def steps(state):
        expected, tried, owed, limit = state

        def attempts(frame, owed, limit):
            after = (*tried[1:], frame), owed, limit
            yield f"{frame} fails or is void", (expected, *after)
            if (frame - expected) % lap == 0:
                yield f"{frame} is taken for {expected}", (
                    expected + 1,
                    *after,
                ) if frame == expected else wrong

        for frame in range(expected, min(expected + offers, limit if owed else lap + pool)):
            yield from attempts(frame, owed, limit)
        renewed = not owed or off == "a second babble gives no new ration"
        for frame in set(tried) - {None}:
            yield from attempts(frame, pool, min(expected + allowed, lap + pool) if renewed else limit)
        if owed:
            yield "a rinse frame", (expected, (*tried[1:], None), owed - 1, limit if owed > 1 else None)

    return search((0, (None,) * pool, 0, None), steps, lambda state: state == wrong)
