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
  Attempt get(ColumnReader& in);

 private:
  static constexpr std::size_t kIdSlots = 2048;

  Attempt& last_of(std::uint32_t id) { return last_by_id_[(id ^ id >> 11 ^ id >> 22) % kIdSlots]; }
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
  std::vector<Attempt> last_by_id_;  // the guess for the next attempt with that identifier
  std::array<Attempt, kBusCount> last_on_bus_{};
  std::vector<KindName> kinds_;
  NodeSet last_group_ = 0;
};

}  // namespace kestrel::record
