// `unknown` is only for a sender that cannot find out what became of its message.
#pragma once

#include <vector>

#include "verify/check_context.hpp"

namespace kestrel::verify {

class Unknowns {
 public:
  explicit Unknowns(CheckContext& context) : context_(context) {}

  void add(const record::Event& event, Nanos submitted) { open_.push_back({event, submitted}); }
  // Positions have jumped.
  void on_group_restart(Nanos at) { restarts_.push_back(at); }
  // Judges all but those whose senders are still outside.
  void sweep();

 private:
  struct Unknown {
    record::Event event;
    Nanos submitted{};
  };

  // False if it is too early to say.
  bool judge(const Unknown& unknown);
  void report(const Unknown& unknown, const char* although);

  CheckContext& context_;
  std::vector<Unknown> open_;
  std::vector<Nanos> restarts_;
};

}  // namespace kestrel::verify
