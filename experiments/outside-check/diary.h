// What the recorders in C and C++ share: a client that sends its streams, fetches at random, and writes down
// all that it sends and gets. Its arguments are FOLDER SEED STYLE FETCH_GAP_MS, and README.md lists the
// styles. The diary is a mapped file, so that a SIGKILL loses none of it. It ends at its first zero byte.
#ifndef DIARY_H
#define DIARY_H

#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define MS 1000000LL
#define NEVER (1LL << 62)
#ifndef DIARY_BYTES
#define DIARY_BYTES (1 << 28)
#endif
#define MAX_EDGES 4096
#define ERA_BITS 30

typedef long long Number;

// One of this node's streams, and its next release. An offset or a gap that is not declared is -1.
struct lane {
  int stream, bytes, burst;
  Number period, offset, jitter, min_gap, nominal, due;
};

// Each recorder defines these by its own interface.
static Number api_now(void);
static const char* api_stream_name(int stream);
static Number api_submit(int stream, const uint8_t* data, int size);
static bool api_replay(Number first, Number end);
static bool api_replay_streams(Number first, Number end, const int* streams, int count);
static int api_stream_count(void);
static bool api_fetch_latest(void);
static bool api_leave(void);

static struct lane lanes[2000];
static int lane_count;
static char *diary, *style;
static uint64_t random_state;
static bool member, scheduled, reacts, provisional;
static Number seed, fetch_gap, next_position, checkpoint, next_checkpoint = -1;
static Number fetch_at = NEVER, leave_at = NEVER;
// The positions at which this life stopped and began to deliver. Replays are aimed at them.
static Number edges[MAX_EDGES];
static int edge_count = 1;

static bool has_style(const char* word) { return strstr(style, word) != NULL; }

static Number below(Number limit) {
  random_state ^= random_state << 13;
  random_state ^= random_state >> 7;
  random_state ^= random_state << 17;
  return limit <= 0 ? 0 : (Number)((random_state >> 8) % (uint64_t)limit);
}

static Number before(Number position, Number most) {
  const Number distance = below(most);
  return distance > position ? 0 : position - distance;
}

static void say(const char* format, ...) {
  va_list values;
  va_start(values, format);
  diary += vsprintf(diary, format, values);
  va_end(values);
}

static void say_bytes(const uint8_t* bytes, int size) {
  *diary++ = 'x';
  for (int i = 0; i < size; ++i) {
    *diary++ = "0123456789abcdef"[bytes[i] >> 4];
    *diary++ = "0123456789abcdef"[bytes[i] & 15];
  }
  *diary++ = '\n';
}

static void open_diary(char** arguments, const char* node, int self, int life) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s.%d", arguments[1], node, life);
  // A life whose number comes twice fails here.
  const int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0600);
  if (file < 0 || ftruncate(file, DIARY_BYTES) != 0) abort();
  diary = (char*)mmap(NULL, DIARY_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  seed = atoll(arguments[2]);
  style = arguments[3];
  fetch_gap = atoll(arguments[4]) * MS;
  random_state = (uint64_t)(seed * 100003 + self * 1009 + life) * 0x9E3779B97F4A7C15ULL | 1;
  reacts = has_style("react");
}

static void submit(const struct lane* lane) {
  uint8_t data[256];
  const bool same = has_style("same");
  for (int i = 0; i < lane->bytes; ++i) data[i] = same ? 0x55 : (uint8_t)below(256);
  const Number n = api_submit(lane->stream, data, lane->bytes);
  if (n < 0) return;
  say("submit %lld %s %lld ", api_now(), api_stream_name(lane->stream), n);
  say_bytes(data, lane->bytes);
}

static bool replay(Number first, Number end) {
  const bool began = api_replay(first, end);
  say("replay %lld %lld %lld %lld %d\n", api_now(), first, end, next_position, began);
  return began;
}

// Streams with an @ in their names are Kestrel's own.
static void replay_streams(Number first, Number end) {
  int streams[8], count = 0;
  for (Number left = 1 + below(8); left > 0; --left) {
    streams[count] = (int)below(api_stream_count());
    count += strchr(api_stream_name(streams[count]), '@') == NULL;
  }
  const bool began = api_replay_streams(first, end, streams, count);
  say("chosen %lld %lld %lld %lld %d", api_now(), first, end, next_position, began);
  for (int i = 0; i < count; ++i) say(" %s", api_stream_name(streams[i]));
  say("\n");
}

static void fetch_latest(void) {
  const bool began = api_fetch_latest();
  say("latest %lld 0 0 %lld %d\n", api_now(), next_position, began);
}

static void fetch(void) {
  const Number edge = edges[below(edge_count)], first = before(next_position, 3000), choice = below(16);
  if (has_style("recipe")) {
    if (!replay(checkpoint, next_position)) return;
    next_checkpoint = next_position;
    provisional = false;
  } else if (choice < 4) {
    fetch_latest();
  } else if (choice < 6) {
    replay(before(next_position, 100), next_position);
  } else if (choice < 9) {
    replay(before(edge, 60), edge + below(200));
  } else if (choice < 11) {
    replay(first, first + below(80));
  } else if (choice < 13) {
    replay_streams(first, next_position);
  } else if (choice < 15) {
    replay_streams(below(4) ? before(edge, 600) : 0, edge + below(2000));
  } else {
    replay(before(next_position, 30), below(2) ? INT64_MAX : next_position + below(30));
  }
}

