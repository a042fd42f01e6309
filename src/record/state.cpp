#include "record/state.hpp"

#include <algorithm>
#include <mutex>
#include <set>
#include <sstream>

namespace kestrel::record {
namespace {

std::vector<std::string> names_in(const std::string& list) {
  std::vector<std::string> names;
  std::istringstream text(list);
  for (std::string name; std::getline(text >> std::ws, name, ',');) names.push_back(name);
  return names;
}

}  // namespace

std::size_t StateSaver::number_of(const char* names) {
  const std::size_t number = std::ranges::find(lists_, names) - lists_.begin();
  if (number == lists_.size()) lists_.push_back(names);
  return number;
}

std::vector<std::uint8_t> StateSaver::bytes(Json root) const {
  Json all{{"names", lists_}};
  all["root"] = std::move(root);
  return Json::to_cbor(all);
}

StateLoader::StateLoader(ByteSpan bytes) : stored_(Json::from_cbor(bytes.begin(), bytes.end())) {}

const std::vector<std::size_t>& StateLoader::places_of(const char* names, std::size_t list) {
  const auto [known, fresh] = places_.try_emplace({names, list});
  if (!fresh) return known->second;
  const std::vector<std::string> stored = names_in(stored_.at("names").at(list));
  for (const std::string& name : names_in(names)) {
    const auto found = std::ranges::find(stored, name);
    known->second.push_back(found == stored.end() ? 0 : found - stored.begin() + 1);
  }
  return known->second;
}

std::string_view StateLoader::lasting(std::string text) {
  static std::mutex guard;
  static std::set<std::string> texts;
  const std::scoped_lock lock(guard);
  return *texts.insert(std::move(text)).first;
}

}  // namespace kestrel::record
