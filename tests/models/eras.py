import collections

from .search import put, search


def eras(n, calls, restarts, off=None):
    """Founding. Can an era be founded twice, or act on two different first entries?

    A computer is (the era on its disk, how that disk was harmed, the call that it backs in this life, the era
    that it votes in, the calls that counted it, those that counted this life, its vouches). A call is (era,
    founded). At most f disks are harmed, and a founding finds at most f computers missing or old.
    """
    f, need = n // 2, n // 2 + 1

    def breach(state):
        count = collections.Counter(vouch for computer in state[0] for vouch in computer[-1])
        chosen = [era for (era, _), total in count.items() if total >= need]
        founded = [era for era, done in state[1] if done]
        return len(set(chosen)) < len(chosen) or len(set(founded)) < len(founded)

    def steps(state):
        computers, made, restarted = state
        for era in {computer[0] + 1 for computer in computers} if len(made) < calls else ():
            yield f"call of era {era}", (computers, made + ((era, False),), restarted)
        for i, (era, done) in enumerate(made):
            harms = [computer[1] for computer in computers if i in computer[4]]
            written = len(harms) - (harms.count("blank") if off != "blank is no quorum" else 0)
            if (
                not done
                and written >= need
                and (n - len(harms) + harms.count("old") <= f or off == "stated limit")
            ):
                yield f"era {era} is founded", (computers, put(made, i, (era, True)), restarted)
        for c, (disk, harm, backs, votes_in, counted, living, vouches) in enumerate(computers):

            def become(*computer, restarted=restarted):
                return tuple(sorted(put(computers, c, computer))), made, restarted

            if c and computers[c] == computers[c - 1]:
                continue
            for i, (era, done) in enumerate(made):
                if era > disk:
                    more = () if done else (i,)
                    yield f"one backs era {era}", become(
                        era,
                        harm,
                        i,
                        0,
                        tuple(sorted({*counted, *more})),
                        tuple(sorted({*living, *more})),
                        vouches,
                    )
                if done and backs == i and (i in living or off == "founding names nonces"):
                    yield f"it gets a vote in era {era}", become(
                        disk, harm, -1, era, counted, living, vouches
                    )
            for value in "ab" if votes_in else ():
                yield f"it vouches for {value}", become(
                    disk, harm, backs, 0, counted, living, tuple(sorted({*vouches, (votes_in, value)}))
                )
            disks = [(disk, harm)]
            if disk and sum(computer[1] != "kept" for computer in computers) < f:
                disks += [(older, "old") for older in range(disk)] + [(0, "blank")]
            for left, how in disks if restarted < restarts else ():
                yield f"one restarts, disk {how}", become(
                    left, how, -1, 0, counted, (), vouches, restarted=restarted + 1
                )

    return search((((0, "kept", -1, 0, (), (), ()),) * n, (), 0), steps, breach)
