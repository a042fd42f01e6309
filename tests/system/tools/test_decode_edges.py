"""`kestrel decode` claims nothing that a capture cannot show, at a group's start or end."""

import pytest
from runs import json_lines


def deliveries(result):
    lines = json_lines(result.stdout)
    return {(line["pos"], line["stream"], line["data"]) for line in lines if line["ev"] == "deliver"}


def export(kestrel, vehicle, folder, *options):
    """The run's frames, as microseconds of vehicle time and the rest of the line."""
    kestrel("run", vehicle, "--in-process", "--duration", 0.3, "--out", folder, *options, status=None)
    parts = (line[1:].split(") ") for line in kestrel("export", folder).stdout.splitlines())
    return [(int(stamp.replace(".", "")) - 10**15, rest) for stamp, rest in parts]


@pytest.fixture
def decode(kestrel, tmp_path):
    def run(vehicle, frames, status=0):
        stamped = ((*divmod(17 * 10**14 + at, 10**6), rest) for at, rest in frames)
        (tmp_path / "bench.log").write_text("".join(f"({s}.{us:06}) {rest}\n" for s, us, rest in stamped))
        return kestrel("decode", vehicle, tmp_path / "bench.log", status=status)

    return run


@pytest.fixture
def stock(root):
    return root / "examples/flatsat/vehicle.toml"


def test_a_power_cut_during_the_wait_for_an_objection_adds_no_delivery(kestrel, decode, stock, tmp_path):
    left_out = 0
    for at_ms in range(100, 114):
        run = tmp_path / str(at_ms)
        cut = f'{{kind = "power_cycle", at_ms = {at_ms}, for_ms = 20}}'
        frames = export(kestrel, stock, run, "--inject", cut)
        made = deliveries(kestrel("history", run))
        whole = deliveries(decode(stock, frames))
        assert whole <= made and len(made - whole) < 20 < len(whole)
        ended = decode(stock, [frame for frame in frames if frame[0] <= at_ms * 1000])
        assert deliveries(ended) <= made
        left_out += "no frame shows that a member still ran" in ended.stderr
    assert left_out > 0


@pytest.mark.parametrize("step_ms", [3, 10, 30, 100, 1000, 60_000])
def test_a_clock_step_while_the_group_starts_makes_no_message_late(kestrel, decode, six, tmp_path, step_ms):
    frames = export(kestrel, six, tmp_path / "run")
    for step_at in range(-3000, 3000, 400):
        heard = decode(six, [(at + 1000 * step_ms * (at > step_at), rest) for at, rest in frames]).stdout
        assert heard.count('"late":true') == 0 and heard.count('"late":') > 1000, step_at


def test_a_stock_vehicle_is_not_asked_for_length_codes(kestrel, decode, stock, tmp_path):
    late_start = [frame for frame in export(kestrel, stock, tmp_path / "run") if frame[0] > 200_000]
    refusal = decode(stock, late_start, status=2).stderr
    assert "no snapshot" in refusal and "cc-len8-dlc" not in refusal
