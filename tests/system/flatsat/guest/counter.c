// Sends the number of each period.
#include <kestrel.h>

int main(void) {
  if (kestrel_start(NULL) != KESTREL_OK) return kestrel_finish();
  const int64_t period = kestrel_get_vehicle()->streams[0].period_ns;
  for (;;) {
    const int64_t count = kestrel_now() / period + 1;
    struct kestrel_event event;
    int result;
    while ((result = kestrel_receive(&event, count * period)) == KESTREL_OK) continue;
    if (result != KESTREL_TIMEOUT) return kestrel_finish();
    kestrel_submit(0, &count, sizeof count);
  }
}
