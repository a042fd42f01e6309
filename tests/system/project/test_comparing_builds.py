"""The scripts that compare two builds see each kind of difference, and none between a build and itself."""

import re
import subprocess

import pytest

FEW_RUNS = "--stored", "vehicles/nodes-3", "--seeds", 3


@pytest.fixture
def compare(root, binary, environment, tmp_path):
    """compare(SCRIPT, SHELL, ARGUMENTS...) holds the program against a script that calls it as $real."""

    def run(script, shell, *arguments):
        other = tmp_path / "other"
        other.write_text(f"#!/bin/bash\nreal={binary}\n{shell}\n")
        other.chmod(0o755)
        command = root / f"scripts/{script}.py", binary, "--new", other, "--jobs", 2, "--cache", tmp_path
        scratch = environment | {"TMPDIR": str(tmp_path)}
        return subprocess.run([*map(str, command + arguments)], capture_output=True, text=True, env=scratch)

    return run


def test_a_build_has_its_own_histories(compare):
    for _ in "played", "remembered":
        result = compare("compare_histories", '$real "$@"', *FEW_RUNS)
        assert (result.returncode, result.stdout[:31]) == (
            0,
            "4 runs are identical, 0 differ,",
        ), result.stderr


def test_the_first_line_that_differs_is_named(compare):
    result = compare("compare_histories", '[[ $1 == run ]] && set -- "$@" --seed 99; $real "$@"', *FEW_RUNS)
    assert result.returncode == 1 and result.stdout.startswith("vehicles/nodes-3.toml differs")
    named = re.findall(r"(\w+): `kestrel \w+` line \d+\n +old: .+\n +new: .+", result.stdout)
    assert named == ["frames", "history", "disks"]


def test_one_byte_on_one_disk_is_a_difference(compare):
    shell = '$real "$@"; [[ $1 != run ]] || echo >> $6/disks/node-00/00000000.klog'
    result = compare("compare_histories", shell, *FEW_RUNS)
    assert (result.returncode, re.findall(r"(\w+): `kestrel", result.stdout)) == (1, ["disks"])


@pytest.mark.parametrize("status", [0, 2, 134])
def test_a_build_that_plays_nothing_differs(compare, status):
    result = compare("compare_histories", f"exit {status}", *FEW_RUNS)
    assert result.returncode == 1 and f"the new build ends with status {status}" in result.stdout


def test_new_failures_are_listed_by_check_and_seed(compare, six, tmp_path):
    campaign = six, "--seed", 7, "--seeds", 2, "--duration", 0.3, "--kinds", "flip"
    assert compare("compare_failures", '$real "$@"', *campaign).returncode == 0
    (tmp_path / "slow.toml").write_text(f"{six.read_text()}\n[hardware]\ndisk_sync_ms = 49.9\n")
    result = compare("compare_failures", f'$real campaign {tmp_path}/slow.toml "${{@:3}}"', *campaign)
    assert result.returncode == 1 and "added timeliness/accept-time: 7 8\n" in result.stdout, result.stderr


def test_chance_explains_a_few_late_runs_but_not_many(compare, six, tmp_path):
    (tmp_path / "slow.toml").write_text(f"{six.read_text()}\n[hardware]\ndisk_sync_ms = 49.9\n")
    slow = f'$real campaign {tmp_path}/slow.toml "${{@:3}}"'
    campaign = six, "--seed", 7, "--duration", 0.3, "--kinds", "flip", "--allow-chance", "--seeds"
    assert compare("compare_failures", slow, *campaign, 2).returncode == 0
    many = compare("compare_failures", slow, *campaign, 8)
    assert many.returncode == 1 and "0 are cured, which is worse than chance" in many.stdout


def test_chance_explains_no_wrong_answer(compare, six):
    campaign = six, "--seeds", 1, "--duration", 0.3, "--kinds", "flip", "--allow-chance"
    wrong = '{"run":0,"promise":"agreement","check":"duplicate"}'
    shell = f"""$real "$@"; out=${{!#}}; sed -i 's|"failures":\\[|&{wrong}|' ${{out#*=}}/shard-*.jsonl"""
    result = compare("compare_failures", shell, *campaign)
    assert result.returncode == 1 and "No chance explains agreement/duplicate" in result.stdout, result.stderr
