"""`kestrel watch`: its page in Chromium, and its metrics in Prometheus."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.parse

import pytest
from browsers import MARKUP, chromium
from running import Running, eventually
from runs import json_lines, summary_of
from selenium.webdriver.common.by import By
from sketches import crash, fault, stream, write_scenario, write_vehicle
from watching import Watch, fetch

CLASS = 'fast "\\" <i>µ</i>'
NODE = MARKUP.replace("/", "")
VEHICLE = f"""
name = {json.dumps(MARKUP)}
bitrate = 250_000
bound = {{crashes = 1, removal_ms = 80}}
classes = {{{json.dumps(CLASS)} = 40}}
node = [{{name = "a", role = "computer"}}, {{name = "b", role = "computer"}},
        {{name = "c", role = "computer"}}, {{name = {json.dumps(NODE)}}}]
[[stream]]
name = "tank"
sender = "a"
class = {json.dumps(CLASS)}
bytes = 20
period_ms = 20
signals = [{{name = "level", start_bit = 0, bits = 8}},
           {{name = {json.dumps(MARKUP)}, start_bit = 152, bits = 8, unit = "<img src=x>"}}]
"""


@pytest.fixture
def vehicle(tmp_path):
    (tmp_path / "vehicle.toml").write_text(VEHICLE)
    return tmp_path / "vehicle.toml"


@pytest.fixture
def browser():
    with chromium() as driver:
        yield driver


def text_of(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map(one => one.innerText).join('\\n')"
    return browser.execute_script(script, selector)


def await_text(browser, selector, pattern):
    def shown():
        return re.search(pattern, text_of(browser, selector)) or time.sleep(
            0.3
        )  # asking costs the browser much

    eventually(shown, f"{pattern} in {selector}", 300)


def choose(browser, number):
    browser.execute_script("document.querySelectorAll('#tiles button')[arguments[0]].click()", number - 1)


def checked(metrics):
    """Each series' value, once promtool has found nothing amiss."""
    result = subprocess.run(["promtool", "check", "metrics"], input=metrics, capture_output=True, text=True)
    assert (result.returncode, result.stdout + result.stderr) == (0, "")
    return {name: float(value) for name, value in re.findall(r"^kestrel_(.*) (\S+)$", metrics, re.M)}


def test_the_page_follows_a_fleet_in_which_a_bus_dies_and_a_vehicle_stops(
    kestrel, binary, vehicle, browser, tmp_path
):
    out = tmp_path / "fleet"
    arguments = "fleet", vehicle, "--vehicles", 3, "--realtime", "--duration", 3000, "--out", out
    with Running(binary, arguments, out, tmp_path / "fleet.log") as fleet:
        eventually(fleet.status, "a fleet")
        with Watch(binary, out, tmp_path / "watch.log") as watch:
            watch.await_roll(lambda roll: len(roll) == 3 and all(line["accepted"] > 30 for line in roll))
            # On a busy machine paced vehicles leave the browser no time, so they run only while they must.
            for folder in out.glob("vehicle-*"):
                kestrel("step", folder)
            browser.get(watch.url)
            await_text(browser, "#tally", "3 stopped")
            await_text(browser, "#plots", "Bus load")
            browser.execute_script("change({span: 600e6})")
            choose(browser, 2)
            for folder in out.glob("vehicle-*"):
                kestrel("continue", folder)
            kestrel("inject", out, "--vehicle", 2, "bus_down", "bus=b")
            kestrel("inject", out, "--vehicle", 2, "crash", "node=c")
            bus = json.loads((out / "vehicle-003/pids.json").read_text())["bus"]
            os.kill(bus, signal.SIGSTOP)
            try:
                order = r"003\s+not heard from.*002\s+bus b down; 1 node out.*001\s+(ok|\d+ s behind)"
                await_text(browser, "#tally, #vehicles", r"(?s)1 stopped\s*1 troubled.*" + order)
            finally:
                os.kill(bus, signal.SIGKILL)
            for name in "vehicle-001", "vehicle-002":
                kestrel("step", out / name, 0.2)
            await_text(browser, "#vehicles", r"003\s+it is not running, and left no result")
            await_text(browser, "#load", r"Bus a: working, [1-9].*\s+Bus b: down, 0.0% load")
            await_text(browser, "#nodes", f"c: dead\\s*{re.escape(NODE)}")
            await_text(browser, "#events", "(?s)view of 3 nodes, without c.*crash, c.*bus down, bus b")

            browser.find_element(By.ID, "pick").send_keys("tank\n")
            await_text(browser, "#plots", rf"tank:{re.escape(MARKUP)}\s*\d+ <img src=x>")
            await_text(browser, "#latency", re.escape(CLASS))
            await_text(browser, "#name", re.escape(MARKUP))
            assert browser.find_elements(By.TAG_NAME, "img") == []
            assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []
            fetched = browser.execute_script(
                "return performance.getEntriesByType('resource').map(one => one.name)"
            )
            assert all(address.startswith(watch.url) for address in fetched)

            series = checked(watch.metrics())
            assert [series[f'bus_working{{vehicle="vehicle-002",bus="{bus}"}}'] for bus in "ab"] == [1, 0]
            assert series['vehicle_condition{vehicle="vehicle-003",condition="stopped"}'] == 1
        await_text(browser, "#stale:not([hidden])", "out of date")


