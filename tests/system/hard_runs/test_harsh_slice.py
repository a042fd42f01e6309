"""A fixed slice of the relentless campaign, for the promises that hold beyond the bound too."""

from runs import TIMED, summary_of


def test_it_is_beyond_the_bound_for_a_tenth_of_its_time_and_gives_no_wrong_answer(kestrel, tmp_path):
    kestrel("campaign", "--relentless", "--seeds", 200, "--no-shrink", "--out", tmp_path, status=None)
    found = summary_of(tmp_path)
    assert found["runs"] == 200 and found["share_within_bound"] < 0.9
    assert [check for check in found["failures"] if not check.startswith(TIMED)] == []
