// Holds each gateway to what docs/devices.md says, by its own history and what its segment really carried.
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

  KESTREL_SAVED_EXCEPT((context_), posts_, cables_, under_way_, timed_until_);

 private:
  // Within this, the order of a frame and a gateway's own line is not known.
  static constexpr Nanos kSameInstant = std::chrono::microseconds(1);

  struct Heard {
    can::Bytes data{};
    Nanos queued{};  // by the device
    Nanos at{};
    Nanos overtaken_at = kNever;
    std::uint64_t n = 0;  // once it is submitted

    KESTREL_SAVED(data, queued, at, overtaken_at, n);
  };
  // One of the segment's streams, at one gateway.
  struct Lane {
    std::deque<Heard> fresh{};              // may yet be submitted; more than one only around a stall
    std::optional<can::Bytes> previous{};   // the last frame heard, or the command that is to be repeated
    std::optional<can::Bytes> submitted{};  // the last reading
    std::optional<can::Bytes> delivered{};  // likewise
    Nanos submitted_at = kLongAgo;
    Nanos owed_since = kNever;      // a reading must go to the group once this gateway is active
    record::Position position = 0;  // of the command
    bool unsure = false;            // `previous` came during a stall
    bool may_repeat = false;        // it has heard the other gateway write during a stall

    KESTREL_SAVED(fresh, previous, submitted, delivered, submitted_at, owed_since, position, unsure,
                  may_repeat);
  };
  struct Command {
    can::Frame frame;
    Nanos given{};
    Nanos off_at{};         // no attempt may begin after this
    bool optional = false;  // it may be lost even before
    StreamId stream = 0;

    KESTREL_SAVED(frame, given, off_at, optional, stream);
  };
  // One life of one gateway on one segment.
  struct Post {
    SegmentId segment = 0;
    NodeId station = 0;
    NodeId node = 0;
    std::vector<Lane> lanes{};  // by mapping
    std::deque<Command> commands{};
    std::optional<can::Frame> written{};  // the last
    Nanos neglected{};                    // for so long the segment has been idle while a command waited
    Nanos active_since = kNever;
    Nanos stalled_until = kLongAgo;
    Nanos died_at = kLongAgo;  // its last lines of that instant follow the crash line
    bool member = false;
    bool leaving = false;
    bool alone = false;  // the other gateway is not in its view

    KESTREL_SAVED(segment, station, node, lanes, commands, written, neglected, active_since, stalled_until,
                  died_at, member, leaving, alone);
  };
  struct Cable {
    Nanos idle_since{};
    Nanos troubled_until{};  // by faults that have a length
    int troubles = 0;        // the others
    bool ended = false;

    KESTREL_SAVED(idle_since, troubled_until, troubles, ended);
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
  void check_owed_readings(Post& post, Nanos now);
  void time_reading(const record::HistoryEntry& entry, Nanos at);

  // In gateways_commands.cpp.
  void take_command(Post& post, const vehicle::Mapping& mapping, const record::HistoryEntry& entry, Nanos at);
  void expect(Post& post, StreamId stream, const can::Bytes& data, Nanos at);
  void hear_command(Post& post, const record::SegmentLine& line);
  bool takes_up_repeat(Post& post, const record::SegmentLine& line);
  void check_attempt(Post& post, const record::SegmentLine& line, Nanos start);
  void note_idle(Post& post, Nanos until);

  Link<CheckContext> context_;
  std::vector<Post> posts_;
  std::vector<Cable> cables_;                        // by segment
  std::map<StreamId, std::deque<Heard>> under_way_;  // submitted and not yet delivered
  record::Position timed_until_ = 0;
};

}  // namespace kestrel::verify
