// What a user asks about with --why.
#pragma once

#include <span>

#include "vehicle/vehicle.hpp"

namespace kestrel::report {

struct Question {
  enum class About : std::uint8_t {
    stream,    // "imu.rate#12", or "imu.rate" for its slowest message
    chain,     // "lane-a#12", by the number of its first message, or "lane-a" for its slowest pass
    position,  // "pos=345", or "345"
  };
  About about = About::stream;
  std::size_t index = 0;  // of the stream or chain
  std::optional<std::uint64_t> number{};
};

// Throws vehicle::InputError.
std::vector<Question> parse_questions(std::span<const std::string> texts, const vehicle::Vehicle& vehicle);

}  // namespace kestrel::report