def test_the_one_failure_among_a_hundred_vehicles_comes_first(kestrel, binary, root, browser, tmp_path):
    files = root / "examples/canely/vehicle.toml", root / "examples/canely/two-flips.toml"
    kestrel("run", files[0], "--duration", 0.1, "--out", tmp_path / "good")
    kestrel("run", *files, "--protocol", "relcan", "--out", tmp_path / "bad", status=1)
    for number in range(1, 101):
        run = tmp_path / ("bad" if number == 73 else "good")
        shutil.copytree(run, tmp_path / f"fleet/vehicle-{number:03}", ignore=shutil.ignore_patterns("disks"))
    with Watch(binary, tmp_path / "fleet", tmp_path / "watch.log") as watch:
        browser.set_window_size(1280, 800)
        browser.get(watch.url)
        await_text(browser, "#tally", r"1 failed\s*99 ok")
        await_text(browser, "#vehicles tr:nth-child(2)", r"vehicle-073\s+Agreement is broken")
        await_text(browser, "#events", "agreement is broken: .*tank.pressure")
        assert (
            browser.execute_script("return byId('tiles').children[99].getBoundingClientRect().bottom") < 400
        )
        choose(browser, 100)
        await_text(browser, "#nodes .member", "tank")
        await_text(browser, "#name", "vehicle-100")
        assert sum(value for name, value in checked(watch.metrics()).items() if '"ok"' in name) == 99


def listening_port(pid):
    sockets = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    return (found := re.search(rf"127\.0\.0\.1:(\d+) .*pid={pid},", sockets)) and found[1]


def test_prometheus_scrapes_a_live_run(kestrel, binary, vehicle, tmp_path):
    out = tmp_path / 'the "bench"'
    with Running(
        binary, ["run", vehicle, "--realtime", "--duration", 3000, "--out", out], out, tmp_path / "run.log"
    ) as run:
        run.run_on(0.5)
        kestrel("step", out)
        status = run.status()
        with Watch(binary, out, tmp_path / "watch.log") as watch:
            job = {
                "job_name": "kestrel",
                "scrape_interval": "2s",
                "static_configs": [{"targets": [urllib.parse.urlparse(watch.url).netloc]}],
            }
            (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
            options = (
                f"--config.file={tmp_path}/prometheus.yml",
                f"--storage.tsdb.path={tmp_path}/series",
                "--web.listen-address=127.0.0.1:0",
            )
            with Running("prometheus", options, tmp_path, tmp_path / "prometheus.log") as prometheus:
                port = eventually(lambda: listening_port(prometheus.process.pid), "Prometheus listens", 120)

                def query(expression):
                    def result():
                        code, text = fetch(
                            f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(expression)}"
                        )
                        return code == 200 and json.loads(text)["data"]["result"]

                    (series,) = eventually(result, expression, 200)
                    return series["metric"], float(series["value"][1])

                labels, accepted = query("kestrel_messages_accepted_total")
                assert (labels["vehicle"], accepted) == (out.name, status["accepted"]) and accepted > 0
                labels, median = query("histogram_quantile(0.5, kestrel_delivery_seconds_bucket)")
                assert labels["class"] == CLASS and 0 < median <= 0.02
                assert query("kestrel_vehicle_condition == 1")[0]["condition"] == "stopped"


def test_watching_changes_no_history_and_no_file(kestrel, binary, six, tmp_path):
    scenario = write_scenario(tmp_path, 3, crash("any", 100, every_ms=300, restart_after_ms=100))
    kestrel("run", six, scenario, "--out", tmp_path / "alone")
    out = tmp_path / "watched"
    arguments = "replay", tmp_path / "alone", "--realtime", "--stop-at", 0.3, "--out", out
    with Running(binary, arguments, out, tmp_path / "run.log") as run:
        eventually(lambda: "stopped at" in run.output(), "the stop", 120)
        with Watch(binary, out, tmp_path / "watch.log") as watch:
            watch.await_roll(lambda roll: roll[0]["accepted"] > 0)
            kestrel("continue", out)
            while run.process.poll() is None:
                assert "curves" in watch.stretch(0, 0, watch.ask(0, "standing", live=True)["end"], 20_000)
            run.wait()
            (line,) = watch.await_roll(lambda roll: roll[0]["state"] == "finished")
            assert line["accepted"] == summary_of(out)["accepted"]
            watch.process.send_signal(signal.SIGINT)
            watch.wait(0)
    kestrel("diff", tmp_path / "alone", out)
    assert {file.name for file in out.rglob("*")} == {file.name for file in (tmp_path / "alone").rglob("*")}


