// Holds a run at an instant of vehicle time: the bus's side of --stop-at, `kestrel step` and `kestrel
// continue`.
#pragma once

#include "link/acceptor.hpp"
#include "sim/lookout.hpp"

namespace kestrel::sim {

class Brake {
 public:
  explicit Brake(Nanos stop_at) : stop_at_(stop_at) {}

  // At each visit, and while it holds. True if the run is to stand still.
  [[nodiscard]] bool holds(link::Acceptor& acceptor, Simulation& simulation);
  // Once the run can be looked at: tells whoever asked for this stop.
  void announce(Nanos now, const std::filesystem::path& folder);
  void on_end(Nanos now);

 private:
  void take(link::Client client, Simulation& simulation);
  void look_out(Nanos now);
  void tell(const std::string& text);

  Nanos stop_at_;
  bool announced_ = false;
  std::optional<link::Client> waiting_;
  std::unique_ptr<Lookout> lookout_;
  std::string sighted_;  // by that
};

}  // namespace kestrel::sim
