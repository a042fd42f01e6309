"""Small models of the core's safety rules have no breach, and have one as soon as any rule is left out."""

import os

import pytest
from models.carrying import carrying
from models.counts import counts, rations
from models.endings import endings
from models.eras import eras
from models.shyness import shyness
from models.upholding import upholding
from models.vouching import vouching

VOUCHING = ["majority of all", "wide hash", "append only", "join before voting", "join is vouched"]
FORKS = ["the untold count", "forks that begin alike count together"]
TERMS = [
    "no vouch across a carry",
    "one carry out of a term",
    "a restart ends the stand",
    "a stand is from this term",
]
ADMISSIONS = [
    "a stand is newer than the admission",
    "the carrier's stand is newer too",
    "a stand covers every vouch",
]
SHOWS = ["show before standing", "no doubt of a log that has a vouch"]
READINGS = ["senders uphold what is carried", "no data before the carry", "data is void until the release"]
LAPS = ["the lap outlasts the babbler's memory", "a sender stays within a lap of its confirmed log"]
WITNESSES = [
    "stated limit",
    "a rejoin ends its witness",
    "a founding that may hide an old disk ends its witness",
    "all that were heard testify",
]
ABSENTEES = ["all but f bar it first", "one bar disputes an entry", "an absentee's copy does not count"]
# A model, its size, and the rules that it needs at that size.
SEARCHES: list[tuple] = [
    (vouching, (3, 3, 2), [*VOUCHING, "nonce for each log"]),
    (vouching, (5, 2, 1), []),
    (carrying, (3, 1, 2, 0, 0), FORKS + TERMS),
    (carrying, (3, 0, 3, 0, 0), []),
    (shyness, (3,), SHOWS[:1]),
    (shyness, (5,), SHOWS),
    (upholding, (3, 3), READINGS),
    (upholding, (5, 2), READINGS),
    (eras, (3, 2, 2), ["founding names nonces", "blank is no quorum", "stated limit"]),
    (eras, (5, 1, 2), ["founding names nonces"]),
    (endings, (3, 2, 1), WITNESSES + ABSENTEES),
    (counts, (3, 2), [*LAPS, "rinse"]),
    (rations, (3, 2, 2), ["a rinse rations the data", "a second babble gives no new ration"]),
    (rations, (3, 3, 3), []),
]
# These take minutes and gigabytes each. Run them after a change to the carry or the jury.
if "KESTREL_LARGE_MODELS" in os.environ:
    SEARCHES += [
        (carrying, (3, 2, 1, 0, 1), ["the lapse is confirmed"]),
        (carrying, (3, 2, 1, 1, 0), ADMISSIONS),
        (carrying, (3, 1, 2, 1, 0), []),
        (carrying, (5, 1, 1, 0, 0), FORKS),
        (endings, (3, 2, 2), []),
        (endings, (5, 1, 1), ["a blank disk is no witness"]),
    ]


@pytest.mark.parametrize(
    "model, size, off",
    [
        pytest.param(model, size, off, id=f"{model.__name__}{size} {off or 'every rule'}")
        for model, size, rules in SEARCHES
        for off in (None, *rules)
    ],
)
def test_a_breach_takes_a_missing_rule(model, size, off):
    states, path = model(*size, off=off)
    print(f"{states:,} states")
    assert (path is None) == (off is None), path