def test_its_plots_agree_with_the_history_however_they_are_cut(kestrel, binary, vehicle, tmp_path):
    scenario = write_scenario(
        tmp_path, 1, fault("burst", 300, bus="both", frames=8), fault("bus_down", 500, bus="b")
    )
    kestrel("run", vehicle, scenario, "--out", tmp_path / "run")
    summary = summary_of(tmp_path / "run")
    delivered = json_lines(kestrel("history", tmp_path / "run", "--event", "deliver", "--node", "b").stdout)
    with Watch(binary, tmp_path / "run", tmp_path / "watch.log") as watch:

        def curves(*cuts):
            points = {}
            for start, end in zip(cuts, cuts[1:]):
                for curve in watch.stretch(0, start, end, 10_000, MARKUP)["curves"]:
                    points.setdefault(curve["name"], []).extend(value for _, value in curve["points"])
            return points

        whole = curves(0, 1_100_000)
        assert curves(0, 250_000, 350_000, 1_100_000) == whole
    assert whole[f"tank:{MARKUP}"] == [line["signals"][MARKUP] for line in delivered]
    assert max(whole[CLASS]) == pytest.approx(summary["max_latency_us"][CLASS] / 400, abs=0.11)
    for bus in "ab":
        assert sum(whole[f"bus {bus}"][:20]) / 2000 == pytest.approx(summary["bus_load"][bus], abs=0.0011)
    assert [step for step, share in enumerate(whole["bus a, failed frames"]) if share] == [6]


def test_a_vehicle_with_one_cable_does_not_miss_the_other(kestrel, binary, tmp_path):
    slow = stream("level", "a", 200, "slow")
    vehicle = write_vehicle(tmp_path, "abc", [], slow, head='hardware = {adapter = "stock"}')
    out = tmp_path / "run"
    with Running(
        binary, ["run", vehicle, "--realtime", "--duration", 3000, "--out", out], out, tmp_path / "run.log"
    ) as run:
        run.run_on(0.5)
        kestrel("step", out)
        assert not any("bus" in trouble for trouble in run.status()["troubles"])
        with Watch(binary, out, tmp_path / "watch.log") as watch:
            watch.await_roll(lambda roll: roll[0]["gauges"])
            assert [value for name, value in checked(watch.metrics()).items() if "bus_working" in name] == [1]


def test_a_stretch_that_was_dropped_is_not_shown_as_an_idle_bus(kestrel, binary, vehicle, tmp_path):
    scenario = write_scenario(tmp_path, 20, crash("c", 100))
    kestrel("run", vehicle, scenario, "--keep", 2, "--in-process", "--out", tmp_path / "run")
    with Watch(binary, tmp_path / "run", tmp_path / "watch.log") as watch:
        dropped, kept = (watch.stretch(0, start, start + 1e6, 10_000) for start in (10e6, 19e6))
        assert [mark["kind"] for mark in dropped["marks"]] == ["gap"] and kept["marks"] == []
        assert not any(curve["points"] for curve in dropped["curves"])
        assert all(curve["points"] for curve in kept["curves"])
        assert watch.ask(0, "members")["view"] == ["a", "b", NODE]


def test_it_refuses_what_is_no_run_and_requests_that_are_not_the_pages(kestrel, binary, six, tmp_path):
    assert "no such folder" in kestrel("watch", tmp_path / "none", status=2).stderr
    assert "not the folder of a run or a fleet" in kestrel("watch", tmp_path, status=2).stderr
    kestrel("run", six, "--duration", 0.1, "--out", tmp_path / "run")
    assert "HOST:PORT" in kestrel("watch", tmp_path / "run", "--listen", "9000", status=2).stderr
    with Watch(binary, tmp_path / "run", tmp_path / "watch.log") as watch:
        taken = urllib.parse.urlparse(watch.url).netloc
        assert "in use" in kestrel("watch", tmp_path / "run", "--listen", taken, status=2).stderr
        assert fetch(watch.url + "record.kr")[0] == 404
        assert fetch(watch.url, method="DELETE")[0] == 405
        assert fetch(watch.url + "metrics", headers={"Host": "elsewhere.example"})[0] == 403
        assert "at most 10 s" in watch.stretch(0, 0, 1e14, 1)["error"]
        assert "no signal" in watch.stretch(0, 0, 1000, 10, "angle")["error"]
        assert "error" in watch.ask("x", "standing") and watch.ask(0, "standing", live=False)["end"] > 0
    (tmp_path / "run/record.kr").write_text("something else altogether")
    assert "not a Kestrel run record" in kestrel("watch", tmp_path / "run", status=2).stderr
