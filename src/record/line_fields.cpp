#include "record/line_fields.hpp"

#include <fmt/format.h>
#include <rapidjson/document.h>
#include <rapidjson/error/en.h>
#include <rapidjson/writer.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "vehicle/input_error.hpp"

namespace kestrel::record {

using vehicle::InputError;

struct LineFields::Parsed {
  using Value = rapidjson::Value;

  // Of two with the same name, the last counts.
  [[nodiscard]] const Value* find(std::string_view key) const {
    for (auto member = document.MemberEnd(); member != document.MemberBegin();) {
      const std::string_view name = text_of((--member)->name);
      if (name.starts_with(key.front()) && name == key) return &member->value;
    }
    return nullptr;
  }

  [[nodiscard]] const Value& field(std::string_view key, bool (Value::*fits)() const,
                                   const char* wanted) const {
    const Value* value = find(key);
    if (value == nullptr) throw InputError(fmt::format("the field \"{}\" is missing", key));
    if (!(value->*fits)()) misfit(key, *value, wanted);
    return *value;
  }

  [[noreturn]] static void misfit(std::string_view key, const Value& value, std::string_view wanted) {
    const bool is_plain = !value.IsArray() && !value.IsObject();
    rapidjson::StringBuffer shown;
    if (rapidjson::Writer writer(shown); is_plain) value.Accept(writer);
    throw InputError(fmt::format("\"{}\" is {}, but must be {}", key,
                                 is_plain ? shown.GetString() : "a list or object", wanted));
  }

  static std::string_view text_of(const Value& value) { return {value.GetString(), value.GetStringLength()}; }

  std::string line;  // its strings are decoded in place
  alignas(Value) std::array<char, 4096> room{};
  rapidjson::MemoryPoolAllocator<> memory{room.data(), room.size()};
  rapidjson::Document document{&memory};
};

LineFields::LineFields() : parsed_(std::make_unique<Parsed>()) {}

LineFields::~LineFields() = default;

void LineFields::read(std::string_view line) {
  if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
  parsed_->line = line;
  parsed_->memory.Clear();
  rapidjson::Document& document = parsed_->document;
  // A short line of ASCII can neither be bad UTF-8, nor nest so deeply that recursion overflows the stack.
  constexpr std::size_t kLongLine = 1024;
  std::uint8_t bits = 0;
  for (const char byte : line) bits |= static_cast<std::uint8_t>(byte);
  if (line.size() < kLongLine && bits < 0x80) {
    document.ParseInsitu(parsed_->line.data());
  } else {
    document.ParseInsitu<rapidjson::kParseValidateEncodingFlag | rapidjson::kParseIterativeFlag>(
        parsed_->line.data());
  }
  if (document.HasParseError()) {
    throw InputError(fmt::format("not JSON: at column {}: {}", document.GetErrorOffset() + 1,
                                 rapidjson::GetParseError_En(document.GetParseError())));
  }
  if (!document.IsObject()) throw InputError("the line is not a JSON object");
}

bool LineFields::has(std::string_view key) const { return parsed_->find(key) != nullptr; }

bool LineFields::is_null(std::string_view key) const {
  const Parsed::Value* value = parsed_->find(key);
  return value != nullptr && value->IsNull();
}

std::string_view LineFields::text(std::string_view key) const {
  return Parsed::text_of(parsed_->field(key, &Parsed::Value::IsString, "text"));
}

std::vector<std::string_view> LineFields::texts(std::string_view key) const {
  std::vector<std::string_view> names;
  for (const Parsed::Value& item :
       parsed_->field(key, &Parsed::Value::IsArray, "a list of names").GetArray()) {
    if (!item.IsString()) throw InputError(fmt::format("\"{}\" must be a list of names", key));
    names.push_back(Parsed::text_of(item));
  }
  return names;
}

bool LineFields::flag(std::string_view key) const {
  return parsed_->field(key, &Parsed::Value::IsBool, "true or false").GetBool();
}

double LineFields::number(std::string_view key) const {
  return parsed_->field(key, &Parsed::Value::IsNumber, "a number").GetDouble();
}

Nanos LineFields::time(std::string_view key) const {
  constexpr double kLatestMicros = 1e15;
  const double micros = number(key);
  if (std::abs(micros) > kLatestMicros) throw InputError(fmt::format("\"{}\" is out of range", key));
  return Nanos{std::llround(micros * 1000)};
}

std::uint64_t LineFields::count_up_to(std::string_view key, std::uint64_t most) const {
  constexpr const char* kWanted = "a whole number, 0 or more";
  const Parsed::Value& value = parsed_->field(key, &Parsed::Value::IsNumber, kWanted);
  if (value.IsUint64() && value.GetUint64() < most / 2) return value.GetUint64();
  const double rough = value.GetDouble();
  if (rough < 0 || rough != std::floor(rough)) Parsed::misfit(key, value, kWanted);
  if (rough >= static_cast<double>(most) + 1) throw InputError(fmt::format("\"{}\" is too large", key));
  return value.IsUint64() ? value.GetUint64() : static_cast<std::uint64_t>(rough);
}

std::size_t LineFields::index_among(std::string_view key, std::span<const std::string_view> names) const {
  const Parsed::Value& value = parsed_->field(key, &Parsed::Value::IsString, "text");
  const auto found = std::ranges::find(names, Parsed::text_of(value));
  if (found == names.end()) Parsed::misfit(key, value, fmt::format("one of {}", fmt::join(names, ", ")));
  return static_cast<std::size_t>(found - names.begin());
}

}  // namespace kestrel::record
