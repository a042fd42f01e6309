#include "trace/decode.hpp"

#include <fmt/format.h>

#include <utility>

#include "deploy/deployment.hpp"
#include "record/json_lines.hpp"
#include "trace/capture.hpp"
#include "trace/late_flags.hpp"
#include "trace/lost_vouches.hpp"
#include "trace/sighting.hpp"
#include "trace/signs.hpp"
#include "trace/stamps.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::trace {
namespace {

using protocol::Entry;
using protocol::Position;

// No real clock has shown these times since 2004.
constexpr std::chrono::seconds kExportedSpan{100'000'000};
constexpr double kHostPpm = 500;  // the fastest that NTP slews a clock
constexpr std::string_view kUntimedSnapshot = "a snapshot does not tell the time";
constexpr std::size_t kMostSteps = 10;  // that get a remark each
constexpr std::string_view kResumeHint =
    "after --resume with a changed vehicle, give the run's folder as VEHICLE";

class Unplugged final : public can::Controllers {
  void load(BusId /*bus*/, int /*mailbox*/, const can::Frame& /*frame*/) override {}
  void abort(BusId /*bus*/, int /*mailbox*/) override {}
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {}; }
};

vehicle::Vehicle with_listener(vehicle::Vehicle vehicle) {
  std::string name = listener_name(vehicle);
  vehicle.nodes.emplace_back().name = std::move(name);
  return vehicle;
}

class Decoder final : protocol::Listener, protocol::Pulse {
 public:
  Decoder(const vehicle::Vehicle& vehicle, std::string file, DecodeSink& sink)
      : file_(std::move(file)),
        sink_(sink),
        signs_(vehicle, sink),
        self_(static_cast<NodeId>(vehicle.nodes.size())),
        fd_(vehicle.framing.fd()),
        pulsed_(vehicle.hardware.time_source == vehicle::TimeSource::pulse),
        drift_((3 * vehicle.hardware.clock_ppm + kHostPpm) / 1e6),
        format_(with_listener(vehicle)),
        stamps_(vehicle.bit_time(), vehicle.framing.ratio),
        flags_(vehicle.bit_time(), sink),
        deployment_(deploy::deploy(vehicle, deploy::kDefaultProtocol)),
        stack_(deployment_->make_tap({controllers_, *this, nullptr, pulsed_ ? this : nullptr})),
        tap_(dynamic_cast<const protocol::core::Tap&>(*stack_)),
        lost_vouches_(tap_, vehicle),
        has_length_codes_(fd_ || vehicle.hardware.is_stock()) {}

  // A timestamp is judged by the next one too.
  void on_frame(const Captured& seen) {
    if (seen.frame.fd() && !fd_) return;  // no node sent it
    if (const auto before = std::exchange(waiting_, seen)) take(*before, seen.at);
  }

  void flush() {
    if (const auto last = std::exchange(waiting_, std::nullopt)) take(*last, std::nullopt);
    deliver_by(now_ + tap_.patience());
    if (const auto held = std::exchange(unwitnessed_, std::nullopt)) {
      next_ = held->first;
      remark(fmt::format("positions from {} on are left out, since {}", *next_,
                         held->overdue ? "the members may have given up on them"
                                       : "no frame shows that a member still ran when they were due"));
    }
    flags_.flush();
    if (steps_ > kMostSteps) remark(fmt::format("the timestamps went back {} times in all", steps_));
    if (flags_.unknown() == 0) return;
    remark(fmt::format("`late` is null in {} deliveries, since {}", flags_.unknown(), flags_.cause()),
           flags_.line());
  }

  void finish() {
    flush();
    if (!first_) throw vehicle::InputError(fmt::format("{}: it has no frames", file_));
    if (!next_ && !other_plan_ && has_length_codes_ && tap_.from_founding()) {
      throw vehicle::InputError(fmt::format(
          "{}: it lacks a frame of its group's start, or ends there, and has no snapshot to begin from",
          file_));
    }
    if (!next_) {
      throw vehicle::InputError(fmt::format(
          "{}: {}", file_,
          other_plan_ || (founded_ && has_length_codes_)
              ? fmt::format("it is from a vehicle with another plan, as under any other release, or ends as "
                            "its group starts ({})",
                            kResumeHint)
              : "it has no start of this vehicle's group and no snapshot to begin from; restart any node "
                "while capturing" +
                    hint()));
    }
    if (founded_ || now_ - tap_.patience() > unconfirmed_since_) sink_.on_undecoded();
    sink_.on_end(now_, data_frames_read_ / std::max(data_frames_, 1.0));
    const std::string why =
        founded_ ? fmt::format(" (a group with another plan may have started; {})", kResumeHint) : hint();
    if (lost_ && restarted_) {
      remark(fmt::format("the group has restarted, and nothing follows; {}{}", old_era(), why));
    } else if (lost_ || founded_) {
      remark(fmt::format("gap from position {}, after line {}, and no snapshot follows{}", *next_,
                         delivered_line_, why));
    }
  }

