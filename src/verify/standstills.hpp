// Nothing waits for ever: a member's fetch, its messages' outcomes and its replica's return into step.
//
// Recovery and No silent failure promise these without naming a time, so each may last as long as its work
// could take, and then some. They rank below the data, so they age in the time of the spare capacity, and
// only while the run is within the bound and their node is a correct member.
#pragma once

#include <map>

#include "verify/submits.hpp"

namespace kestrel::verify {

class Standstills {
 public:
  Standstills(CheckContext& context, Submits& submits) : context_(context), submits_(submits) {}

  void on_event(const record::Event& event);
  void on_holding(const record::Holding& holding);
  void on_crash(NodeSet nodes);
  void sweep();

  KESTREL_SAVED_EXCEPT((context_, submits_), fetches_, outcomes_, rebuilds_, swept_at_, spare_then_,
                       accepted_frames_);

 private:
  struct Wait {
    Nanos since = kNever;
    Nanos age{};
    std::uint64_t frames = 0;  // that may have to pass before it moves on
    bool is_reported = false;

    KESTREL_SAVED(since, age, frames, is_reported);
  };
  struct Rebuilds {
    std::map<NodeId, Wait> waits;
    // `accepted_frames_` at the last two receipts. The last checkpoint's mark lies between them.
    std::array<std::uint64_t, 2> receipts{};

    KESTREL_SAVED(waits, receipts);
  };

  void age_fetches(const Conditions& held, Nanos spare);
  void age_outcomes(const Conditions& held, Nanos spare);
  void age_rebuilds(const vehicle::State& state, const Conditions& held, Nanos spare);
  // Returns true once, when it has outlasted its frames at one in `share` of the spare capacity's.
  bool age(Wait& wait, Nanos spare, int share, Nanos more = {}) const;
  void report(Promise promise, const char* check, NodeId node, const Wait& wait, std::string_view what);
  [[nodiscard]] Nanos patience() const;

  Link<CheckContext> context_;
  Link<Submits> submits_;
  std::map<NodeId, Wait> fetches_;
  std::map<NodeId, Wait> outcomes_;        // for its oldest open message
  std::map<StreamId, Rebuilds> rebuilds_;  // by the state's first stream
  Nanos swept_at_ = kNever;
  Nanos spare_then_{};
  std::uint64_t accepted_frames_ = 0;
};

}  // namespace kestrel::verify
