// Holds each gateway to what docs/devices.md says, by its own history and what its segment really carried.
// It also judges the pair from outside: by what each device sent and what the group delivered, and the
// reverse.
#pragma once

#include <deque>
#include <set>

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
                       troubled_until_, sent_, skipped_from_, skipped_until_, members_);

 private:
  // Within this, the order of a frame and a gateway's own line is not known.
  static constexpr Nanos kSameInstant = std::chrono::microseconds(1);

  static constexpr std::size_t kMostRemembered = 256;

  struct Heard {
    can::Bytes data{};
    Nanos queued{};  // by the device
    Nanos at{};
    Nanos overtaken_at = kNever;
    std::uint64_t n = 0;  // once it is submitted
    Nanos submitted_at = kNever;
    Nanos turn = kNever;  // when it can be submitted, by the device's own pace. kNever if it may be left out.

    KESTREL_SAVED(data, queued, at, overtaken_at, n, submitted_at, turn);
  };
  // One of the segment's streams, at one gateway.
  struct Lane {
    std::deque<Heard> fresh{};              // may yet be submitted
    std::optional<can::Bytes> previous{};   // the last frame heard, or the command that is to be repeated
    std::optional<can::Bytes> submitted{};  // the last reading
    std::optional<can::Bytes> delivered{};  // likewise
    std::deque<Heard> lately{};             // all that a real gateway has heard
    std::deque<Heard> crossed{};            // and those of its submits that were delivered
    Nanos submitted_at = kLongAgo;
    Nanos passed_at = kLongAgo;   // when the last frame that it submitted had come
    Nanos behind_since = kNever;  // frames have been waiting after each of its submits
    Nanos delivered_at = kLongAgo;
    Nanos owed_since = kNever;      // a reading must go to the group once this gateway is active
    record::Position position = 0;  // of the command
    bool unsure = false;            // `previous` came during a stall
    bool may_repeat = false;        // it has heard the other gateway write
    Nanos overwritten_at = kNever;  // since then the device has had another command than `previous`
    Nanos next_turn = kNever;       // unknown after a fault, or once the device has been too fast

    KESTREL_SAVED(fresh, previous, submitted, delivered, submitted_at, owed_since, position, unsure,
                  may_repeat, overwritten_at, next_turn, lately, crossed, passed_at, behind_since,
                  delivered_at);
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
    Nanos relieved_at = kLongAgo;  // by the first gateway's return, up to 0.6.0
    Nanos claimed_at = kNever;     // while it waits for the other gateway's last readings
    Nanos yields_since = kNever;   // at the latest, if it holds readings back because it cannot write
    Nanos yielded_until = kLongAgo;
    Nanos wrote_at = kLongAgo;
    int stalled_frames = 0;
    Nanos held_until = kLongAgo;  // by a short stall on a flatsat, which excuses only its own length

    KESTREL_SAVED(segment, station, node, lanes, commands, written, neglected, active_since, stalled_until,
                  died_at, member, leaving, alone, relieved_at, held_until, unheard, claimed_at, yields_since,
                  yielded_until, wrote_at, stalled_frames);
  };
  // A command that acts once.
  struct Receipt {
    can::Frame frame;
    NodeSet devices = 0;  // that have had it

    KESTREL_SAVED(frame, devices);
  };
  struct Cable {
    Nanos idle_since{};
    Nanos troubled_until{};  // by faults that have a length
    int troubles = 0;        // the others
    bool ended = false;
    std::map<std::uint32_t, Written> newest{};  // by arbitration key
    std::deque<Receipt> receipts{};
    // The first gateway leads from each of these views, since the second was not in the one before.
    std::set<record::Position> vacancies{};
    NodeSet view = 0;
    Nanos served_at = kLongAgo;  // a reading was last submitted or delivered

    KESTREL_SAVED(idle_since, troubled_until, troubles, ended, newest, receipts, vacancies, view, served_at);
  };

  void take(const record::Event& event);
  void take(const record::Delivery& delivery);
  // How long a reading of that stream can wait in a healthy gateway.
  [[nodiscard]] Nanos may_queue(const Post& post, StreamId reading, Nanos at) const;
  void follow_wait(Post& post, Nanos now) const;
  void pass_time(Nanos now);
  void take_first(const record::HistoryEntry& entry, record::Position position, Nanos at);
  void take_view(Post& post, Nanos at, NodeSet members, record::Position position);
  void take_over(Post& post, Nanos at);
  void follow_claim(Post& post, NodeId sender, Nanos at);
  // Its gateways handed back at a return, kept only the newest frame and inherited no commands.
  [[nodiscard]] bool is_of_0_6(Nanos at) const;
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
  void note_pace(Post& post, const vehicle::Mapping& mapping, Heard& heard, bool stalled);
  static void excuse(Lane& lane);
  void check_submit(Post& post, const vehicle::Mapping& mapping, const record::Event& submit);
  void check_against_device(Post& post, const vehicle::Mapping& mapping, const Heard& heard, Nanos at);
  [[nodiscard]] bool is_too_fast(const Post& post, const Lane& lane, Nanos gap) const;
  [[nodiscard]] bool may_claim(const Post& post, const Heard& heard, Nanos at) const;
  void take_reading(Post& post, const vehicle::Mapping& mapping, const record::HistoryEntry& entry, Nanos at);
  void check_claims(Post& post, Nanos now);
  void note_sent(StreamId stream, const can::Bytes& data);
  void check_sequence(const record::HistoryEntry& entry, Nanos at);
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
  void check_receipt(const Post& post, const record::SegmentLine& line);
  void note_idle(Post& post, Nanos until);

  Link<CheckContext> context_;
  std::vector<Post> posts_;
  std::vector<Cable> cables_;                        // by segment
  std::map<StreamId, std::deque<Heard>> under_way_;  // submitted and not yet delivered
  std::map<StreamId, Heard> delivered_through_;      // the newest frame that has been delivered
  // What each device has sent since the earliest frame that its last delivered reading can have been.
  std::map<StreamId, std::deque<can::Bytes>> sent_;
  record::Position timed_until_ = 0;
  record::Position skipped_from_ = 0;  // below that
  record::Position skipped_until_ = 0;
  NodeSet members_ = 0;              // by their own lines
  Nanos troubled_until_ = kLongAgo;  // by any fault but a crash
};

}  // namespace kestrel::verify
