// A vehicle's processes, with an escort in its bus.
#pragma once

#include "fleet/pooled/escort.hpp"
#include "os/child.hpp"

namespace kestrel::fleet::pooled {

// One attempt to fly the vehicle from its start, or from the end of its `earlier` run if that is not empty.
// It removes its folder in the end. What it prints goes to the descriptor `output`, if there is one.
class Flight {
 public:
  Flight(const Member& member, const std::filesystem::path& earlier, std::filesystem::path place,
         bool bears_disturbance, int output = -1);
  Flight(const Flight&) = delete;
  Flight& operator=(const Flight&) = delete;
  ~Flight();

  void send(const Orders& orders);
  std::optional<News> receive();
  bool has_ended() { return process_.has_ended(); }
  // On a worker: see shard::WorkingCopy::lack.
  [[nodiscard]] std::string lack() const;

  const std::filesystem::path folder;
  sim::Progress& progress = shared_progress(1).front();

 private:
  [[nodiscard]] std::filesystem::path lack_note() const { return folder.string() + ".lack"; }

  std::optional<link::Channel> escort_;
  os::Child process_;
};

// A flight for its trace alone. It is unpaced and silent, and ends where the comparison does.
class TracingFlight {
 public:
  TracingFlight(Member member, std::filesystem::path earlier, Journal journal, std::filesystem::path scratch);

  // Never waits. Empty until it has come so far. Throws InputError if it keeps ending before that.
  std::optional<pool::Trace> poll();
  pool::Trace wait();

 private:
  Member member_;
  std::filesystem::path earlier_;
  Journal journal_;
  std::filesystem::path scratch_;
  os::Fd output_;
  int tries_ = 0;
  std::optional<Flight> flight_;
  std::optional<pool::Trace> trace_;
};

}  // namespace kestrel::fleet::pooled
