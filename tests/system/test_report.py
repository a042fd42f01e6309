"""The HTML report, in headless Chromium."""

import json

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

MARKUP = "</script><img src=x onerror=document.body.remove()><!--"


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    for flag in ["--headless", "--no-sandbox", "--disable-dev-shm-usage", "--disable-background-networking"]:
        options.add_argument(flag)
    options.add_argument("--window-size=1280,1800")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


@pytest.fixture
def show(kestrel, browser):
    """Opens a folder's report, and gives a way to find its parts by id."""

    def open_report(folder):
        kestrel("report", folder)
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
    assert part("verdict").text == "All promises held"
    assert part("promises").text.count("held") == 7
    assert f"Bus a: {100 * summary['bus_load']['a']:.1f}%" in part("load").text
    assert summary["max_removal_us"] > 0 and "none while faulty" not in part("figures").text
    assert "imu.rate" in part("why").text and "It waited" in part("why").text
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0

    moments = Select(part("moment"))
    moments.select_by_index(next(i for i, one in enumerate(moments.options) if "last_bit" in one.text))
    span = browser.execute_script("return frameChart.span")
    part("zoom-in").click()
    assert browser.execute_script("return frameChart.span") == span / 2
    spot = browser.execute_script("return frameChart.spots.find(one => one.describe().includes('error'))")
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
    assert part("fleet-verdict").text == "All promises held"
    rows = part("vehicles").find_elements(By.TAG_NAME, "tr")
    assert len(rows) == 1 + 3
    assert "none while faulty" in rows[1].text and "none while faulty" in part("figures").text
    rows[3].click()
    assert "seed 12" in part("about").text
