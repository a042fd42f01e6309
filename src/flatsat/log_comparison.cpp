#include "flatsat/log_comparison.hpp"

#include "protocol/core/codec/control.hpp"
#include "protocol/core/context.hpp"
#include "store/disk_marks.hpp"

namespace kestrel::flatsat {
namespace {

using protocol::Position;
using protocol::Range;
using Result = LogComparison::Result;

constexpr int kValueBits = 42;
constexpr int kDigestBits = 32;
constexpr std::uint64_t kMostValue = (std::uint64_t{1} << kValueBits) - 1;
// A running computer reads so many entries for an answer, as a power of two.
constexpr unsigned kLargestScale = 12;
constexpr Nanos kProbeEvery = std::chrono::milliseconds(40);

// The value of each: where the entries end; where the answerer's end instead; their digest; the answerer's
// retention limit, which has passed them.
enum ProbeKind : std::uint8_t { kProbeAsk, kProbeLower, kProbeDigest, kProbeDropped };
struct Probe {
  std::uint64_t value : kValueBits = 0;
  std::uint64_t scale : 4 = 0;
  std::uint64_t kind : 2 = 0;
  std::uint64_t from : 4 = 0;
  std::uint64_t to : 4 = 0;
  std::uint64_t seal : 8 = 0;
};
constexpr protocol::core::Sealed<Probe> kProbe{protocol::core::Format::hello, 8};
// The one after a RunRoll's.
constexpr std::uint32_t kProbeExtension =
    protocol::core::kFirstGreeting + protocol::core::kGreetings.size() + 1;

// Its computer marks it, and labels every segment, once it has settled.
bool was_never_compared(const std::filesystem::path& disk) {
  std::error_code unreadable;
  return !exists(disk / disk::kMarkFile, unreadable) || store::has_stray_segment(disk);
}

std::unique_ptr<disk::DiskLog> open_to_read(const std::filesystem::path& disk) {
  return std::make_unique<disk::DiskLog>(
      disk::file_medium(disk),
      disk::LogOptions{.read_only = true, .trusts_catalogues = !was_never_compared(disk)});
}

// Empty, and at 0, if there is none.
Range newest_below(const disk::DiskLog& log, Position end) {
  end = std::min(end, kMostValue);
  const Range held = log.held_below(end).value_or(Range{});
  return {held.first, std::min(held.end, end)};
}

// Such a disk has nothing to lose, and nothing to give.
bool is_bare(const disk::DiskLog& log) { return newest_below(log, kMostValue).end == 0; }

bool has_passed(Position limit, const disk::DiskLog& log) {
  return newest_below(log, kMostValue).end <= limit;
}

unsigned scale_of(Range held) {
  return held.first == 0 ? kLargestScale
                         : std::min<unsigned>(kLargestScale, std::bit_width(held.end - held.first) - 1);
}

Range window_at(Position end, unsigned scale) { return {end - std::min(end, Position{1} << scale), end}; }

// An ask may be repeated, and its second answer must not pass for that about a later window.
std::uint64_t answer_for(Range window, std::uint64_t digest) {
  constexpr std::uint64_t kPrime = 1021;
  return window.end % kPrime << kDigestBits | digest % (std::uint64_t{1} << kDigestBits);
}

}  // namespace

std::optional<std::uint64_t> digest_of(disk::DiskLog& log, Range entries) {
  std::uint64_t digest = 0;
  for (std::array<protocol::Entry, 64> some{}; entries.first < entries.end;) {
    const auto wanted = std::span(some).first(std::min<Position>(some.size(), entries.end - entries.first));
    const std::size_t count = log.read(entries.first, wanted);
    if (count == 0) return std::nullopt;
    for (const protocol::Entry& entry : wanted.first(count))
      digest = protocol::core::hash_bytes(protocol::core::hash(digest, entry.stream), entry.bytes());
    entries.first += count;
  }
  return digest;
}

Result compare_logs(const std::filesystem::path& one, const std::filesystem::path& other) {
  const auto first = open_to_read(one);
  const auto second = open_to_read(other);
  const bool all = was_never_compared(one) || was_never_compared(other);
  if (is_bare(*first)) return Result::alike;
  if (is_bare(*second)) return Result::empty;
  Result at_bottom = has_passed(second->retained_from(), *first) ? Result::overtaken : Result::apart;
  for (Range its = newest_below(*first, kMostValue); its.end != 0;) {
    Range others = newest_below(*second, its.end);
    if (others.end == its.end) {
      const Range window = window_at(its.end, std::min(scale_of(its), scale_of(others)));
      const auto digests = std::pair(digest_of(*first, window), digest_of(*second, window));
      if (digests.first && digests.second) {
        if (digests.first != digests.second) return Result::different;
        if (!all) return Result::alike;
        at_bottom = Result::alike;
      }
      others.end = window.first;
    }
    its = newest_below(*first, others.end);
  }
  return at_bottom;
}

LogComparison::LogComparison(const protocol::core::Plan& plan, NodeId self, std::filesystem::path disk)
    : plan_(plan),
      seat_(std::countr_zero(plan.seats_in(only(self)))),
      disk_(std::move(disk)),
      compares_all_(was_never_compared(disk_)),
      questions_(plan.seats()) {}

bool LogComparison::is_probe(const protocol::core::Plan& plan, const can::Frame& frame) {
  return frame.extended && frame.id % (1U << can::kExtensionBits) == kProbeExtension &&
         !plan.is_veiled(frame) && kProbe.fits(frame, plan.fingerprint);
}

void LogComparison::hear(const can::Frame& probe, Nanos now) {
  const Probe said = kProbe.value(probe);
  const int from = said.from;
  if (static_cast<int>(said.to) != seat_ || from >= plan_.seats()) return;
  if (said.kind == kProbeAsk) {
    const Position limit = log(now).retained_from();
    if (said.value <= limit) return send(from, kProbeDropped, limit, 0);
    const Range held = newest_below(log(now), said.value);
    if (held.end != said.value) return send(from, kProbeLower, held.end, 0);
    const unsigned scale = std::min<unsigned>(said.scale, scale_of(held));
    const Range window = window_at(held.end, scale);
    const std::optional<std::uint64_t> digest = digest_of(log(now), window);
    return send(from, digest ? kProbeDigest : kProbeLower,
                digest ? answer_for(window, *digest) : window.first, scale);
  }
  Question& question = questions_[from];
  if (question.asked_at == kLongAgo || question.result) return;
  Position lower = said.value;
  if (question.end == kMostValue && said.kind == kProbeLower && lower == 0)
    question.at_bottom = Result::empty;
  if (said.kind == kProbeDropped) {
    if (said.value < question.end) return;  // it is about another ask
    if (has_passed(said.value, log(now))) question.at_bottom = Result::overtaken;
    lower = 0;
  }
  if (said.kind == kProbeDigest) {
    const Range window = window_at(question.end, said.scale);
    if (said.value >> kDigestBits != answer_for(window, 0) >> kDigestBits) return;
    if (const std::optional<std::uint64_t> digest = digest_of(log(now), window)) {
      const bool same = answer_for(window, *digest) == said.value;
      if (!same || !compares_all_) {
        question.result = same ? Result::alike : Result::different;
        return;
      }
      question.at_bottom = Result::alike;
    }
    lower = window.first;
  }
  if (lower >= question.end) return;  // the answer to an ask that was repeated
  question.end = lower;
  ask(from, now);
}

std::optional<LogComparison::Result> LogComparison::compare_with(int seat, Nanos now) {
  const Question& question = questions_.at(seat);
  if (!question.result && now >= question.asked_at + kProbeEvery) ask(seat, now);
  return question.result;
}

// Afresh for each comparison, since a marked disk may have been refilled. A named run never needs it.
disk::DiskLog& LogComparison::log(Nanos now) {
  const bool stale = now > std::exchange(used_at_, now) + std::chrono::seconds(1);
  if (!log_ || (stale && !was_never_compared(disk_))) log_ = open_to_read(disk_);
  return *log_;
}

void LogComparison::ask(int seat, Nanos now) {
  Question& question = questions_[seat];
  // The first answer tells where the other's log ends.
  const Range held = question.end >= kMostValue ? Range{0, kMostValue} : newest_below(log(now), question.end);
  question.end = held.end;
  question.asked_at = now;
  if (held.end != 0) return send(seat, kProbeAsk, held.end, scale_of(held));
  question.result = is_bare(log(now)) ? Result::alike : question.at_bottom;
}

void LogComparison::send(int to, unsigned kind, std::uint64_t value, unsigned scale) {
  if (std::ssize(outbox) >= 2L * plan_.seats()) return;  // it is asked for again
  outbox.push_back(
      kProbe.frame(plan_.id(protocol::core::Kind::hello, seat_) << can::kExtensionBits | kProbeExtension,
                   {value & kMostValue, scale, kind, static_cast<unsigned>(seat_), static_cast<unsigned>(to)},
                   plan_.fingerprint));
}

}  // namespace kestrel::flatsat
