// What a gateway says about its segment, in one message of the agreed order. Logs store these, so the layout
// must not change. Freestanding.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <string_view>

#include "can/frame.hpp"

namespace kestrel::vehicle {

// What became of a command.
enum class Fate : std::uint8_t {
  written,    // the segment has acknowledged it, and without `repeat` only once
  dropped,    // no gateway has written it, or ever will
  uncertain,  // it may or may not have been written, and with `if_uncertain = "write"` twice
};
inline constexpr auto kFateNames = std::to_array<std::string_view>({"written", "dropped", "uncertain"});

struct SegmentReport {
  // The first three are fates: every command up to `through` that had none has that one.
  enum class Kind : std::uint8_t {
    written,
    dropped,
    uncertain,
    licence,  // no more than that
    gap,      // `count` frames of `lane`, whose hashes add up to `sum`, were heard and will not be delivered
    ask,      // having seen the log up to `through`, the standby holds a frame of `lane` that is overdue
    audit,    // the standby wants to know the reader's backlog in `lane` at this position
    backlog,  // it was `count` at the position `through`
    // The rest are stored as the two before them, with the bit that makes others yield. Ages count back from
    // the view that paired the gateways.
    absence,  // it was out from `from_age` to `until_age`, and has doubts from `lane` steps earlier on
    silence,  // it heard no frame of `lane` between the two ages
    covered,  // the log has all else that it heard in the other's absence. It started at `from_age`.
    gaps,     // as gap, for kSharers lanes from `lane` on
  };
  static constexpr int kSharers = 6;
  using Counts = std::array<std::uint32_t, kSharers>;
  static constexpr int kLowBits = 30;
  static constexpr std::uint32_t kLow = (1U << kLowBits) - 1;
  static constexpr int kLaneBits = 11;
  static constexpr std::uint32_t kMostCounted = kLow >> kLaneBits;
  static constexpr std::uint32_t kByte = 0xFF;
  static constexpr std::uint16_t kLastLane = (1U << kLaneBits) - 1;
  static constexpr int kAgeBits = 24;
  static constexpr std::uint32_t kOldest = (1U << kAgeBits) - 1;

  Kind kind = Kind::licence;
  bool yields = false;  // from this position on, the other gateway has the job that this kind belongs to
  bool takes = false;   // an `ask` that gives its sender both jobs, and makes every open command uncertain
  std::uint64_t through = 0;
  std::uint64_t licence = 0;  // in every report of commands: those up to there may have been written
  std::uint16_t lane = 0;     // in Segment::mappings
  std::uint32_t count = 0;
  std::uint32_t sum = 0;
  std::uint32_t from_age = 0;
  std::uint32_t until_age = 0;
  std::uint64_t shares = 0;  // a byte for each count, and above them a bit if those are in units of 256

