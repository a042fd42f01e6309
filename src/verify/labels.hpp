// Names the known issue behind a breach, where the history shows its mechanism. That excuses nothing.
// docs/known-issues.toml has the evidence that each label needs, and journal/labels.md says why so few do.
#pragma once

#include <deque>

#include "verify/check_context.hpp"

namespace kestrel::verify {

class Labels {
 public:
  explicit Labels(CheckContext& context) : context_(context) {}

  void on_delivery(const record::Delivery& delivery);
  // Labels the breaches that have been found since the last call.
  void sweep();

  KESTREL_SAVED_EXCEPT((context_), absences_, next_position_);

 private:
  // A stretch in which messages were delivered, and fewer than f+1 disks could be written.
  struct Absence {
    Nanos from{};
    Nanos until = kNever;
    std::int64_t bits = 0;  // of those messages
    NodeSet heard = 0;      // computers that delivered any of them
    NodeSet stuck = 0;      // computers whose disks were still bad when the last accept was due

    KESTREL_SAVED(from, until, bits, heard, stuck);
  };

  void follow_absence(const record::Delivery& delivery, record::Position first_new);
  [[nodiscard]] std::string_view label_of(const Violation& breach) const;
  [[nodiscard]] std::string_view of_late_accept(Nanos due) const;
  [[nodiscard]] bool needed_a_returning_computer(Nanos due) const;
  [[nodiscard]] bool does_not_fit() const;

  Link<CheckContext> context_;
  std::deque<Absence> absences_;
  record::Position next_position_ = 0;
};

}  // namespace kestrel::verify