 private:
  // What the listener has delivered, but no node need have: the power may have gone while the members waited
  // for an objection.
  struct Unwitnessed {
    Position first;
    Nanos at;
    protocol::core::Length confirmed;
    bool overdue;  // they may have given up before it was confirmed, so the log must go on too
    std::string lines;
  };

  void take(const Captured& seen, std::optional<Nanos> next) {
    const auto [at, flaw] = stamps_.mend(seen, next);
    if (!first_) {
      first_ = at;
      exported_ = std::chrono::abs(at - kEpoch) < kExportedSpan;
      stack_->start(now_);
    }
    // The listener is not told of error frames, which can prolong the members' wait for a veto.
    if (seen.errors_before != 0 && tap_.delivers_at() != kNever) held_up_end_ = tap_.end();
    deliver_by(at - *first_);
    now_ = at - *first_;
    line_ = seen.line;
    on_stamp(flaw);
    has_length_codes_ |= seen.frame.dlc > 8;
    if (stack_->next_timer() <= now_) stack_->on_timer(now_);
    const can::Frame head = seen.frame.view().head();
    const deploy::FrameLabel label = deployment_->label(head);
    founding_ = label.name == "founding";
    skipped_ |= founding_ && heard_messages_;
    founded_ |= founding_;
    if (founding_) founded_at_ = now_;
    heard_messages_ |= label.stream.has_value();
    if (!exported_ || (lost_ && !restarted_)) lost_vouches_.stop_presuming();
    signs_.on_frame(time(), seen, label);
    lost_vouches_.on_frame(now_, seen, label);
    witness(head);  // before the frame can cost the listener its log
    stack_->on_event(now_, {.at = now_,
                            .started = now_,
                            .frame = head,
                            .flags = seen.frame.flags,
                            .payload = seen.frame.fd() ? seen.frame.data.data() : nullptr});
    const int data = label.stream ? 1 : 0;
    data_frames_ += data;
    if (!next_ || lost_) return;
    if (now_ - tap_.patience() <= unconfirmed_since_) data_frames_read_ += data;
    watch_clock();
    witness(head);
    if (tap_.end() > *next_) unconfirmed_since_ = std::min(unconfirmed_since_, now_);
  }

  void witness(const can::Frame& frame) {
    if (!unwitnessed_) return;
    if (unwitnessed_->overdue ? unwitnessed_->confirmed != tap_.confirmed() : tap_.needs_a_log(frame))
      print_unwitnessed();
  }

  void deliver_by(Nanos time) {
    // Several rounds may be waiting for a veto.
    for (Nanos last = kLongAgo; tap_.delivers_at() <= time && tap_.delivers_at() > last;) {
      last = tap_.delivers_at();
      stack_->on_timer(now_ = std::max(now_, last));
    }
  }

  void on_stamp(Stamps::Flaw flaw) {
    // An export shows both sides of a split under one interface.
    if (flaw == Stamps::Flaw::crowded && !exported_)
      flags_.doubt(now_, "frames have timestamps that are closer than the bus allows", line_);
    if (flaw == Stamps::Flaw::stray || flaw == Stamps::Flaw::set_back) {
      const std::string_view text = flaw == Stamps::Flaw::stray
                                        ? "this timestamp contradicts its neighbours, and is not used"
                                        : "the capture's clock was set back; `t` carries on without the step";
      if (++steps_ <= kMostSteps) remark(std::string(text));
      flags_.doubt(now_, "the timestamps go back", line_);
      set_back_ |= flaw == Stamps::Flaw::set_back;
    }
    if (flaw == Stamps::Flaw::other_clock) {
      remark(
          "the other interface takes over, with a clock of its own; `t` carries on as if no time had passed");
      flags_.doubt(now_, "no frame ties the two interfaces' clocks", line_);
      set_back_ = true;
    }
    if (pulsed_ && (!exported_ || set_back_))
      flags_.doubt(now_, "the vehicle's time comes from a pulse line, which the capture does not have",
                   line_);
  }

