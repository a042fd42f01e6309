#include "deploy/kestrel.hpp"

#include <algorithm>

#include "deploy/guardian_table.hpp"
#include "deploy/layout.hpp"
#include "protocol/bus/node.hpp"

namespace kestrel::deploy {
namespace {

namespace bus = protocol::bus;

// By bus::Kind.
constexpr std::array<std::pair<Purpose, std::string_view>, bus::kControlKinds> kLabels{{
    {Purpose::repair, "answer"},     {Purpose::repair, "relay"},       {Purpose::repair, "offer"},
    {Purpose::repair, "recall"},     {Purpose::repair, "ask"},         {Purpose::repair, "dispute"},
    {Purpose::order, "part"},        {Purpose::order, "accept"},       {Purpose::vote, "echo"},
    {Purpose::vote, "promise"},      {Purpose::vote, "status"},        {Purpose::life_sign, "life_sign"},
    {Purpose::disk, "disk"},         {Purpose::life_sign, "vouch"},    {Purpose::life_sign, "poll"},
    {Purpose::membership, "join"},   {Purpose::membership, "sync"},    {Purpose::membership, "hello"},
    {Purpose::transfer, "snapshot"}, {Purpose::repair, "slow_answer"}, {Purpose::repair, "slow_relay"},
    {Purpose::repair, "slow_offer"}, {Purpose::repair, "slow_ask"},    {Purpose::transfer, "fetch"},
    {Purpose::transfer, "fetched"},
}};

struct HostedNode {
  HostedNode(const bus::Plan& plan, NodeId self, protocol::Ports ports, std::size_t bytes)
      : memory(bytes), arena(memory), node(plan, self, ports, arena) {}

  std::vector<std::byte> memory;
  bus::Arena arena;
  bus::Node node;
};

class KestrelDeployment final : public Deployment {
 public:
  explicit KestrelDeployment(const vehicle::Vehicle& vehicle) : layout_(vehicle) {}

  [[nodiscard]] std::shared_ptr<protocol::Stack> make_stack(NodeId node,
                                                            protocol::Ports ports) const override {
    const std::size_t bytes = HostedNode(plan(), node, ports, 0).arena.used();
    const auto hosted = std::make_shared<HostedNode>(plan(), node, ports, bytes);
    return {hosted, &hosted->node};
  }

  [[nodiscard]] FrameLabel label(const can::Frame& frame) const override {
    const bus::IdUse& use = plan().ids[frame.base_id()];
    if (use.kind == bus::Kind::unused) return {};
    if (use.kind == bus::Kind::data) {
      const bus::Slot slot = frame.extended ? bus::decode<bus::LongData>(frame.id).slot : use.index;
      if (slot >= plan().rank_of_slot.size()) return {};
      const bus::StreamPlan& stream = plan().streams[plan().rank_of_slot[slot]];
      return {Purpose::data, "data", stream.id, stream.sender};
    }
    if (frame.extended != bus::is_merged(use.kind)) return {};
    const auto [purpose, name] = kLabels[static_cast<std::size_t>(use.kind)];
    FrameLabel label{purpose, name, std::nullopt, kNoNode};
    const bus::Owner owner = bus::share_of(use.kind).owner;
    if (owner == bus::Owner::seat) label.node = plan().computers[use.owner];
    if (owner == bus::Owner::node) label.node = use.owner;
    if (use.kind == bus::Kind::offer || use.kind == bus::Kind::slow_offer) {
      const bus::Slot slot = bus::decode<bus::OfferId>(bus::header_of(use, frame).fields).slot;
      if (slot < plan().rank_of_slot.size()) label.stream = plan().streams[plan().rank_of_slot[slot]].id;
    }
    return label;
  }

  [[nodiscard]] std::vector<can::GuardianRule> guardian_rules(NodeId node) const override {
    return guardian_table(layout_, node);
  }
  [[nodiscard]] Nanos watchdog() const override { return plan().timing.echo_life; }
  // A frame that one node lost matters until a round has named it.
  [[nodiscard]] bool alarms(const can::Frame& frame) const override {
    const bus::Kind kind = plan().ids[frame.base_id()].kind;
    return kind == bus::Kind::ask || kind == bus::Kind::slow_ask || kind == bus::Kind::dispute;
  }
  [[nodiscard]] bool needs_ideal_hardware() const override { return true; }
  [[nodiscard]] Nanos loss_horizon() const override { return plan().timing.exclusion / 2; }

 private:
  [[nodiscard]] const bus::Plan& plan() const { return layout_.plan(); }

  Layout layout_;
};

}  // namespace

std::unique_ptr<Deployment> make_kestrel_deployment(const vehicle::Vehicle& vehicle) {
  return std::make_unique<KestrelDeployment>(vehicle);
}

}  // namespace kestrel::deploy
