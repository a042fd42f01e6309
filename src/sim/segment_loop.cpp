#include "sim/segment_loop.hpp"

namespace kestrel::sim {
namespace {

PlantLoop::Writer writer_of(vehicle::Station device) {
  return (device.segment + 1) * kMaxNodes + device.station;
}

}  // namespace

SegmentLoop::SegmentLoop(const node::Setup& setup, Engine& engine, Recorder& recorder, Witness& witness,
                         SegmentTap tap)
    : engine_(engine),
      recorder_(recorder),
      witness_(witness),
      tap_(std::move(tap)),
      wakes_(setup.vehicle.segments.size(), kNever) {
  while (buses_.size() < wakes_.size()) {
    const auto id = static_cast<SegmentId>(buses_.size());
    buses_.emplace_back(setup, id, static_cast<Surroundings&>(*this), engine.options().every_bit);
  }
  engine_.on_power = [this, &vehicle = setup.vehicle](NodeId node, bool on) {
    for (SegmentId id = 0; const vehicle::Segment& segment : vehicle.segments) {
      if (const auto station = segment.station_of(node)) bus(id).set_power(*station, on);
      ++id;
    }
  };
  engine_.on_segment_command = [this, &vehicle = setup.vehicle](const node::Command& command) {
    const NodeId station = vehicle.segments[command.bus].station_of(command.node).value();
    wire::Wire& wire = bus(command.bus).wire();
    command.act == node::Command::Act::load_segment ? wire.load(station, 0, 0, command.frame)
                                                    : wire.abort(station, 0, 0);
  };
}

void SegmentLoop::begin(PlantLoop* plant) {
  plant_ = plant;
  for (std::size_t id = 0; id < buses_.size(); ++id) bus(static_cast<SegmentId>(id)).begin(recorder_.zero());
}

void SegmentLoop::stop() {
  for (std::size_t id = 0; id < buses_.size(); ++id) bus(static_cast<SegmentId>(id)).stop();
}

bool SegmentLoop::drain() const {
  return std::ranges::any_of(buses_, [&](const segment::PlainBus& one) { return one.drains(engine_.now()); });
}

void SegmentLoop::end() {
  for (std::size_t id = 0; id < buses_.size(); ++id) bus(static_cast<SegmentId>(id)).end();
}

segment::PlainBus& SegmentLoop::bus(SegmentId id) {
  buses_[id].advance(engine_.now());
  wake_at(id, engine_.now());
  return buses_[id];
}

void SegmentLoop::wake_at(SegmentId id, Nanos time) {
  if (time >= wakes_[id]) return;
  wakes_[id] = time;
  engine_.at(time, [this, id] {
    if (engine_.now() < wakes_[id]) return;
    buses_[id].advance(engine_.now());
    wakes_[id] = kNever;
    wake_at(id, buses_[id].next_time());
  });
}

void SegmentLoop::on_line(const record::SegmentLine& line, segment::Outsider from) {
  recorder_.add_segment_line(line);
  if (tap_) tap_(recorder_.dated(line), from);
}

double SegmentLoop::sense(std::size_t output) const { return plant_ != nullptr ? plant_->shown(output) : 0; }

void SegmentLoop::actuate(vehicle::Station device, std::size_t input, double number) {
  if (plant_ != nullptr) plant_->write(writer_of(device), input, number);
}

void SegmentLoop::on_switched_off(vehicle::Station device) {
  if (plant_ != nullptr) plant_->switch_off(writer_of(device));
}

}  // namespace kestrel::sim
