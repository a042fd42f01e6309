#include "fleet/injection.hpp"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "fleet/marshal.hpp"
#include "fleet/pooled/control.hpp"
#include "fleet/roll.hpp"
#include "link/acceptor.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::fleet {
namespace {

using vehicle::InputError;
using Items = std::set<std::uint64_t>;

bool is_live(const Line& line) { return line.under_way() || line.state == State::starting; }

Items targets(std::span<const Line> lines, std::span<const std::string> chosen) {
  Items items;
  for (const std::string& word : chosen) {
    if (word == "all") {
      for (const Line& line : lines) {
        if (is_live(line)) items.insert(line.item);
      }
      continue;
    }
    const auto line = std::ranges::find(lines, item_named(word), &Line::item);
    if (line == lines.end()) throw InputError(fmt::format("--vehicle: the fleet has no vehicle {:?}", word));
    if (!is_live(*line))
      throw InputError(fmt::format("{} is not running: {}", folder_name(line->item), name_of(line->state)));
    items.insert(line->item);
  }
  if (items.empty()) throw InputError("no vehicle of the fleet is running");
  return items;
}

// One that has only just been started may not be listening yet.
void await_start(const std::filesystem::path& folder, const Items& items) {
  const auto starting = [&](const Line& line) {
    return line.state == State::starting && items.contains(line.item);
  };
  while (std::ranges::any_of(call_roll(folder), starting))
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
}

struct CommonMoment {
  std::optional<link::Channel> hold;
  std::int64_t at_ns = -1;
};

// There is none unless the fleet is in lockstep.
CommonMoment ask_for_moment(const std::filesystem::path& folder) try {
  auto [channel, answer] =
      link::greet_bus(folder, {.role = link::Role::inject, .text = kAskForMoment}, link::kAnswerPatience);
  return answer.text.empty() ? CommonMoment() : CommonMoment{std::move(channel), std::stoll(answer.text)};
} catch (const link::LinkError&) {
  return {};  // a shard listens elsewhere
}

}  // namespace

bool inject(const std::filesystem::path& folder, std::span<const std::string> chosen,
            const std::string& fault) {
  std::optional<pooled::Control> on_pool;
  if (pooled::is_on_pool(folder)) on_pool.emplace(folder);
  std::vector<Line> lines = on_pool ? on_pool->call_roll() : call_roll(folder);
  // One that happens not to have been heard must not be passed over.
  for (const std::uint64_t item : on_pool ? on_pool->begun() : Items{}) {
    if (State& state = lines.at(item).state; state == State::waiting || state == State::silent)
      state = State::starting;
  }
  if (chosen.empty()) {
    throw InputError(
        fmt::format("{} is a fleet: add --vehicle N or --vehicle all, or name a folder such as {}",
                    folder.string(), (folder / folder_name(lines[0].item)).string()));
  }
  const Items items = targets(lines, chosen);
  if (!on_pool) await_start(folder, items);
  const CommonMoment moment = !on_pool && items.size() > 1 ? ask_for_moment(folder) : CommonMoment();
  const auto inject_into = [&](std::uint64_t item) {
    return on_pool ? on_pool->inject(item, fault)
                   : link::ask(folder / folder_name(item),
                               {.role = link::Role::inject, .text = fault, .from_ns = moment.at_ns});
  };
  // All at once, so that a vehicle that is held up does not delay the others' faults.
  std::map<std::uint64_t, std::future<std::string>> answers;
  for (const std::uint64_t item : items) answers[item] = std::async(std::launch::async, inject_into, item);
  return print_answers(answers);
}

bool print_answers(std::map<std::uint64_t, std::future<std::string>>& answers) {
  bool all_took_it = true;
  for (auto& [item, answer] : answers) {
    try {
      fmt::print("{}: {}\n", folder_name(item), answer.get());
    } catch (const InputError& error) {
      fmt::print(stderr, "kestrel: {}\n", error.what());
      all_took_it = false;
    }
  }
  return all_took_it;
}

}  // namespace kestrel::fleet
