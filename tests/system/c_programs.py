"""Compiles C as a user would, with pkg-config, and as strictly as one might."""

import subprocess

STRICT = "-Wall -Wextra -Wpedantic -Wconversion -Wshadow -Werror".split()


def flags_for(binary):
    return subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", binary.parent / "kestrel.pc"], text=True
    ).split()


def compile_c(binary, source, program, *options):
    command = ["cc", "-std=c99", *STRICT, *options, source, "-o", program, *flags_for(binary)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:4000]
    return program
