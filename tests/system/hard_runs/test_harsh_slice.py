"""A fixed slice of the relentless campaign, for the promises that hold beyond the bound too."""

import pytest
from known import known_breach
from runs import TIMED, summary_of


@pytest.mark.known_failure("seed 37 has needless unknowns")
def test_it_is_beyond_the_bound_for_a_tenth_of_its_time_and_gives_no_wrong_answer(kestrel, tmp_path):
    kestrel(
        "campaign", "--relentless", "--seeds", 200, "--no-shrink", "--out", tmp_path, status=None, timeout=900
    )
    found = summary_of(tmp_path)
    assert found["runs"] == 200 and found["share_within_bound"] < 0.9
    untimed = {check for check in found["failures"] if not check.startswith(TIMED)}
    assert untimed <= {"no_silent_failure/needless-unknown"}
    with known_breach():
        assert not untimed
