#include "report/explanation.hpp"

#include <fmt/format.h>

#include "deploy/deployment.hpp"
#include "report/wording.hpp"

namespace kestrel::report {
namespace {

using record::Attempt;

bool succeeded(const Attempt& attempt) { return attempt.error == record::WireError::none && attempt.sent; }

// "3 data frames (0.33 ms), 1 vote frame (0.06 ms), idle (0.02 ms)"
std::string what_filled(std::span<const Attempt> attempts, BusId bus, Nanos from, Nanos to) {
  struct Share {
    Nanos time{};
    int frames = 0;
    std::string_view use;
  };
  std::array<Share, verify::kUseCount> shares;
  Nanos idle = to - from;
  for (const Attempt& attempt : attempts) {
    const Nanos time = std::min(attempt.end, to) - std::max(attempt.start, from);
    if (attempt.bus != bus || time <= Nanos{0}) continue;
    const std::size_t use = verify::use_of(attempt);
    shares[use] = {shares[use].time + time, shares[use].frames + 1,
                   succeeded(attempt) ? verify::use_name(use) : "failed"};
    idle -= time;
  }
  std::ranges::stable_sort(shares, std::greater{}, &Share::time);
  std::vector<std::string> parts;
  for (const auto& [time, frames, use] : shares) {
    if (frames != 0)
      parts.push_back(
          fmt::format("{} {} frame{} ({})", frames, spaced(use), frames > 1 ? "s" : "", span_text(time)));
  }
  if (idle >= std::chrono::microseconds(10)) parts.push_back(fmt::format("idle ({})", span_text(idle)));
  return parts.empty() ? "nothing" : fmt::to_string(fmt::join(parts, ", "));
}

// The attempt with which a bus had first carried all the message's frames. Null if none did.
const Attempt* last_frame_of(const verify::TimedMessage& message, int parts,
                             std::span<const Attempt> attempts) {
  for (const bool to_all : {true, false}) {
    std::array<int, kBusCount> carried{};
    const Attempt* first = nullptr;
    for (const Attempt& attempt : attempts) {
      const bool own = attempt.stream == message.stream && attempt.start >= message.submitted &&
                       attempt.start < message.submitted + message.latency;
      const bool through = succeeded(attempt) || (!to_all && attempt.accepted);
      if (own && through && ++carried[attempt.bus] == parts && (first == nullptr || attempt.end < first->end))
        first = &attempt;
    }
    if (first != nullptr) return first;
  }
  return nullptr;
}

std::vector<std::string> explain_message(const vehicle::Vehicle& vehicle, std::string_view protocol,
                                         const Moment& moment, const verify::TimedMessage& message,
                                         std::span<const Attempt> attempts) {
  const vehicle::Stream& stream = vehicle.streams[message.stream];
  const Nanos delivered = message.submitted + message.latency;
  const Nanos since = std::max(message.submitted, moment.from);
  std::vector lines{fmt::format(
      "{} #{} {} {}. Its deadline is {} ms.", stream.name, message.n,
      moment.undelivered.empty() ? "took"
                                 : fmt::format("was never delivered: {} after", spaced(moment.undelivered)),
      span_text(message.latency), vehicle.deadline(stream).count() / 1e6)};
  lines.insert(lines.end(), moment.story.begin(), moment.story.end());
  if (since > message.submitted)
    lines.push_back(fmt::format("Only its last {} are shown and counted.", span_text(delivered - since)));
  const int parts = deploy::frames_of(vehicle, message.stream, protocol);
  if (const Attempt* sent = last_frame_of(message, parts, attempts);
      sent != nullptr && moment.undelivered.empty()) {
    lines.push_back(fmt::format("It waited {} until {} got through on bus {:c}{}. Ahead of it: {}.",
                                span_text(sent->start - message.submitted),
                                parts > 1 ? fmt::format("the last of its {} frames", parts) : "its stream",
                                'a' + sent->bus, succeeded(*sent) ? "" : ", to some nodes only",
                                what_filled(attempts, sent->bus, since, sent->start)));
    lines.push_back(fmt::format(
        "That frame took {}. From then it took {} to be delivered everywhere. On that bus meanwhile: {}.",
        span_text(sent->end - sent->start), span_text(delivered - sent->end),
        what_filled(attempts, sent->bus, sent->end, delivered)));
  } else if (delivered > since) {
    for (BusId bus = 0; bus < kBusCount; ++bus)
      lines.push_back(
          fmt::format("On bus {:c} meanwhile: {}.", 'a' + bus, what_filled(attempts, bus, since, delivered)));
  }
  return lines;
}

// Those in force between the two times, or so recent that the group may still have been dealing with them.
std::vector<std::string> faults_between(const vehicle::Vehicle& vehicle,
                                        std::span<const record::Fault> faults, Nanos from, Nanos to) {
  constexpr std::size_t kMostNamed = 6;
  std::vector<std::string> named;
  std::size_t count = 0;
  for (const record::Fault& fault : faults) {
    const Nanos end = fault.until != kNever || lasts(fault.kind) ? fault.until : fault.at;
    if (fault.kind == vehicle::FaultKind::omission || fault.at > to ||
        std::max(fault.at + vehicle.bound.grace(), end) < from || ++count > kMostNamed)
      continue;
    named.push_back(fmt::format("{} at {}", fault_text(vehicle, fault), instant_text(fault.at)));
    if (end > fault.at && end != kNever) named.back() += " for " + span_text(end - fault.at);
  }
  if (count > kMostNamed) named.push_back(fmt::format("and {} more", count - kMostNamed));
  return named;
}

}  // namespace

std::vector<std::string> explain(const vehicle::Vehicle& vehicle, std::string_view protocol,
                                 const Moment& moment, std::span<const Attempt> attempts,
                                 std::span<const record::Fault> faults) {
  const std::optional<verify::TimedMessage>& message = moment.message;
  std::vector<std::string> lines =
      message ? explain_message(vehicle, protocol, moment, *message, attempts) : moment.story;
  if (lines.empty()) return lines;
  const std::vector<std::string> then =
      message ? faults_between(vehicle, faults, message->submitted, message->submitted + message->latency)
              : faults_between(vehicle, faults, moment.from, moment.to);
  if (!then.empty()) lines.push_back(fmt::format("Faults then: {}.", fmt::join(then, "; ")));
  return lines;
}

}  // namespace kestrel::report
