import collections
import itertools

from .search import put, search

CARRIES = "XYZ"


def carrying(n, depth, carries, rejoins, lapses, off=None):
    """Carries in one era. Can two logs that differ both be acted on?

    A log is a string: a and b are data (with JOINs or lapses, a alone), a digit is a JOIN with that nonce, x
    lapses the vote of the one marked computer, and X, Y and Z are carries. `depth` counts all but those. A
    computer is (marked; its log, or None without a vote; how much of it it knows to be confirmed; its nonces;
    its stand, or None; every stand that it has ever told; every prefix that its vouches count for). A stand
    is (a confirmed prefix or the start of its term, its last vouch). Whoever stands may follow a carry from
    any log at all that has it, which covers heirs, holders and snapshots of forks. To abstain is to follow a
    carry and stand at once.
    """
    need = n // 2 + 1

    def term(log):
        return log[: max(map(log.rfind, CARRIES)) + 1]

    def counted(log):
        first = 1 if off == "no vouch across a carry" else max(len(term(log)), 1)
        return {log[:k] for k in range(first, len(log) + 1)}

    def acted(computers):
        count = collections.Counter(p for computer in computers for p in computer[-1])
        return [p for p in count if count[p] >= need]

    def breach(state):
        return any(p[: len(q)] != q[: len(p)] for p, q in itertools.combinations(acted(state[0]), 2))

    def lapsed(log, nonces):
        return log.rfind("x") > max((log.rfind(nonce) for nonce in nonces), default=-1)

    def room(log):
        return sum(frame not in CARRIES for frame in log) < depth

    def may_carry(log, confirmed, others):
        def fresh(known, nonces):
            first = 0 if off == "a stand is from this term" else len(term(log))
            if off != "a stand is newer than the admission":
                first = max([first, *(log.rfind(nonce) + 1 for nonce in nonces)])
            return log.startswith(known) and len(known) >= first

        def branch(last):  # as far as its first frame outside the log
            return next((last[:k] for k in range(1, len(last) + 1) if not log.startswith(last[:k])), None)

        def has_no_vote(marked, nonces):
            sure = log if off == "the lapse is confirmed" else confirmed
            return marked and lapsed(sure, nonces) and not any(nonce in log[len(sure) :] for nonce in nonces)

        options = [
            {"untold", *(branch(last) for known, last in other[5] if fresh(known, other[3]))}
            for other in others
        ]
        for told in itertools.product(*options):

            def suspects(fork):
                return sum(
                    (
                        its == fork
                        and (off != "forks that begin alike count together" or i == told.index(fork))
                        or its == "untold"
                        and off != "the untold count"
                    )
                    and not has_no_vote(other[0], other[3])
                    and not (log[: len(fork)] in other[6] and len(term(log)) <= len(fork) <= len(log))
                    for i, (its, other) in enumerate(zip(told, others))
                )

            forks = set(told) - {"untold", None}
            if n - told.count("untold") >= need and all(suspects(fork) < need for fork in forks):
                return True
        return False

    def steps(state):
        computers, bases, used = state
        chosen = acted(computers)
        plain = ("a" if rejoins or lapses else "ab") + "x" * lapses + "123"[:used]
        for c, (marked, log, known, nonces, stand, told, vouched) in enumerate(computers):
            if c and computers[c] == computers[c - 1]:
                continue

            def become(log, known, stand, nonces=nonces, used=used):
                tells = tuple(sorted({*told, stand})) if stand else told
                vouches = tuple(sorted({*vouched, *counted(log or "")}))
                one = (marked, log, known, nonces, stand, tells, vouches)
                return tuple(sorted(put(computers, c, one), key=repr)), bases, used

            def fits(log):
                return [
                    CARRIES[i]
                    for i, base in enumerate(bases)
                    if log.startswith(base) and term(log) == term(base)
                ]

            if log is not None:
                for frame in [*(plain if room(log) else ""), *fits(log)]:
                    if frame in "ab" or frame not in log and not (marked and frame == "x"):
                        yield f"a voter with '{log}' hears {frame}", become(log + frame, known, stand)
                if used < rejoins or off == "a restart ends the stand":  # or else it might as well keep still
                    yield f"a voter with '{log}' stops, and keeps no stand", become(None, 0, None)
                for p in {"", term(log), *chosen}:  # its term need not be confirmed
                    settled = len(p) >= len(term(log))
                    if (
                        log.startswith(p)
                        and len(p) >= known
                        and (settled or off == "one carry out of a term")
                    ):
                        yield f"a voter with '{log}' stands on '{p}'", become(None, 0, (p, log))
                continue
            if used < rejoins:
                nonce = "123"[used]
                yield f"one draws nonce {nonce}", become(None, 0, stand, nonces + nonce, used + 1)
            for p in chosen:
                unused = nonces and not any(nonces[-1] in q for q in vouched)
                covers = stand and (len(p) >= len(stand[1]) or off == "a stand covers every vouch")
                if unused and nonces[-1] in p:
                    if not (marked and lapsed(p, nonces)):
                        yield f"nonce {nonces[-1]} gets a vote on '{p}'", become(p, len(p), None)
                elif covers and len(p) > len(stand[0]):
                    yield f"one stands again, on '{p}'", become(None, 0, (p, p))
            for base, frame in zip(bases, CARRIES):
                if stand and term(stand[0]) == term(base) or not stand and off == "a restart ends the stand":
                    for before in {base, *(base + more for more in plain if room(base))}:
                        if not (marked and lapsed(before, nonces)):
                            yield f"one follows '{before}{frame}'", become(before + frame, 0, None)
            if stand and len(bases) < carries and term(stand[0]) == term(stand[1]):
                own = stand[1]
                for base in {own, *(own + more for more in plain if room(own))}:
                    admitted = any(nonce in base[len(stand[0]) :] for nonce in nonces)
                    if admitted and off != "the carrier's stand is newer too":
                        continue
                    if may_carry(base, stand[0], computers[:c] + computers[c + 1 :]):
                        yield f"'{base}' is carried as {CARRIES[len(bases)]}", (
                            computers,
                            bases + (base,),
                            used,
                        )

    start = tuple(sorted(((lapses and i == 0, "", 0, "", None, (), ()) for i in range(n)), key=repr))
    return search((start, (), 0), steps, breach)
