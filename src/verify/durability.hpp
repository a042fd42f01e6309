// Every accepted message is on the disks at its position, and the disks hold nothing else there.
#pragma once

#include "verify/context.hpp"
#include "verify/ledger.hpp"
#include "verify/log.hpp"

namespace kestrel::verify {

class Durability {
 public:
  explicit Durability(Context& context) : context_(context) {}

  void on_delivered(record::Position position, const record::Entry& entry) {
    delivered_.add(position, entry);
  }
  void on_accept(const record::Event& accept, const record::Entry& content);
  void finish(const Log& log);

 private:
  void report(Promise promise, const char* check, const Ledger::Discrepancy& found, const char* what);

  Context& context_;
  Ledger accepted_;
  Ledger delivered_;
};

}  // namespace kestrel::verify
