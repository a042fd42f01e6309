// Every pair of flips that changes an identifier, on every control frame of a faulty run.
#include <gmock/gmock.h>

#include "deploy/core_layout.hpp"
#include "protocol/core/codec/data_frames.hpp"
#include "rehearsal.hpp"
#include "wire/notation.hpp"

namespace kestrel::campaign {
namespace {

using protocol::core::Kind;
using protocol::core::Plan;

bool makes_a_message(const Plan& plan, const std::vector<wire::Escape>& escapes) {
  return std::ranges::any_of(escapes, [&](const wire::Escape& escape) {
    const protocol::core::IdUse use = plan.ids[escape.accepted.base_id()];
    if (use.kind != Kind::data || !is_ours(use, escape.accepted)) return false;
    const auto message = read_message(plan, use, escape.accepted);
    return message && plan.channel_of(message->cell).size == escape.accepted.dlc;
  });
}

// Its messages have every size, so that a frame which ends early may fit.
TEST(ControlEscape, NoneBecomesAMessageUnlessAPassiveSenderWouldWithholdIt) {
  sim::Job job = job_of("kestrel-9", "campaign/every_frame.toml");
  job.scenario.duration = std::chrono::milliseconds(1500);
  for (int index = 0; vehicle::Stream & stream : job.vehicle.streams) {
    if (stream.class_index > 0) stream.bytes = index++ % 9;
  }
  const deploy::CoreLayout layout(job.vehicle);
  const Plan& plan = layout.plan();
  int withheld = 0;
  // About one accept in 2,000 is withheld, so those of further seeds are tried until there has been one.
  for (int run = 0; run < 20 && withheld == 0; ++run, ++job.scenario.seed) {
    for (const record::Attempt& attempt : distinct_frames(job)) {
      const can::Frame& frame = attempt.frame;
      const Kind kind = plan.ids[frame.base_id()].kind;
      if (kind == Kind::data || kind == Kind::answer || (run > 0 && kind != Kind::accept)) continue;
      EXPECT_FALSE(makes_a_message(plan, wire::escapes(frame))) << wire::format_frame(frame);
      if (!makes_a_message(plan, wire::passive_escapes(frame, can::bit_after_arbitration(false)))) continue;
      EXPECT_TRUE(passes_for_a_message(plan, frame, true)) << wire::format_frame(frame);
      ++withheld;
    }
  }
  EXPECT_GT(withheld, 0);
}

}  // namespace
}  // namespace kestrel::campaign
