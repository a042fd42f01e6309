// Clears the engine of jobs that have been over for a week. One that waits, runs or is uncollected is kept.
#pragma once

#include "pool/store.hpp"

namespace kestrel::pool {

class Expiry {
 public:
  explicit Expiry(Store store) : store_(store) {}
  // Throws Unavailable.
  void sweep();

 private:
  Store store_;
  Clock::time_point due_;
  std::map<std::string, Clock::time_point> over_since_;  // by job and queue
};

}  // namespace kestrel::pool
