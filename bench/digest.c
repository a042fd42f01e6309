// Folds every event into a digest, which it sends once a period. digest.cpp does the same, so the two give
// the same history only if both languages are told the same things at the same times. With any argument it is
// driven by time alone.
#include <kestrel.h>

static uint64_t digest;

static void fold(uint64_t value) { digest = (digest ^ value) * 0x100000001B3; }

static void take(const struct kestrel_event* event) {
  switch (event->kind) {
    case KESTREL_EVENT_MESSAGE:
      for (size_t i = 0; i < event->size; ++i) fold(event->data[i]);
      fold(event->position + (uint64_t)event->stream + event->late);
      break;
    case KESTREL_EVENT_VIEW:
      fold(event->position + event->members + (uint64_t)event->at_ns);
      break;
    case KESTREL_EVENT_ACCEPTED:
      fold(event->position + (uint64_t)event->number);
      break;
    case KESTREL_EVENT_REFUSED:
      fold(event->reason + (uint64_t)event->number);
      break;
    default:
      break;
  }
}

int main(int count, char** words) {
  (void)words;
  const struct kestrel_options options = {.time_driven = count > 1};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();
  const struct kestrel_stream* streams = kestrel_get_vehicle()->streams;
  int own = 0;
  while (streams[own].sender != kestrel_self() || streams[own].bytes > sizeof digest) ++own;
  for (;;) {
    const int64_t next = (kestrel_now() / streams[own].period_ns + 1) * streams[own].period_ns;
    struct kestrel_event event;
    if (options.time_driven && kestrel_sleep_until(next) != KESTREL_OK) return kestrel_finish();
    int result;
    while ((result = options.time_driven ? kestrel_poll(&event) : kestrel_receive(&event, next)) ==
           KESTREL_OK)
      take(&event);
    if (result != KESTREL_TIMEOUT) return kestrel_finish();
    kestrel_submit(own, &digest, streams[own].bytes);
  }
}
