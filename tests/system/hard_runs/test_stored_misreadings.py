"""Misreadings that were once delivered, or still are. Each try aims afresh, and must hit."""

import tomllib

import known_failures
import pytest
from breaches import failures_in, over_tries
from cases import to_toml
from known import known_breach
from misreadings import AIMS, FOLDER, aimed_scenarios
from sketches import with_consent

WRONG = "agreement/not-submitted"


def marked(name):
    """Whatever else its tries break is listed for it in known_failures.toml, with a count."""
    listed = known_failures.load().get(f"misread.{name}", {})
    return pytest.param(name, marks=pytest.mark.known_failure(name, WRONG, *listed))


@pytest.fixture
def tries(simulate, history_of, binary, tmp_path):
    """tries(NAME) flies each try, and gives its seed and the checks that it failed."""

    def fly(name, vehicle=None):
        vehicle, file = vehicle or FOLDER / f"{name}.toml", tmp_path / "scenario.toml"
        # A record does not say whether an FD frame has passed its checks.
        hit = "misled" if "data_bitrate" in tomllib.loads(vehicle.read_text()) else "garbled"
        for scenario in aimed_scenarios(binary, vehicle, name, file):
            file.write_text(to_toml(scenario))
            simulate(vehicle, file, judged=False)
            history = history_of(tmp_path / "run", "--event", "fault")
            assert hit in {line.get("kind") for line in history}, "the flips have missed"
            yield scenario["seed"], failures_in(tmp_path / "run")

    return fly


@pytest.mark.parametrize("name", [marked(name) for name, aim in AIMS.items() if aim.get("open")])
def test_no_try_delivers_wrong_bytes(tries, expect_known, name):
    seeds, failures = zip(*tries(name), strict=True)
    wrong_seeds = [seed for seed, failed in zip(seeds, failures, strict=True) if failed.pop(WRONG, None)]
    expect_known("misread", {name: over_tries(failures)})
    assert AIMS[name]["open"] == "any seed" or AIMS[name]["seed"] not in wrong_seeds
    with known_breach():
        assert not wrong_seeds


# Each try is now vetoed, and no record says that an FD frame has passed its checks, which would excuse that.
OVER = {"assents-outrun-a-sender-after-an-outage": pytest.mark.over_ceiling(order=24, no_silent_failure=24)}


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=OVER.get(name, [])) for name, aim in AIMS.items() if not aim.get("open")],
)
def test_no_try_delivers_wrong_bytes_again(tries, expect_known, name):
    failures = [failed for _, failed in tries(name)]
    assert sum(WRONG in failed for failed in failures) == 0
    expect_known("misread", {name: over_tries(failures)})


@pytest.mark.parametrize("name", ["read-as-a-crashed-nodes", "split-hides-two-vouches"])
def test_consent_stops_what_the_veto_does_not(tries, tmp_path, name):
    vehicle = with_consent(FOLDER / f"{name}.toml", tmp_path)
    assert [failed for _, failed in tries(name, vehicle) if failed] == []


def test_a_computer_that_gave_a_frame_before_its_objection_waives_no_veto(tries, history_of, tmp_path):
    """The other misreaders would then give it too."""
    name, readers = "late-objection-is-waived", []
    for _ in tries(name):
        lines = history_of(tmp_path / "run", "--event", "submit,deliver")
        lines = [line for line in lines if line["stream"] == AIMS[name]["misread"]["read_as"]]
        said = {line.get("data") or line["digest"] for line in lines if line["ev"] == "submit"}
        readers.append(
            len({line["node"] for line in lines if (line.get("data") or line["digest"]) not in said})
        )
    assert 0 < max(readers) < 3  # of four computers
