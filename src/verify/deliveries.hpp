// The checks on deliveries, which differ between a protocol with an agreed log and the published ones.
#pragma once

#include "record/observer.hpp"
#include "verify/recovered_log.hpp"
#include "verify/submits.hpp"

namespace kestrel::verify {

class Deliveries {
 public:
  virtual ~Deliveries() = default;

  virtual void on_delivery(const record::Delivery& delivery) = 0;
  virtual void on_outcome(const record::Event& /*event*/, Message& /*message*/) {}
  virtual void on_fault(const record::Fault& /*fault*/) {}
  // It has been loaded from a checkpoint that was made under that vehicle.
  virtual void carry_over(const vehicle::Vehicle& /*earlier*/) {}
  // The node has started again or reported `excluded`.
  virtual void on_left(NodeId node) = 0;
  // Judges what has become old enough, and forgets it.
  virtual void sweep() = 0;
  // Before a resume, judges what finish() would have.
  virtual void end_part(bool finished) = 0;
  virtual void finish(const RecoveredLog& log) = 0;
};

}  // namespace kestrel::verify
