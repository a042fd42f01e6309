#include "vehicle/numbering.hpp"

#include <fmt/format.h>

#include <bitset>

#include "vehicle/input_error.hpp"

namespace kestrel::vehicle {

std::vector<std::optional<int>> places_of(const Vehicle& vehicle) {
  std::vector<std::optional<int>> places;
  places.reserve(vehicle.streams.size());
  for (int declared = 0; const Stream& stream : vehicle.streams)
    places.push_back(stream.is_declared() ? std::optional(stream.place.value_or(declared++)) : std::nullopt);
  return places;
}

std::vector<std::optional<int>> apids_of(const Vehicle& vehicle) {
  static_assert(kMaxStreams <= kLastStreamApid);
  const std::vector<std::optional<int>> places = places_of(vehicle);
  std::vector<std::optional<int>> apids(places.size());
  std::bitset<kLastStreamApid + 1> taken;
  std::vector<StreamId> listed;
  for (StreamId id = 0; id < apids.size(); ++id) {
    if (places[id] && !vehicle.streams[id].retired) listed.push_back(id);
  }
  std::ranges::stable_sort(listed, {}, [&](StreamId id) { return places[id]; });
  const auto give = [&](auto choose) {
    for (const StreamId id : listed) {
      if (apids[id]) continue;
      if (const std::optional<int> apid = choose(id); apid && !taken[*apid]) taken.set(*(apids[id] = apid));
    }
  };
  give([&](StreamId id) { return vehicle.streams[id].apid; });
  give([&](StreamId id) { return places[id]; });
  give([&, lowest = 0](StreamId) mutable {
    while (taken[lowest]) ++lowest;
    return lowest;
  });
  return apids;
}

void carry_places(Vehicle& merged, const Vehicle& next) {
  const std::vector<std::optional<int>> places = places_of(next);
  auto removed = static_cast<int>(std::ranges::count_if(next.streams, &Stream::is_declared));
  for (int declared = 0; Stream & stream : merged.streams) {
    if (!stream.is_declared()) continue;
    const auto same = std::ranges::find(next.streams, stream.name, &Stream::name);
    const bool is_kept = same != next.streams.end();
    stream.place = is_kept ? places[same - next.streams.begin()] : removed++;
    if (stream.place == declared++ && !(is_kept && same->place)) stream.place.reset();
  }
}

void require_same_commands(const Vehicle& earlier, const Vehicle& merged) {
  const std::vector<std::optional<int>> before = apids_of(earlier);
  const std::vector<std::optional<int>> after = apids_of(merged);
  for (StreamId id = 0; id < after.size(); ++id) {
    const Stream& stream = merged.streams[id];
    if (!after[id] || !stream.ground || stream.apid) continue;
    const std::size_t was =
        std::ranges::find(earlier.streams, stream.name, &Stream::name) - earlier.streams.begin();
    if (was < before.size() && before[was] && before[was] != after[id] && earlier.streams[was].ground) {
      throw InputError(fmt::format(
          "the APID of the command {:?} would change from {} to {}; give it apid = {}, to keep that",
          stream.name, *before[was], *after[id], *before[was]));
    }
    const std::size_t owner = std::ranges::find(before, after[id]) - before.begin();
    if (owner != was && owner < before.size() && earlier.streams[owner].ground) {
      throw InputError(fmt::format("the command {:?} would get APID {}, which {:?} had; give it an apid",
                                   stream.name, *after[id], earlier.streams[owner].name));
    }
  }
}

std::string moved_numbers(const Vehicle& earlier, const Vehicle& merged) {
  const std::vector<std::optional<int>> places_before = places_of(earlier);
  const std::vector<std::optional<int>> places = places_of(merged);
  const std::vector<std::optional<int>> apids_before = apids_of(earlier);
  const std::vector<std::optional<int>> apids = apids_of(merged);
  std::vector<std::string_view> moved;
  for (StreamId id = 0; id < places_before.size(); ++id) {
    const Stream& stream = merged.streams[id];
    if (apids_before[id] && apids[id] &&
        ((!stream.apid && apids_before[id] != apids[id]) ||
         (!stream.can_id && places_before[id] != places[id])))
      moved.push_back(stream.name);
  }
  if (moved.empty()) return {};
  return fmt::format(
      "{:?}{} moved in the vehicle file, so the default APIDs and identifiers of earlier exports "
      "no longer hold",
      moved.front(), moved.size() == 1 ? " has" : fmt::format(" and {} more have", moved.size() - 1));
}

}  // namespace kestrel::vehicle
