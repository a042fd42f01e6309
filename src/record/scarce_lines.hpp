// Puts the `scarce` lines into a history. A record keeps them apart, since each is complete only once its
// stretch has ended.
#pragma once

#include <map>

#include "record/reader.hpp"

namespace kestrel::record {

class ScarceLines final : public Observer {
 public:
  // For a replay of that selection, which it passes on to `next`.
  ScarceLines(const Reader& reader, const Selection& selection, Observer& next);

  void on_part(const Part& part) override { next_.on_part(part); }
  void on_life(Nanos at, NodeId node, std::uint32_t life) override { next_.on_life(at, node, life); }
  void on_body(ByteSpan body) override { next_.on_body(body); }
  void on_event(const Event& event) override { through(event.at).on_event(event); }
  void on_delivery(const Delivery& delivery) override { through(delivery.at).on_delivery(delivery); }
  void on_fault(const Fault& fault) override { through(fault.at - Nanos{1}).on_fault(fault); }
  void on_segment(const SegmentLine& line) override { through(line.at - Nanos{1}).on_segment(line); }
  void on_progress(Nanos at) override { through(at - Nanos{1}).on_progress(at); }
  void on_end(const RunEnd& end) override { through(end.at).on_end(end); }

 private:
  // Passes on the stretches that have begun by then.
  Observer& through(Nanos at);

  Observer& next_;
  std::map<Nanos, Nanos> stretches_;  // from each start to its end
};

}  // namespace kestrel::record