static Number next_wake(void) {
  Number at = fetch_at < leave_at ? fetch_at : leave_at;
  for (int i = 0; i < lane_count; ++i) at = lanes[i].due < at ? lanes[i].due : at;
  return at;
}

static void schedule(Number now) {
  scheduled = true;
  for (struct lane* lane = lanes; lane < lanes + lane_count; ++lane) {
    const Number phase = (lane->stream * 2654435761LL + seed * 7919) * 1000 % lane->period;
    lane->nominal = lane->offset >= 0 ? lane->offset : phase;
    if (lane->nominal < now) lane->nominal += ((now - lane->nominal) / lane->period + 1) * lane->period;
    lane->due = lane->nominal + below(lane->jitter);
  }
  if (fetch_gap > 0) fetch_at = now + below(fetch_gap);
  if (has_style("leave")) leave_at = now + below(700 * MS);
}

static Number next_gap(const struct lane* lane) {
  if (has_style("wild"))
    return below(4) ? lane->period + below(lane->period / 3) : below(8 * lane->period) + 1;
  return lane->min_gap < 0 ? lane->period : lane->min_gap + below(2 * (lane->period - lane->min_gap));
}

static void got_timer(Number asked) {
  const Number now = api_now();
  if (now < asked) say("early %lld %lld\n", now, asked);
  if (!scheduled) schedule(now);
  for (struct lane* lane = lanes; lane < lanes + lane_count; ++lane) {
    if (lane->due > now) continue;
    for (int i = 0; i < lane->burst; ++i) submit(lane);
    while (lane->nominal <= now) lane->nominal += next_gap(lane);
    lane->due = lane->nominal + below(lane->jitter);
  }
  if (fetch_at <= now) {
    fetch_at = now + below(2 * fetch_gap) + 1;
    fetch();
  }
  if (leave_at <= now) {
    leave_at = now + below(300 * MS) + 1;
    api_leave();
  }
}

// Calls the node from within one callback in so many.
static void react(int odds) {
  if (!reacts || below(odds) != 0) return;
  if (lane_count > 0 && below(2)) {
    submit(&lanes[below(lane_count)]);
  } else if (fetch_gap > 0) {
    fetch();
  }
}

static void joined(Number missed, Number position) {
  member = true;
  if (edge_count + 2 <= MAX_EDGES) {
    edges[edge_count++] = missed;
    edges[edge_count++] = position;
  }
  if (fetch_gap == 0 || has_style("timed") || has_style("sleeper") || has_style("recipe") || !below(3))
    return;
  if (missed != 0 && (position - missed < 600 || position >> ERA_BITS != missed >> ERA_BITS)) {
    replay(before(missed, 40), position);
  } else {
    fetch_latest();
  }
}

// A view has no stream.
struct entry {
  Number position;
  int stream;
  bool late;
  uint64_t members;
  const uint8_t* data;
  int size;
};

static void say_entry(const char* word, Number now, Number clock_error, const struct entry* entry) {
  const char* name = entry->stream < 0 ? "-" : api_stream_name(entry->stream);
  say("%s %lld %lld %s %d %lld ", word, now, entry->position, name, entry->late, clock_error);
  if (entry->stream < 0) {
    say("%llu\n", (unsigned long long)entry->members);
  } else {
    say_bytes(entry->data, entry->size);
  }
}

static void got_delivery(Number now, Number clock_error, const struct entry* entry) {
  const Number missed = next_position;
  say_entry("deliver", now, clock_error, entry);
  next_position = entry->position + 1;
  if (member) {
    react(300);
  } else {
    joined(missed, entry->position);
  }
}

static void got_fetched(Number now, const struct entry* entry) {
  say_entry("fetched", now, -1, entry);
  react(200);
}

static void got_word(const char* word, Number now) {
  say("%s %lld\n", word, now);
  react(2);
}

static void got_excluded(Number now) {
  member = false;
  got_word("excluded", now);
}

static void got_accept(Number now, int stream, Number n, Number position, bool late) {
  say("accept %lld %s %lld %lld %d\n", now, api_stream_name(stream), n, position, late);
  react(50);
}

static void got_refuse(Number now, int stream, Number n) {
  say("refuse %lld %s %lld\n", now, api_stream_name(stream), n);
  react(10);
}

static void got_unknown(Number now, int stream, Number n) {
  say("unknown %lld %s %lld\n", now, api_stream_name(stream), n);
  react(3);
}

static void got_provisional(Number now, Number position) {
  provisional = true;
  say("provisional %lld %lld\n", now, position);
  react(3);
}

static void got_fetch_done(Number now) {
  if (next_checkpoint >= 0 && !provisional) checkpoint = next_checkpoint;
  got_word("done", now);
}

static void got_bus_health(Number now, int bus, bool working) {
  say("health %lld %d %d\n", now, bus, working);
}

static void got_command(Number now, int stream, Number position, bool written, bool dropped) {
  const char* fate = written ? "written" : dropped ? "dropped" : "uncertain";
  say("command %lld %s %lld %s\n", now, api_stream_name(stream), position, fate);
  react(20);
}

static void got_gap(Number now, int stream, Number count) {
  say("gap %lld %s %lld\n", now, api_stream_name(stream), count);
  react(2);
}

#endif
