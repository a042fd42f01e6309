#include "bridge/interfaces.hpp"

#include <fmt/format.h>

#include "socketcan/socket.hpp"

namespace kestrel::bridge {
namespace {

// No socketcand client has this number.
constexpr segment::Outsider kFromInterface = ~segment::Outsider{0};
constexpr std::size_t kMostUnwritten = 256;
// The kernel cannot take a frame back, so it gets one at a time. It gets more only while it is sending them,
// and one for each look would not keep up.
constexpr std::size_t kMostUnechoed = 8;
constexpr Nanos kFallenBehind = std::chrono::milliseconds(10);
constexpr Nanos kJustNow = std::chrono::milliseconds(2);

class Patch {
 public:
  Patch(SegmentId segment, const socketcan::Interface& interface)
      : segment_(segment), name_(interface.name), is_virtual_(interface.is_virtual()), socket_(interface) {}

  void visit(sim::Simulation& simulation) {
    now_ = simulation.vehicle_time();
    timeout_ = simulation.segment(segment_).command_timeout();
    displaced_ = simulation.segment(segment_).displaced();
    read(simulation);
    write();
  }

  void read(sim::Simulation& simulation) {
    while (simulation.segment(segment_).has_room(simulation.engine().now())) {
      const std::optional<can::Event> event = socket_.read();
      if (!event) return;
      overran_ |= event->kind == can::EventKind::overrun;
      if (event->kind == can::EventKind::sent) {
        echoed_at_ = now_;
        unechoed_ -= unechoed_ != 0 ? 1 : 0;
      } else if (socketcan::frees_adapter(*event)) {
        dropped_ += std::exchange(unechoed_, 0);
      }
      if (event->kind != can::EventKind::received) continue;
      if (simulation.segment(segment_).objection(event->frame)) {
        ++refused_;
      } else {
        simulation.send_on_segment(segment_, event->frame, kFromInterface);
      }
    }
  }

  void show(const record::SegmentLine& line, segment::Outsider from) {
    if (line.segment != segment_ || line.kind != record::SegmentLine::Kind::frame || from == kFromInterface)
      return;
    unwritten_.push_back({line.frame, line.at});
    write();
    for (; unwritten_.size() > kMostUnwritten; ++dropped_) unwritten_.pop_front();
  }

  void finish() const {
    if (overran_) fmt::print(stderr, "kestrel: {}: frames were lost before they could be read\n", name_);
    if (dropped_ != 0) fmt::print(stderr, "kestrel: {}: {} frames could not be written\n", name_, dropped_);
    if (displaced_ != 0)
      fmt::print(stderr, "kestrel: {}: {} frames were dropped, since their devices could not send\n", name_,
                 displaced_);
    if (refused_ != 0)
      fmt::print(stderr, "kestrel: {}: {} frames had a command's identifier, and were ignored\n", name_,
                 refused_);
  }

 private:
  void write() {
    for (; !unwritten_.empty(); unwritten_.pop_front()) {
      const auto& [frame, since] = unwritten_.front();
      const bool hurries = now_ > since + kFallenBehind && now_ < echoed_at_ + kJustNow;
      if (now_ > since + timeout_) {
        ++dropped_;
      } else if (unechoed_ < (hurries ? kMostUnechoed : 1) && socket_.write(frame)) {
        unechoed_ += is_virtual_ ? 0 : 1;
      } else {
        return;
      }
    }
  }

  SegmentId segment_;
  std::string name_;
  bool is_virtual_;  // there, to write a frame is to send it
  socketcan::Socket socket_;
  std::deque<std::pair<can::Frame, Nanos>> unwritten_;
  std::size_t unechoed_ = 0;
  Nanos now_ = kLongAgo;
  Nanos echoed_at_ = kLongAgo;
  Nanos timeout_{};
  std::uint64_t displaced_ = 0;
  std::uint64_t dropped_ = 0;
  std::uint64_t refused_ = 0;
  bool overran_ = false;
};

template <class... Values>
void also(std::function<void(Values...)>& call, auto more) {
  call = [first = std::move(call), more](Values... values) {
    if (first) first(values...);
    more(values...);
  };
}

}  // namespace

sim::Attendant with_interfaces(sim::Attendant others, const socketcan::SegmentInterfaces& interfaces) {
  for (const auto& [segment, interface] : interfaces) {
    const auto patch = std::make_shared<Patch>(segment, interface);
    also(others.visit, std::bind_front(&Patch::visit, patch));
    also(others.segment_tap, std::bind_front(&Patch::show, patch));
    also(others.finish, std::bind_front(&Patch::finish, patch));
  }
  return others;
}

}  // namespace kestrel::bridge
