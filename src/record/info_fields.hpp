// The JSON of a RunInfo. Its vehicle and identifiers are nearly all of it, and each resume mostly repeats
// them. So a thread parses those only when they differ from the last that it met.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string_view>

namespace kestrel::record {

struct InfoFields {
  using Shared = std::shared_ptr<const nlohmann::json>;

  explicit InfoFields(std::string_view text);
  [[nodiscard]] std::string dump() const;

  nlohmann::json rest;  // null in the place of each of these that it has
  Shared identifiers;   // none if it lacks the field, or leaves it to the next info
  Shared vehicle;
};

}  // namespace kestrel::record