  // The listener sets its clock by the bus, as members do. With true timestamps it needs no large correction,
  // and lacks a bound only while they do.
  void watch_clock() {
    const protocol::VehicleTime time = stack_->vehicle_time(now_);
    if (bounded_ && bounded_->era == time.era) {
      const Nanos passed = now_ - bounded_at_;
      if (std::chrono::abs(time.now - bounded_->now - passed) > 2 * bounded_->error + passed * drift_)
        flags_.doubt_recent(now_, "the capture's clock has jumped against the vehicle's", line_);
    }
    if (time.error != kNever) {
      bounded_ = time;
      bounded_at_ = now_;
    } else if (from_snapshot_ && !bounded_) {
      flags_.doubt(now_, kUntimedSnapshot, line_);
    } else if (!exported_) {
      flags_.doubt(now_, "the capture's clock cannot be matched with the vehicle's", line_);
    }
  }

  [[nodiscard]] std::string hint() const {
    return has_length_codes_ ? ""
                             : " (no frame has a length code over 8: capture with "
                               "`ip link set can0 type can cc-len8-dlc on`)";
  }

  // A computer that was away may have had them confirmed, and no frame need show that.
  [[nodiscard]] std::string old_era() const {
    return fmt::format("positions from {} on may have been used before that, as `kestrel log` would show",
                       *next_);
  }

  void on_deliver(Position first, std::span<const Entry> entries) override {
    from_snapshot_ = !tap_.from_founding();
    if (!next_ && from_snapshot_) {
      remark(fmt::format("it begins at position {}, with a snapshot", first));
    } else if (!next_ && skipped_) {
      sink_.on_undecoded();
      remark(fmt::format(
          "it begins at position {}, with a restart; earlier messages lack their group's start, or "
          "have another plan",
          first));
    }
    if (next_ && restarted_ && !from_snapshot_) {
      remark(fmt::format("the group has restarted, and positions jump from {} to {}; {}",
                         std::max<Position>(*next_, 1) - 1, first, old_era()));
    } else if (next_ && lost_) {
      remark(fmt::format("gap after line {}; position {} is followed by {}", delivered_line_, *next_ - 1,
                         first));
    }
    if (unwitnessed_ && unwitnessed_->confirmed != tap_.confirmed()) print_unwitnessed();
    const bool overdue = now_ - tap_.patience() > std::exchange(unconfirmed_since_, kNever);
    if (!unwitnessed_) unwitnessed_ = Unwitnessed{first, now_, tap_.confirmed(), overdue && !lost_, {}};
    if (!next_ || lost_) {
      signs_.on_start(from_snapshot_ ? tap_.view() : 0);
      bounded_.reset();
      if (from_snapshot_ && !pulsed_) flags_.doubt(now_, kUntimedSnapshot, line_);
      // There is no earlier bound yet, by which to tell a step from a standstill.
      if (!from_snapshot_ && !exported_ && now_ - founded_at_ > tap_.patience())
        flags_.doubt(now_, "the capture's clock may have jumped while the group started", line_);
      watch_clock();
    }
    lost_ = restarted_ = founded_ = false;
    next_ = first + entries.size();
    delivered_line_ = line_;
    for (const Entry& entry : entries) {
      record::HistoryEntry told{.stream = entry.stream, .late = entry.late};
      record::set_payload(told, entry.bytes());
      if (told.is_view()) signs_.on_view(time(), told.members());
      if (entry.is_long()) format_.bodies.add(entry.bytes());
      const bool unsettled = entry.late ? lost_vouches_.may_have_delayed(first) : first < held_up_end_;
      if (unsettled) print();
      format_.append(text_, {.at = time(), .node = self_}, first++, told);
      const char* cause =
          entry.late ? "the capture may have lost a vouch" : "error frames may have held the members up";
      if (unsettled) flags_.doubt_these(now_, text_, cause, line_);
    }
    format_.bodies.clear();
    print();
  }
  void on_excluded() override {
    restarted_ = founding_ && (restarted_ || !lost_);
    if (!next_ || std::exchange(lost_, true)) return;
    if (const auto dropped = std::exchange(unwitnessed_, std::nullopt)) next_ = dropped->first;
    format_.append(text_, record::Event{.at = time(), .node = self_, .kind = record::EventKind::excluded});
    print();
  }
  void on_wrong_plan() override { other_plan_ = true; }
  void on_accept(StreamId /*stream*/, protocol::Serial /*n*/, Position /*position*/, bool /*late*/) override {
  }
  void on_refuse(StreamId /*stream*/, protocol::Serial /*n*/, Refusal /*reason*/) override {}
  void on_unknown(StreamId /*stream*/, protocol::Serial /*n*/) override {}
  void on_bus_health(BusId /*bus*/, bool /*working*/) override {}
  void on_fetched(Position /*position*/, const Entry& /*entry*/) override {}
  void on_fetch_done() override {}

