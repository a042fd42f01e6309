"""The curves of the report, and the text of --why, held against the history and the plant's log."""

import csv
import json
import re
import shutil

import pytest
from runs import json_lines, summary_of
from sketches import crash, write_scenario


@pytest.fixture(scope="module")
def flight(kestrel, root, environment, tmp_path_factory):
    folder = tmp_path_factory.mktemp("flight")
    scenario = write_scenario(folder, 1, crash("imu-a", 201.2, restart_after_ms=100))
    files = root / "examples/closed_loop/vehicle.toml", scenario
    kestrel("run", *files, "--out", folder / "run", env=environment)
    return folder / "run"


@pytest.fixture(scope="module")
def lines(kestrel, flight):
    history = json_lines(kestrel("history", flight).stdout)
    return lambda **fields: [line for line in history if fields.items() <= line.items()]


@pytest.fixture
def report(kestrel, flight, tmp_path):
    def run(*options, folder=flight, status=0):
        return kestrel("report", folder, *options, "--out", tmp_path / "page.html", status=status)

    return run


@pytest.fixture
def curves(report, tmp_path):
    def read(*options, **where):
        report(*options, **where)
        data = json.loads(re.search(r'id="data">(.*?)</script>', (tmp_path / "page.html").read_text())[1])
        return {curve["name"]: curve["points"] for curve in data["runs"][0]["detail"]["plots"]["curves"]}

    return read


def test_a_signal_has_a_point_for_each_message_that_was_delivered(curves, lines):
    first = {line["pos"]: line for line in reversed(lines(ev="deliver", stream="imu-a.sample"))}
    delivered = [first[position] for position in sorted(first)]
    times, values = zip(*curves()["imu-a.sample:rate"])
    assert list(values) == [line["signals"]["rate"] for line in delivered]
    assert times == pytest.approx([line["t"] for line in delivered], abs=1)


@pytest.mark.parametrize("start, end", [(0, 2000), (10, 20), (485, 730), (990, 1000)])
def test_a_plant_value_has_a_point_for_each_row_of_the_stretch(curves, flight, start, end):
    rows = csv.DictReader((flight / "logs/plant.csv").read_text().splitlines())
    points = [[round(1e6 * float(row["time_s"])), float(row["angle"])] for row in rows]
    wanted = [point for point in points if 1000 * start <= point[0] < 1000 * end]
    assert wanted and curves("--plot", "plant:angle", "--from-ms", start, "--to-ms", end) == {
        "plant:angle": wanted
    }


def test_thinning_keeps_a_spike_and_reading_goes_on_past_bad_lines(curves, flight, tmp_path):
    (tmp_path / "run/logs").mkdir(parents=True)
    shutil.copy(flight / "record.kr", tmp_path / "run")
    odd = {30_001: "5", 30_002: "-5", 30_003: "nan", 40_000: "junk\r\nmore junk", 50_000: ""}
    rows = "".join(f"{row / 1e5},{odd.get(row, 0)}\r\n" for row in range(90_000))
    changed = 'time_s,"gust","angle"\r\n0.95,8,9\r\n0.96,8,1'
    (tmp_path / "run/logs/plant.csv").write_text("time_s,angle\r\n" + rows + changed)
    points = curves("--plot", "plant:angle", folder=tmp_path / "run")["plant:angle"]
    assert [point for point in points if point[1] != 0] == [
        [300_010, 5],
        [300_020, -5],
        [300_030, None],
        [950_000, 9],
    ]
    assert len(points) < 8100


def test_a_name_picks_a_chart_a_source_or_one_curve(curves, report):
    assert len(curves("--plot", "angle")) == 7
    assert list(curves("--plot", "imu-b.sample,gust")) == [
        *(f"imu-b.sample:{name}" for name in ("angle", "rate", "cycle")),
        "plant:gust",
    ]
    assert 'no signal or plant value "angel"' in report("--plot", "angel", status=2).stderr
    assert "past the run's end" in report("--from-ms", 5000, status=2).stderr


def test_a_position_is_explained_as_its_message_is(report, lines):
    (accept,) = lines(ev="accept", stream="fc-b.command", n=20)
    said = report("--why", "fc-b.command#20").stdout
    assert said.startswith("fc-b.command #20 took ") and "with torque = " in said
    assert report("--why", f"pos={accept['pos']}").stdout == report("--why", accept["pos"]).stdout == said
    assert "no delivery of position 999999" in report("--why", "pos=999999", status=2).stderr


