// Flips that pass an FD frame's CRC deliver no wrong bytes, whichever byte they change.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rehearsal.hpp"

namespace kestrel::campaign {
namespace {

TEST(FdMisread, NoByteIsDeliveredWrongThoughEveryReceiverMisreadsItAndTheSenderCannotVeto) {
  sim::Job job;
  job.vehicle = vehicle::load_vehicle(std::filesystem::path(KESTREL_SOURCE_DIR) / "vehicles/lander.toml");
  job.scenario.duration = std::chrono::milliseconds(30);
  const int size = job.vehicle.framing.max_bytes;
  const std::vector<record::Attempt> attempts = distinct_frames(job);
  const auto target = std::ranges::find_if(attempts, [&](const record::Attempt& attempt) {
    return attempt.purpose == can::Purpose::data && attempt.view().size() == size;
  });
  ASSERT_NE(target, attempts.end());
  for (int byte = 0; byte < size; ++byte) {
    SCOPED_TRACE(byte);
    const Played played = misread(without_veto(job, *target), *target,
                                  fd_misreading(target->view(), byte).value(), job.vehicle.all_nodes());
    EXPECT_NE(played.misled, 0) << "the CRC caught it";
    EXPECT_THAT(wrong_or_lost(played.verdict), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace kestrel::campaign
