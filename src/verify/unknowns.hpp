// `unknown` is only for a sender that cannot find out what became of its message.
#pragma once

#include <map>
#include <vector>

#include "verify/submits.hpp"

namespace kestrel::verify {

class Unknowns {
 public:
  explicit Unknowns(CheckContext& context) : context_(context) {}

  void add(const record::Event& event, const Message& message) {
    open_.push_back({event, message.submitted, message.member_since, message.of_member,
                     contains(context_->situation.health().leaving, event.node)});
  }
  // Positions have jumped, with an excuse. That is a restart of the group, unless a joiner was
  // merely the first to deliver and the gap closes.
  void on_restart(record::Position to, Nanos at) { restarts_[to] = at; }
  void on_gap_closed(record::Position to) { restarts_.erase(to); }
  // Judges all but those whose senders are still outside.
  void sweep();
  // When the oldest of the rest was submitted, or kNever.
  [[nodiscard]] Nanos oldest_open() const {
    return open_.empty() ? kNever : std::ranges::min(open_, {}, &Unknown::submitted).submitted;
  }

  KESTREL_SAVED_EXCEPT((context_), open_, restarts_);

 private:
  struct Unknown {
    record::Event event;
    Nanos submitted{};
    Nanos member_since{};
    bool of_member = false;
    bool of_leaver = false;

    KESTREL_SAVED(event, submitted, member_since, of_member, of_leaver);
  };

  // False if it is too early to say.
  bool judge(const Unknown& unknown);
  [[nodiscard]] bool restarted(Nanos after, Nanos until) const;
  void report(const Unknown& unknown, const char* although);

  Link<CheckContext> context_;
  std::vector<Unknown> open_;
  std::map<record::Position, Nanos> restarts_;
};

}  // namespace kestrel::verify
