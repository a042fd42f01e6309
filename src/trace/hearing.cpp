#include "trace/hearing.hpp"

#include <fmt/format.h>

#include <utility>

#include "vehicle/input_error.hpp"
#include "verify/situation.hpp"

namespace kestrel::trace {
namespace {

constexpr std::size_t kMostListed = 200;
constexpr std::size_t kBreachesShown = 5;
constexpr std::size_t kLinesToTellBy = 100;

void add_breach(Heard::Breaches& breaches, Nanos at, const char* check, const std::string& what,
                std::string_view line) {
  if (++breaches.count > kBreachesShown) return;
  breaches.first.push_back({{"t", at.count() / 1000}, {"check", check}, {"what", what}, {"event", line}});
}

}  // namespace

bool is_decoded(std::istream& lines, const vehicle::Vehicle& vehicle) {
  nlohmann::json line;
  std::string text;
  for (std::size_t count = 0; count < kLinesToTellBy && !line.contains("node") && std::getline(lines, text);
       ++count)
    line = nlohmann::json::parse(text, nullptr, false);
  lines.clear();
  lines.seekg(0);
  return line.contains("node") && line["node"] == listener_name(vehicle);
}

Hearing::Hearing(const vehicle::Vehicle& vehicle)
    : vehicle_(vehicle),
      heard_{std::vector<Heard::Stream>(vehicle.streams.size())},
      delivered_at_(vehicle.streams.size(), kNever) {
  for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) streams_[stream.name] = id++;
}

void Hearing::on_lines(std::string_view lines) {
  for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos; lines.remove_prefix(end + 1))
    take(parse(lines.substr(0, end)));
}

void Hearing::read(std::istream& lines, const std::string& file) {
  BadLines bad(file, [this](const std::string& text) { on_remark(text); });
  std::string text;
  for (std::size_t number = 1; std::getline(lines, text); ++number) {
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    std::optional<Line> line;
    try {
      take(line.emplace(parse(text)));
    } catch (const vehicle::InputError& error) {
      if (line) throw vehicle::InputError(fmt::format("{}:{}: {}", file, number, error.what()));
      bad.add(number, "this is not a line as `kestrel decode` writes them");
      on_gap(heard_.last_at);
    }
  }
  bad.finish();
}

void Hearing::on_remark(const std::string& text) {
  DecodeSink::on_remark(text);
  if (heard_.remarks.size() < kMostListed) heard_.remarks.push_back(text);
}

void Hearing::on_disturbance(Nanos from, Nanos to) {
  // Each excuses 500 ms, so those that are closer than that can be kept as one.
  const auto near = disturbed_.lower_bound(from - vehicle_.hardware.deadline_recovery());
  if (near != disturbed_.end() && near->second <= to) {
    from = std::min(from, near->second);
    to = std::max(to, near->first);
    disturbed_.erase(near);
  }
  disturbed_.emplace(to, from);
}

void Hearing::on_removal(Nanos since_heard) {
  ++heard_.removals;
  heard_.slowest_removal = std::max(heard_.slowest_removal, since_heard);
}

void Hearing::on_gap(Nanos at) {
  heard_.gaps += std::exchange(in_gap_, true) ? 0 : 1;
  std::ranges::fill(delivered_at_, kNever);
  on_disturbance(at, at);
}

Hearing::Line Hearing::parse(std::string_view text) {
  fields_.read(text);
  constexpr double kLatest = static_cast<double>(kNever.count()) / 1000 - 1;
  const auto micros = static_cast<std::int64_t>(std::clamp(fields_.number("t"), -kLatest / 2, kLatest));
  Line line{text, fields_.text("ev"), std::chrono::microseconds(micros)};
  if (line.event == "excluded") return line;
  line.position = fields_.count<std::uint64_t>("pos");
  if (line.event == "view") {
    line.members = fields_.texts("members");
  } else {
    line.stream = fields_.text("stream");
    if (!fields_.is_null("late")) line.late = fields_.flag("late");
  }
  return line;
}

void Hearing::take(const Line& line) {
  const Nanos at = line.at;
  if (line.event == "excluded") return on_gap(at);
  const std::uint64_t position = line.position;
  line.event == "view" ? take_view(at, line.members) : take_message(line);

  if (in_gap_ || (!next_ && line.event != "view")) on_disturbance(at, at);
  if (next_ && (position < *next_ || (position > *next_ && !in_gap_))) {
    add_breach(heard_.order, at, position < *next_ ? "position-repeats" : "hole",
               fmt::format("position {} follows position {}", position, *next_ - 1), line.text);
  }
  next_ = position + 1;
  in_gap_ = false;
  heard_.first_at = std::min(heard_.first_at, at);
  heard_.last_at = std::max(heard_.last_at, at);
  judge_late(at);
}

void Hearing::take_view(Nanos at, const std::vector<std::string_view>& members) {
  NodeSet view = 0;
  for (const std::string_view name : members) {
    const std::optional<NodeId> node = vehicle_.find_node(name);
    if (!node) throw vehicle::InputError(fmt::format("the vehicle has no node {:?}", name));
    view |= only(*node);
  }
  if (next_) on_disturbance(at, at);
  if (++heard_.view_count <= kMostListed) heard_.views.push_back({at, view & ~view_, view_ & ~view});
  view_ = view;
}

void Hearing::take_message(const Line& line) {
  const auto found = streams_.find(line.stream);
  if (found == streams_.end())
    throw vehicle::InputError(fmt::format("the vehicle has no stream {:?}", line.stream));
  const StreamId id = found->second;
  const Nanos at = line.at;
  const bool untimed = !line.late;
  const bool late = line.late.value_or(false);
  Heard::Stream& stream = heard_.streams[id];
  ++stream.delivered;
  stream.untimed += untimed ? 1 : 0;
  stream.late += late ? 1 : 0;
  stream.longest_gap = std::max(stream.longest_gap, at - std::exchange(delivered_at_[id], at));
  if (late) late_.push_back({at, id, std::string(line.text)});
}

// A fault may show only when its node is removed, and deadlines need not hold for a while after it.
void Hearing::judge_late(Nanos now) {
  const Nanos after = 2 * vehicle_.bound.grace();
  for (; !late_.empty() && late_.front().at < now - after; late_.pop_front()) {
    const Late& late = late_.front();
    const vehicle::Stream& stream = vehicle_.streams[late.stream];
    const auto sign =
        disturbed_.lower_bound(late.at - vehicle_.deadline(stream) - vehicle_.hardware.deadline_recovery());
    if (sign != disturbed_.end() && sign->second <= late.at + after) continue;
    add_breach(heard_.deadlines, late.at, "flagged-late",
               stream.name + " was not provably on time, and no sign of a fault explains that", late.line);
  }
  const Nanos needed = after + vehicle_.classes.back().deadline + vehicle_.hardware.deadline_recovery();
  disturbed_.erase(disturbed_.begin(), disturbed_.lower_bound(now - needed));
}

Heard Hearing::finish() {
  judge_late(kNever);
  return std::move(heard_);
}

}  // namespace kestrel::trace
