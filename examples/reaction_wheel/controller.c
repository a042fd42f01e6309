// Turns the satellite to its target. Two computers run this, and the first that is in the view drives the
// wheel.
#include <kestrel.h>
#include <math.h>

#include "streams.h"

static const double kTarget = 0.1;        // rad
static const double kMostTorque = 0.1;    // N m
static const double kStiffness = 3;       // N m for each rad
static const double kDamping = 2.5;       // N m for each rad/s
static const double kFastestWheel = 600;  // rad/s

int main(void) {
  const struct kestrel_options options = {.streams = kestrel_planned_streams()};
  if (kestrel_start(&options) != KESTREL_OK) return kestrel_finish();

  const int first = kestrel_get_vehicle()->streams[KESTREL_STREAM_OBC_A_TORQUE].sender;
  const bool is_first = kestrel_self() == first;
  bool drives = false;
  struct kestrel_event event;
  while (kestrel_receive(&event, KESTREL_FOREVER) == KESTREL_OK) {
    if (event.kind == KESTREL_EVENT_VIEW) drives = is_first || (event.members >> first & 1) == 0;
    if (event.kind != KESTREL_EVENT_MESSAGE) continue;

    if (event.stream == KESTREL_STREAM_WHEEL_STATUS) {
      struct kestrel_signals_wheel_status wheel;
      kestrel_unpack_wheel_status(&wheel, event.data);
      kestrel_check(fabs(wheel.speed) < kFastestWheel, "the wheel is saturated");
    } else if (event.stream == KESTREL_STREAM_TRACKER_ATTITUDE && drives && !event.late) {
      struct kestrel_signals_tracker_attitude attitude;
      kestrel_unpack_tracker_attitude(&attitude, event.data);
      const double wanted = kStiffness * (kTarget - attitude.angle) - kDamping * attitude.rate;

      const struct kestrel_signals_obc_a_torque command = {.torque =
                                                               fmax(-kMostTorque, fmin(wanted, kMostTorque))};
      uint8_t data[KESTREL_BYTES_OBC_A_TORQUE];
      kestrel_pack_obc_a_torque(data, &command);
      kestrel_submit(is_first ? KESTREL_STREAM_OBC_A_TORQUE : KESTREL_STREAM_OBC_B_TORQUE, data, sizeof data);
    }
  }
  return kestrel_finish();
}
