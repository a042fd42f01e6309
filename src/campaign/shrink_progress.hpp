// Tells how far the shrinking of one failure has come, since that can take minutes.
#pragma once

#include "sim/simulation.hpp"

namespace kestrel::campaign {

class ShrinkProgress {
 public:
  // While there is one, the processes that this one forks tell their progress on its standard error.
  struct Shown {
    Shown();
    Shown(const Shown&) = delete;
    Shown& operator=(const Shown&) = delete;
    ~Shown();
  };

  explicit ShrinkProgress(std::string name) : name_(std::move(name)) {}
  // After each try.
  void count(const sim::Job& job, bool has_failed);

 private:
  std::string name_;
  int tries_ = 0;
  std::string smallest_ = "it has yet to fail again";
  std::chrono::steady_clock::time_point told_ = std::chrono::steady_clock::now();
};

}  // namespace kestrel::campaign
