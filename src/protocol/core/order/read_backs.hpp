// Which of a log's frames their senders have yet to check. A veto that cannot be checked is no consent.
//
// A veto tells of all its sender's frames at once, so it shows nothing to a reader that has missed some of
// them, nor about any that came after it. Those frames are *unchecked*, and no assent counts for them. So a
// computer *reads them back*, a run of one stream's at a time. Their sender, which keeps what it has offered
// whatever becomes of its log, *denies* a run that is not what it said. That is a veto too.
//
// A burst can hide a veto from most computers, while its sender sees it pass. So a computer that has had one
// after an objection reads back every open frame from before it.
#pragma once

#include <bitset>

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/order/dispute.hpp"

namespace kestrel::protocol::core {

// Of a run of frames that ends with that count. `contents_of` gives each one's, the last first.
template <class Contents>
constexpr std::uint32_t hash_of_run(StreamId stream, unsigned count, unsigned earlier, Contents contents_of) {
  std::uint64_t print = hash(stream, count);
  for (unsigned back = 0; back <= earlier; ++back) print = mix(print, contents_of(back));
  return static_cast<std::uint32_t>(print);
}

class ReadBacks {
 public:
  ReadBacks(const Context& context, const Machine& machine, const Chain& chain, const Dispute& dispute,
            Transmitter& transmitter)
      : context_(context), machine_(machine), chain_(chain), dispute_(dispute), transmitter_(transmitter) {}

  void on_log_lost() {
    vetoers_ = 0;
    last_checked_ = burst_at_ = 0;
    for (int which = 0; which < kAtOnce; ++which) transmitter_.cancel(tag_of(which));
  }
  void on_confirmed(Nanos at) {
    if (vetoers_ != 0) forget_vetoers(at);
  }
  // At a computer.
  void on_burst() { burst_at_ = chain_.length(); }
  // That veto agrees with its sender's frames in so much of the log.
  void on_veto(NodeId sender, Length agreed, Nanos at);
  void on_read_back(const can::Frame& frame, Nanos at);
  // Some frames that are not yet given end that run.
  [[nodiscard]] bool has_run(StreamId stream, unsigned earlier, std::uint32_t print) const {
    return end_of(stream, earlier, print) != 0;
  }
  // Of the run that ends there.
  [[nodiscard]] std::uint32_t print_of(Length last, unsigned earlier) const;
  // A computer does so for so much of its log, or for none.
  void read_back(Length until);

  // So much of the log has no unchecked frame.
  [[nodiscard]] Length checked() const { return vetoers_ == 0 ? ~Length{0} : next_unchecked(0, 0) - 1; }
  // Nor one that this computer would read back after a burst. Others may assent without that.
  [[nodiscard]] Length all_read() const { return next_unchecked(0, burst_at_) - 1; }
  // The last read-back that had a frame that was unchecked.
  [[nodiscard]] Nanos heard_at() const { return heard_at_; }
  // The first such frame in it, or in those just before.
  [[nodiscard]] Length heard_from() const { return heard_from_; }
  // So much of the log can have an assent that ends then. It may have passed a denial of the rest.
  [[nodiscard]] Length assentable(Nanos at) const {
    return std::min(checked(), may_pass_denial(at) ? heard_from_ - 1 : ~Length{0});
  }

 private:
  static constexpr int kAtOnce = 2;  // so that the next follows without a gap

  static constexpr Tag tag_of(int which) { return {Kind::life, kReadBack.size + 2 * which}; }

  void forget_vetoers(Nanos at);
  [[nodiscard]] bool may_pass_denial(Nanos at) const;
  void check(Length length);
  [[nodiscard]] bool awaits_check(Length length) const;
  // `unheard`: any sender may have vetoed so much of the log.
  [[nodiscard]] bool is_unchecked(Length length, Length unheard) const;
  // Or else 0.
  [[nodiscard]] Length next_unchecked(Length after, Length unheard) const;
  // Likewise, the frame of that one's stream that came before it.
  [[nodiscard]] Length before(Length length) const;
  // Of the long message that the frame there goes on with.
  [[nodiscard]] unsigned given_parts_before(Length length) const;
  [[nodiscard]] Length end_of(StreamId stream, unsigned earlier, std::uint32_t print) const;

  const Context& context_;
  const Machine& machine_;
  const Chain& chain_;
  const Dispute& dispute_;
  Transmitter& transmitter_;
  NodeSet vetoers_ = 0;  // lately
  Nanos vetoed_at_ = kLongAgo;
  Nanos heard_at_ = kLongAgo;
  Length heard_from_ = 0;
  Length burst_at_ = 0;
  Length last_checked_ = 0;
  std::bitset<Chain::kRoom> checked_;  // by length, up to that
};

}  // namespace kestrel::protocol::core
