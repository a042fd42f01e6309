// Turns the gateways' reports into on_command and on_gap, at any node. Freestanding.
#pragma once

#include "node/application.hpp"

namespace kestrel::node {

class SegmentNews {
 public:
  // One of this node's commands that it has delivered, and that has no fate yet.
  struct Open {
    Position position = 0;
    StreamId stream = 0;
    SegmentId segment = 0;
  };

  // How many of those it needs. That is none for a node that sends no commands.
  static constexpr std::size_t room_for(const vehicle::Vehicle& vehicle, NodeId self) {
    std::size_t room = 0;
    for (const vehicle::Segment& segment : vehicle.segments) room += vehicle.untold_commands(segment, self);
    return room;
  }

  SegmentNews(const vehicle::Vehicle& vehicle, NodeId self) : vehicle_(vehicle), self_(self) {}
  void use(std::span<Open> room) { room_ = room; }

  // Whether take() may have something to tell after that entry.
  [[nodiscard]] bool bears_on(const Entry& entry) const {
    if (entry.is_view()) return true;
    const vehicle::Stream& stream = vehicle_.streams[entry.stream];
    return stream.is_report || (!room_.empty() && stream.sender == self_);
  }

  // `application` gives the one to tell, each time.
  void take(Position position, const Entry& entry, auto application) {
    if (entry.is_view()) members_ = entry.members();
    for (SegmentId id = 0; id < vehicle_.segments.size(); ++id) {
      const vehicle::Segment& segment = vehicle_.segments[id];
      const vehicle::Mapping* mapping = segment.mapping_of(entry.stream);
      const bool served = segment.first_in(members_) != kNoNode;
      if (entry.is_view()) {
        if (!served) settle(id, position, Fate::uncertain, application);
      } else if (segment.has_report(entry.stream)) {
        const auto report = vehicle::SegmentReport::from(entry.data, position);
        if (report.has_fate()) settle(id, report.through, report.fate(), application);
        report.for_each_gap([&](std::uint16_t lane, std::uint32_t count) {
          application().on_gap(segment.mappings[lane].stream, count);
        });
      } else if (mapping != nullptr && mapping->command) {
        if (size_ == room_.size()) settle(room_[0].segment, room_[0].position, Fate::uncertain, application);
        room_[size_++] = {position, entry.stream, id};
        if (!served) settle(id, position, Fate::dropped, application);
      }
    }
  }
  // It will miss the reports.
  void on_excluded(auto application) {
    for (const Open& one : room_.first(std::exchange(size_, 0)))
      application().on_command(one.stream, one.position, Fate::uncertain);
  }

 private:
  void settle(SegmentId segment, Position through, Fate fate, auto application) {
    for (const Open& one : room_.first(std::exchange(size_, 0))) {
      if (one.segment == segment && one.position <= through) {
        application().on_command(one.stream, one.position, fate);
      } else {
        room_[size_++] = one;
      }
    }
  }

  const vehicle::Vehicle& vehicle_;
  std::span<Open> room_;
  std::size_t size_ = 0;
  NodeSet members_ = 0;
  NodeId self_;
};

}  // namespace kestrel::node
