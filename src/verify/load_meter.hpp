// How much of each bus each purpose took, from time 0 until submitting stopped.
#pragma once

#include <array>
#include <deque>
#include <span>

#include "record/events.hpp"

namespace kestrel::verify {

// An attempt that failed counts as "errors", whatever it was for.
inline constexpr std::size_t kUseCount = record::kPurposeNames.size() + 1;
constexpr std::size_t use_of(const record::Attempt& attempt) {
  return attempt.error == record::WireError::none && attempt.sent ? static_cast<std::size_t>(attempt.purpose)
                                                                  : kUseCount - 1;
}
constexpr std::string_view use_name(std::size_t use) {
  return use < record::kPurposeNames.size() ? record::kPurposeNames[use] : "errors";
}

template <class Value>
using ByBusAndUse = std::array<std::array<Value, kUseCount>, kBusCount>;
using Load = ByBusAndUse<double>;

class LoadMeter {
 public:
  void add(std::span<const record::Attempt> attempts);
  // `end` must be within two seconds of the last attempt, or after it.
  [[nodiscard]] Load until(Nanos end) const;

  KESTREL_SAVED(busy_, free_from_, recent_);

 private:
  struct Snapshot {
    Nanos at{};
    Nanos busy_until{};  // a frame that began before `at` may end after it
    ByBusAndUse<Nanos> busy{};

    KESTREL_SAVED(at, busy_until, busy);
  };

  ByBusAndUse<Nanos> busy_{};
  std::array<Nanos, kBusCount> free_from_{};
  std::deque<Snapshot> recent_{{}};  // the end of submitting is known only afterwards
};

}  // namespace kestrel::verify
