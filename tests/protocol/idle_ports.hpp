// For a test of one part of a stack: mailboxes that send nothing by themselves, and a deaf application.
#pragma once

#include "protocol/stack.hpp"

namespace kestrel::protocol::core {

struct IdlePorts final : can::Controllers, Listener {
  void load(BusId /*bus*/, int mailbox, const can::Frame& frame) override { mailboxes[mailbox] = frame; }
  void abort(BusId /*bus*/, int mailbox) override { mailboxes[mailbox].reset(); }
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {}; }
  void on_deliver(Position /*first*/, std::span<const Entry> /*entries*/) override {}
  void on_accept(StreamId /*stream*/, Serial /*serial*/, Position /*position*/, bool /*late*/) override {}
  void on_refuse(StreamId /*stream*/, Serial /*serial*/, Refusal /*reason*/) override {}
  void on_unknown(StreamId /*stream*/, Serial /*serial*/) override {}
  void on_excluded() override {}
  void on_bus_health(BusId /*bus*/, bool /*working*/) override {}
  void on_fetched(Position /*position*/, const Entry& /*entry*/) override {}
  void on_fetch_done() override {}

  std::array<std::optional<can::Frame>, can::kMaxMailboxes> mailboxes;
};

}  // namespace kestrel::protocol::core
