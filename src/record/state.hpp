// Saves objects that list their members (saved.hpp), and standard containers of them, as CBOR.
//
// An object is an array: the number of its list of names, and then its members. Each list is stored once.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <string_view>
#include <vector>

#include "can/frame.hpp"
#include "record/columns.hpp"
#include "record/saved.hpp"

namespace kestrel::record {
namespace shape {

template <class Value, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsA<Template<Arguments...>, Template> = true;

template <class Value>
concept Plain = std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, std::string>;
// A payload is one number, and not eight.
template <class Value>
concept Word = std::is_same_v<Value, std::array<std::uint8_t, sizeof(std::uint64_t)>>;

}  // namespace shape

class StateSaver {
 public:
  using Json = nlohmann::json;

  template <class Value>
  Json save(const Value& value) {
    if constexpr (shape::Plain<Value> || std::is_same_v<Value, std::string_view>) {
      return value;
    } else if constexpr (shape::Word<Value>) {
      return std::bit_cast<std::uint64_t>(value);
    } else if constexpr (shape::kIsA<Value, std::chrono::duration>) {
      return value.count();
    } else if constexpr (shape::kIsA<Value, std::optional>) {
      return value ? save(*value) : Json();
    } else if constexpr (shape::kIsA<Value, std::pair>) {
      return row(value.first, value.second);
    } else if constexpr (std::is_same_v<Value, can::Frame>) {
      return row(value.id, value.extended, value.remote, value.dlc, value.data);
    } else if constexpr (std::ranges::range<Value>) {
      Json::array_t items;
      items.reserve(value.size());
      for (const auto& item : value) items.push_back(save(item));
      if (items.size() < kPackedFrom) return items;
      return Json::binary(packed(std::move(items)));
    } else {
      Json members;
      auto visit = [&](const char* names, const auto&... each) { members = row(number_of(names), each...); };
      Value::names_every_member(value);
      const_cast<Value&>(value).saved_members(visit);
      return members;
    }
  }

  // `root` is made of what save() gave.
  [[nodiscard]] std::vector<std::uint8_t> bytes(Json root) const;

 private:
  // A list so long is stored as a string of CBOR at once, since as a tree it takes eight times the memory.
  static constexpr std::size_t kPackedFrom = 64;

  Json row(const auto&... values) {
    Json::array_t items;
    items.reserve(sizeof...(values));
    (items.push_back(save(values)), ...);
    return items;
  }
  static std::vector<std::uint8_t> packed(const Json& tree);
  std::size_t number_of(const char* names);

  std::vector<const char*> lists_;
};

// Its calls throw nlohmann::json::exception if the state has another shape.
class StateLoader {
 public:
  using Json = nlohmann::json;

  explicit StateLoader(ByteSpan bytes);
  [[nodiscard]] const Json& root() const { return stored_.at("root"); }

  template <class Value>
  void load(const Json& from, Value& value) {
    if constexpr (shape::Plain<Value>) {
      from.get_to(value);
    } else if constexpr (std::is_same_v<Value, std::string_view>) {
      value = lasting(from);
    } else if constexpr (shape::Word<Value>) {
      value = std::bit_cast<Value>(from.get<std::uint64_t>());
    } else if constexpr (shape::kIsA<Value, std::chrono::duration>) {
      value = Value(from.get<typename Value::rep>());
    } else if constexpr (shape::kIsA<Value, std::optional>) {
      value = from.is_null() ? Value() : made<typename Value::value_type>(from);
    } else if constexpr (shape::kIsA<Value, std::pair>) {
      load(from.at(0), value.first);
      load(from.at(1), value.second);
    } else if constexpr (std::is_same_v<Value, can::Frame>) {
      value = {from.at(0), from.at(1), from.at(2), from.at(3), made<can::Bytes>(from.at(4))};
    } else if constexpr (std::ranges::range<Value>) {
      load_items(from, value);
    } else {
      auto visit = [&](const char* names, auto&... each) {
        auto place = places_of(names, from.at(0)).begin();
        ((*place != 0 ? load(from.at(*place), each) : void(), ++place), ...);
      };
      value.saved_members(visit);
      if constexpr (requires { value.after_loading(); }) value.after_loading();
    }
  }

 private:
  template <class Value>
  Value made(const Json& from) {
    Value value{};
    load(from, value);
    return value;
  }

  template <class Items>
  void load_items(const Json& from, Items& items) {
    if (from.is_binary()) return load_items(Json::from_cbor(from.get_binary()), items);
    if constexpr (requires { items.clear(); }) items.clear();
    for (std::size_t index = 0; index < from.size(); ++index) {
      const Json& item = from.at(index);
      if constexpr (requires { typename Items::mapped_type; }) {
        load(item.at(1), items[made<typename Items::key_type>(item.at(0))]);
      } else if constexpr (requires { items.clear(); }) {
        items.insert(items.end(), made<typename Items::value_type>(item));
      } else {
        load(item, items.at(index));
      }
    }
  }

  // Where each of those members is in an object that was stored with that list, or 0.
  const std::vector<std::size_t>& places_of(const char* names, std::size_t list);
  // For a view that was of a string literal.
  static std::string_view lasting(std::string text);

  Json stored_;
  std::map<std::pair<const char*, std::size_t>, std::vector<std::size_t>> places_;
};

std::vector<std::uint8_t> save_state(const auto& value) {
  StateSaver saver;
  return saver.bytes(saver.save(value));
}

void load_state(ByteSpan bytes, auto& value) {
  StateLoader loader(bytes);
  loader.load(loader.root(), value);
}

}  // namespace kestrel::record
