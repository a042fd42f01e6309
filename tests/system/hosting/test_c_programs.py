"""Programs that use kestrel.h, on real processes."""

import json
import re
import subprocess

import pytest
from c_programs import compile_c
from runs import summary_of

OUTLINE = """
#include <kestrel.h>
#include <pthread.h>
#include <stdio.h>
#include "streams.h"
#define MS INT64_C(1000000)
#define EXPECT(condition) if (!(condition)) printf("not so: %s (%s)\\n", #condition, kestrel_error())
enum {READING = KESTREL_STREAM_THERMOMETER_READING, STATE = KESTREL_STREAM_HEATER_STATE};
struct kestrel_event event;
bool await(enum kestrel_event_kind kind) {
  while (kestrel_receive(&event, KESTREL_FOREVER) == KESTREL_OK) if (event.kind == kind) return true;
  return false;
}
void* submit_one(void* result) {
  *(int64_t*)result = kestrel_submit(STATE, "1", 1);
  return NULL;
}
void* fail_a_check(void* unused) { return kestrel_check(false, "failed"), unused; }
int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  EXPECT(kestrel_leave() == KESTREL_INVALID && kestrel_now() == 0 && kestrel_get_vehicle() == NULL);
  const struct kestrel_options options = {.streams = kestrel_planned_streams()};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();
  BODY
  puts("done");
  return kestrel_finish();
}
"""


@pytest.fixture
def vehicle(root, tmp_path):
    text = (root / "examples/python/vehicle.toml").read_text()
    (path := tmp_path / "vehicle.toml").write_text(text.replace("./heater.py", "./heater"))
    return path


@pytest.fixture
def build(kestrel, binary, vehicle, tmp_path):
    """build(BODY) makes the heater's program, which runs those statements once it has started."""

    def make(body):
        (tmp_path / "streams.h").write_text(kestrel("plan", vehicle, "--c").stdout)
        (tmp_path / "heater.c").write_text(OUTLINE.replace("BODY", body))
        return compile_c(binary, tmp_path / "heater.c", tmp_path / "heater")

    return make


@pytest.fixture
def said(kestrel, vehicle, tmp_path):
    """Runs the vehicle, and gives the lines that the heater prints."""

    def run(faults="", duration_s=0.3, status=0):
        (tmp_path / "faults.toml").write_text(f"duration_s = {duration_s}\nfault = [{faults}]")
        kestrel("run", vehicle, tmp_path / "faults.toml", "--out", tmp_path / "run", status=status)
        log = tmp_path / "run/logs/heater.log"
        return re.findall(r"out: (.*)", log.read_text() if log.exists() else "")

    return run


def failure_in(tmp_path):
    (failure,) = summary_of(tmp_path / "run")["program_failures"]
    return failure["cause"], failure["error"]


@pytest.mark.parametrize("arguments", [[], ["timed"]], ids=["reacting", "time-driven"])
def test_a_c_program_gives_the_same_history_as_its_cpp_twin(kestrel, binary, root, six, tmp_path, arguments):
    faults = """duration_s = 0.5
        fault = [{kind = "noise", bus = "a", frame_error_rate = 0.005},
                 {kind = "crash", node = "imu", at_ms = 100, restart_after_ms = 50},
                 {kind = "pause", node = "fc-a", at_ms = 300, for_ms = 50}]"""
    (tmp_path / "faults.toml").write_text(faults)
    in_c = compile_c(binary, root / "bench/digest.c", tmp_path / "digest")
    histories = set()
    for program in in_c, in_c, binary.parent / "digest":
        line = f"program = {json.dumps([str(program), *arguments])}\n"
        (tmp_path / "v.toml").write_text(re.sub(r'name = "(imu|fc-a)"\n', rf"\g<0>{line}", six.read_text()))
        kestrel("run", tmp_path / "v.toml", tmp_path / "faults.toml", "--out", tmp_path / "run")
        histories.add(kestrel("history", tmp_path / "run").stdout)
    assert len(histories) == 1
    assert summary_of(tmp_path / "run")["refused"] > 0 and '"ev":"excluded"' in histories.pop()


def test_the_manuals_program_runs_as_it_is_printed(binary, root, said, history_of, tmp_path):
    source = (root / "docs/c.md").read_text().partition("```c\n")[2].partition("```")[0]
    (tmp_path / "heater.c").write_text(source)
    compile_c(binary, tmp_path / "heater.c", tmp_path / "heater")
    said()
    reading, echo = history_of(tmp_path / "run", "--event", "deliver", "--node", "fc-a")
    assert (echo["stream"], echo["data"]) == ("heater.state", reading["data"])


