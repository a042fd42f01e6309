// Judges the gateways from end to end: what each segment really carried, against what the log holds and what
// it tells programs. It knows nothing of readers, writers or licences.
#pragma once

#include <deque>

#include "record/observer.hpp"
#include "vehicle/segment_report.hpp"
#include "verify/check_context.hpp"

namespace kestrel::verify {

class Gateways {
 public:
  Gateways(CheckContext& context, bool keeps_log);

  // Each comes before the situation has heard of the line.
  void on_event(const record::Event& event) {
    if (!segments_.empty()) take(event);
  }
  void on_delivery(const record::Delivery& delivery) {
    if (!segments_.empty()) take(delivery);
  }
  void on_fault(const record::Fault& fault);
  void on_segment(const record::SegmentLine& line);
  void sweep() { judge(false); }
  // The run, or a part of it, has ended in good order.
  void on_end() { judge(true); }

  // A checkpoint of 0.7.0 has none of these.
  void after_loading() { blind_ |= next_position_ == 0; }
  KESTREL_SAVED_EXCEPT((context_, keeps_log_), segments_, ahead_, next_position_, missing_from_,
                       missing_until_, tells_, blind_);

 private:
  struct Delivered {
    record::Position position = 0;
    record::HistoryEntry entry{};
    NodeSet nodes = 0;
    Nanos at{};

    KESTREL_SAVED(position, entry, nodes, at);
  };
  // A frame of a device.
  struct Frame {
    can::Bytes data{};
    Nanos queued{};
    Nanos at{};
    NodeSet heard_by = 0;   // stations
    NodeSet witnesses = 0;  // the gateways among them whose software has got it too
    bool sent = false;      // the device saw it succeed, so it is no first try
    bool judged = false;
    bool has_twin = false;    // another with its bytes may stand for it
    bool came_round = false;  // it has the bytes of the frame before it in spite of a counter, and is new

    KESTREL_SAVED(data, queued, at, heard_by, witnesses, sent, judged, has_twin, came_round);
  };
  // Lost frames that a gateway can tell of only later: it was out of the group, or its queue was full.
  struct Debt {
    std::int64_t frames = 0;
    Nanos oldest{};
    Nanos newest{};

    KESTREL_SAVED(frames, oldest, newest);
  };
  // One device's stream.
  struct Readings {
    std::deque<Frame> pending{};  // newer than the last that was delivered
    std::deque<Frame> passed{};   // the last few that were delivered
    std::deque<Frame> skipped{};
    std::deque<std::pair<Nanos, std::uint32_t>> gaps{};  // told then, and not yet set against a lost frame
    std::optional<can::Bytes> last_lost{};
    std::array<Nanos, 2> submitted_at{kLongAgo, kLongAgo};  // by station
    Nanos turn = kLongAgo;                                  // of the newest frame, at one in each min_gap
    Nanos last_turn = kLongAgo;                             // of the last reading, at the earliest
    NodeId last_station = 0;
    Nanos too_fast_at = kLongAgo;
    Nanos no_room_at = kLongAgo;  // too fast for a gateway to catch up
    Nanos delivered_at = kLongAgo;
    Nanos emptied_at = kLongAgo;
    Nanos prompt_at{};           // a frame was last submitted at once
    std::int64_t countable = 0;  // how many more gaps may count: two for each frame that is not delivered
    bool overflowed = false;
    std::array<Debt, 2> debts{};  // by station

    KESTREL_SAVED(pending, passed, skipped, gaps, last_lost, submitted_at, turn, too_fast_at, no_room_at,
                  delivered_at, emptied_at, prompt_at, countable, overflowed, last_turn, last_station, debts);
  };
  // A command without a fate.
  struct Command {
    record::Position position = 0;
    can::Frame frame{};
    StreamId stream = 0;
    Nanos given{};
    Nanos busy_before{};  // Segment::busy
    Nanos passed_over{};  // for so long the segment was idle, though nothing kept it back
    Nanos sent_at = kNever;
    bool late = false;  // at some gateway
    bool overtaken = false;
    bool given_up = false;  // its sender has been told that it is uncertain, whatever the reports will say

