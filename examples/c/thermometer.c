// Reads the tank's temperature and sends it, once in each of its stream's periods.
#include <kestrel.h>

#include "streams.h"

int main(void) {
  const struct kestrel_options options = {.streams = kestrel_planned_streams(), .time_driven = true};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();
  kestrel_listen(KESTREL_ALL_STREAMS, false);

  const int64_t period = kestrel_get_vehicle()->streams[KESTREL_STREAM_TANK_TEMPERATURE].period_ns;
  bool member = false;
  while (kestrel_sleep_until((kestrel_now() / period + 1) * period) == KESTREL_OK) {
    for (struct kestrel_event event; kestrel_poll(&event) == KESTREL_OK;) {
      if (event.kind == KESTREL_EVENT_VIEW) member = true;
      if (event.kind == KESTREL_EVENT_EXCLUDED) member = false;
    }
    struct kestrel_signals_tank_temperature reading;
    uint8_t data[KESTREL_BYTES_TANK_TEMPERATURE];
    kestrel_sense("celsius", &reading.celsius);
    const bool fits = kestrel_pack_tank_temperature(data, &reading) == NULL;
    if (member && fits) kestrel_submit(KESTREL_STREAM_TANK_TEMPERATURE, data, sizeof data);
  }
  return kestrel_finish();
}
