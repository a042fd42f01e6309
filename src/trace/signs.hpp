// What the frames of a capture show of faults, beyond its deliveries and views.
#pragma once

#include <deque>

#include "deploy/deployment.hpp"
#include "trace/capture.hpp"
#include "trace/decode.hpp"

namespace kestrel::trace {

class Signs {
 public:
  Signs(const vehicle::Vehicle& vehicle, DecodeSink& sink);

  void on_frame(Nanos at, const Captured& seen, const deploy::FrameLabel& label);
  void on_view(Nanos at, NodeSet members);
  // The listener begins to follow a log, whose view is this one.
  void on_start(NodeSet members) { view_ = members; }

 private:
  vehicle::Bound bound_;
  Nanos longest_silence_;
  DecodeSink& sink_;
  std::deque<Nanos> errors_;  // the last k
  Nanos vouched_at_ = kNever;
  std::array<Nanos, kMaxNodes> heard_at_{};
  NodeSet heard_ = 0;
  NodeSet view_ = 0;
};

}  // namespace kestrel::trace
