// Counters for the rare paths, so that a test can prove it reached them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace kestrel::protocol {

enum class Mark : std::uint8_t {
  repair,
  relay,
  resend,
  digest_mismatch,
  leader_change,
  reproposal,
  removal,
  rejoin,
  cold_start,
  backoff,
  refill,
  outcome_query,
  recall,
  skipped_round,
  snapshot,
  vouch,
  suspicion,
  time_ask,
  time_source,
  thrift,
  objection,
  challenge,
  repudiation,
  bid,
};

inline constexpr auto kMarkNames = std::to_array<std::string_view>(
    {"repair",      "relay",         "resend",     "digest_mismatch", "leader_change", "reproposal",
     "removal",     "rejoin",        "cold_start", "backoff",         "refill",        "outcome_query",
     "recall",      "skipped_round", "snapshot",   "vouch",           "suspicion",     "time_ask",
     "time_source", "thrift",        "objection",  "challenge",       "repudiation",   "bid"});

struct Marks {
  std::array<std::uint32_t, kMarkNames.size()> counts{};
  void hit(Mark mark) { ++counts[static_cast<std::size_t>(mark)]; }
};

}  // namespace kestrel::protocol
