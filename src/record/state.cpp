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

// As CBOR, generously.
std::size_t bytes_for(const nlohmann::json& tree) {
  constexpr std::size_t kLongestHead = 9;
  std::size_t bytes = kLongestHead + (tree.is_binary() ? tree.get_binary().size() : 0);
  if (tree.is_string()) bytes += tree.get_ref<const std::string&>().size();
  if (!tree.is_structured()) return bytes;
  for (const nlohmann::json& part : tree) bytes += bytes_for(part);
  return bytes;
}

}  // namespace

// A checkpoint is the peak of a run's memory. A buffer that grew by doubling would make that higher, and
// uneven.
std::vector<std::uint8_t> StateSaver::packed(const Json& tree) {
  std::vector<std::uint8_t> bytes;
  bytes.reserve(bytes_for(tree));
  Json::to_cbor(tree, bytes);
  return bytes;
}

std::size_t StateSaver::number_of(const char* names) {
  const std::size_t number = std::ranges::find(lists_, names) - lists_.begin();
  if (number == lists_.size()) lists_.push_back(names);
  return number;
}

std::vector<std::uint8_t> StateSaver::bytes(Json root) const {
  Json all{{"names", lists_}};
  all["root"] = std::move(root);
  return packed(all);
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