  [[nodiscard]] Nanos vehicle_time(Nanos local) const override { return *first_ - kEpoch + local; }
  [[nodiscard]] Nanos time() const { return exported_ ? vehicle_time(now_) : *first_ + now_; }
  void print() {
    if (unwitnessed_) {
      unwitnessed_->lines += std::exchange(text_, {});
    } else {
      flags_.print(now_, std::exchange(text_, {}));
    }
  }
  void print_unwitnessed() {
    if (const auto held = std::exchange(unwitnessed_, std::nullopt)) flags_.print(held->at, held->lines);
  }
  void remark(const std::string& text, std::optional<std::size_t> line = {}) const {
    sink_.on_remark(fmt::format("{}:{}: {}", file_, line.value_or(line_), text));
  }

  std::string file_;
  DecodeSink& sink_;
  Signs signs_;
  NodeId self_;
  bool fd_;
  bool pulsed_;
  double drift_;  // between the capture's clock and the vehicle's, at the most
  record::LineFormat format_;
  std::string text_;
  Stamps stamps_;
  LateFlags flags_;
  Unplugged controllers_;
  std::unique_ptr<deploy::Deployment> deployment_;
  std::shared_ptr<protocol::Stack> stack_;
  const protocol::core::Tap& tap_;
  LostVouches lost_vouches_;
  std::optional<Unwitnessed> unwitnessed_;
  Nanos unconfirmed_since_ = kNever;
  std::optional<Captured> waiting_;
  std::optional<Nanos> first_;  // timestamp, from which the stack's clock counts
  Nanos now_{};
  std::optional<protocol::VehicleTime>
      bounded_;  // the last time with a bound, since it began to follow a log
  Nanos bounded_at_{};
  Nanos founded_at_{};
  std::optional<Position> next_;
  Position held_up_end_ = 0;
  std::size_t line_ = 0;
  std::size_t delivered_line_ = 0;
  std::size_t steps_ = 0;
  double data_frames_ = 0;
  double data_frames_read_ = 0;
  bool exported_ = false;  // its timestamps are vehicle time
  bool set_back_ = false;
  bool founding_ = false;  // the frame at hand
  bool founded_ = false;   // by some plan, since the last delivery
  bool from_snapshot_ = false;
  bool heard_messages_ = false;
  bool skipped_ = false;  // messages came before a founding
  bool lost_ = false;
  bool restarted_ = false;  // only that has cost it its log
  bool other_plan_ = false;
  bool has_length_codes_;  // over 8, or the vehicle needs none
};

}  // namespace

void DecodeSink::on_remark(const std::string& text) { fmt::print(stderr, "kestrel: {}\n", text); }

std::string listener_name(const vehicle::Vehicle& vehicle) {
  std::string name = "listener";
  while (vehicle.find_node(name)) name += '_';
  return name;
}

void decode_capture(const vehicle::Vehicle& vehicle, const std::filesystem::path& capture,
                    const std::vector<std::string>& interfaces, DecodeSink& sink) {
  Decoder decoder(vehicle, capture.string(), sink);
  try {
    read_capture(
        capture, interfaces, [&](const Captured& seen) { decoder.on_frame(seen); },
        [&](const std::string& text) { sink.on_remark(text); });
  } catch (const vehicle::InputError&) {
    decoder.flush();
    throw;
  }
  decoder.finish();
}

}  // namespace kestrel::trace