def test_so_is_a_view_and_the_last_message_of_a_crashed_sender(report, lines):
    view = next(line for line in lines(ev="view") if "imu-a" not in line["members"])
    said = report("--why", view["pos"]).stdout
    assert "view of 7 nodes, without imu-a" in said and "crash, imu-a at 0.2012" in said
    last = lines(ev="submit", stream="imu-a.sample", life=1)[-1]
    assert not lines(ev="accept", stream="imu-a.sample", life=1, n=last["n"])
    position = lines(ev="deliver", stream="imu-a.sample", data=last["data"])[0]["pos"]
    assert report("--why", position).stdout.startswith(f"imu-a.sample #{last['n']} took ")


def test_a_chain_is_explained_step_by_step(report, flight):
    said = report("--why", "lane-b").stdout
    total, _, there, thinking = map(float, re.findall(r"([\d.]+) ms", said)[:4])
    back = float(re.search(r"^fc-b.command #\d+ took ([\d.]+)", said, re.M)[1])
    assert total == pytest.approx(summary_of(flight)["chains"][1]["worst_us"] / 1000, abs=0.006)
    assert there + thinking + back == pytest.approx(total, abs=0.02)


def test_a_chain_that_broke_off_says_where(kestrel, report, six, tmp_path):
    (chain,) = json.loads(kestrel("analyze", six, "--proof", "--json").stdout)["chains"]
    node = chain["streams"][1].partition(".")[0]
    kestrel("run", six, write_scenario(tmp_path, 0.2, crash(node, 50)), "--out", tmp_path / "run")
    said = report("--why", f"{chain['name']}#15", folder=tmp_path / "run").stdout
    assert "broke off" in said and f"#15 never reached {node}" in said


def test_diff_shows_the_signals_of_the_first_message_that_differs(kestrel, root, environment, tmp_path):
    example = root / "examples/closed_loop"
    for name, scenario in ("plain", []), ("stuck", [example / "stuck-imu.toml"]):
        kestrel(
            "run",
            example / "vehicle.toml",
            *scenario,
            "--duration",
            0.2,
            "--out",
            tmp_path / name,
            env=environment,
        )
    said = kestrel("diff", tmp_path / "plain", tmp_path / "stuck", status=1).stdout
    assert re.search(
        r"B: submit imu-b.sample#30, data \w+ \(cycle = 30, angle = \S+ rad, rate = 3 rad/s\)", said
    )


def test_a_devices_signal_is_one_curve_through_a_change_of_gateway(kestrel, root, curves, tmp_path):
    files = root / "tests/system/devices/pair.toml", write_scenario(tmp_path, 0.3, crash("gw-a", 100))
    kestrel("run", *files, "--in-process", "--out", tmp_path / "run")
    options = "--event", "deliver", "--node", "fc-a", "--stream", "wheel.speed"
    readings = json_lines(kestrel("history", tmp_path / "run", *options).stdout)
    (points,) = curves("--plot", "count", folder=tmp_path / "run").values()
    assert [value for _, value in points] == [line["signals"]["count"] for line in readings]
    assert readings[-1]["via"] == "gw-b"


@pytest.mark.parametrize("start", [100, 400, 700])
def test_a_stretch_is_read_by_the_heading_that_it_stands_under(curves, flight, tmp_path, start):
    shutil.copytree(flight, tmp_path / "run")
    usual = (flight / "logs/plant.csv").read_text().partition("\n")[0].split(",")[1:]
    with (tmp_path / "run/logs/plant.csv").open("w") as log:
        for part, names in enumerate([usual, ['"added"', *usual], usual]):
            print("time_s", *names, sep=",", file=log)
            for row in range(3000 * part, 3000 * part + 3000):
                print(row / 1e4, *(int(name == '"angle"') for name in names), sep=",", file=log)
    stretch = "--plot", "plant:angle", "--from-ms", start, "--to-ms", start + 10
    assert {value for _, value in curves(*stretch, folder=tmp_path / "run")["plant:angle"]} == {1}
