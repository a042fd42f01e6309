#include "record/info_fields.hpp"

#include <array>
#include <utility>

namespace kestrel::record {
namespace {

using nlohmann::json;

struct LongField {
  const char* key;
  InfoFields::Shared InfoFields::*member;
  std::string text{};  // the last value
  InfoFields::Shared value{};

  // A quote in a string has a backslash before it, so only the key itself can match.
  bool cut_from(std::string& info) const {
    const std::string lead = '"' + std::string(key) + "\":";
    const std::size_t at = info.find(lead);
    if (!value || at == std::string::npos || info.compare(at + lead.size(), text.size(), text) != 0)
      return false;
    info.replace(at + lead.size(), text.size(), "null");
    return true;
  }
};

std::array<LongField, 2>& long_fields() {
  // On the heap, since a library that Python loads has little room for thread-local data.
  thread_local const auto kept = std::make_unique<std::array<LongField, 2>>(std::array{
      LongField{"identifiers", &InfoFields::identifiers}, LongField{"vehicle", &InfoFields::vehicle}});
  return *kept;
}

}  // namespace

InfoFields::InfoFields(std::string_view text) {
  std::string shorter(text);
  for (const LongField& field : long_fields()) {
    if (field.cut_from(shorter)) this->*field.member = field.value;
  }
  rest = json::parse(shorter);
  for (LongField& field : long_fields()) {
    const auto found = rest.find(field.key);
    if (found == rest.end() || found->is_null()) continue;
    field.text = found->dump();
    this->*field.member = field.value = std::make_shared<const json>(std::exchange(*found, nullptr));
  }
}

std::string InfoFields::dump() const {
  json whole = rest;
  for (const LongField& field : long_fields()) {
    if (this->*field.member) whole[field.key] = *(this->*field.member);
  }
  return whole.dump();
}

}  // namespace kestrel::record
