// A user's program may choose another rounding mode. What Kestrel works out in its process must not follow.
#pragma once

#include <cfenv>

namespace kestrel::vehicle {

// Rounds that way for as long as it lives.
class Rounding {
 public:
  explicit Rounding(int mode) : mode_(mode) {
    if (mode_ != earlier_) std::fesetround(mode_);
  }
  Rounding(const Rounding&) = delete;
  Rounding& operator=(const Rounding&) = delete;
  ~Rounding() {
    if (mode_ != earlier_) std::fesetround(earlier_);
  }

 private:
  int mode_;
  int earlier_ = std::fegetround();
};

}  // namespace kestrel::vehicle
