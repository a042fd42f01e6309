"""hardware/gates.v does what the simulator's gates do, bit for bit."""

import os
import subprocess

import pytest

RUNS = os.environ.get("KESTREL_CIRCUIT_RUNS", "300")  # of 40,000 bits
DEFAULT = dict(COMPUTERS=5, SEAT=2, BLAMES=3, WINDOW=10000, REMOVAL=20000, OVERLOADS=0, MONITOR=1)
DEFAULT |= dict(FD=0, SLOTS=0, SLOT=-1, FIRST_ID=0, LAST_ID=0)
BUILDS = {
    "a computer": {},
    "a slow node on a slow bus": dict(COMPUTERS=3, SEAT=-1, BLAMES=2, WINDOW=1250, REMOVAL=2500, OVERLOADS=2),
    "a very slow computer": dict(WINDOW=2500, REMOVAL=5000, OVERLOADS=12),
    "no monitor": dict(COMPUTERS=4, SEAT=0, BLAMES=5, WINDOW=2500, REMOVAL=5000, MONITOR=0),
    "musters": dict(SLOTS=18, SLOT=5, FIRST_ID=300, LAST_ID=1100),
    "CAN FD": dict(FD=1, WINDOW=2500, REMOVAL=5000, SLOTS=48, SLOT=9, FIRST_ID=0, LAST_ID=300),
}


@pytest.mark.parametrize("build", BUILDS)
def test_the_circuit_matches_the_model(root, tmp_path, build):
    parameters = DEFAULT | BUILDS[build]
    flags = ["-std=c++20", f"-I{root / 'src'}", *(f"-D{name}={value}" for name, value in parameters.items())]
    subprocess.run(
        ["verilator", "--cc", "--exe", "--build", "--default-language", "1364-2005", "-Wno-WIDTH"]
        + ["--top-module", "gates", "--Mdir", tmp_path, "-CFLAGS", " ".join(flags)]
        + [f"-G{name}={value}" for name, value in parameters.items()]
        + [
            *root.glob("hardware/*.v"),
            root / "src/wire/gates.cpp",
            root / "src/wire/controller.cpp",
            root / "tests/system/order/circuit_bench.cpp",
        ],
        check=True,
    )
    result = subprocess.run([tmp_path / "Vgates", RUNS], capture_output=True, text=True)
    print(result.stdout)
    assert result.returncode == 0, result.stdout
    verdicts = {"kept", "covered", "dropped"} if parameters["MONITOR"] else set()
    musters = {"mustered", "abandoned"} if parameters["SLOTS"] else set()
    fast = {"fast"} if parameters["FD"] else set()
    assert set(result.stdout.split()[::2]) == {"alone", "crosswise", "restarted"} | verdicts | musters | fast
