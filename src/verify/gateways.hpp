// Holds each gateway to what docs/devices.md says, by its own history and what its segment really carried.
// It also judges the pair from outside: by what each device sent and what the group delivered, and the
// reverse.
#pragma once

#include <deque>

#include "record/observer.hpp"
#include "verify/check_context.hpp"

namespace kestrel::verify {

class Gateways {
 public:
  explicit Gateways(CheckContext& context);

  // Each comes before the situation has heard of the line.
  void on_event(const record::Event& event) {
    if (!posts_.empty()) take(event);
  }
  void on_delivery(const record::Delivery& delivery) {
    if (!posts_.empty()) take(delivery);
  }
  void on_fault(const record::Fault& fault);
  void on_segment(const record::SegmentLine& line);

  KESTREL_SAVED_EXCEPT((context_), posts_, cables_, under_way_, delivered_through_, timed_until_,
                       troubled_until_);

 private:
  // Within this, the order of a frame and a gateway's own line is not known.
  static constexpr Nanos kSameInstant = std::chrono::microseconds(1);

  struct Heard {
    can::Bytes data{};
    Nanos queued{};  // by the device
    Nanos at{};
    Nanos overtaken_at = kNever;
    std::uint64_t n = 0;  // once it is submitted
    Nanos submitted_at = kNever;
    Nanos turn = kNever;  // when it can be submitted, by the device's own pace

    KESTREL_SAVED(data, queued, at, overtaken_at, n, submitted_at, turn);
  };
  // One of the segment's streams, at one gateway.
  struct Lane {
    std::deque<Heard> fresh{};              // may yet be submitted; more than one only around a stall
    std::optional<can::Bytes> previous{};   // the last frame heard, or the command that is to be repeated
    std::optional<can::Bytes> submitted{};  // the last reading
    std::optional<can::Bytes> delivered{};  // likewise
    std::deque<Heard> lately{};             // all that a real gateway has heard
    std::deque<Heard> crossed{};            // and those of its submits that were delivered
    Nanos submitted_at = kLongAgo;
    Nanos owed_since = kNever;      // a reading must go to the group once this gateway is active
    record::Position position = 0;  // of the command
    bool unsure = false;            // `previous` came during a stall
    bool may_repeat = false;        // it has heard the other gateway write
    Nanos overwritten_at = kNever;  // since then the device has had another command than `previous`
    Nanos next_turn = kNever;       // unknown after a fault, or once the device has been too fast

    KESTREL_SAVED(fresh, previous, submitted, delivered, submitted_at, owed_since, position, unsure,
                  may_repeat, overwritten_at, next_turn, lately, crossed);
  };
  struct Command {
    can::Frame frame;
    Nanos given{};
    Nanos off_at{};         // no attempt may begin after this
    bool optional = false;  // it may be lost even before
    StreamId stream = 0;
    record::Position position = 0;
    bool inherited = false;
    bool missed = false;  // the other gateway has written it, and this one did not hear that

    KESTREL_SAVED(frame, given, off_at, optional, stream, position, inherited, missed);
  };
  // The newest command of one identifier that a segment has carried.
  struct Written {
    record::Position position = 0;
    Nanos at{};

    KESTREL_SAVED(position, at);
  };
  // One life of one gateway on one segment.
  struct Post {
    SegmentId segment = 0;
    NodeId station = 0;
    NodeId node = 0;
    std::vector<Lane> lanes{};  // by mapping
    std::deque<Command> commands{};
    std::deque<Command> unheard{};        // delivered as the standby
    std::optional<can::Frame> written{};  // the last
    Nanos neglected{};                    // for so long the segment has been idle while a command waited
    Nanos active_since = kNever;
    Nanos stalled_until = kLongAgo;
    Nanos died_at = kLongAgo;  // its last lines of that instant follow the crash line
    bool member = false;
    bool leaving = false;
    bool alone = false;            // the other gateway is not in its view
    Nanos relieved_at = kLongAgo;  // by the first gateway's return
    Nanos held_until = kLongAgo;   // by a short stall on a flatsat, which excuses only its own length

    KESTREL_SAVED(segment, station, node, lanes, commands, written, neglected, active_since, stalled_until,
                  died_at, member, leaving, alone, relieved_at, held_until, unheard);
  };
  struct Cable {
    Nanos idle_since{};
    Nanos troubled_until{};  // by faults that have a length
    int troubles = 0;        // the others
    bool ended = false;
    std::map<std::uint32_t, Written> newest{};  // by arbitration key

    KESTREL_SAVED(idle_since, troubled_until, troubles, ended, newest);
  };

  void take(const record::Event& event);
  void take(const record::Delivery& delivery);
  void pass_time(Nanos now);
  void take_view(Post& post, Nanos at, NodeSet members);
  void reset(Post& post) const;
  [[nodiscard]] const vehicle::Segment& segment_of(const Post& post) const {
    return context_->vehicle.segments[post.segment];
  }
  [[nodiscard]] Lane& lane_of(Post& post, const vehicle::Mapping& mapping) const {
    return post.lanes[&mapping - segment_of(post).mappings.data()];
  }
  Crossings& figures_of(StreamId stream) { return context_->verdict.crossings[stream]; }
  // How far a gateway's timer for so long a wait may be out.
  [[nodiscard]] Nanos slack(Nanos wait) const;
  void blame(const Post& post, Promise promise, const char* check, Nanos at, const std::string& what);

  // In gateways_readings.cpp.
  void hear(Post& post, const vehicle::Mapping& mapping, const record::SegmentLine& line);
  // After a stall, a gateway reads the segment's queue last, so it keeps those.
  static void forget_heard_before(const Post& post, Lane& lane, Nanos at);
  void check_submit(Post& post, const vehicle::Mapping& mapping, const record::Event& submit);
  void check_against_device(Post& post, const vehicle::Mapping& mapping, const Heard& heard, Nanos at);
  void take_reading(Post& post, const vehicle::Mapping& mapping, const can::Bytes& data);
  void check_owed_readings(Post& post, Nanos now);
  void check_passed_once(StreamId via, const Heard& heard, Nanos at);
  void time_reading(const record::HistoryEntry& entry, Nanos at);

  // In gateways_commands.cpp.
  void take_command(Post& post, const vehicle::Mapping& mapping, const record::HistoryEntry& entry, Nanos at);
  void expect(Post& post, StreamId stream, const can::Bytes& data, Nanos at);
  static void follow_other(Post& post, const can::Frame& frame, bool heard);
  void inherit(Post& post, Nanos at) const;
  void note_trouble(const record::Fault& fault);
  // All its set points, or only those that have been overwritten.
  void expect_repeats(Post& post, Nanos at, bool all);
  void check_not_stale(const Post& post, const record::SegmentLine& line, record::Position position,
                       Nanos given);
  void hear_command(Post& post, const record::SegmentLine& line);
  bool takes_up_repeat(Post& post, const record::SegmentLine& line);
  void check_attempt(Post& post, const record::SegmentLine& line, Nanos start);
  void note_idle(Post& post, Nanos until);

  Link<CheckContext> context_;
  std::vector<Post> posts_;
  std::vector<Cable> cables_;                        // by segment
  std::map<StreamId, std::deque<Heard>> under_way_;  // submitted and not yet delivered
  std::map<StreamId, Heard> delivered_through_;      // the newest frame that has been delivered
  record::Position timed_until_ = 0;
  Nanos troubled_until_ = kLongAgo;  // by any fault but a crash
};

}  // namespace kestrel::verify
