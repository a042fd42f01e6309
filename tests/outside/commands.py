"""Every command, option and exit status that the interface names."""

import json
import tomllib
from collections.abc import Iterator
from pathlib import Path

import cases
from history import Finding
from judge import kestrel

DBC = """VERSION ""
BU_: ECU DASH
BO_ 291 Speed: 4 ECU
 SG_ Value : 0|16@1+ (1,0) [0|0] "" DASH
BA_DEF_ BO_ "GenMsgCycleTime" INT 0 65535;
BA_ "GenMsgCycleTime" BO_ 291 20;
"""


def frame_bits(identifier: int, data: bytes) -> str:
    """An 11-bit data frame on the wire, worked out from the CAN rules."""
    plain = f"0{identifier:011b}000{len(data):04b}" + "".join(f"{byte:08b}" for byte in data)
    crc = 0
    for bit in plain:
        crc = (crc << 1 & 0x7FFF) ^ (0x4599 if int(bit) != crc >> 14 else 0)
    stuffed = ""
    for bit in plain + f"{crc:015b}":
        stuffed += bit
        stuffed += {"00000": "1", "11111": "0"}.get(stuffed[-5:], "")
    return stuffed + "101" + "1" * 7


def expectations(folder: Path) -> Iterator[tuple[str, bool]]:
    vehicle, light, heavy, bad = (folder / f"{name}.toml" for name in ("vehicle", "light", "heavy", "bad"))
    document = cases.make_vehicle("cubesat")
    vehicle.write_text(cases.to_toml(document))
    # At k = 2 the adversary makes even this vehicle late, so only k = 1 may be called schedulable.
    fragile, cubesat = folder / "fragile.toml", cases.make_vehicle("cubesat", load=0.2)
    fragile.write_text(cases.to_toml(cubesat))
    light.write_text(cases.to_toml(cubesat | {"bound": cubesat["bound"] | {"omissions": 1}}))
    heavy.write_text(cases.to_toml(document | {"classes": cases.CLASSES | {"attitude": 0.1}}))
    bad.write_text('duration_s = 1\n[[fault]]\nkind = "crash"\nnode = "nobody"\n')
    scenario = folder / "scenario.toml"
    scenario.write_text(cases.to_toml(cases.make_scenario(document, "crashes", 1)))

    def run(name: str, *options: object, command: str = "run") -> tuple[int, dict[str, float], str]:
        status = kestrel(command, vehicle, scenario, "--duration", 0.6, "--out", folder / name, *options)
        summary = json.loads((folder / name / "summary.json").read_text())
        return status.returncode, summary, kestrel("history", folder / name).stdout

    status, summary, history = run("plain")
    yield "--duration", status == 0 and 0.6 <= summary["simulated_s"] <= 1.6
    yield "--in-process gives the same history", run("single", "--in-process")[2] == history != ""
    yield "--seed gives another history", run("seeded", "--seed", 9)[2] not in (history, "")
    paced = run("paced", "--realtime")[1]
    yield "--realtime keeps to the clock", paced["wall_s"] >= paced["simulated_s"] * 0.98
    for protocol in ("edcan", "relcan", "totcan", "native"):
        status, _, lines = run(protocol, "--protocol", protocol)
        yield f"--protocol {protocol}", status in (0, 1) and '"deliver"' in lines
    status, fleet, _ = run("fleet", "--vehicles", 3, command="fleet")
    yield "fleet", status == fleet["violations"] == 0 and fleet["vehicles"] == 3
    yield "fleet times", 0.6 <= fleet["simulated_s"] <= 1.6 and fleet["wall_s"] > 0

    for path, schedulable in ((light, True), (fragile, False), (heavy, False)):
        answer = kestrel("analyze", path, "--json")
        analysis = json.loads(answer.stdout)
        met = all(s["worst_us"] <= s["deadline_us"] and s["name"] for s in analysis["streams"])
        yield f"analyze {path.name}: the verdict", analysis["schedulable"] == schedulable
        yield f"analyze {path.name}: the times bear it out", analysis["schedulable"] == met
        yield f"analyze {path.name}: the exit status", answer.returncode == int(not analysis["schedulable"])

    (folder / "car.dbc").write_text(DBC)
    (folder / "car.toml").write_text(kestrel("import", folder / "car.dbc").stdout)
    streams = tomllib.loads((folder / "car.toml").read_text())["stream"]
    yield "import", [(s["sender"], s["bytes"], s["period_ms"]) for s in streams] == [("ECU", 4, 20)]
    imported = kestrel("run", folder / "car.toml", "--duration", 0.2, "--out", folder / "car")
    yield "an imported vehicle runs", imported.returncode == 0

    frames = [(0, bytes(8)), (0x7EF, b"\xff" * 8), (0x123, b""), (0x078, b"\x3c\x3c\x3c")]
    printed = kestrel("frame", *(f"{identifier:03X}#{data.hex()}" for identifier, data in frames)).stdout
    yield "frame", printed.split() == [frame_bits(*frame) for frame in frames]

    out = ("--out", folder / "unused")
    mistakes: list[tuple[object, ...]] = [("frame", "12#0"), ("run", vehicle, bad, *out), ("run", bad, *out)]
    mistakes += [("run", vehicle, "--protocol", "none", *out), ("fleet", vehicle, "--vehicles", 0, *out)]
    mistakes += [(command, folder / "absent") for command in ("history", "check", "log", "analyze", "import")]
    for arguments in mistakes:
        answer = kestrel(*arguments)
        yield f"status 2 and a message for {arguments}", answer.returncode == 2 and answer.stderr != ""


def check_commands(folder: Path) -> list[Finding]:
    folder.mkdir(parents=True)
    return [Finding("Interface", name, "not as promised") for name, held in expectations(folder) if not held]
