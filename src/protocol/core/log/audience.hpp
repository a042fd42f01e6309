// Whether anybody is left to deliver the views that this computer confirms without being a member.
//
// A majority of voters need have no member among them, as after a carry. A view of such a round is *unseen*,
// and reaches no disk, until a node that has been a member since before it is heard. Once all of those are
// out of the view, nobody can show that it was delivered, and the era ends before it.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class Audience {
 public:
  // A view is given. `kept`: its members that were in the last one. `attended`: a member has vouched for it,
  // or it admits one.
  void on_view(Position position, NodeSet kept, bool attended, Nanos heard_by) {
    witnesses_ &= kept;
    if (doubts() || attended) return;
    unseen_from_ = position;
    witnesses_ = kept;
    heard_by_ = heard_by;
  }
  // That node has sent what only a member sends.
  void on_sign_of(NodeId node, Nanos at) {
    if (contains(witnesses_, node) && at >= heard_by_) *this = {};
  }
  // That node has lost its log, although the view may still have it.
  void on_plea(NodeId node) { witnesses_ &= ~only(node); }
  // Every entry below `end` has been on some disk.
  void on_stored(Position end) {
    if (end > unseen_from_) *this = {};
  }

  [[nodiscard]] Position unseen_from() const { return unseen_from_; }
  [[nodiscard]] bool doubts() const { return unseen_from_ != kNoPosition; }
  // `members`: as the log has them.
  [[nodiscard]] bool is_gone(NodeSet members) const { return doubts() && (witnesses_ & members) == 0; }

 private:
  Position unseen_from_ = kNoPosition;
  NodeSet witnesses_ = 0;
  Nanos heard_by_{};  // an earlier frame may have been loaded before that view
};

}  // namespace kestrel::protocol::core
