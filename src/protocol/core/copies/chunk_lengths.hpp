// How long a holder makes its chunks.
//
// A disk that restarts or is cut off loses about one chunk, and each chunk costs about one frame more
// than its entries. So the best length goes with the square root of what passes from one such *mishap* to the
// next. It is chosen for the steadiest disk that lacks the chunk, since one new copy is what saves an entry.
// Without a group, last copies go in short ones, since that under way is lost for good with its holder.
#pragma once

#include "protocol/core/copies/chunk.hpp"
#include "protocol/core/log/holdings.hpp"

namespace kestrel::protocol::core {

class ChunkLengths {
 public:
  explicit ChunkLengths(const Context& context) : context_(context) {}

  // `erred`: since the last. That is a mishap to a disk that has lately missed chunks, which may not tell of
  // each.
  void on_frame(bool erred) {
    ++frames_;
    for (Calm& calm : calms_) {
      if (erred && has_lately_missed(calm)) end(calm);
    }
  }
  void on_blank(Seat seat) { calms_[seat] = {frames_}; }
  // It is no part of a series of swaps, which would soon take a holder with its chunk under way.
  void on_old(Seat seat) { calms_[seat] = {frames_, 4 * kFirstFrames}; }
  void on_miss(Seat seat) {
    end(calms_[seat]);
    calms_[seat].missed_at = context_.now;
  }
  // The last server's have stopped.
  void on_takeover() {
    for (Calm& calm : calms_) end(calm);
  }

  [[nodiscard]] std::size_t bits_for(const Need& need, bool grouped) const {
    std::uint32_t frames = kLeastFrames;
    for_each_node(need.lackers, [&](Seat seat) { frames = std::max(frames, frames_heard(calms_[seat])); });
    const std::size_t calm = std::min(frames, kMostFrames) * chunk_frame_bits(context_.plan);
    std::size_t bits = kOverheadBits;
    while (bits * bits < kOverheadBits * calm) bits += bits / 8;
    return is_last(need, grouped) ? std::min(bits, kLastCopyFrames * chunk_frame_bits(context_.plan)) : bits;
  }
  // A chunk goes on past those until it nearly fills a frame, but begins no entry from here on.
  [[nodiscard]] std::size_t most_bits(const Need& need, bool grouped) const {
    return is_last(need, grouped) ? (kLastCopyFrames + 2) * chunk_frame_bits(context_.plan) : SIZE_MAX;
  }

 private:
  static constexpr std::size_t kOverheadBits = 88;
  static constexpr std::uint32_t kLeastFrames = 8;
  static constexpr std::uint32_t kFirstFrames = 32;  // until a disk has shown how steady it is
  static constexpr std::uint32_t kMishapFrames = 6;
  static constexpr std::uint32_t kMostFrames = 4096;
  static constexpr std::size_t kLastCopyFrames = 11;  // a chunk then ends within 2,000 bit times

  // These count frames.
  struct Calm {
    std::uint32_t from = 0;
    std::uint32_t before = 0;  // the length of the last
    Nanos missed_at = kLongAgo;
  };

  [[nodiscard]] bool is_last(const Need& need, bool grouped) const {
    return !grouped && !need.closed && std::popcount(need.without) == context_.plan.seats() - 1;
  }
  [[nodiscard]] bool has_lately_missed(const Calm& calm) const {
    return context_.now < calm.missed_at + context_.policy.rejoin / 2;
  }
  // In a row. A disk that keeps missing chunks is away for up to half of the time from one mishap to the
  // next.
  [[nodiscard]] std::uint32_t frames_heard(const Calm& calm) const {
    const std::uint32_t frames = std::max(frames_ - calm.from, calm.before);
    return has_lately_missed(calm) && calm.before != 0 ? frames / 2 : std::max(frames, kFirstFrames);
  }
  // One mishap may show in several ways.
  void end(Calm& calm) const {
    if (frames_ - calm.from >= kMishapFrames) calm.before = frames_ - std::exchange(calm.from, frames_);
  }

  const Context& context_;
  std::array<Calm, kMaxComputers> calms_{};
  std::uint32_t frames_ = 0;
};

}  // namespace kestrel::protocol::core
