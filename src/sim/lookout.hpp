// Tells when a stream's next message has been delivered, for `kestrel step --until`.
#pragma once

#include "record/json_lines.hpp"
#include "sim/simulation.hpp"

namespace kestrel::sim {

class Lookout final : LineTap {
 public:
  // Without a node's name it goes by the first computer to deliver. Throws vehicle::InputError.
  Lookout(Simulation& simulation, std::string_view stream, std::string_view node);
  // It must be called before this is destroyed, unless the run is over.
  void dismiss() { std::erase(simulation_.line_taps(), static_cast<LineTap*>(this)); }

  [[nodiscard]] Nanos next_look() const { return next_look_; }
  // If that time has come and so has the message: the history's lines for it, and for all that have been
  // delivered since, of any stream. With `at_once`, the time does not matter.
  std::string look(bool at_once);

 private:
  struct Seen {
    record::Batch by;
    record::HistoryEntry entry;
  };

  void on_lines(const node::Reply& lines) override;

  Simulation& simulation_;
  record::LineFormat format_;
  StreamId stream_;
  NodeSet nodes_;
  record::Position from_ = 0;
  Nanos next_look_;
  std::map<record::Position, Seen> seen_;  // since the last look
};

}  // namespace kestrel::sim
