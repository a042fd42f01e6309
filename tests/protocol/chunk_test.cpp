// The chunks of one range, frame by frame.
#include "protocol/core/copies/chunk.hpp"

#include <random>

#include "can/fragility.hpp"
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

// The parameter is the size of every other entry.
class Chunks : public LogBench, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr Range kAll{1, 1200};
  using Frames = std::vector<can::Frame>;

  Chunks() {
    for (Position position = kAll.first; position < kAll.end; ++position) {
      const std::vector<std::uint8_t> body = body_at(position);
      const Entry entry = Entry::message(kSample, body);
      node(0).store->write(position, {&entry, 1});
    }
  }

  static std::vector<std::uint8_t> body_at(Position position) {
    return std::vector(position % 2 == 0 ? 8 : GetParam(), static_cast<std::uint8_t>(position));
  }
  // Each chunk's frames. The mailboxes let some overtake others.
  std::vector<Frames> send(std::size_t bits) {
    std::vector<Frames> sent;
    ChunkSender& sender = node(0).sender;
    for (Range left = kAll; left.first < left.end; left.first = ranges_.back().end) {
      ranges_.push_back(sender.fill(left, 0b110, bits));
      for (Frames& frames = sent.emplace_back(); sender.busy(); sender.on_sent()) {
        node(0).context.now += 100us;
        sender.poll(true);
        const can::Frame frame = node(0).take_frame().value();
        if (plan().use_of(frame).kind != Kind::plea) frames.push_back(frame);
      }
    }
    return sent;
  }
  // Which entries those frames give. Each must be what was sent.
  std::vector<Range> read(const Frames& frames) {
    std::vector<Range> found;
    for (const can::Frame& frame : frames) {
      auto chunk = readers_->on_frame(0, frame, {});
      if (!chunk) continue;
      Entry entry;
      for (Position position = 0; chunk->page.read(position, entry);)
        EXPECT_TRUE(std::ranges::equal(entry.bytes(), body_at(position))) << position;
      EXPECT_TRUE(chunk->head.without == 0b110 && chunk->head.more == (chunk->page.next < kAll.end));
      found.push_back({chunk->page.from, chunk->page.next});
    }
    return found;
  }
  bool gives(const Frames& frames, std::size_t chunk) {
    const std::vector<Range> found = read(frames);
    return !found.empty() && found.back().first == ranges_[chunk].first &&
           found.back().end == ranges_[chunk].end;
  }

  std::vector<Range> ranges_;
  std::vector<std::byte> memory_ = std::vector<std::byte>(1 << 13);
  Arena arena_{memory_};
  std::optional<ChunkReaders> readers_{std::in_place, plan(), arena_};
};

TEST_P(Chunks, OfAnyLengthComeWholeInFramesThatNoTwoFlipsCanChange) {
  for (const std::size_t bits : {1, 600, 1500, 100'000}) {
    ranges_.clear();
    for (std::size_t chunk = 0; const Frames& frames : send(bits)) {
      for (const can::Frame& frame : frames)
        ASSERT_TRUE(!can::fragile(frame) && plan().use_of(frame).kind == Kind::refill);
      const auto is_head = [&](const can::Frame& frame) {
        return readers_->peek(frame, {}).value_or(ChunkHead{}).from == ranges_[chunk].first;
      };
      ASSERT_EQ(std::ranges::count_if(frames, is_head), 1);
      ASSERT_TRUE(gives(frames, chunk++));
    }
  }
}

TEST_P(Chunks, ALostOrDamagedFrameCostsOnlyItsOwnChunk) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c): the test is to repeat
  std::vector<Frames> sent = send(600);
  std::size_t next_lost = 0;
  for (std::size_t chunk = 0; chunk + 3 < sent.size(); chunk += 3) {
    Frames& frames = sent[chunk];
    const auto struck = frames.begin() + static_cast<int>(random() % frames.size());
    if (chunk % 9 == 0) struck->data[random() % 7] ^= 0x11;
    if (chunk % 9 == 3) frames.erase(struck);
    if (chunk % 9 == 6) frames.erase(struck, frames.end());
    ASSERT_TRUE(read(frames).empty());
    // Its first frames may be misplaced, if one overtakes another just after a gap.
    next_lost += gives(sent[chunk + 1], chunk + 1) ? 0 : 1;
    ASSERT_TRUE(gives(sent[chunk + 2], chunk + 2)) << chunk;
  }
  EXPECT_LE(next_lost, sent.size() / 30);
}

TEST_P(Chunks, ComeWholeAlthoughAFrameGoesTwice) {
  for (std::size_t chunk = 0; Frames & frames : send(600)) {
    frames.insert(frames.begin(), can::Frame(frames.front()));
    ASSERT_TRUE(gives(frames, chunk++));
  }
}

// The sender has used that frame's number again.
TEST_P(Chunks, ComeWholeAlthoughAFrameWasTakenBackTooLate) {
  for (std::size_t chunk = 0; Frames & frames : send(600)) {
    if (frames.size() > 1 && readers_->peek(frames[0], {})) {
      can::Frame stale = frames[1];
      stale.data[0] ^= 1;
      frames.insert(frames.begin(), stale);
    }
    ASSERT_TRUE(gives(frames, chunk++));
  }
}

TEST_P(Chunks, ComeWholeToANewReaderAlthoughTheFirstFrameIsOvertaken) {
  for (std::size_t chunk = 0; Frames & frames : send(600)) {
    std::ranges::fill(memory_, std::byte{});
    Arena arena{memory_};
    readers_.emplace(plan(), arena);
    if (frames.size() > 1 && readers_->peek(frames[0], {})) std::swap(frames[0], frames[1]);
    ASSERT_TRUE(gives(frames, chunk++));
  }
}

INSTANTIATE_TEST_SUITE_P(Each, Chunks, testing::Values(0, 8, 37, kMaxMessageBytes));

}  // namespace
}  // namespace kestrel::protocol::core::bench