  // An age is in microseconds for 8 seconds, and then in milliseconds for 2 hours. It is rounded down.
  static constexpr std::uint32_t age_of(Nanos span) {
    const auto fine = std::max(span, Nanos{0}) / grain_of(0);
    if (fine < kCoarse) return static_cast<std::uint32_t>(fine);
    return static_cast<std::uint32_t>(std::min<Nanos::rep>(kCoarse + span / grain_of(kCoarse), kOldest));
  }
  static constexpr Nanos grain_of(std::uint32_t age) {
    return std::chrono::microseconds(age < kCoarse ? 1 : 1'000);
  }
  static constexpr Nanos span_of(std::uint32_t age) { return age % kCoarse * grain_of(age); }

  // As much of each count as one report can say. The rest takes another.
  static constexpr SegmentReport sharing(std::uint16_t lane, const Counts& counts) {
    const bool coarse = std::ranges::max(counts) > kByte;
    std::uint64_t shares = coarse ? 1 : 0;
    for (int place = kSharers; place-- > 0;)
      shares = shares << 8 | std::min(counts[place] >> (coarse ? 8 : 0), kByte);
    return {.kind = Kind::gaps, .lane = lane, .shares = shares};
  }
  // Calls `take` with each lane that has lost frames, and how many.
  constexpr void for_each_gap(auto take) const {
    if (kind == Kind::gap && count != 0) take(lane, count);
    for (int place = 0; kind == Kind::gaps && place < kSharers; ++place) {
      if (const auto share = static_cast<std::uint32_t>(shares >> 8 * place & kByte))
        take(static_cast<std::uint16_t>(lane + place), share << 8 * (shares >> 8 * kSharers));
    }
  }

  [[nodiscard]] constexpr bool is_of_commands() const { return kind <= Kind::licence; }
  [[nodiscard]] constexpr bool is_of_absences() const { return kind > Kind::backlog && kind < Kind::gaps; }
  [[nodiscard]] constexpr bool has_fate() const { return kind < Kind::licence || takes; }
  [[nodiscard]] constexpr Fate fate() const { return takes ? Fate::uncertain : static_cast<Fate>(kind); }
  static constexpr Kind kind_of(Fate fate) { return static_cast<Kind>(fate); }

  [[nodiscard]] constexpr can::Bytes bytes() const {
    if (kind > Kind::backlog) {
      const std::uint64_t is_answer = kind == Kind::absence ? 0 : 1;
      const std::uint64_t ages = from_age | (until_age | is_answer << kAgeBits) << kAgeBits;
      const std::uint64_t body =
          (kind == Kind::covered ? kLastLane : lane) | (kind == Kind::gaps ? shares : ages) << kLaneBits;
      return std::bit_cast<can::Bytes>((kind == Kind::gaps ? kGapsCode : kAbsenceCode) | body << 4);
    }
    const std::uint64_t first = kind == Kind::gap ? sum : through;
    const std::uint64_t second = is_of_commands() ? licence : lane | count << kLaneBits;
    return std::bit_cast<can::Bytes>(static_cast<std::uint64_t>(kind) | (yields || takes ? 8U : 0U) |
                                     (first & kLow) << 4 | second << (4 + kLowBits));
  }
  // It names only positions shortly before its own, `at`, so their low bits will do.
  static constexpr SegmentReport from(const can::Bytes& data, std::uint64_t at) {
    const auto word = std::bit_cast<std::uint64_t>(data);
    const auto first = static_cast<std::uint32_t>(word >> 4 & kLow);
    const auto second = static_cast<std::uint32_t>(word >> (4 + kLowBits));
    const auto lane = static_cast<std::uint16_t>(first & kLastLane);
    if ((word & 15) == kAbsenceCode) {
      const bool is_answer = word >> 63 != 0;
      return {.kind = !is_answer          ? Kind::absence
                      : lane == kLastLane ? Kind::covered
                                          : Kind::silence,
              .lane = lane,
              .from_age = static_cast<std::uint32_t>(word >> (4 + kLaneBits) & kOldest),
              .until_age = static_cast<std::uint32_t>(word >> (4 + kLaneBits + kAgeBits) & kOldest)};
    }
    if ((word & 15) == kGapsCode)
      return {.kind = Kind::gaps, .lane = lane, .shares = word >> (4 + kLaneBits)};
    const auto widen = [at](std::uint32_t low) { return at - ((at - low) & kLow); };
    const auto kind = static_cast<Kind>(word & 7);
    const bool takes = (word & 8) != 0 && kind == Kind::ask;
    return {.kind = kind,
            .yields = (word & 8) != 0 && !takes,
            .takes = takes,
            .through = takes ? at : widen(first),
            .licence = widen(second),
            .lane = static_cast<std::uint16_t>(second % (1U << kLaneBits)),
            .count = second >> kLaneBits,
            .sum = first};
  }

 private:
  static constexpr std::uint32_t kCoarse = 1U << (kAgeBits - 1);
  static constexpr std::uint64_t kAbsenceCode = 8 | static_cast<unsigned>(Kind::audit);
  static constexpr std::uint64_t kGapsCode = 8 | static_cast<unsigned>(Kind::backlog);
};
inline constexpr auto kReportKindNames =
    std::to_array<std::string_view>({"written", "dropped", "uncertain", "licence", "gap", "ask", "audit",
                                     "backlog", "absence", "silence", "covered", "gaps"});

}  // namespace kestrel::vehicle
