// Once a period, sends what it senses of plant.c, and actuates by what it has heard (cliffs.py). With any
// argument it waits for events, and actuates at some of those too.
#include <kestrel.h>

static int64_t heard;

static void take(const struct kestrel_event* event) {
  heard += event->kind == KESTREL_EVENT_MESSAGE ? event->data[0] : 1;
}

static void actuate(void) { kestrel_actuate("u", (double)(heard % 17)); }

int main(int count, char** words) {
  (void)words;
  const struct kestrel_options options = {.time_driven = count == 1};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();
  const struct kestrel_stream* streams = kestrel_get_vehicle()->streams;
  int own = 0;
  while (streams[own].sender != kestrel_self() || streams[own].bytes > 8) ++own;
  for (struct kestrel_event event;;) {
    const int64_t next = (kestrel_now() / streams[own].period_ns + 1) * streams[own].period_ns;
    while (!options.time_driven && kestrel_receive(&event, next) == KESTREL_OK) {
      take(&event);
      if (event.kind != KESTREL_EVENT_MESSAGE || event.stream == own) actuate();
    }
    if (kestrel_sleep_until(next) != KESTREL_OK) return kestrel_finish();
    while (kestrel_poll(&event) == KESTREL_OK) take(&event);
    actuate();
    double x = 0;
    kestrel_sense("x0", &x);
    const int64_t reading = (int64_t)x;
    kestrel_submit(own, &reading, streams[own].bytes);
  }
}
