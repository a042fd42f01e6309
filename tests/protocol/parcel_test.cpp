// Parcels of random bytes, frame by frame.
#include "protocol/core/bus/parcel.hpp"

#include <random>

#include "can/fragility.hpp"
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

class Parcel : public testing::TestWithParam<Kind> {
 protected:
  static constexpr std::size_t kBytes = 1500;

  // Sends one. Its frames move up to `rescue` after so many of them.
  void send(int presses_after) {
    std::vector<std::uint8_t> sent(kBytes);
    std::ranges::generate(sent, [&] { return static_cast<std::uint8_t>(random_()); });
    std::optional<ByteSpan> read;
    sender_.press(false);
    sender_.begin();
    for (int count = 0; sender_.busy(); ++count) {
      station_.context.now += 100us;
      sender_.press(GetParam() == Kind::refill && count >= presses_after);
      sender_.poll();
      const std::optional<can::Frame> frame = station_.take_frame();
      ASSERT_TRUE(frame);
      ASSERT_FALSE(can::fragile(*frame)) << "frame " << count;
      ASSERT_NE(plan().use_of(*frame).kind, Kind::foreign);
      if (is_head(*frame)) {
        reader_.on_head(*frame);
        std::ranges::copy(sent, sender_.room().begin());
        sender_.fill(kBytes);
        continue;
      }
      rekeys_ += frame->size() < 8 ? 1 : 0;
      read = reader_.on_part(*frame);
      sender_.on_part_sent(*frame);
    }
    ASSERT_TRUE(read && std::ranges::equal(*read, sent));
  }

  int rekeys_ = 0;

 private:
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp,cert-msc32-c): the test is to repeat
  Station station_{0, nullptr};
  std::vector<std::byte> memory_ = std::vector<std::byte>(4 * kBytes);
  Arena arena_{memory_};
  ParcelSender sender_{station_.context,
                       station_.transmitter,
                       GetParam() == Kind::snapshot ? Kind::anchor : GetParam(),
                       GetParam(),
                       kBytes,
                       arena_};
  ParcelReader reader_{plan(), GetParam(), kBytes, arena_};
};

TEST_P(Parcel, ComesWholeInFramesThatNoTwoFlipsCanChange) {
  constexpr int kParcels = 1000;
  for (int parcel = 0; parcel < kParcels; ++parcel) ASSERT_NO_FATAL_FAILURE(send(parcel % 150));
  EXPECT_GT(rekeys_, 0) << "every part had a form";
  EXPECT_LT(rekeys_, kParcels / 2);
}

INSTANTIATE_TEST_SUITE_P(Each, Parcel, testing::Values(Kind::snapshot, Kind::reply, Kind::refill));

}  // namespace
}  // namespace kestrel::protocol::core::bench
