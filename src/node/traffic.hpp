// The application of a node that names no program: it submits the node's streams as they are declared.
#pragma once

#include <list>
#include <vector>

#include "node/application.hpp"
#include "node/state/stand_in.hpp"
#include "node/traffic_schedule.hpp"
#include "vehicle/scenario.hpp"

namespace kestrel::node {

struct TrafficOptions {
  std::uint64_t seed = 1;
  Nanos duration = kNever;  // nothing is submitted from then on
  vehicle::Payload payload = vehicle::Payload::random;
};

// The payload of `size` bytes that draws the most stuff bits in a base frame.
can::Bytes most_stuffed(int size);

void fill_payload(std::span<std::uint8_t> data, vehicle::Payload payload, vehicle::Random& random);

class Traffic final : public Application {
 public:
  explicit Traffic(TrafficOptions options) : options_(options) {}

  [[nodiscard]] bool reacts() const override { return false; }
  void on_start(Host& host) override;
  void on_timer() override;
  void on_entries(Position first, std::span<const Entry> /*entries*/) override {
    if (!joined_) join(first);  // whatever a node is given first is the view that it joins in
  }
  void on_leaving() override { sources_.clear(); }
  void on_surge(int class_index, double factor) override;
  [[nodiscard]] Machine* machine(std::string_view state) override;

 private:
  struct Source {
    StreamId id;
    const vehicle::Stream* stream;
    ReleaseSchedule schedule;
    vehicle::Random payloads;
    bool missed = false;  // a release came before the first view
  };

  void join(Position position);
  void release(Source& source);
  void set_timer();

  TrafficOptions options_;
  Host* host_ = nullptr;
  std::vector<Source> sources_;  // most urgent first
  std::list<StandInMachine> machines_;
  bool joined_ = false;
  bool starting_ = false;  // the releases of time 0 are still to be made
};

}  // namespace kestrel::node