    [[nodiscard]] bool sent() const { return sent_at != kNever; }
    KESTREL_SAVED(position, frame, stream, given, busy_before, passed_over, sent_at, late, overtaken,
                  given_up);
  };
  // A fate that the log has, and that its command's sender has yet to deliver.
  struct Unseen {
    record::Position command = 0;
    record::Position told = 0;
    StreamId stream = 0;
    vehicle::Fate fate{};

    KESTREL_SAVED(command, told, stream, fate);
  };
  // The commands that make one and the same frame, which the segment cannot tell apart.
  struct Tally {
    std::int64_t commands = 0;
    std::int64_t least = 0;  // times that their fates say it is acknowledged
    std::int64_t most = 0;   // times that their fates let it succeed
    std::int64_t acknowledged = 0;
    std::int64_t succeeded = 0;
    std::int64_t restored = 0;      // successes past one for each command
    record::Position position = 0;  // of the newest
    StreamId stream = 0;
    Nanos given{};
    NodeSet on_time_at = 0;  // stations
    std::int64_t dropped = 0;
    std::int64_t received = 0;  // successes that all its devices heard

    KESTREL_SAVED(commands, least, most, acknowledged, succeeded, restored, position, stream, given,
                  on_time_at, dropped, received);
  };
  // An identifier whose newest command has `repeat`.
  struct SetPoint {
    can::Frame wanted{};
    record::Position position = 0;
    Nanos overwritten_at = kNever;

    KESTREL_SAVED(wanted, position, overwritten_at);
  };
  // When faults of some kinds were last in force.
  struct Trouble {
    Nanos until = kLongAgo;
    int lasting = 0;

    void add(const record::Fault& fault);
    void add(Nanos at) { until = std::max(until, at); }
    [[nodiscard]] bool since(Nanos at) const { return lasting > 0 || until >= at; }
    KESTREL_SAVED(until, lasting);
  };
  struct Gateway {
    Nanos member_since = kNever;
    Nanos stalled_until = kLongAgo;
    int stalled_frames = 0;
    Trouble cut{};  // of its link to the segment
    bool going = false;
    Nanos first_joined = kNever;  // in this life
    Nanos asked_at = kNever;      // it has reported an absence, which the other has yet to cover

    KESTREL_SAVED(member_since, stalled_until, stalled_frames, cut, going, first_joined, asked_at);
  };
  using Key = std::pair<std::uint64_t, can::Bytes>;
  struct Segment {
    SegmentId id = 0;
    std::vector<Gateway> gateways{};
    std::map<StreamId, Readings> readings{};
    std::deque<Command> commands{};
    std::map<Key, Tally> tallies{};
    std::map<std::uint32_t, SetPoint> set_points{};  // by arbitration key
    record::Position newest_written = 0;
    Trouble cable_fault{};  // that keeps frames from some stations
    Trouble outage{};       // of a gateway, but for a crash
    Trouble errors{};       // in single frames, and late commands
    Nanos crashed_at = kLongAgo;
    Nanos refused_at = kLongAgo;   // a reading or a report
    Nanos silenced_at = kLongAgo;  // a report could last have been held up
    Nanos busy{};                  // in all
    Nanos idle_since{};
    Nanos forgotten_at = kNever;  // when the newest command was delivered whose tally is gone
    int burst_frames = 0;         // that an injected burst has yet to destroy
    Nanos ended_at = kNever;
    bool served = false;  // the view has a gateway
    std::vector<Unseen> unseen{};
    std::map<NodeId, record::Position> senders{};  // of commands: the next position that each delivers
    Nanos unserved_since = kNever;
    Nanos unknowable_at = kLongAgo;  // frames were lost that no gateway can count exactly
    Nanos absence_at = kLongAgo;     // the gateways last spoke of one

    KESTREL_SAVED(id, gateways, readings, commands, tallies, set_points, newest_written, cable_fault, outage,
                  errors, crashed_at, refused_at, silenced_at, busy, idle_since, forgotten_at, burst_frames,
                  ended_at, served, unseen, senders, unserved_since, unknowable_at, absence_at);
  };

