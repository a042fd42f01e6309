// Answers a computer's replay or fetch_latest from its own disk, so that the buses carry only what that
// lacks.
#pragma once

#include "protocol/core/log/fetcher.hpp"

namespace kestrel::protocol::core {

class OwnReader {
 public:
  OwnReader(const Context& context, Fetcher& fetcher) : context_(context), fetcher_(fetcher) {}

  // After the Fetcher's. `keeper` gives a Lister. Returns when to call both again.
  Nanos poll(auto keeper) {
    if (!fetcher_.reads_own_disk()) return kNever;
    if (context_.now < reads_at_) return reads_at_;
    Ask ask = fetcher_.replay_walk().ask_of(context_.seat);
    if (ask.query == Query::chosen) ask.query = Query::entries;  // the Replayer leaves out the rest
    std::array<std::uint8_t, 2 * kPageBytes> room;
    const std::size_t size =
        write_page(context_.plan, *context_.ports.store, keeper(), context_.self, ask, room);
    const Page page(context_.plan, std::span(room).first(size));
    fetcher_.on_page(context_.seat, page);
    return reads_at_ = context_.now + (page.lacks ? Nanos{0} : context_.policy.own_page_gap);
  }

 private:
  const Context& context_;
  Fetcher& fetcher_;
  Nanos reads_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
