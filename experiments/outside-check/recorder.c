// The recorder on the main loop of kestrel.h.
#define _POSIX_C_SOURCE 200809L
#include <kestrel.h>

#include "replica.h"

static struct chain chain;

static Number api_now(void) { return kestrel_now(); }
static const char* api_stream_name(int stream) { return kestrel_get_vehicle()->streams[stream].name; }
static Number api_submit(int stream, const uint8_t* data, int size) {
  return kestrel_submit(stream, data, size);
}
static bool api_replay(Number first, Number end) { return kestrel_replay(first, end) == KESTREL_OK; }
static bool api_replay_streams(Number first, Number end, const int* streams, int count) {
  return kestrel_replay_streams(first, end, streams, count) == KESTREL_OK;
}
static int api_stream_count(void) { return kestrel_get_vehicle()->stream_count; }
static bool api_fetch_latest(void) { return kestrel_fetch_latest() == KESTREL_OK; }
static bool api_leave(void) { return kestrel_leave() == KESTREL_OK; }

static void apply(void* data, const struct kestrel_event* input) {
  chain_apply(data, input->position, input->data, input->size);
}
static size_t save(const void* data, uint8_t* image, size_t room) { return chain_save(data, image, room); }
static bool load(void* data, const uint8_t* image, size_t size) { return chain_load(data, image, size); }
static const struct chain* state(void) { return largest_image() && kestrel_in_step(0) ? &chain : NULL; }

// The clock's error is known only for an event that has not waited.
static void take(const struct kestrel_event* event, bool fresh) {
  const Number now = event->at_ns, error = fresh && kestrel_clock_error() >= 0 ? kestrel_clock_error() : -1;
  const struct entry entry = {event->position, event->stream, event->late,
                              event->members,  event->data,   event->size};
  switch (event->kind) {
    case KESTREL_EVENT_MESSAGE:
    case KESTREL_EVENT_VIEW:
      got_delivery(now, error, &entry);
      say_state(now, event->position, state());
      break;
    case KESTREL_EVENT_IN_STEP:
      got_in_step(now, event->position, state());
      break;
    case KESTREL_EVENT_OUT_OF_STEP:
      got_word("out-of-step", now);
      break;
    case KESTREL_EVENT_DOUBT:
      say("doubt %lld %lld\n", now, (Number)event->position);
      break;
    case KESTREL_EVENT_FETCHED_MESSAGE:
    case KESTREL_EVENT_FETCHED_VIEW:
      got_fetched(now, &entry);
      break;
    case KESTREL_EVENT_EXCLUDED:
      got_excluded(now);
      break;
    case KESTREL_EVENT_ACCEPTED:
      got_accept(now, event->stream, event->number, event->position, event->late);
      break;
    case KESTREL_EVENT_REFUSED:
      got_refuse(now, event->stream, event->number);
      break;
    case KESTREL_EVENT_UNKNOWN:
      got_unknown(now, event->stream, event->number);
      break;
    case KESTREL_EVENT_PROVISIONAL:
      got_provisional(now, event->position);
      break;
    case KESTREL_EVENT_FETCH_DONE:
      got_fetch_done(now);
      break;
    case KESTREL_EVENT_COMMAND:
      got_command(now, event->stream, event->position, event->fate == KESTREL_FATE_WRITTEN,
                  event->fate == KESTREL_FATE_DROPPED);
      break;
    case KESTREL_EVENT_GAP:
      got_gap(now, event->stream, event->number);
      break;
    case KESTREL_EVENT_BUS_HEALTH:
      got_bus_health(now, event->bus, event->working);
      break;
    case KESTREL_EVENT_NO_TIME:
      say("no-time %lld\n", now);
      break;
    case KESTREL_EVENT_LEAVING:
      got_word("leaving", now);
      break;
    case KESTREL_EVENT_LEFT:
      got_word("left", now);
      break;
    case KESTREL_EVENT_OVERFLOW:
      say("overflow %lld\n", now);
      break;
    default:
      break;
  }
}

int main(int count, char** arguments) {
  const struct kestrel_options options = {.time_driven = count > 3 && strstr(arguments[3], "timed")};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();
  const struct kestrel_vehicle* vehicle = kestrel_get_vehicle();
  open_diary(arguments, vehicle->nodes[kestrel_self()].name, kestrel_self(), kestrel_life());
  for (int id = 0; id < vehicle->stream_count; ++id) {
    const struct kestrel_stream* s = &vehicle->streams[id];
    if (s->sender != kestrel_self() || s->retired) continue;
    lanes[lane_count++] =
        (struct lane){id, s->bytes, s->burst, s->period_ns, s->offset_ns, s->jitter_ns, s->min_gap_ns, 0, 0};
  }
  const struct kestrel_state replica = {"chain", &chain, sizeof chain, apply, save, load};
  if (largest_image() && kestrel_replicate(&replica) < 0) abort();
  const bool sleeper = has_style("sleeper");
  struct kestrel_event event;
  for (Number until = 0;;) {
    const int result = sleeper ? kestrel_sleep_until(until) : kestrel_receive(&event, until);
    if (!sleeper && result == KESTREL_OK) {
      take(&event, true);
      continue;
    }
    while (kestrel_poll(&event) == KESTREL_OK) take(&event, false);
    if (result != KESTREL_OK && result != KESTREL_TIMEOUT) break;
    got_timer(until);
    until = next_wake() < NEVER ? next_wake() : KESTREL_FOREVER;
    if (sleeper && until > kestrel_now() + 20 * MS) until = kestrel_now() + 20 * MS;
  }
  say("end 0\n");
  return kestrel_finish();
}
