// What a run leaves behind: what applications sent and got, the faults injected and every frame attempt.
// All of it is trivially copyable, in true bus time, and independent of the protocols' own types.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "can/any_frame.hpp"
#include "can/bits.hpp"
#include "can/purpose.hpp"
#include "can/refusal.hpp"
#include "can/units.hpp"
#include "record/entry_sum.hpp"
#include "vehicle/random.hpp"
#include "vehicle/scenario.hpp"

namespace kestrel::record {

using Position = std::uint64_t;
// By node: its disk surely has an entry that ends here, or a later one.
using SavedEnds = std::array<Position, kMaxNodes>;

inline constexpr StreamId kViewStream = 0xFFFF;
inline constexpr StreamId kNoStream = 0xFFFF;
// The `size` of every message of more than eight bytes. Its `data` is then their digest (bodies.hpp).
inline constexpr std::uint8_t kLong = 9;

// What a node delivered at one position: a message, or a view with its members in `data`.
struct HistoryEntry {
  can::Bytes data{};  // zero past `size`
  StreamId stream = 0;
  std::uint8_t size = 0;
  bool late = false;

  [[nodiscard]] constexpr bool is_view() const { return stream == kViewStream; }
  [[nodiscard]] constexpr NodeSet members() const { return std::bit_cast<NodeSet>(data); }
  // `late` is each node's own judgement, so it is no part of what they agree on.
  [[nodiscard]] constexpr bool same_content(const HistoryEntry& other) const {
    return members() == other.members() && stream == other.stream && size == other.size;
  }
  // For an EntrySum. It is never 0. Records store such sums, so it must not change.
  [[nodiscard]] constexpr std::uint64_t hash_at(Position position) const {
    vehicle::Random random(members(), std::uint64_t{stream} << 8 | size, position);
    return std::max<std::uint64_t>(random.next(), 1);
  }
  static constexpr HistoryEntry view(NodeSet members) {
    return {std::bit_cast<can::Bytes>(members), kViewStream, 8};
  }

  KESTREL_SAVED(data, stream, size, late);
};

// Heads the entries that one node delivered at one instant, at consecutive positions.
struct Batch {
  Nanos at{};
  Position first = 0;
  std::uint32_t life = 1;
  NodeId node = 0;
};

enum class EventKind : std::uint8_t { submit, accept, refuse, unknown, excluded };
inline constexpr auto kEventNames =
    std::to_array<std::string_view>({"submit", "accept", "refuse", "unknown", "excluded"});

// Anything else that an application did or was told.
struct Event {
  Nanos at{};
  Position position = 0;  // accept
  can::Bytes data{};      // submit; zero past `size`
  std::uint32_t life = 1;
  std::uint64_t n = 0;  // all but excluded: the message's number in its stream, from 0 in each life
  StreamId stream = 0;  // all but excluded
  NodeId node = 0;
  EventKind kind = EventKind::submit;
  std::uint8_t size = 0;                 // submit
  bool late = false;                     // accept
  Refusal reason = Refusal::not_member;  // refuse

  KESTREL_SAVED(at, position, data, life, n, stream, node, kind, size, late, reason);
};

using vehicle::DiskFate;
using vehicle::FaultKind;

// What was really injected, at the instant it took effect. A power cycle kills every node, with or without a
// crash line each; every later start of a node has a restart line. An omission is on one bus.
struct Fault {
  Nanos at{};
  Nanos until = kNever;     // of a fault that lasts
  NodeSet side = 0;         // split: one segment. flip: seen_by. last_bit: rejected_by. power_cycle: see disk
  double factor = 0;        // surge: the rate factor. noise: the frame error rate
  std::int32_t frames = 0;  // burst
  std::int16_t class_index = -1;  // surge, and faults aimed at a class
  FaultKind kind = FaultKind::crash;
  NodeId node = kNoNode;  // omission: the frame's sender, if known
  BusSet buses = 0;
  DiskFate disk = DiskFate::kept;     // crash, restart; power_cycle, for the nodes in `side`
  bool dominant = false;              // bus_down
  FaultKind ends = FaultKind::crash;  // repair
  bool lines_may_be_missing = false;  // crash: those of the last turn of a program whose machine was lost

  // `classes` has the new number of each.
  constexpr void renumber_class(std::span<const int> classes) {
    if (class_index >= 0 && class_index < std::ssize(classes))
      class_index = static_cast<std::int16_t>(classes[class_index]);
  }
  [[nodiscard]] constexpr bool is_on_cross_link() const { return buses == vehicle::kCrossLink; }
  // A repair ends every fault of the kind `ends` that has no `until`, and has its node, buses, side and
  // class.
  [[nodiscard]] constexpr bool repairs(const Fault& other) const {
    return kind == FaultKind::repair && other.kind == ends && other.until == kNever && other.node == node &&
           other.buses == buses && other.side == side && other.class_index == class_index;
  }

