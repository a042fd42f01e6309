"""The real kernel is safe in every state within these bounds, and each of its rules is needed."""

import subprocess

import pytest

WORLDS = {
    "ballots": "--rounds 1 --ballots 4",
    "five-ballots": "--seats 5 --rounds 1 --ballots 3",
    "outsider": "--rounds 1 --ballots 4 --outsiders 1",
    "five-outsider": "--seats 5 --rounds 1 --ballots 3 --outsiders 1",
    "five-outsiders": "--seats 5 --rounds 1 --ballots 3 --outsiders 2",
    "outsider-stepwise": "--rounds 1 --ballots 2 --restarts 1 --outsiders 1 --stepwise",
    "ballots-stepwise": "--rounds 1 --ballots 2 --restarts 1 --stepwise",
    "bids": "--rounds 1 --ballots 4 --bids 2",
    "bids-stepwise": "--rounds 1 --ballots 2 --bids 1 --stepwise",
    "bids-restart": "--rounds 2 --ballots 2 --bids 1 --restarts 1 --requests 1",
    "five-bids": "--seats 5 --rounds 1 --ballots 3 --bids 2",
    "five-bid-and-election": "--seats 5 --rounds 1 --ballots 3 --bids 1 --outsiders 1",
    "rejoin": "--rounds 2 --ballots 2 --restarts 1 --requests 1",
    "rejoin-twice": "--rounds 2 --restarts 2 --requests 2",
    "five-rejoin": "--seats 5 --restless 1 --rounds 2 --restarts 1 --requests 1",
    "disks": "--calls 2 --restarts 2 --disks 2",
    "five-disks": "--seats 5 --restless 2 --calls 2 --restarts 2 --disks 2",
    "slow-disks": "--calls 2 --restarts 1 --disks 1 --slow-disks",
    "failing-disk": "--calls 2 --restarts 1 --disks 1 --slow-disks --failing 1",
    "failing-disks": "--restless 2 --calls 2 --restarts 2 --slow-disks --failing 2",
    "four-failing": "--seats 4 --restless 2 --calls 2 --restarts 1 --disks 1 --slow-disks --failing 1",
    "new-disks": "--calls 2 --restarts 2 --disks 2 --new-disks",
    "eras-stepwise": "--restless 1 --calls 1 --restarts 1 --disks 1 --stepwise",
    "three-calls": "--restless 2 --calls 3 --restarts 2 --disks 1",
    "backed-twice": "--calls 1 --rounds 1 --ballots 2 --restarts 1 --disks 1 --restless 2",
    "two-eras": "--calls 2 --rounds 1",
    "everything": "--restless 1 --calls 1 --rounds 2 --restarts 1 --disks 1 --requests 1",
}

