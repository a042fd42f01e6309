// The kinds of channel on which the gates' searches are repeated.
#pragma once

#include <gtest/gtest.h>

#include "wire/gates.hpp"

namespace kestrel::wire {

struct Variant {
  const char* name = "";
  MusterRule muster{};

  [[nodiscard]] bool plain() const { return muster.slots == 0; }
  [[nodiscard]] int muster_bits() const { return muster.slots > 0 ? muster.cost_bits() : 0; }
  friend std::ostream& operator<<(std::ostream& out, const Variant& variant) { return out << variant.name; }
};

inline constexpr MusterRule kSomeMusters{.slots = 8, .first_id = 0x100, .last_id = 0x1FF};
inline constexpr std::array kVariants{Variant{"classic"}, Variant{"muster", kSomeMusters}};

using VariantTest = testing::TestWithParam<Variant>;
// Of the test that is running.
inline const Variant& variant() { return VariantTest::GetParam(); }

#define KESTREL_ON_EACH_VARIANT(suite) \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::ValuesIn(kVariants), testing::PrintToStringParamName())

}  // namespace kestrel::wire
