// The checker's findings about one run.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "record/events.hpp"
#include "record/run.hpp"
#include "verify/breach_times.hpp"
#include "verify/latency.hpp"
#include "verify/load_meter.hpp"

namespace kestrel::verify {

enum class Promise : std::uint8_t {
  agreement,
  order,
  timeliness,
  no_silent_failure,
  durability,
  membership,
  recovery
};
inline constexpr auto kPromiseNames = std::to_array<std::string_view>(
    {"agreement", "order", "timeliness", "no_silent_failure", "durability", "membership", "recovery"});

struct Violation {
  Nanos at{};
  std::string check;                         // a short fixed name, such as "same-position"
  std::string what;                          // one sentence
  std::string event;                         // the offending history line, if there is one
  std::optional<std::string> known_issue{};  // its id, or "" for none, once Labels has looked

  KESTREL_SAVED(at, check, what, event, known_issue);
};

struct Finding {
  bool claimed = true;          // breaches of a promise that the protocol does not make are only observations
  bool waived = false;          // the vehicle has no monitor, so this promise is not judged
  bool tested = false;          // something in the run could have broken it
  bool of_other_rules = false;  // part of the run cannot be held to it, since an earlier release made that
  bool in_doubt = false;        // whether it held depends on what the record lacks
  std::uint64_t breaches = 0;
  std::vector<Violation> first;  // the earliest few, and at least one of every check that failed

  [[nodiscard]] bool judged() const {
    return claimed && !waived && ((tested && !of_other_rules && !in_doubt) || breaches != 0);
  }

  KESTREL_SAVED(claimed, waived, tested, of_other_rules, in_doubt, breaches, first);
};

using Findings = std::array<Finding, kPromiseNames.size()>;

struct Tally {
  std::uint64_t submitted = 0;
  std::uint64_t accepted = 0;
  std::uint64_t refused = 0;
  std::uint64_t unknown = 0;
  std::uint64_t delivered = 0;  // messages, however many nodes delivered each
  std::uint64_t late = 0;       // messages that some node flagged
  std::uint64_t judged = 0;     // messages that were held to their deadline
  std::uint64_t views = 0;
  std::uint64_t refused_from_correct = 0;  // within the bound or not
  std::uint64_t late_between_correct = 0;
  std::uint64_t omissions = 0;
  std::uint64_t group_restarts = 0;  // these three, excused or not
  std::uint64_t exclusions = 0;
  std::uint64_t misled = 0;

  KESTREL_SAVED(submitted, accepted, refused, unknown, delivered, late, judged, views, refused_from_correct,
                late_between_correct, omissions, group_restarts, exclusions, misled);
};

struct Stretch {
  Nanos from{};
  Nanos to{};
  std::string_view cause;  // of its start

  KESTREL_SAVED(from, to, cause);
};

inline constexpr std::string_view kTooManyDisksLost = "more than f disks were lost or old at once";

// One of the stated limits of the promises that hold "always".
struct PassedLimit {
  Nanos at{};
  std::string limit;

  KESTREL_SAVED(at, limit);
};

struct Refills {
  std::uint64_t replaced = 0;  // disks, by old or empty ones
  std::uint64_t whole = 0;     // of those
  Nanos slowest{};             // from the fault until the disk was whole
  Nanos scarce{};              // for how long some accepted message was

  KESTREL_SAVED(replaced, whole, slowest, scarce);
};

// Of a stream that crosses a gateway.
struct Crossings {
  std::uint64_t offered = 0;  // frames that the device sent, or commands that were delivered
  std::uint64_t crossed = 0;  // readings that were delivered, or frames that a gateway sent
  Nanos slowest{};  // from the device's queue to the first delivery, or from there to the frame's end
  std::array<std::uint64_t, 3> fates{};  // of commands, by vehicle::Fate
  std::uint64_t in_gaps = 0;             // readings, as told to programs

  KESTREL_SAVED(offered, crossed, slowest, fates, in_gaps);
};

// Of a [[state]].
struct Replications {
  std::uint64_t checkpoints = 0;   // that were begun
  std::uint64_t joins = 0;         // of replicas that came into step while another was
  std::uint64_t joins_judged = 0;  // those that no further fault met
  Nanos slowest_join{};            // of those, from the joining view
  std::uint64_t rebuilds = 0;      // times that one came into step while none was
  Nanos slowest_rebuild{};
  std::uint64_t doubts = 0;
  NodeSet in_step = 0;  // at the end

