// What a gateway says about its segment, in one message of the agreed order. Logs store these, so the layout
// must not change. Freestanding.
#pragma once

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
  };
  static constexpr int kLowBits = 30;
  static constexpr std::uint32_t kLow = (1U << kLowBits) - 1;
  static constexpr int kLaneBits = 11;
  static constexpr std::uint32_t kMostCounted = kLow >> kLaneBits;

  Kind kind = Kind::licence;
  bool yields = false;  // from this position on, the other gateway has the job that this kind belongs to
  bool takes = false;   // an `ask` that gives its sender both jobs, and makes every open command uncertain
  std::uint64_t through = 0;
  std::uint64_t licence = 0;  // in every report of commands: those up to there may have been written
  std::uint16_t lane = 0;     // in Segment::mappings
  std::uint32_t count = 0;
  std::uint32_t sum = 0;

  [[nodiscard]] constexpr bool is_of_commands() const { return kind <= Kind::licence; }
  [[nodiscard]] constexpr bool has_fate() const { return kind < Kind::licence || takes; }
  [[nodiscard]] constexpr Fate fate() const { return takes ? Fate::uncertain : static_cast<Fate>(kind); }
  static constexpr Kind kind_of(Fate fate) { return static_cast<Kind>(fate); }

  [[nodiscard]] constexpr can::Bytes bytes() const {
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
};
inline constexpr auto kReportKindNames = std::to_array<std::string_view>(
    {"written", "dropped", "uncertain", "licence", "gap", "ask", "audit", "backlog"});

}  // namespace kestrel::vehicle
