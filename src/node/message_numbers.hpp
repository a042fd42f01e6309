// The stack and the application number a stream's messages in 32 bits, which a fast stream uses up in weeks.
// The record has the whole number.
#pragma once

#include <cstdint>

namespace kestrel::node {

class MessageNumbers {
 public:
  // The one that is nearest to the last, since far fewer than 2^31 messages are ever open.
  std::uint64_t widen(std::uint32_t serial) {
    const std::int64_t ahead = static_cast<std::int32_t>(serial - static_cast<std::uint32_t>(last_));
    return last_ += static_cast<std::uint64_t>(ahead);
  }

 private:
  std::uint64_t last_ = 0;
};

}  // namespace kestrel::node