  void start_afresh();
  void pass_time(Nanos now);
  // Whether a gateway submits that stream for that segment.
  [[nodiscard]] bool serves(const Segment& segment, StreamId stream) const;
  void take(const record::Event& event);
  void take(const record::Delivery& delivery);
  // As far as it has no hole, or the lines after that are so old.
  void follow_log(Nanos overdue);
  void take_first(Segment& segment, const Delivered& delivered, bool is_newest);
  void take_at_gateways(Segment& segment, const Delivered& delivered);
  void take_fault(Segment& segment, const record::Fault& fault);
  void judge(bool at_end);
  // Nothing but errors in frames and one gateway's crash has happened since then.
  [[nodiscard]] bool is_calm(const Segment& segment, Nanos since) const;
  // Nor even those.
  [[nodiscard]] bool is_faultless(const Segment& segment, Nanos since) const;
  // Nothing has, but that one of a pair may have lost its link to the segment.
  [[nodiscard]] bool has_one_sound_gateway(const Segment& segment, Nanos since) const;
  [[nodiscard]] bool is_calm_but_for_links(const Segment& segment, Nanos since) const;
  // How far a gateway's timer for so long a wait may be out.
  [[nodiscard]] Nanos slack(Nanos wait) const;
  // Whatever has been due since before then must have been told.
  [[nodiscard]] Nanos told_until(const Segment& segment, bool at_end) const;
  [[nodiscard]] const vehicle::Segment& plan_of(const Segment& segment) const {
    return context_->vehicle.segments[segment.id];
  }
  Crossings& figures_of(StreamId stream) { return context_->verdict.crossings[stream]; }
  void blame(const Segment& segment, Promise promise, const char* check, Nanos at, const std::string& what);

  // In gateways_readings.cpp.
  void hear_reading(Segment& segment, const vehicle::Mapping& mapping, const record::SegmentLine& line);
  void check_pace(Segment& segment, NodeId station, const record::Event& submit);
  [[nodiscard]] Nanos least_turn(const Segment& segment, StreamId stream, NodeId station) const;
  std::deque<Frame>::iterator frame_of(Segment& segment, StreamId stream, NodeId station,
                                       const can::Bytes& data);
  void take_reading(Segment& segment, const record::HistoryEntry& entry, Nanos at, bool is_newest);
  [[nodiscard]] bool has_twin(const Readings& readings, StreamId stream, const Frame& frame) const;
  void take_gap(Segment& segment, StreamId stream, std::uint32_t count, Nanos at);
  void note_unknowable(Segment& segment, Nanos now) const;
  void judge_readings(Segment& segment, bool at_end);
  void judge_loss(Segment& segment, StreamId stream, const Frame& frame, bool is_stuck);
  [[nodiscard]] std::optional<NodeId> debtor_of(const Segment& segment, StreamId stream,
                                                const Frame& frame) const;
  void judge_debts(Segment& segment, StreamId stream, Nanos until);
  static void spend_gaps_before(Readings& readings, Nanos at);

  // In gateways_commands.cpp.
  static Key key_of(const can::Frame& frame);
  [[nodiscard]] std::int64_t most_writes(StreamId stream) const;
  void take_command(Segment& segment, const record::HistoryEntry& entry, record::Position position, Nanos at);
  void give_up(Command& command);
  void take_exclusion(Segment& segment, NodeId sender);
  void check_senders_room(Segment& segment, NodeId sender, Nanos at);
  void settle(Segment& segment, record::Position through, vehicle::Fate fate, const Delivered& by);
  void settle(Segment& segment, const Command& command, vehicle::Fate fate, Nanos at);
  [[nodiscard]] bool had_its_chance(const Segment& segment, const Command& command) const;
  static void pass_write_on(Segment& segment);
  void note_idle(Segment& segment, Nanos until);
  void check_wait(Segment& segment, const Command& command);
  void forget_tallies(Segment& segment);
  void hear_command(Segment& segment, const record::SegmentLine& line);
  void check_write(Segment& segment, Tally& tally, const record::SegmentLine& line);
  void check_count(Segment& segment, const can::Frame& frame, Nanos at);
  void judge_commands(Segment& segment, bool at_end);

  Link<CheckContext> context_;
  bool keeps_log_;
  std::vector<Segment> segments_;
  std::deque<Delivered> ahead_;  // of a hole in the log
  record::Position next_position_ = 0;
  record::Position missing_from_ = 0;  // below that, no line has had these yet
  record::Position missing_until_ = 0;
  bool tells_ = false;  // fates and gaps are due. Up to 0.7.0 there were none, nor under other protocols.
  bool blind_ = false;  // it has not seen the start of this part
};

}  // namespace kestrel::verify
