"""The HTML report, in headless Chromium."""

import hashlib
import json
import math
import shutil

import pytest
from browsers import MARKUP, chromium
from runs import page_data, summary_of
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select


@pytest.fixture(scope="module")
def browser():
    with chromium() as driver:
        yield driver


@pytest.fixture
def show(kestrel, browser):
    """Opens a folder's report, and gives a way to find its parts by id."""

    def open_report(folder, *options):
        kestrel("report", folder, *options)
        browser.get((folder / "report.html").as_uri())
        return lambda name: browser.find_element(By.ID, name)

    yield open_report
    assert browser.get_log("browser") == []


@pytest.fixture
def examples(root):
    return root / "examples/canely"


def test_a_run_shows_its_verdict_and_why_a_message_was_slow(kestrel, examples, tmp_path, show, browser):
    kestrel("run", examples / "vehicle.toml", examples / "sender-crash.toml", "--out", tmp_path / "run")
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    part = show(tmp_path / "run")
    verdicts = [promise["verdict"] for promise in summary["promises"].values()]
    assert [one.text for one in part("promises").find_elements(By.TAG_NAME, "b")] == verdicts
    assert verdicts == 6 * ["held"] + ["not judged"] and part("verdict").text == "Not all of it was judged"
    assert f"Bus a: {100 * summary['bus_load']['a']:.1f}%" in part("load").text
    assert summary["max_removal_us"] > 0 and "none while faulty" not in part("figures").text
    assert "imu.rate" in part("why").text and "It waited" in part("why").text
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0

    moments = Select(part("moment"))
    moments.select_by_index(next(i for i, one in enumerate(moments.options) if "last bit" in one.text))
    span = browser.execute_script("return frameChart.span")
    part("zoom-in").click()
    assert browser.execute_script("return frameChart.span") == span / 2
    spot = browser.execute_script("return frameChart.spots.find(one => one.describe().includes('error'))")
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", part("frames"))
    size = part("frames").size
    offset = [round(spot["x"] + spot["w"] / 2 - size["width"] / 2), round(spot["y"] + 9 - size["height"] / 2)]
    ActionChains(browser).move_to_element_with_offset(part("frames"), *offset).perform()
    assert "error at bit" in part("tip").text and "from tank" in part("tip").text


def test_a_long_message_waits_for_its_last_frame(kestrel, root, tmp_path, show):
    kestrel("run", root / "vehicles/long-messages.toml", "--duration", 0.2, "--out", tmp_path / "run")
    part = show(tmp_path / "run")
    moments = Select(part("moment"))
    moments.select_by_index(next(i for i, one in enumerate(moments.options) if "bulk" in one.text))
    assert "radio.table" in part("why").text and "the last of its 32 frames" in part("why").text


def test_a_broken_promise_shows_its_first_event(kestrel, examples, tmp_path, show):
    files = [examples / "vehicle.toml", examples / "two-flips.toml"]
    kestrel("run", *files, "--protocol", "relcan", "--out", tmp_path / "run", status=1)
    part = show(tmp_path / "run")
    assert part("verdict").text == "A promise was broken"
    assert "tank.pressure" in part("breaches").text
    assert Select(part("moment")).first_selected_option.text.startswith("First breach of agreement")


def test_names_stay_text(kestrel, examples, tmp_path, show, browser):
    text = (examples / "vehicle.toml").read_text()
    text = text.replace('"imu.rate"', json.dumps(MARKUP)).replace(
        '"tank"', json.dumps(MARKUP.replace("/", ""))
    )
    (tmp_path / "vehicle.toml").write_text(text)
    kestrel("run", tmp_path / "vehicle.toml", "--duration", 0.1, "--in-process", "--out", tmp_path / "run")
    part = show(tmp_path / "run")
    assert MARKUP in part("why").text
    assert browser.find_elements(By.TAG_NAME, "img") == []


