"""Kestrel's own checker and the outside one, on a run that breaks a promise."""

import tomllib

from compare import both_verdicts
from inputs import files_of


def test_the_two_checkers_agree_on_refusals_after_a_needless_removal(simulate, tmp_path):
    simulate(*files_of("two-verdicts"), judged=False)
    own, outside = both_verdicts(tmp_path / "run", tomllib.loads(files_of("two-verdicts")[0].read_text()))
    assert own == outside