  KESTREL_SAVED(at, until, side, factor, frames, class_index, kind, node, buses, disk, dominant,
                lines_may_be_missing, ends);
};

// A change in what a computer holds of the log, other than by delivering it. Records store these kinds.
struct Holding {
  enum class Kind : std::uint8_t {
    written,
    synced,
    dropped,    // under the user's retention limit
    listed,     // the inventory that follows has these, which the last one may have lacked
    unlisted,   // it lacks these, unless they are then listed again
    inventory,  // it holds just what is listed, having started or found damage. It has dropped all below
                // `end`
    read_back,  // it has read these, which it is about to drop or to lose with its disk
    lacked,     // it is about to drop these, and has not got them or cannot read them
    // Of any node, which holds nothing by them.
    fetched,  // its application was given these
    skipped,  // a final replay has passed over these
    // These have no range, but for the one message that a `fetch_latest` has given. Its stream is
    // `sum.plain`.
    latest_asked,
    latest_given,
    latest_done,  // unless it was provisional
    // What a replica does to its state, whose first stream is `sum.plain`. Only the second has a range.
    state_reset,
    state_applied,  // `sum.weighted` inputs, from the first to the last of those positions
    state_saved,    // at the mark `first`. `sum.weighted` is a digest of the image.
    state_loaded,   // likewise
    state_in_step,  // as of `first`. `sum.weighted` is on_doubt's position plus 1, or 0.
    state_out_of_step,
    // A fetch has begun, or has given an entry. It may read that range before it gives another.
    fetch_moved,
    fetch_over,
  };
  Nanos at{};
  Position first = 0;
  Position end = 0;
  NodeId node = 0;
  Kind kind = Kind::written;
  EntrySum sum{};  // read_back, fetched

  KESTREL_SAVED(at, first, end, node, kind, sum);
};

using can::Purpose;
inline constexpr auto kPurposeNames = std::to_array<std::string_view>(
    {"data", "order", "vote", "life_sign", "membership", "repair", "disk", "transfer", "foreign"});

// The first error that any controller saw in an attempt. `cut`: the sender left the wire in mid-frame.
enum class WireError : std::uint8_t { none, bit, stuff, crc, form, acknowledgement, cut };
inline constexpr auto kWireErrorNames =
    std::to_array<std::string_view>({"none", "bit", "stuff", "crc", "form", "acknowledgement", "cut"});

// A frame's kind in its protocol's own words, padded with zeros.
using KindName = std::array<char, 16>;
constexpr KindName kind_name(std::string_view text) {
  KindName name{};
  text.copy(name.data(), name.size() - 1);
  return name;
}

// One attempt to send a frame, by the winners of an arbitration. Bus load is the sum of these.
struct Attempt {
  Nanos start{};  // start of frame
  Nanos end{};    // when the bus was free again: after any error frame, and the intermission
  NodeSet senders = 0;
  NodeSet missed = 0;  // nodes that rejected it while others accepted it
  can::Frame frame{};
  std::int16_t error_bit = 0;   // in bit times from start of frame; only with an error
  StreamId stream = kNoStream;  // if it carries a message and says which
  BusId bus = 0;
  // These and `stream` are by the plan that ran.
  Purpose purpose = Purpose::foreign;
  KindName kind{};         // a record from before there were kinds gives the purpose's name
  NodeId owner = kNoNode;  // if only one node sends it
  WireError error = WireError::none;
  can::Waveform waveform{};  // empty if the cable carried just the frame, undisturbed
  bool sent = true;          // a sender saw success
  bool accepted = true;      // some receiver got the frame
  can::FdPart fd{};          // of an FD frame, of which `frame` is only the head

  [[nodiscard]] constexpr can::FrameView view() const { return fd.with(frame); }
  [[nodiscard]] constexpr bool clean() const {
    return error == WireError::none && missed == 0 && waveform.empty() && sent && accepted;
  }
};

// What happened on a segment of plain devices. Its nodes go by their stations. Records store these kinds.
struct SegmentLine {
  enum class Kind : std::uint8_t {
    frame,  // at the end of its last bit, if any station took it for valid
    error,  // an attempt that some station saw fail, at the end of its error frame
    end,    // the devices have stopped, and the gateways owe nothing more
    fault,
  };
  Nanos at{};
  Nanos since{};  // frame: when a device queued it, or else `at`. error: the start of frame
  can::Frame frame{};
  NodeSet senders = 0;    // frame: only those that saw success
  NodeSet receivers = 0;  // frame
  // Of an error, as for an Attempt.
  can::Waveform waveform{};
  std::int16_t error_bit = 0;
  WireError error = WireError::none;
  SegmentId segment = 0;
  Kind kind = Kind::frame;
  Fault fault{};
};
inline constexpr auto kSegmentLineNames =
    std::to_array<std::string_view>({"frame", "frame_error", "segment_end", "fault"});

template <class Enum, std::size_t N>
constexpr std::string_view name_of(Enum value, const std::array<std::string_view, N>& names) {
  return names.at(static_cast<std::size_t>(value));
}

}  // namespace kestrel::record
