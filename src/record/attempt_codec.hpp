// Frame attempts to and from columns. Each chunk starts afresh, so it can be read alone.
#pragma once

#include <vector>

#include "record/columns.hpp"
#include "record/events.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::record {

class AttemptCodec {
 public:
  explicit AttemptCodec(const vehicle::Vehicle& vehicle);

  void put(ColumnWriter& out, Attempt attempt);
  // A hint that it will be put soon.
  void prefetch(const Attempt& attempt) {
    const Attempt& last = last_of(attempt.frame.id);
    __builtin_prefetch(&last);
    __builtin_prefetch(&last.accepted);
  }
  // In place of what `attempts` had.
  void get_all(ColumnReader& in, std::vector<Attempt>& attempts);

 private:
  static constexpr std::size_t kIdSlots = 2048;

  struct OnBus {
    Nanos start{};
    Nanos end{};
    std::uint32_t id = 0;
  };

  // The guess for the next attempt with that identifier. Valid until a call for another.
  Attempt& last_of(std::uint32_t id) {
    std::uint16_t& place = places_[(id ^ id >> 11 ^ id >> 22) % kIdSlots];
    if (place == 0) [[unlikely]]
      place = add_guess();
    return guesses_[place - 1];
  }
  [[gnu::noinline]] std::uint16_t add_guess();
  template <class Io>
  void code(Io& io, Attempt& attempt);
  template <class Io>
  void code_label(Io& io, Attempt& attempt);
  template <class Io>
  void code_kind(Io& io, Attempt& attempt);
  template <class Io>
  void code_times(Io& io, Attempt& attempt, unsigned tag, Nanos last_length);

  Nanos bit_time_;
  std::size_t stream_count_;
  NodeSet all_nodes_;
  // Few identifiers are in use. To clear a guess for each, in every chunk, would empty the cache.
  std::array<std::uint16_t, kIdSlots> places_{};  // in guesses_, plus one
  std::vector<Attempt> guesses_;
  std::array<OnBus, kBusCount> last_on_bus_{};
  std::vector<KindName> kinds_;
  NodeSet last_group_ = 0;
};

}  // namespace kestrel::record
