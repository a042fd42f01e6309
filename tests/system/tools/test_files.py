"""The program as a newcomer meets it: help, bad files and the installed package."""

import re
import subprocess

import pytest
from running import HANG_S


def test_every_command_has_help_with_an_example(kestrel):
    commands = re.findall(
        r"^  ([a-z]+) ", kestrel("--help").stdout.split("Subcommands:")[1].split("Example:")[0], re.M
    )
    assert {"run", "history", "check", "log", "analyze", "import", "frame", "fleet"} <= set(commands)
    for command in commands:
        assert f"kestrel {command} " in kestrel(command, "--help").stdout.split("Example:")[1]


@pytest.mark.parametrize(
    "arguments",
    [[], ["fly"], ["generate", "--seed", "-1"], ["generate", "--load", "nan"], ["analyze", "none.toml"]],
)
def test_bad_usage_exits_2(kestrel, arguments):
    assert kestrel(*arguments, status=2).stderr


def test_a_bad_file_is_refused_before_anything_is_written(kestrel, root, tmp_path):
    scenario = tmp_path / "bad.toml"
    scenario.write_text('[[fault]]\r\nkind = "crash"\r\nnode = "nobody"\r\n', encoding="utf-8-sig")
    result = kestrel("run", root / "vehicles/six-nodes.toml", scenario, "--out", tmp_path / "out", status=2)
    assert f'{scenario}:3: unknown node "nobody"' in result.stderr
    assert not (tmp_path / "out").exists()


def test_shipped_vehicles_are_what_the_generator_makes(kestrel, root):
    texts = [file.read_text() for file in (root / "vehicles").glob("*.toml")]
    generated = [text for text in texts if text.startswith("# kestrel generate")]
    assert len(generated) == 9
    for text in generated:
        assert kestrel(*text.splitlines()[0].split()[2:]).stdout == text


def test_the_debian_package_runs_the_mission(binary, tmp_path):
    def call(*command):
        subprocess.run(command, cwd=tmp_path, check=True, timeout=HANG_S)

    call("cpack", "--config", binary.parent / "CPackConfig.cmake", "-B", tmp_path)
    call("dpkg-deb", "--extract", next(tmp_path.glob("kestrel_*.deb")), "root")
    share = tmp_path / "root/usr/share/kestrel"
    files = share / "vehicles/kestrel-9.toml", share / "scenarios/mission.toml"
    call("root/usr/bin/kestrel", "run", *files, "--duration", "1", "--out", "mission")


@pytest.mark.parametrize(
    "text",
    [
        ".".join(['","'] * 200_000) + " = 1",
        "[" + ".".join(["'='"] * 200_000) + "]",
        'a = ["""x"""", {' + ".".join(['"#"'] * 200_000) + " = 1}]",
        "a = " + ("[\n{" + ".".join("a" * 400) + " = ") * 120 + "1" + "}]" * 120,
        "a = " + ("{" + ".".join("a" * 16) + " = ") * 255 + "1" + "}" * 255,
        "a = " + "[" * 200_000,
    ],
    ids=["key", "header", "after-a-long-string", "nested-and-long", "nested-to-the-limit", "arrays"],
)
def test_no_depth_of_a_file_crashes_its_reader(kestrel, six, tmp_path, text):
    (tmp_path / "deep.toml").write_text(text)
    assert "deep.toml:" in kestrel("analyze", tmp_path / "deep.toml", status=2).stderr
    refused = kestrel("run", six, tmp_path / "deep.toml", "--out", tmp_path / "run", status=2)
    assert "deep.toml:" in refused.stderr


@pytest.mark.parametrize("quote", ['"', "'", '"""', "'''"])
def test_dots_in_comments_and_strings_are_no_keys(kestrel, six, tmp_path, quote):
    dots = "." * 501
    role = f"role = {quote}{dots}#{dots}{quote}  # it's {dots}\n"
    (tmp_path / "dots.toml").write_text(f'# {dots}\n{six.read_text()}\n[[node]]\nname = "a\\"."\n{role}')
    kestrel("run", tmp_path / "dots.toml", "--duration", 0.05, "--out", tmp_path / "run")
