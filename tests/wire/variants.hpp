// The kinds of channel on which the gates' searches are repeated.
#pragma once

#include <gtest/gtest.h>

#include "can/any_bits.hpp"
#include "wire/gates.hpp"

namespace kestrel::wire {

struct Variant {
  const char* name = "";
  MusterRule muster{};
  int data_ratio = 0;

  [[nodiscard]] bool plain() const { return muster.slots == 0 && data_ratio == 0; }
  [[nodiscard]] int muster_bits() const { return muster.slots > 0 ? muster.cost_bits() : 0; }
  [[nodiscard]] int ticks() const { return std::max(data_ratio, 1); }
  // On an FD bus, an FD frame with so many times as much data.
  [[nodiscard]] can::AnyFrame frame(const can::Frame& classic, int times = 1) const {
    can::AnyFrame any(classic);
    if (data_ratio == 0 || classic.remote) return any;
    any.flags = can::kFdf | can::kBrs;
    any.dlc = can::fd_length_code(times * classic.size());
    for (int i = classic.size(); i < times * classic.size(); ++i)
      any.data[i] = any.data[i - classic.size()] * 5;
    return any;
  }
  friend std::ostream& operator<<(std::ostream& out, const Variant& variant) { return out << variant.name; }
};

inline constexpr MusterRule kSomeMusters{.slots = 8, .first_id = 0x100, .last_id = 0x1FF};
inline constexpr std::array kVariants{
    Variant{"classic"},    Variant{"muster", kSomeMusters},        Variant{"fd2", {}, 2},
    Variant{"fd4", {}, 4}, Variant{"fd5_muster", kSomeMusters, 5}, Variant{"fd8", {}, 8}};

using VariantTest = testing::TestWithParam<Variant>;
// Of the test that is running.
inline const Variant& variant() { return VariantTest::GetParam(); }

#define KESTREL_ON_EACH_VARIANT(suite) \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::ValuesIn(kVariants), testing::PrintToStringParamName())

}  // namespace kestrel::wire
