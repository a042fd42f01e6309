// A 10 Hz loop that keeps the tank at 20 degrees, and stops heating in any cycle that has no timely reading.
#include <kestrel.h>

#include "streams.h"

int main(void) {
  const struct kestrel_options options = {.streams = kestrel_planned_streams(), .time_driven = true};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();

  const int64_t period = kestrel_get_vehicle()->streams[KESTREL_STREAM_HEATER_STATUS].period_ns;
  for (;;) {
    const int64_t cycle_end = (kestrel_now() / period + 1) * period;
    struct kestrel_signals_heater_status status = {.mode = KESTREL_LABEL_HEATER_STATUS_MODE_SAFE};
    struct kestrel_event event;
    int result;
    while ((result = kestrel_receive(&event, cycle_end)) == KESTREL_OK) {
      if (event.kind != KESTREL_EVENT_MESSAGE || event.stream != KESTREL_STREAM_TANK_TEMPERATURE) continue;
      if (event.late) continue;
      struct kestrel_signals_tank_temperature reading;
      kestrel_unpack_tank_temperature(&reading, event.data);
      status.mode = reading.celsius < 20 ? KESTREL_LABEL_HEATER_STATUS_MODE_HEATING
                                         : KESTREL_LABEL_HEATER_STATUS_MODE_OFF;
    }
    if (result != KESTREL_TIMEOUT) return kestrel_finish();

    uint8_t data[KESTREL_BYTES_HEATER_STATUS];
    kestrel_actuate("power", status.mode == KESTREL_LABEL_HEATER_STATUS_MODE_HEATING);
    kestrel_pack_heater_status(data, &status);
    kestrel_submit(KESTREL_STREAM_HEATER_STATUS, data, sizeof data);
  }
}
