#include "bridge/interfaces.hpp"

#include <fmt/format.h>

#include "socketcan/socket.hpp"

namespace kestrel::bridge {
namespace {

// No socketcand client has this number.
constexpr segment::Outsider kFromInterface = ~segment::Outsider{0};
constexpr std::size_t kMostUnwritten = 64;

class Patch {
 public:
  Patch(SegmentId segment, const socketcan::Interface& interface)
      : segment_(segment), name_(interface.name), socket_(interface) {}

  void visit(sim::Simulation& simulation) {
    write();
    while (simulation.segment(segment_).has_room()) {
      const std::optional<can::Event> event = socket_.read();
      if (!event) return;
      overran_ |= event->kind == can::EventKind::overrun;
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
    unwritten_.push_back(line.frame);
    write();
    for (; unwritten_.size() > kMostUnwritten; ++dropped_) unwritten_.pop_front();
  }

  void finish() const {
    if (overran_) fmt::print(stderr, "kestrel: {}: frames were lost before they could be read\n", name_);
    if (dropped_ != 0) fmt::print(stderr, "kestrel: {}: {} frames could not be written\n", name_, dropped_);
    if (refused_ != 0)
      fmt::print(stderr, "kestrel: {}: {} frames had a command's identifier, and were ignored\n", name_,
                 refused_);
  }

 private:
  void write() {
    while (!unwritten_.empty() && socket_.write(unwritten_.front())) unwritten_.pop_front();
  }

  SegmentId segment_;
  std::string name_;
  socketcan::Socket socket_;
  std::deque<can::Frame> unwritten_;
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
