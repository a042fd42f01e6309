#include "verify/labels.hpp"

namespace kestrel::verify {
namespace {

constexpr std::size_t kAbsencesKept = 64;
// No classic frame has a larger share of bits that its sender may choose.
constexpr double kBestClassicYield = 0.75;
// Of the bus, for data alone. Votes, beats and musters need most of the rest.
constexpr double kMostDataThatFits = 0.75;

}  // namespace

void Labels::on_delivery(const record::Delivery& delivery) {
  const record::Position first_new = std::max(next_position_, delivery.first);
  next_position_ = std::max(next_position_, delivery.first + delivery.entries.size());
  if (context_->situation.timeline().now().reaching_copies == 0 &&
      (absences_.empty() || absences_.back().until != kNever)) {
    absences_.push_back({.from = delivery.at, .stuck = context_->situation.health().bad_disks});
    if (absences_.size() > kAbsencesKept) absences_.pop_front();
  }
  if (!absences_.empty() && delivery.at - context_->vehicle.hardware.accept_time() <= absences_.back().until)
    follow_absence(delivery, first_new);
}

void Labels::follow_absence(const record::Delivery& delivery, record::Position first_new) {
  const Situation& situation = context_->situation;
  Absence& absence = absences_.back();
  absence.stuck &= situation.health().bad_disks;
  if (absence.until != kNever) return;
  absence.until = situation.timeline().first(absence.from,
                                             [](const Conditions& one) { return one.reaching_copies != 0; });
  if (absence.until != kNever) return;
  absence.from = delivery.at;  // so that the next search is short
  absence.heard |= delivery.nodes & context_->vehicle.computers();
  for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries)
    absence.bits += position++ >= first_new && !entry.is_view() ? 8 * entry.size : 0;
}

void Labels::sweep() {
  for (Finding& finding : context_->verdict.findings) {
    for (Violation& breach : finding.first) {
      if (!breach.known_issue) breach.known_issue = label_of(breach);
    }
  }
}

std::string_view Labels::label_of(const Violation& breach) const {
  if (breach.at < context_->situation.now() - kRemembered / 2) return "";
  if (breach.check == "removal-time" && needed_a_returning_computer(breach.at))
    return "removal-needs-a-returning-computer";
  if ((breach.check == "deadline" || breach.check == "refused") && does_not_fit())
    return "vehicle-does-not-fit";
  return breach.check == "accept-time" ? of_late_accept(breach.at) : "";
}

std::string_view Labels::of_late_accept(Nanos due) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Nanos allowed = vehicle.hardware.accept_time();
  const auto absence = std::ranges::find_if(absences_, [&](const Absence& one) {
    return one.bits != 0 && due - allowed <= one.until && one.until <= due;
  });
  if (absence == absences_.end()) return "";
  const bool must_copy = std::popcount(absence->heard & ~absence->stuck) <= vehicle.bound.crashes;
  const double most_bits = Seconds(allowed).count() * vehicle.bitrate *
                           (vehicle.framing.fd() ? vehicle.framing.ratio : kBestClassicYield);
  return must_copy && !vehicle.hardware.has_cross_link() && static_cast<double>(absence->bits) > most_bits
             ? "accept-after-a-long-absence"
             : "accept-after-an-absence";
}

// Such a computer has no vote until a carry, or a restart of the group, has given it a log.
bool Labels::needed_a_returning_computer(Nanos due) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Timeline& timeline = context_->situation.timeline();
  const Conditions meanwhile = timeline.throughout(due - vehicle.bound.removal, due);
  const NodeSet sound = timeline.throughout(due - vehicle.hardware.rejoin_time(), due).correct;
  const NodeSet returning = ~sound & ~meanwhile.members();
  const NodeSet running = timeline.at(due).correct & vehicle.computers();
  const int half = std::popcount(vehicle.computers()) / 2;
  return std::popcount(running) > half && std::popcount(running & ~returning) <= half;
}

bool Labels::does_not_fit() const {
  if (context_->situation.has_had_a_fault() || context_->verdict.tally.omissions != 0) return false;
  return context_->load.until(context_->situation.now())[0][0] > kMostDataThatFits;
}

}  // namespace kestrel::verify
