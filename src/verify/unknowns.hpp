// `unknown` is only for a sender that cannot find out what became of its message.
#pragma once

#include <deque>

#include "verify/context.hpp"

namespace kestrel::verify {

class Unknowns {
 public:
  explicit Unknowns(Context& context) : context_(context) {}

  void add(const record::Event& event, Nanos submitted) { open_.push_back({event, submitted}); }
  // Judges those that came too long ago to be part of a shutdown.
  void sweep();
  void on_shutdown(Nanos at);

 private:
  struct Unknown {
    record::Event event;
    Nanos submitted{};
  };

  void judge(const Unknown& unknown, bool at_shutdown);
  [[nodiscard]] bool cannot_find_out(const Unknown& unknown, bool at_shutdown) const;

  Context& context_;
  std::deque<Unknown> open_;
};

}  // namespace kestrel::verify
