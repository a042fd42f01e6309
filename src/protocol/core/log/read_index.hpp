// When this node's log is known to have all that the group had accepted at some moment.
//
// A node cannot tell by itself that it has fallen behind. But once a majority has vouched for a frame that
// ended after that moment, whatever was confirmed earlier lies before that frame. Raft calls this ReadIndex.
// It costs no frame, since the beats go into the log anyway.
#pragma once

#include "protocol/core/order/chain.hpp"

namespace kestrel::protocol::core {

class ReadIndex {
 public:
  void begin(Nanos now) {
    from_ = now;
    on_log();
  }
  // Another log counts its frames differently.
  void on_log() { length_ = kUnknown; }
  // The log has taken a frame that ended `at` that time. After a pause that may be long ago.
  void on_taken(const Chain& chain, Nanos at) {
    if (at > from_) length_ = std::min(length_, chain.length());
  }
  // Another node may have delivered what a dispute still holds back here.
  [[nodiscard]] bool is_given(const Chain& chain) const { return chain.cleared() >= length_; }

 private:
  static constexpr Length kUnknown = ~Length{0};

  Nanos from_ = kNever;
  Length length_ = kUnknown;
};

}  // namespace kestrel::protocol::core