def test_a_fleet_lists_its_vehicles_and_shows_the_chosen_one(kestrel, examples, tmp_path, show):
    options = ["--vehicles", 3, "--duration", 0.1, "--seed", 10, "--out", tmp_path / "fleet"]
    kestrel("fleet", examples / "vehicle.toml", *options)
    part = show(tmp_path / "fleet")
    assert part("fleet-verdict").text == "Not all of it was judged"
    rows = part("vehicles").find_elements(By.TAG_NAME, "tr")
    assert len(rows) == 1 + 3
    assert "none while faulty" in rows[1].text and "none while faulty" in part("figures").text
    rows[3].click()
    assert "seed 12" in part("about").text


def table(part):
    """The rows under the heading, by their first cell."""
    script = "return [...arguments[0].rows].map(row => [...row.cells].map(cell => cell.textContent))"
    heading, *rows = part.parent.execute_script(script, part)
    return {row[0]: dict(zip(heading, row)) for row in rows}


def test_a_page_is_green_only_if_every_promise_was_judged(kestrel, root, six, tmp_path, show):
    inputs = root / "tests/verdicts"
    kestrel(
        "run",
        inputs / "lander.toml",
        inputs / "noisy.toml",
        "--duration",
        0.3,
        "--out",
        tmp_path / "noisy",
    )
    part = show(tmp_path / "noisy")
    assert "held" not in part("verdict").get_attribute("class")
    assert (
        "Timeliness\nnot judged" in part("promises").text and "0.0%\ndeadlines judged" in part("figures").text
    )
    assert {row["in bound"] for row in table(part("latency")).values()} == {"none"}

    restart = '{kind = "crash", node = "fc-c", at_ms = 100, restart_after_ms = 50}'
    kestrel("run", six, "--inject", restart, "--duration", 0.4, "--out", tmp_path / "whole")
    verdict = show(tmp_path / "whole")("verdict")
    assert verdict.text.startswith("All promises held") and "held" in verdict.get_attribute("class")


def test_each_stream_has_its_bound_its_worst_time_and_its_identifiers(kestrel, six, tmp_path, show):
    kestrel("run", six, "--duration", 0.3, "--out", tmp_path / "run")
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    analysis = json.loads(kestrel("analyze", six, "--json", status=None).stdout)
    part = show(tmp_path / "run")
    rows = table(part("streams"))
    assert list(rows) == [stream["name"] for stream in analysis["streams"]]
    worst = {}
    for stream in analysis["streams"]:
        row = rows[stream["name"]]
        bound = f"{math.ceil(stream['worst_us']) / 1000:.3f} ms" if stream["bounded"] else "not proved"
        assert row['proved for "all"'].startswith(bound) and row["identifiers, in hex"]
        if row["worst seen in the bound"] != "none":
            seen = round(1000 * float(row["worst seen in the bound"].split()[0]))
            worst[stream["class"]] = max(worst.get(stream["class"], 0), seen)
    assert worst == summary["max_latency_within_bound_us"]
    assert all(assumption in part("proofs").text for assumption in analysis["assumptions"])
    assert hashlib.sha256(six.read_bytes()).hexdigest() in part("inputs").text
    assert f"Run by Kestrel {summary['version']}" in part("inputs").text


def test_a_run_of_an_earlier_release_claims_no_proof(root, tmp_path, show):
    part = show(shutil.copytree(root / "tests/released/0.2.0/run", tmp_path / "run"))
    assert "Another version" in part("proofs").text and "proved for" not in part("streams").text