def test_it_sends_fetches_and_leaves(build, said):
    build(
        """
        const struct kestrel_vehicle* vehicle = kestrel_get_vehicle();
        const struct kestrel_stream* reading = &vehicle->streams[READING];
        EXPECT(vehicle->node_count == 5 && !strcmp(vehicle->nodes[kestrel_self()].role, "actuator"));
        EXPECT(reading->sender == kestrel_find_node("thermometer") && reading->offset_ns == 100 * MS);
        EXPECT(vehicle->classes[reading->message_class].deadline_ns == 10 * MS && reading->min_gap_ns == -1);
        EXPECT(kestrel_life() == 1 && kestrel_clock_error() == KESTREL_UNAVAILABLE);
        EXPECT(kestrel_submit(STATE, "a", 1) == 0);
        EXPECT(await(KESTREL_EVENT_REFUSED) && event.reason == KESTREL_REFUSED_NOT_MEMBER);
        EXPECT(await(KESTREL_EVENT_VIEW) && event.members == 31 && kestrel_clock_error() == 30000);
        EXPECT(kestrel_submit(STATE, "b", 1) == 1);
        EXPECT(await(KESTREL_EVENT_MESSAGE) && event.stream == STATE && event.data[0] == 'b' && !event.late);
        EXPECT(await(KESTREL_EVENT_ACCEPTED) && event.number == 1 && event.position == 1);
        EXPECT(kestrel_receive(&event, 90 * MS) == KESTREL_TIMEOUT && kestrel_now() == 90 * MS);
        EXPECT(kestrel_replay(0, 2) == KESTREL_OK && kestrel_fetch_latest() == KESTREL_UNAVAILABLE);
        EXPECT(await(KESTREL_EVENT_FETCHED_VIEW) && event.members == 31);
        EXPECT(await(KESTREL_EVENT_FETCHED_MESSAGE) && event.position == 1 && event.data[0] == 'b');
        EXPECT(await(KESTREL_EVENT_FETCH_DONE) && kestrel_fetch_latest() == KESTREL_OK);
        EXPECT(await(KESTREL_EVENT_FETCHED_MESSAGE) && await(KESTREL_EVENT_FETCH_DONE));
        const int chosen[] = {STATE, -1};
        EXPECT(kestrel_replay_streams(0, 2, chosen, 2) == KESTREL_INVALID);
        EXPECT(kestrel_replay_streams(0, 2, chosen, 1) == KESTREL_OK);
        EXPECT(await(KESTREL_EVENT_FETCHED_MESSAGE) && event.position == 1);
        EXPECT(await(KESTREL_EVENT_FETCH_DONE));
        uint64_t short_of_copies = 1, to_refill = 1;
        EXPECT(kestrel_shortfall(&short_of_copies, &to_refill) == KESTREL_OK);
        EXPECT(short_of_copies + to_refill == 0);
        EXPECT(kestrel_leave() == KESTREL_OK && await(KESTREL_EVENT_LEAVING));
        EXPECT(await(KESTREL_EVENT_EXCLUDED) && await(KESTREL_EVENT_LEFT));
        """
    )
    assert said(duration_s=0.6) == ["done"]


def test_a_long_message_arrives_whole(build, said, vehicle):
    vehicle.write_text(
        vehicle.read_text()
        .replace("bytes = 1\nperiod_ms = 500\nmin_gap_ms = 1", "bytes = 256\nperiod_ms = 500")
        .replace("control = 10", "control = 50")
    )
    build(
        """
        uint8_t data[KESTREL_BYTES_HEATER_STATE];
        for (int i = 0; i < 256; ++i) data[i] = (uint8_t)~i;
        EXPECT(await(KESTREL_EVENT_VIEW) && kestrel_submit(STATE, data, sizeof data) == 0);
        EXPECT(await(KESTREL_EVENT_MESSAGE) && event.size == 256 && !memcmp(event.data, data, 256));
        """
    )
    assert said() == ["done"]


def test_it_is_told_of_faults_and_never_wakes_early(build, said):
    build(
        """
        while (kestrel_receive(&event, 120 * MS) == KESTREL_OK && event.kind != KESTREL_EVENT_NO_TIME)
          continue;
        EXPECT(event.kind == KESTREL_EVENT_NO_TIME && kestrel_now() == 0);
        EXPECT(kestrel_sleep_until(MS) == KESTREL_OK && kestrel_now() > 250 * MS);
        EXPECT(await(KESTREL_EVENT_SURGE) && event.message_class == 0 && event.factor == 3);
        EXPECT(await(KESTREL_EVENT_BUS_HEALTH) && event.bus == 1 && !event.working);
        """
    )
    faults = """{kind = "link_down", node = "heater", at_power_on = true, for_ms = 300},
        {kind = "surge", class = "control", factor = 3, at_ms = 450, for_ms = 1},
        {kind = "bus_down", bus = "b", at_ms = 460}"""
    assert said(faults, duration_s=0.55) == ["done"]


