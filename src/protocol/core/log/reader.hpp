// Answers requests from a computer's disk.
#pragma once

#include "protocol/core/log/census.hpp"

namespace kestrel::protocol::core {

class Reader final : public PageSource {
 public:
  Reader(Context& context, const Tip& tip, const Census& census)
      : context_(context), tip_(tip), census_(census) {}

  [[nodiscard]] Page answer(const Request& request) override;

 private:
  void read_entries(Page& page, std::size_t count);
  [[nodiscard]] Holding holding_at(Position position) const;
  void find_outcomes(Page& page);
  void find_latest(Page& page);

  Context& context_;
  const Tip& tip_;
  const Census& census_;
};

}  // namespace kestrel::protocol::core
