#include "record/scarce_lines.hpp"

namespace kestrel::record {
namespace {

struct ScarceStretches final : Observer {
  void on_scarce(Nanos from, Nanos until) override {
    if (from >= first && from <= last) found[from] = until;
  }
  void on_progress(Nanos at) override { reached = at; }
  [[nodiscard]] bool any_open() const { return !found.empty() && found.rbegin()->second == kNever; }

  Nanos first{};
  Nanos last{};
  Nanos reached{};
  std::map<Nanos, Nanos> found;
};

}  // namespace

ScarceLines::ScarceLines(const Reader& reader, const Selection& selection, Observer& next) : next_(next) {
  // The checker notices a stretch only with the next line.
  constexpr Nanos kNoticedWithin = std::chrono::seconds(1);
  ScarceStretches stretches;
  stretches.first = selection.after.bytes != 0 ? selection.after.to : selection.from;
  stretches.last = selection.to;
  Playback playback(reader, stretches,
                    {.history = false, .attempts = false, .from = selection.from, .after = selection.after});
  while ((stretches.reached - kNoticedWithin <= selection.to || stretches.any_open()) && playback.step()) {
  }
  stretches_ = std::move(stretches.found);
  // One whose end is not in the record lasts as far as the record goes.
  for (auto& [from, until] : stretches_) {
    const std::vector<Gap> later = until == kNever ? reader.gaps_between(from, kNever) : std::vector<Gap>();
    until = std::min(until, later.empty() ? stretches.reached : later.front().from);
  }
}

Observer& ScarceLines::through(Nanos at) {
  for (; !stretches_.empty() && stretches_.begin()->first <= at; stretches_.erase(stretches_.begin())) {
    const auto [from, until] = *stretches_.begin();
    if (until > from) next_.on_fault({.at = from, .until = until, .kind = FaultKind::scarce});
  }
  return next_;
}

}  // namespace kestrel::record
