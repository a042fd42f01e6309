// The faults and changes of membership in a run, up to what a page can hold.
#pragma once

#include <vector>

#include "record/observer.hpp"

namespace kestrel::report {

// From a crash or `excluded` until the node's next view.
struct Absence {
  NodeId node = 0;
  Nanos from{};
  Nanos to = kNever;
};

class Incidents final : public record::Observer {
 public:
  // A page with room for more moments has room for more of these too.
  explicit Incidents(std::size_t moments) : most_(100 * moments) {}

  void on_checkpoint(const record::Checkpoint& checkpoint) override;
  void on_progress(Nanos at) override { reached_ = at; }
  void on_event(const record::Event& event) override;
  void on_delivery(const record::Delivery& delivery) override;
  void on_fault(const record::Fault& fault) override;

  std::vector<record::Fault> faults;
  std::vector<Absence> absences;
  std::vector<std::pair<Nanos, NodeSet>> views;
  bool shortened = false;

 private:
  void leave(NodeSet nodes, Nanos at);
  bool has_room(std::size_t used);

  std::size_t most_;
  std::size_t omissions_ = 0;
  std::vector<std::size_t> in_force_;  // places in `faults`
  Nanos reached_{};
  NodeSet present_ = 0;
  std::array<std::size_t, kMaxNodes> open_{};  // each node's open absence, plus one
};

}  // namespace kestrel::report
