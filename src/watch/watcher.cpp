#include "watch/watcher.hpp"

#include <thread>

#include "sim/interrupt.hpp"
#include "vehicle/input_error.hpp"
#include "watch/condition.hpp"
#include "watch/inspection.hpp"

namespace kestrel::watch {
namespace {

using namespace std::chrono_literals;
using link::WallClock;

constexpr const char* kPage =
#include "page.inc"
    ;

// Old figures must not pass for new ones.
constexpr auto kOldestRoll = 10s;

// A folder's name need not be UTF-8, as JSON and metrics must be.
std::string as_utf8(const std::string& text) {
  return shard::Json::parse(shard::Json(text).dump(-1, ' ', false, shard::Json::error_handler_t::replace));
}

}  // namespace

Watcher::Watcher(const std::filesystem::path& folder)
    : name_(as_utf8((absolute(folder) / "").lexically_normal().parent_path().filename())), subject_(folder) {
  for (const WallClock::time_point end = WallClock::now() + kPatienceAtStart;;
       std::this_thread::sleep_for(50ms)) {
    try {
      call_roll();
      return;
    } catch (const vehicle::InputError&) {
      if (WallClock::now() > end) throw;
    }
  }
}

void Watcher::call_roll() {
  std::vector<NamedLine> roll;
  std::vector<fleet::Line> lines = subject_.call_roll();
  const bool is_fleet = subject_.is_fleet();
  roll.reserve(lines.size());
  for (fleet::Line& line : lines)
    roll.push_back({is_fleet ? fleet::folder_name(line.item) : name_, std::move(line)});
  const std::scoped_lock lock(mutex_);
  latest_ = {std::move(roll), WallClock::now(), ""};
}

void Watcher::keep_calling() {
  for (WallClock::time_point due = WallClock::now() + 1s; !sim::interrupted();
       std::this_thread::sleep_for(100ms)) {
    if (WallClock::now() < due) continue;
    due = WallClock::now() + 1s;
    try {
      call_roll();
    } catch (const std::exception& error) {
      const std::scoped_lock lock(mutex_);
      latest_.error = as_utf8(error.what());
    }
  }
}

Watcher::Snapshot Watcher::snapshot() {
  const std::scoped_lock lock(mutex_);
  Snapshot copy = latest_;
  if (copy.error.empty() && WallClock::now() - copy.taken > kOldestRoll)
    copy.error = "the fleet does not answer";
  return copy;
}

std::string Watcher::roll_json(const Snapshot& snapshot) const {
  shard::Json vehicles = shard::Json::array();
  for (const auto& [name, line] : snapshot.roll)
    vehicles.emplace_back(line).update({{"name", name}, {"condition", condition_of(line)}});
  return shard::Json{{"name", name_},
                     {"fleet", subject_.is_fleet()},
                     {"taken_s", Seconds(snapshot.taken.time_since_epoch()).count()},
                     {"error", snapshot.error},
                     {"vehicles", vehicles}}
      .dump();
}

Response Watcher::route(const Request& request) {
  constexpr const char* kJson = "application/json";
  if (request.path == "/") return {200, kPage, "text/html; charset=utf-8"};
  if (request.path == "/roll") return {200, roll_json(snapshot()), kJson};
  if (request.path == "/metrics") {
    const Snapshot latest = snapshot();
    if (!latest.error.empty()) return {503, latest.error + '\n'};
    return {200, metrics_text(latest.roll), "text/plain; version=0.0.4; charset=utf-8"};
  }
  if (request.path != "/vehicle" || !request.query.contains("item") || !request.query.contains("question"))
    return {404, "there is no such page; try / or /metrics\n"};
  // A vehicle often has no answer for a while, as before it has begun. The page then says why.
  try {
    return {200, subject_.inspect(std::stoull(request.query.at("item")), request.query.at("question")),
            kJson};
  } catch (const std::exception& error) {
    return {200, shard::Json{{"error", as_utf8(error.what())}}.dump(), kJson};
  }
}

Response Watcher::respond(const Request& request) {
  try {
    return route(request);
  } catch (const std::exception& error) {
    return {500, error.what()};
  }
}

}  // namespace kestrel::watch
