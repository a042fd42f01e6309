#include "deploy/exposed_ids.hpp"

#include <vector>

#include "can/fragility.hpp"
#include "protocol/core/codec/header.hpp"

namespace kestrel::deploy {
namespace {

using namespace protocol::core;  // NOLINT(google-build-using-namespace): this file edits that namespace's
                                 // tables

// Finds no harm, so that the search goes on to every misreading.
class Misreadings final : public can::Harm {
 public:
  explicit Misreadings(std::vector<can::Frame>& found) : found_(found) {}

  [[nodiscard]] bool done_by(const can::Frame& misread) const override {
    found_.push_back(misread);
    return false;
  }

 private:
  std::vector<can::Frame>& found_;
};

}  // namespace

void drop_exposed_short_forms(std::span<IdUse> ids, std::span<ChannelPlan> channels,
                              std::span<const Rank> rank_of_cell) {
  std::vector<can::Frame> misreadings;
  for (std::uint32_t id = 0; id < ids.size(); ++id) {
    if (ids[id].kind != Kind::life_sign && ids[id].kind != Kind::open) continue;
    for (const bool remote : {false, true})
      can::mistakable({.id = id, .remote = remote}, true, Misreadings(misreadings));
  }
  const auto short_channel = [&](const IdUse& use) {
    return use.kind == Kind::data && !use.extended ? &channels[rank_of_cell[use.index]] : nullptr;
  };
  for (const can::Frame& frame : misreadings) {
    if (frame.base_id() >= ids.size() || !is_ours(ids[frame.base_id()], frame)) continue;
    ChannelPlan* channel = short_channel(ids[frame.base_id()]);
    if (channel != nullptr && channel->size == frame.dlc) channel->first_id = channel->stamps = 0;
  }
  for (IdUse& use : ids) {
    if (const ChannelPlan* channel = short_channel(use); channel != nullptr && channel->stamps == 0) use = {};
  }
}

}  // namespace kestrel::deploy