# The rule's text, what it is replaced with, and where that shows.
BROKEN_RULES = {
    "a minority elects": (
        "std::popcount(promisers(ballot)) >= majority_of(seats_)",
        "std::popcount(promisers(ballot)) >= majority_of(seats_) - 1",
        "five-ballots",
    ),
    "a minority decides": (
        "std::popcount(voters_) < majority_of(seats_)",
        "std::popcount(voters_) < majority_of(seats_) - 1",
        "five-ballots",
    ),
    "it votes below its promise": (" || proposal.ballot < promised().ballot", "", "ballots"),
    "a promise can fall": ("ballot <= promised().ballot)", "ballot == promised().ballot)", "ballots"),
    "an owner ignores earlier votes": ("bound() ? latest_->value : fresh", "fresh", "ballots"),
    "an outsider votes in ballot 0": ("proposal.ballot == 0 && !is_elector(self_)", "false", "outsider"),
    "a bare majority is ruled out": ("popcount(possible) >=", "popcount(possible) >", "outsider"),
    "silence counts as no vote": ("promises_[seat].ballot > 0 && !promises_", "!promises_", "five-ballots"),
    "any ballot is ruled out": (
        "highest_reported() != Ballot{0}",
        "!highest_reported()",
        "five-outsiders",
    ),
    "any earlier value will do": (" && latest_->ballot >= *highest_reported()", "", "ballots"),
    "votes of any ballot count": ("if (proposal == latest_) tally", "if (latest_) tally", "ballots"),
    "a minority proves a bid": ("free >= majority_of(seats_)", "free >= majority_of(seats_) - 1", "bids"),
    "a voter's promise proves a bid": (
        "count(promises_, Promise{unproved_->ballot, std::nullopt})",
        "count(promises_, unproved_->ballot, &Promise::ballot)",
        "bids",
    ),
    "a bid needs no promises": (
        "if (!is_bid(proposal.ballot)) return adopt",
        "if (true) return adopt",
        "bids",
    ),
    "a bid is its owner's vote": ("if (!is_bid(proposal.ballot)) tally", "tally", "bids"),
    "a bidder proposes too": (" && !is_bid(ballot)", "", "bids"),
    "a restart keeps the vote": (
        "votes_next_ || (votes_ && round.era == round_.era)",
        "votes_next_ || round_.era == 0 || (votes_ && round.era == round_.era)",
        "rejoin",
    ),
    "it votes without a vote": ("if (!votes_ || proposal.ballot <", "if (proposal.ballot <", "rejoin"),
    "it promises without a vote": ("if (!votes_ || ballot <=", "if (ballot <=", "rejoin"),
    "any request admits it": ("if (nonce != joining_nonce_) return;", "", "rejoin-twice"),
    "any backing admits it": (" || own.nonce != nonce", "", "backed-twice"),
    "a minority founds": ("written >= majority_of(seats_)", "written >= majority_of(seats_) - 1", "disks"),
    "blank disks count": (" & ~those(&Standing::blank)", "", "disks"),
    "failing disks count": ("seats & ~those(&Standing::unfit)", "seats", "failing-disk"),
    "most disks may fail": (
        "knowing < majority_of(seats_)",
        "knowing <= majority_of(seats_)",
        "failing-disks",
    ),
    "a blank disk records its backing": ("!(own.blank && in_doubt())", "true", "three-calls"),
    "it backs a lower era": (
        "  if (era <= own.era) return false;",
        "  if (era == own.era) return false;",
        "disks",
    ),
    "it backs before the sync": ("own.unfit || !records_;", "true;", "slow-disks"),
    "any sync will do": ("if (era < own.era && needs_disk()) return;", "", "slow-disks"),
    "doubt skips nothing": ("era += kCallsSkippedInDoubt * seats_", "era += 0", "five-disks"),
    "later doubt is ignored": (" || (in_doubt() && !skipped_)", "", "disks"),
    "a higher era is ignored": ("if (other.era > standing().era) return 0;", "", "disks"),
    "backings of another call count": (" && other.call == standing().nonce", "", "five-disks"),
}


def explore(program, world):
    return subprocess.run([program, *WORLDS[world].split()], capture_output=True, text=True, timeout=900)


@pytest.mark.parametrize("world", WORLDS)
def test_the_kernel_is_safe(binary, world):
    result = explore(binary.with_name("kernel_explorer"), world)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("name", BROKEN_RULES)
def test_a_broken_rule_gives_a_counterexample(root, binary, tmp_path, name):
    rule, broken, world = BROKEN_RULES[name]
    kernel = root / "src/protocol/core/kernel"
    source = (kernel / "voter.cpp").read_text() + (kernel / "eras.cpp").read_text()
    assert source.count(rule) == 1
    (tmp_path / "kernel.cpp").write_text(source.replace(rule, broken))
    parts = binary.with_name("libkernel_explorer_parts.a")
    command = ["c++", "-std=c++20", "-O1", "-I", root / "src", "kernel.cpp", parts, "-lfmt", "-o", "explorer"]
    subprocess.run(command, cwd=tmp_path, check=True)
    result = explore(tmp_path / "explorer", world)
    assert result.stdout.startswith("Counterexample: "), result.stdout