def test_any_named_message_is_explained(kestrel, six, tmp_path, show):
    cut = '{kind = "link_down", node = "imu", bus = "both", at_ms = 100, for_ms = 60}'
    kestrel("run", six, "--inject", cut, "--duration", 0.3, "--out", tmp_path / "run")
    history = [json.loads(line) for line in kestrel("history", tmp_path / "run").stdout.splitlines()]

    def lines(**fields):
        return [line for line in history if fields.items() <= line.items()]

    accept = lines(ev="accept")[20]
    name = f"{accept['stream']} #{accept['n']}"
    took = max(line["t"] for line in lines(ev="deliver", pos=accept["pos"]))
    took -= lines(ev="submit", stream=accept["stream"], n=accept["n"])[0]["t"]
    refusal = lines(ev="refuse")[0]
    part = show(tmp_path / "run", "--why", f"{name},{refusal['stream']}#{refusal['n']},{accept['stream']}")
    said = part("why").text
    assert said.startswith(f"{name} took ") and "It waited" in said
    assert float(said.split()[3]) == pytest.approx(took / 1000, abs=0.007)
    Select(part("moment")).select_by_index(1)
    assert "was never delivered: refuse" in part("why").text and "link down, imu" in part("why").text
    assert Select(part("moment")).options[2].text.startswith(f"Slowest of {accept['stream']}")

    stream = accept["stream"]
    for wrong, why in {
        "x#1": 'no stream "x"',
        f"{stream}#-1": "STREAM#NUMBER",
        f"{stream}#9999": "never submitted",
    }.items():
        assert why in kestrel("report", tmp_path / "run", "--why", wrong, status=2).stderr


def test_a_campaign_has_a_page_with_its_faults_and_failures(kestrel, six, tmp_path, show):
    kestrel("campaign", six, "--seeds", 4, "--kinds", "crash,pause", "--out", tmp_path / "own", status=None)
    summary = json.loads((tmp_path / "own/summary.json").read_text())
    part = show(tmp_path / "own")
    assert part("covered").text.split() == [str(word) for kind in summary["faults"].items() for word in kind]
    name, worst = max(summary["worst_within_bound_us"].items(), key=lambda item: item[1])
    assert table(part("streams"))[name]["worst seen in the bound"] == f"{worst / 1000:.3f} ms"
    assert hashlib.sha256(six.read_bytes()).hexdigest() in part("inputs").text

    options = ["--protocol", "relcan", "--seeds", 30, "--no-shrink", "--out", tmp_path / "random"]
    printed = kestrel("campaign", *options, status=1).stdout
    assert printed.index("BROKEN") < printed.index("Rare paths taken")
    part = show(tmp_path / "random")
    assert part("verdict").text == "A promise was broken" and "agreement/" in part("failures").text
    assert part("failures").location["y"] < part("marks").location["y"]
    assert not part("proved").is_displayed()


def test_an_aimed_campaigns_page_has_its_marks(kestrel, six, tmp_path, show):
    aims = "--around", "frame:beat", "--around", "frame:none", "--kinds", "pause", "--duration", 0.3
    kestrel("campaign", six, "--seeds", 4, *aims, "--out", tmp_path / "aimed", status=None)
    marks = table(show(tmp_path / "aimed")("aims"))
    assert (marks["frame:none"]["reached"], marks["frame:beat"]["runs aimed"]) == ("never", "4")
    assert marks["frame:beat"]["disturbed by"].startswith("pause ")


def test_a_chain_is_measured_as_the_history_shows_it_and_stays_under_its_bound(kestrel, six, tmp_path, show):
    kestrel("run", six, "--duration", 0.3, "--out", tmp_path / "run")
    history = [json.loads(line) for line in kestrel("history", tmp_path / "run").stdout.splitlines()]
    (proved,) = json.loads(kestrel("analyze", six, "--proof", "--json").stdout)["chains"]
    question, answer = proved["streams"]

    def lines(**fields):
        return [line for line in history if fields.items() <= line.items()]

    def deliveries(submit):
        pos = lines(ev="accept", stream=submit["stream"], n=submit["n"])[0]["pos"]
        return {line["node"]: line["t"] for line in lines(ev="deliver", pos=pos)}

    answers, times = lines(ev="submit", stream=answer), []
    for asked in lines(ev="submit", stream=question):
        arrived = deliveries(asked)[answers[0]["node"]]
        if first := next((one for one in answers if one["t"] >= arrived), None):
            times.append(max(deliveries(first).values()) - asked["t"])
    (chain,) = json.loads((tmp_path / "run/summary.json").read_text())["chains"]
    assert chain["worst_within_bound_us"] == pytest.approx(max(times), abs=2)
    assert chain["worst_us"] <= proved["worst_us"]
    row = table(show(tmp_path / "run")("classes"))[f"Chain {chain['name']}: {question} → {answer}"]
    assert row["proved for [proof]"] == f"{math.ceil(proved['worst_us']) / 1000:.3f} ms"
    assert row["worst seen in the bound"] == f"{chain['worst_within_bound_us'] / 1000:.3f} ms"