  KESTREL_SAVED(checkpoints, joins, joins_judged, slowest_join, rebuilds, slowest_rebuild, doubts, in_step);
};

// Where the last part of a resumed run began, and the Tally's counts until then.
struct LastResume {
  Nanos at{};
  std::uint64_t submitted = 0;
  std::uint64_t judged = 0;
  std::uint64_t views = 0;

  KESTREL_SAVED(at, submitted, judged, views);
};

struct Verdict {
  Findings findings;
  BreachTimes breach_times;
  Tally tally;
  std::vector<ClassLatency> latency;  // by class
  std::vector<StreamLatency> streams;
  std::map<StreamId, Crossings> crossings;
  std::map<StreamId, Replications> states;  // by their first streams
  std::vector<ChainLatency> chains;         // none under a published protocol
  std::vector<TimedMessage> watched;  // those that the checker was asked to time, if they were delivered
  Nanos max_removal{};                // of a failed node or a babbler
  Nanos max_removal_paused{};         // how much of that was in an outage or without a quorum
  Nanos max_owed_removal{};           // not counting babblers, whose removal has no time limit
  Nanos max_removal_within_bound{};   // of those, if the run kept to the bound meanwhile
  Nanos max_clock_error{};            // between two nodes that gave a bound
  double share_within_bound = 1;
  std::vector<Stretch> beyond_bound;    // if there are many, close ones are merged
  std::optional<Nanos> quorum_lost_at;  // for good
  Nanos without_quorum{};               // before that, in the last part and while nodes submitted
  std::optional<PassedLimit> passed_limit;
  std::optional<LastResume> resumed;
  std::vector<record::Fault> unrecorded;
  bool dropped_unread = false;  // the disks have dropped entries, and the record does not say what those were
  Refills refills;
  bool had_disks = false;
  std::uint64_t uncompared = 0;          // entries on them: see BlockDigests
  std::uint64_t fetched_uncompared = 0;  // see FetchedSpans
  std::vector<record::Gap> dropped;  // from the record, once judged. Whoever has the record fills this in.
  NodeSet plans_refused = 0;         // nodes that found that the group has another plan
  Load load{};
  bool finished = false;  // the run ended in good order, and was not killed
  record::RunEnd end;
  std::vector<record::ProgramFailure> program_failures;  // of every part of a resumed run

  [[nodiscard]] const Finding& operator[](Promise promise) const {
    return findings[static_cast<std::size_t>(promise)];
  }
  [[nodiscard]] Finding& operator[](Promise promise) { return findings[static_cast<std::size_t>(promise)]; }
  [[nodiscard]] double share_judged(const LastResume& since = {}) const {
    if (tally.submitted == since.submitted) return 0;
    return std::min(1.0, static_cast<double>(tally.judged - since.judged) /
                             static_cast<double>(tally.submitted - since.submitted));
  }
  // Since the last resume, if there was one.
  [[nodiscard]] bool flew_nothing() const {
    const LastResume since = resumed.value_or(LastResume{});
    return tally.submitted == since.submitted && tally.views == since.views;
  }
  // Of that part's time: what had a quorum. No message shows the rest, since a node that is off, or has no
  // time, submits none.
  [[nodiscard]] double share_flown() const {
    const LastResume since = resumed.value_or(LastResume{});
    if (tally.submitted == since.submitted) return 0;
    const Nanos flown =
        std::min(quorum_lost_at.value_or(kNever), end.submits_end) - since.at - without_quorum;
    return flown <= Nanos{0} ? 0 : Seconds(flown) / (end.submits_end - since.at);
  }
  // Breaches of the promises that the protocol makes.
  [[nodiscard]] std::uint64_t violations() const {
    std::uint64_t total = 0;
    for (const Finding& finding : findings) total += finding.claimed ? finding.breaches : 0;
    return total;
  }
  [[nodiscard]] bool failed() const { return violations() != 0 || !program_failures.empty(); }

  KESTREL_SAVED_EXCEPT((watched, dropped), findings, breach_times, tally, latency, streams, crossings, states,
                       chains, max_removal, max_removal_paused, max_owed_removal, max_removal_within_bound,
                       max_clock_error, share_within_bound, beyond_bound, quorum_lost_at, without_quorum,
                       passed_limit, resumed, unrecorded, dropped_unread, refills, had_disks, uncompared,
                       fetched_uncompared, plans_refused, load, finished, end, program_failures);
};

}  // namespace kestrel::verify
