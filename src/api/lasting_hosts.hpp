// A C++ program may use its host after the run has ended, as in its destructor. The real host is gone by
// then, so the program is given one of these, which lasts as long as the process.
#pragma once

#include <optional>
#include <stdexcept>

#include "link/late_states.hpp"
#include "node/interposer.hpp"
#include "node/plant.hpp"
#include "node/stray_failure.hpp"

namespace kestrel::api {

[[noreturn]] inline void refuse_after_the_end() { throw std::runtime_error("the run has ended"); }

// Checks still count. A call that cannot answer truly throws.
struct EndedHost final : node::Host {
  vehicle::Vehicle last_vehicle;
  NodeId last_self = 0;
  std::uint32_t last_life = 0;
  Nanos last_time{};
  bool failed = false;  // then the run goes on, and nobody would take its states

  [[nodiscard]] const vehicle::Vehicle& vehicle() const override { return last_vehicle; }
  [[nodiscard]] NodeId self() const override { return last_self; }
  [[nodiscard]] std::uint32_t life() const override { return last_life; }
  [[nodiscard]] Nanos now() const override { return last_time; }
  node::Serial submit(StreamId /*stream*/, ByteSpan /*data*/) override { refuse_after_the_end(); }
  void set_timer(Nanos /*at*/) override {}
  bool replay(node::Range /*range*/) override { return false; }
  bool fetch_latest() override { return false; }
  [[nodiscard]] double sense(std::string_view /*output*/) const override { refuse_after_the_end(); }
  void actuate(std::string_view /*input*/, double /*value*/) override {}
  void check(bool condition, std::string_view what) override {
    if (!condition) node::note_stray_failure(what);
  }
  void check_state(std::string_view name, node::Position position,
                   std::span<const std::byte> state) override {
    if (!failed) link::note_late_state(name, position, state);
  }
};

class LastingNode final : public node::Interposer {
 public:
  explicit LastingNode(node::Application& program) : Interposer(program), program_{&program} {}

  void end(bool failed) {
    ended_.failed = failed;
    stand_for(ended_);
  }

 private:
  [[nodiscard]] const vehicle::Vehicle& vehicle() const override { return ended_.vehicle(); }
  [[nodiscard]] Nanos now() const override { return ended_.last_time = host().now(); }
  void before_start() override {
    const node::Running running(node::Code::kestrels);
    ended_.last_vehicle = host().vehicle();
    ended_.last_self = host().self();
    ended_.last_life = host().life();
  }
  void on_entries(node::Position first, std::span<const node::Entry> entries) override {
    ended_.last_time = host().now();
    program_.call<&Application::on_entries>(first, entries);
  }
  [[nodiscard]] bool ignores(StreamId stream) override { return program_->ignores(stream); }
  void expect(StreamId stream) const override { program_->expect(stream); }
  [[nodiscard]] bool splits_batches() const override { return program_->splits_batches(); }
  [[nodiscard]] bool is_own(StreamId /*stream*/) const override { return false; }
  void on_alarm() override {}

  node::Into<node::Code::programs, node::Application> program_;
  mutable EndedHost ended_;
};

class LastingPlant final : public node::Plant, node::PlantHost {
 public:
  explicit LastingPlant(node::Plant& program) : program_{&program} {}

  void end(bool /*failed*/) { host_ = nullptr; }

 private:
  void on_start(node::PlantHost& host) override {
    host_ = &host;
    vehicle_ = host.vehicle();
    seed_ = host.seed();
    age_ = host.age();
    now_ = host.now();
    program_.call<&Plant::on_start>(static_cast<PlantHost&>(*this));
  }
  void on_step(Nanos span) override {
    now_ = host_->now();
    program_.call<&Plant::on_step>(span);
  }

  [[nodiscard]] const vehicle::Vehicle& vehicle() const override { return vehicle_; }
  [[nodiscard]] std::uint64_t seed() const override { return seed_; }
  [[nodiscard]] Nanos now() const override { return now_; }
  [[nodiscard]] Nanos age() const override { return age_; }
  [[nodiscard]] double read(std::string_view input) const override {
    if (host_ == nullptr) refuse_after_the_end();
    return host_->read(input);
  }
  void write(std::string_view output, double value) override {
    if (host_ != nullptr) host_->write(output, value);
  }
  void check(bool condition, std::string_view what) override {
    if (host_ != nullptr) return host_->check(condition, what);
    if (!condition) node::note_stray_failure(what);
  }

  node::Into<node::Code::programs, node::Plant> program_;
  node::PlantHost* host_ = nullptr;
  vehicle::Vehicle vehicle_;
  std::uint64_t seed_ = 0;
  Nanos age_{};
  Nanos now_{};
};

}  // namespace kestrel::api