def test_a_message_is_explained_by_the_faults_in_force_and_no_others(kestrel, six, tmp_path, show):
    (tmp_path / "faults.toml").write_text(
        """duration_s = 0.3
        fault = [
          {kind = "noise", frame_error_rate = 0.01, at_ms = 10},
          {kind = "sync_fail", node = "fc-c", at_ms = 10},
          {kind = "pause", node = "fc-c", at_ms = 20},
          {kind = "crash", node = "fc-c", at_ms = 60},
        ]"""
    )
    kestrel("run", six, tmp_path / "faults.toml", "--in-process", "--out", tmp_path / "run", status=None)
    why = show(tmp_path / "run", "--why", "imu.rates#40")("why").text
    assert "noise, both buses" in why and "sync fail, fc-c" in why and "pause" not in why


def test_the_page_gives_no_bound_for_a_retired_stream(kestrel, six, tmp_path):
    renamed = tmp_path / "renamed.toml"
    renamed.write_text(six.read_text().replace("fc-c.thrust", "fc-c.push"))
    kestrel("run", six, "--duration", 0.1, "--out", tmp_path / "run")
    kestrel("run", renamed, "--duration", 0.1, "--resume", "--out", tmp_path / "run")
    for proof in page_data(kestrel, tmp_path / "run")["designs"][0]["proofs"]:
        assert {"fc-c.thrust", "fc-c.push"} & {one["name"] for one in proof["streams"]} == {"fc-c.push"}


def test_plots_mark_a_programs_failure_and_zoom_with_the_timeline(
    kestrel, root, environment, tmp_path, show, browser
):
    (tmp_path / "gale.toml").write_text(
        """duration_s = 0.4
        force = [{value = "gust", to = 30, at_ms = 100}]
        fault = [{kind = "crash", node = "imu-a", at_ms = 50}]"""
    )
    files = root / "examples/closed_loop/vehicle.toml", tmp_path / "gale.toml"
    kestrel("run", *files, "--out", tmp_path / "run", env=environment, status=1)
    failure = summary_of(tmp_path / "run")["program_failures"][0]
    part = show(tmp_path / "run", "--plot", "gust,torque")
    assert [one.text for one in part("plots").find_elements(By.TAG_NAME, "h3")] == ["gust", "torque"]
    assert "plant:gust30" in part("plots").text and "over 0.3 rad" in part("why").text
    marks = {mark["kind"]: mark for mark in browser.execute_script("return plots.marks")}
    assert (marks["failure"]["t"], marks["fault"]["text"]) == (failure["t"], "crash, imu-a")
    script = """const { graph } = plots.plots[0];
        return [...graph.hidden_ctx_.getImageData(graph.toDomXCoord(arguments[0]) - 7, 25, 9, 1).data]"""
    pixels = browser.execute_script(script, failure["t"])
    assert max(pixels[-4:-1]) < 128 < pixels[-1], "a dark line"
    assert sorted(pixels[3::4])[3] == 0, "with nothing beside it"

    area = part("plots").find_element(By.CLASS_NAME, "plot-area")
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", area)
    ActionChains(browser).click_and_hold(area).move_by_offset(100, 0).release().perform()
    (first, last), start, span = browser.execute_script("return [plots.range, timeline.from, timeline.span]")
    assert (start, span) == pytest.approx((first, last - first)) and 20_000 < span < 60_000