def test_wrong_calls_are_results(build, said):
    build(
        """
        double value;
        EXPECT(kestrel_start(NULL) == KESTREL_INVALID && kestrel_plant_start() == KESTREL_INVALID);
        EXPECT(kestrel_submit(kestrel_find_stream("none"), "a", 1) == KESTREL_INVALID);
        EXPECT(kestrel_submit(65536 + STATE, "a", 1) == KESTREL_INVALID);
        EXPECT(kestrel_listen(-1, 0) == KESTREL_INVALID);
        EXPECT(kestrel_submit(STATE, NULL, 1) == KESTREL_INVALID);
        EXPECT(kestrel_find_node(NULL) == KESTREL_INVALID);
        EXPECT(kestrel_receive(NULL, 0) == KESTREL_INVALID && kestrel_plant_write("x", 1) == KESTREL_INVALID);
        EXPECT(kestrel_sense("level", &value) == KESTREL_INVALID);
        EXPECT(kestrel_actuate("x", 1) == KESTREL_INVALID);
        EXPECT(kestrel_submit(READING, "a", 1) == KESTREL_INVALID);
        puts(kestrel_error());
        EXPECT(kestrel_submit(STATE, "ab", 2) == KESTREL_INVALID);
        puts(kestrel_error());
        pthread_t other;
        int64_t result = 0;
        pthread_create(&other, NULL, submit_one, &result);
        pthread_join(other, NULL);
        EXPECT(result == KESTREL_INVALID);
        EXPECT(kestrel_sleep_until(INT64_MIN) == KESTREL_OK);
        EXPECT(kestrel_sleep_until(INT64_MAX / 5) == KESTREL_ENDED);
        EXPECT(await(KESTREL_EVENT_MESSAGE) && kestrel_finish() == 0);
        EXPECT(kestrel_receive(&event, 0) == KESTREL_ENDED && kestrel_submit(STATE, "a", 1) == KESTREL_ENDED);
        EXPECT(kestrel_find_stream("heater.state") == STATE);
        """
    )
    wrong = ["heater does not send stream thermometer.reading", "stream heater.state carries 1 bytes, not 2"]
    assert said() == [*wrong, "done"]


@pytest.mark.parametrize("listens", [True, False])
def test_events_wait_through_a_sleep_and_the_excess_is_counted(build, said, vehicle, listens):
    often = "period_ms = 1\noffset_ms = 0.5\nburst = 4"
    vehicle.write_text(vehicle.read_text().replace("period_ms = 500\noffset_ms = 100", often))
    build(
        f"""
        await(KESTREL_EVENT_VIEW);
        kestrel_listen(READING, {int(listens)});
        kestrel_sleep_until(KESTREL_FOREVER);
        int kept = 0;
        while (kestrel_poll(&event) == KESTREL_OK && event.kind == KESTREL_EVENT_MESSAGE) {{
          EXPECT(event.at_ns > kept / 4 * MS && event.at_ns < (kept / 4 + 11) * MS);
          EXPECT((int)event.position == ++kept);
        }}
        printf("%d %d\\n", kept, event.kind == KESTREL_EVENT_OVERFLOW ? (int)event.number : 0);
        """
    )
    assert said(duration_s=4.2) == ["16384 416" if listens else "0 0", "done"]


@pytest.mark.parametrize(
    "body, cause, words",
    [
        ('kestrel_check(false, "too hot");', "assertion", "too hot"),
        ("await(KESTREL_EVENT_VIEW); return 0;", "exit", "before the run ended"),
        ("while (kestrel_sleep_until(MS) != KESTREL_FAILED) continue;", "exception", "already due"),
    ],
)
def test_its_failures_are_reported(build, said, tmp_path, body, cause, words):
    build(body)
    said(status=1)
    assert failure_in(tmp_path)[0] == cause and words in failure_in(tmp_path)[1]


def test_states_are_compared(build, said, vehicle, tmp_path):
    vehicle.write_text(vehicle.read_text().replace('name = "fc-a"', 'name = "fc-a"\nprogram = ["./heater"]'))
    build('int self = kestrel_self(); kestrel_check_state("self", 7, &self, sizeof self);')
    said(status=1)
    assert failure_in(tmp_path)[0] == "state"


def test_started_by_hand_it_says_how_to_run_it(build):
    result = subprocess.run([build("")], capture_output=True, text=True, env={})
    assert (result.returncode, result.stdout) == (2, "") and "use `kestrel run`" in result.stderr


