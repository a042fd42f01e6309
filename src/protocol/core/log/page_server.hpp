// Answers the asks of one priority that name this computer, in turn.
#pragma once

#include "protocol/core/bus/parcel.hpp"
#include "protocol/core/log/pages.hpp"

namespace kestrel::protocol::core {

class PageServer {
 public:
  PageServer(Context& context, Transmitter& transmitter, Kind reply, Arena& arena)
      : context_(context),
        sender_(context, transmitter, reply, reply, kPageBytes, arena),
        waiting_(arena, static_cast<std::size_t>(context.plan.nodes) * kQueries) {}

  // An ask takes the place of that node's last of its kind, whichever computer it names.
  void on_ask(NodeId node, const can::Frame& frame) {
    const Ask ask = Ask::read(frame);
    waiting_.erase_if([&](const Waiting& one) { return one.node == node && one.ask.query == ask.query; });
    const bool named = ask.query < Query::inventory && ask.server == context_.seat;
    if (frame.dlc == 8 && (named || ask.query == Query::inventory)) waiting_.push({node, ask});
  }
  void on_sent(const can::Frame& frame, Keeper keeper) {
    if (!is_head(frame)) return sender_.on_part_sent();
    if (waiting_.empty()) return;
    const Waiting first = *waiting_.begin();
    sender_.fill(
        write_page(context_.plan, *context_.ports.store, keeper, first.node, first.ask, sender_.room()));
    waiting_.erase_if([&](const Waiting& one) {
      return one.ask.query == first.ask.query && one.ask.from == first.ask.from &&
             (one.node == first.node || one.ask.query != Query::own);
    });
  }
  [[nodiscard]] bool waits_for_lull() const { return sender_.waits_for_lull(); }
  // Returns when to call again.
  Nanos poll() {
    if (!waiting_.empty() && !sender_.busy()) sender_.begin();
    return sender_.poll();
  }

 private:
  struct Waiting {
    NodeId node = 0;
    Ask ask;
  };

  Context& context_;
  ParcelSender sender_;
  List<Waiting> waiting_;
};

}  // namespace kestrel::protocol::core
