#include "protocol/core/order/read_backs.hpp"

namespace kestrel::protocol::core {

// One that is still a member after so long has had its log carried on.
[[gnu::noinline]] void ReadBacks::forget_vetoers(Nanos at) {
  if (!dispute_.is_on()) vetoers_ &= at < vetoed_at_ + context_.timing.hush ? machine_.roster().view() : 0;
}

void ReadBacks::check(Length length) {
  for (Length next = std::max(last_checked_, chain_.cleared()) + 1; next < length; ++next)
    checked_[next % Chain::kRoom] = false;
  checked_[length % Chain::kRoom] = true;
  last_checked_ = std::max(last_checked_, length);
}

[[gnu::noinline]] void ReadBacks::on_veto(NodeId sender, Length agreed, Nanos at) {
  vetoers_ |= only(sender);
  vetoed_at_ = at;
  for (Length length = chain_.cleared() + 1; length <= agreed; ++length) {
    if (chain_.sender_at(length) == sender) check(length);
  }
  if (!context_.plan.lacks(Ability::take_back)) return;
  // It may have missed what was read back before: see Veto::repeat.
  for (Length length = std::max(agreed, chain_.cleared()) + 1; length <= last_checked_; ++length) {
    if (chain_.sender_at(length) == sender) checked_[length % Chain::kRoom] = false;
  }
}

// It is part of a message that is yet to end, and then to pass a check.
bool ReadBacks::awaits_check(Length length) const {
  const StreamId stream = chain_.stream_at(length);
  int parts = 0;
  for (; length <= chain_.length(); ++length) parts += chain_.stream_at(length) == stream ? 1 : 0;
  return context_.plan.streams[stream].check_size != 0 && parts <= machine_.next(stream).part;
}

bool ReadBacks::is_unchecked(Length length, Length unheard) const {
  return dispute_.is_open(length) && (length <= unheard || contains(vetoers_, chain_.sender_at(length))) &&
         (length > last_checked_ || !checked_[length % Chain::kRoom]) && !awaits_check(length);
}

[[gnu::noinline]] Length ReadBacks::next_unchecked(Length after, Length unheard) const {
  if (vetoers_ == 0 && unheard <= chain_.cleared()) return 0;
  for (Length length = std::max(after, chain_.cleared()) + 1; length <= chain_.length(); ++length) {
    if (is_unchecked(length, unheard)) return length;
  }
  return 0;
}

[[gnu::noinline]] Length ReadBacks::before(Length length) const {
  const StreamId stream = chain_.stream_at(length);
  while (chain_.has(--length)) {
    if (chain_.stream_at(length) == stream) return length;
  }
  return 0;
}

[[gnu::noinline]] std::uint32_t ReadBacks::print_of(Length last, unsigned earlier) const {
  return hash_of_run(chain_.stream_at(last), chain_.count_at(last), earlier, [&](unsigned back) {
    if (back != 0 && last != 0) last = before(last);
    return last != 0 ? chain_.contents_at(last) : 0;
  });
}

[[gnu::noinline]] Length ReadBacks::end_of(StreamId stream, unsigned earlier, std::uint32_t print) const {
  for (Length length = chain_.length(); length > chain_.cleared(); --length) {
    if (chain_.stream_at(length) == stream && print_of(length, earlier) == print) return length;
  }
  return 0;
}

[[gnu::noinline]] void ReadBacks::on_read_back(const can::Frame& frame, Nanos at) {
  const msg::ReadBack told = kReadBack.value(frame);
  Length length = end_of(told.stream, told.earlier, told.print);
  for (unsigned back = 0; back <= told.earlier && length > chain_.cleared(); ++back) {
    if (is_unchecked(length, burst_at_)) {
      heard_from_ = may_pass_denial(at) ? std::min(heard_from_, length) : length;
      heard_at_ = at;
    }
    check(length);
    length = before(length);
  }
}

// With stock adapters a denial waits behind whatever its adapter holds, until the bus has been idle.
[[gnu::noinline]] bool ReadBacks::may_pass_denial(Nanos at) const {
  const Plan& plan = context_.plan;
  return at < heard_at_ + time_to_load(plan) + can::unstuffed_bits(0) * plan.timing.bit ||
         (plan.lacks(Ability::take_back) && transmitter_.line().busy_from() <= heard_at_);
}

// Those have been let pass, but nothing of their message is delivered yet.
unsigned ReadBacks::given_parts_before(Length length) const {
  unsigned parts = 0;
  for (Length part = before(length); part != 0 && part <= chain_.cleared(); part = before(length = part)) {
    const bool ends_message = !chain_.has(part - 1) || chain_.position(part) != chain_.position(part - 1);
    if (ends_message || chain_.count_at(length) != (chain_.count_at(part) + 1) % kCounts) break;
    if (++parts == (1U << kReadBackBits) / 2) break;
  }
  return parts;
}

[[gnu::noinline]] void ReadBacks::read_back(Length until) {
  StreamId taken = kNoStream;
  Length first = 0;
  for (int which = 0; which < kAtOnce; ++which) {
    const Tag tag = tag_of(which);
    do first = next_unchecked(first, burst_at_);
    while (first != 0 && chain_.stream_at(first) == taken);
    if (first == 0 || first > until) {
      transmitter_.cancel(tag);
      until = 0;
      continue;
    }
    taken = chain_.stream_at(first);
    Length last = first;
    unsigned earlier = given_parts_before(first);
    for (Length length = first + 1; length <= until && earlier + 1 < 1U << kReadBackBits; ++length) {
      if (chain_.stream_at(length) != taken || !is_unchecked(length, burst_at_)) continue;
      if (chain_.count_at(length) != (chain_.count_at(last) + 1) % kCounts) break;
      last = length;
      ++earlier;
    }
    transmitter_.want(tag, kReadBack.frame(context_.plan.id(Kind::life, context_.self * kLifeIds),
                                           {print_of(last, earlier), taken, chain_.count_at(last), earlier}));
  }
}

}  // namespace kestrel::protocol::core