def test_a_header_outlives_a_new_stream_but_not_a_changed_one(build, said, vehicle, history_of, tmp_path):
    build(
        """
        EXPECT(await(KESTREL_EVENT_MESSAGE) && event.stream == 2 && kestrel_find_stream("new") == 2);
        EXPECT(await(KESTREL_EVENT_MESSAGE) && event.stream == READING);
        kestrel_submit(STATE, "a", 1);
        """
    )
    new = '[[stream]]\nname = "new"\nsender = "fc-a"\nclass = "control"\nbytes = 1\n'
    new += "period_ms = 500\noffset_ms = 9\n"
    vehicle.write_text(text := vehicle.read_text().replace("[[stream]]", f"{new}[[stream]]", 1))
    assert said() == ["done"]
    assert history_of(tmp_path / "run", "--event", "submit")[-1]["stream"] == "heater.state"
    for changed in text + 'signals = [{name = "on", start_bit = 0, bits = 1}]', text.replace(
        ".state", ".mode"
    ):
        vehicle.write_text(changed)
        assert said(status=1) == []
        assert re.search("heater.state has been .* `kestrel plan --c`", failure_in(tmp_path)[1])


@pytest.mark.parametrize(
    "body",
    [
        'kestrel_sleep_until(KESTREL_FOREVER); kestrel_check(false, "failed");',
        'kestrel_finish(); kestrel_check(false, "failed"); return 0;',
        "kestrel_check(false, NULL);",
        "pthread_t other; pthread_create(&other, NULL, fail_a_check, NULL); pthread_join(other, NULL);",
    ],
)
def test_a_false_check_fails_the_run_even_if_the_call_fails(build, said, tmp_path, body):
    build(body)
    said(status=1)
    assert "failed" in summary_of(tmp_path / "run")["program_failures"][0]["error"]


def test_a_stream_that_a_resume_retires_fails_the_start(kestrel, build, said, vehicle, tmp_path):
    build("")
    said()
    vehicle.write_text(vehicle.read_text().replace("heater.state", "heater.mode"))
    result = kestrel("run", vehicle, "--resume", "--duration", 0.1, "--out", tmp_path / "run", status=1)
    assert "stream heater.state has been removed" in result.stdout + result.stderr


def test_a_stream_that_was_retired_already_does_not(build, said, vehicle):
    vehicle.write_text(vehicle.read_text().replace('"heater.state"', '"heater.state"\nretired = true'))
    build("EXPECT(kestrel_get_vehicle()->streams[STATE].retired);")
    assert said() == ["done"]


def test_a_time_driven_program_may_pick_its_time_after_an_event(build, said, binary, vehicle, tmp_path):
    build(
        """while (await(KESTREL_EVENT_MESSAGE))
             if (event.stream == READING && kestrel_sleep_until(kestrel_now() + MS) == KESTREL_OK)
               kestrel_submit(STATE, "1", 1);"""
    )
    source = tmp_path / "heater.c"
    source.write_text(source.read_text().replace("{.streams", "{.time_driven = true, .streams"))
    compile_c(binary, source, tmp_path / "heater")
    vehicle.write_text(vehicle.read_text().replace("period_ms = 500", "period_ms = 47"))
    said(duration_s=2)
    summary = summary_of(tmp_path / "run")
    assert summary["accepted"] > 60 and "held_commands" not in summary["counters"]


def test_a_replay_goes_at_the_programs_pace_and_costs_no_live_event(build, said, vehicle):
    text = vehicle.read_text().replace("period_ms = 500\noffset_ms = 100", "period_ms = 1\nburst = 4")
    vehicle.write_text(text.replace('"actuator"', '"computer"'))
    build(
        """
        uint64_t live = 0, fetched = 0, end = 0;
        bool provisional = false;
        for (int64_t at = 100; kestrel_sleep_until(at * MS) == KESTREL_OK; at += 100) {
          while (kestrel_poll(&event) == KESTREL_OK) {
            const enum kestrel_event_kind kind = event.kind;
            EXPECT(kind != KESTREL_EVENT_OVERFLOW);
            if (kind == KESTREL_EVENT_MESSAGE || kind == KESTREL_EVENT_VIEW) EXPECT(event.position == live++);
            if (kind == KESTREL_EVENT_FETCHED_MESSAGE || kind == KESTREL_EVENT_FETCHED_VIEW)
              EXPECT(event.position == fetched++);
            provisional |= kind == KESTREL_EVENT_PROVISIONAL;
            if (kind == KESTREL_EVENT_FETCH_DONE) printf("%d %d\\n", provisional, fetched == end);
          }
          if (at == 5000) EXPECT(kestrel_replay(0, end = live) == KESTREL_OK && end > 19000);
          if (at == 5000) EXPECT(kestrel_fetch_latest() == KESTREL_UNAVAILABLE);
        }
        """
    )
    assert said(duration_s=5.5) == ["0 1", "done"]
