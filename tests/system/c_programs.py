"""Compiles C as a user would, with pkg-config, and as strictly as one might."""

import subprocess

STRICT = "-Wall -Wextra -Wpedantic -Wconversion -Wshadow -Werror".split()


def compile_c(binary, source, program, *options):
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", binary.parent / "kestrel.pc"], text=True
    )
    command = ["cc", "-std=c99", *STRICT, *options, source, "-o", program, *flags.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:4000]
    return program
