#include "protocol/core/policy/bridge.hpp"

namespace kestrel::protocol::core {

Bridge::Bridge(Context& context, const Pool& pool, const Lines& lines, const HoldBack& hold,
               const Reach& reach, const Thrift& thrift, Diffuser& diffuser, Arena& arena)
    : context_(context),
      pool_(pool),
      lines_(lines),
      hold_(hold),
      reach_(reach),
      thrift_(thrift),
      diffuser_(diffuser) {
  for (Bus& bus : buses_) {
    bus.drained = arena.take<Nanos>(context.plan.classes.size());
    bus.skipped = arena.take<Nanos>(context.plan.nodes);
    std::ranges::fill(bus.skipped, kLongAgo);
  }
}

bool Bridge::idle_means_drained(BusId bus, Nanos from, Nanos until) const {
  return until - std::max(from, hold_.released(bus)) > 2 * context_.timing.turn;
}

void Bridge::on_frame(const can::Event& event, int class_index) {
  Bus& bus = buses_[event.bus];
  const bool was_idle = idle_means_drained(event.bus, std::exchange(bus.last_end, event.at), event.started);
  const auto drained = was_idle ? bus.drained.size() : std::min<std::size_t>(class_index, bus.drained.size());
  std::ranges::fill(bus.drained.first(drained), event.started - context_.timing.turn);
}

bool Bridge::drained(BusId bus, int class_index, Nanos time) const {
  if (buses_[bus].drained[class_index] > time) return true;
  const can::Activity line = context_.ports.controllers.activity(bus);
  return !line.busy && idle_means_drained(bus, std::max(line.since, time), context_.now);
}

// What relieves a backlog also hides its cause, so it is taken to last.
void Bridge::review_backlog() {
  const Timing& timing = context_.timing;
  const auto& classes = context_.plan.classes;
  const Nanos span = std::clamp(classes.back().deadline / 3, timing.exclusion, 2 * timing.exclusion);
  const int last = static_cast<int>(classes.size()) - 1;
  if (!drained(0, last, context_.now - span) && !drained(1, last, context_.now - span))
    backlogged_until_ = context_.now + 10 * span;
}

// A list or a request to join outranks all slow data.
bool Bridge::passed_over(CellNo number, BusId bus) const {
  const ChannelPlan& channel = context_.plan.channel_of(number);
  return drained(bus, channel.role == Role::stream ? channel.class_index : 0, pool_[number].arrived());
}

// A sender that is known to miss a bus has its messages relayed at once.
void Bridge::on_message(CellNo cell, bool news, const can::Event& event) {
  const ChannelPlan& channel = context_.plan.channel_of(cell);
  if (channel.role != Role::stream || channel.node == context_.self || lame() == 0) return;

  const BusId other = other_bus(event.bus);
  if (news && pool_[cell].credible && pool_[cell].carried != kBothBuses && misses(channel.node, other) &&
      !lines_.down(other))
    relay(cell, other);
}

// While the sender's own bus joins everybody, nobody needs a slow message on the other. A relay is longer
// than the sender's frame, and would hold up the copies that rounds do wait for.
void Bridge::relay(CellNo cell, BusId bus) {
  const Rank rank = context_.plan.rank_of_cell[cell];
  const ChannelPlan& channel = context_.plan.channels[rank];
  const bool slow = channel.role == Role::stream && !context_.plan.urgent(rank);
  // Repeats hide whom that bus lacks, and nothing shows where a node outside the view is.
  const bool in_doubt = has_bus(lame(), other_bus(bus)) || reach_.anybody_outside();
  if (!slow || in_doubt || has_bus(required_of(channel.node, kBothBuses), bus)) diffuser_.relay(cell, bus);
}

// A sender repeats what stays unordered. The leader may have missed or doubted the last relay, so this copy
// too must cross, and with the date that keeps it from passing for a replay.
void Bridge::on_repeat(CellNo number, bool first_here, const can::Event& event, Nanos vehicle_time) {
  const Plan& plan = context_.plan;
  Cell& cell = pool_[number];
  const Rank rank = plan.rank_of_cell[number];
  const ClassPlan& of_class = plan.class_of(rank);
  if (!cell.waiting() || cell.verified || plan.urgent(rank)) return;
  if (!event.frame.extended || event.at - cell.arrived() < of_class.resend) return;
  const IdUse& use = plan.ids[event.frame.base_id()];
  const std::optional<Message> repeated = read_message(plan, use, event.frame);
  if (!repeated || repeated->masked != cell.masked || repeated->lap != pool_.coming_lap(number)) return;
  if (!first_here) cell.carried = bus_bit(event.bus);
  cell.set_arrived(event.at);
  // It stays late, since this computer may be two laps behind.
  const Nanos date = date_of(plan, use, event.frame, number, vehicle_time + plan.timing.clock_error);
  cell.set_date(std::max(cell.date(), std::min(date, vehicle_time - 2 * of_class.deadline)));
}

void Bridge::review(CellNo number) {
  const Cell& cell = pool_[number];
  if (cell.carried == kBothBuses || cell.carried == 0 || !cell.credible) return;
  const BusId missing = cell.carried == bus_bit(0) ? 1 : 0;
  const ChannelPlan& channel = context_.plan.channel_of(number);
  if (channel.role == Role::stream && thrift_.applies(channel.class_index)) return;
  if (lines_.down(missing) || lines_.noisy(missing) || !passed_over(number, missing)) return;
  // The leader would take a relay for a sign that the sender lives, and order a dead one's message late.
  const ClassPlan& of_class = context_.plan.classes[channel.class_index];
  const bool orphaned = channel.role == Role::stream && cell.waiting() && channel.node != context_.self &&
                        context_.now - cell.arrived() > of_class.deadline / 2 &&
                        context_.now - reach_.heard(channel.node) > of_class.deadline / 2;
  if (!orphaned) relay(number, missing);
  // Senders rest during a burst, which is no sign that they have lost the bus.
  if (channel.role != Role::stream || lines_.past_bound(missing)) return;
  if (thrift_.excuses(channel.class_index, cell.arrived())) return;
  if (reach_.gets_through(channel.node, missing, cell.arrived())) return;
  // A sender that has died between its two copies sends nothing after that is found out.
  Nanos& skipped = buses_[missing].skipped[channel.node];
  if (skipped < cell.arrived() && context_.now - skipped < context_.timing.exclusion)
    buses_[missing].lame_until = context_.now + context_.timing.exclusion;
  skipped = context_.now;
}

void Bridge::review_waiting() {
  pool_.for_each_busy([&](Rank rank) {
    const Window cells = pool_.window(rank);
    for (int ahead = 0; ahead < cells.size(); ++ahead) {
      const Cell& cell = pool_[cells[ahead]];
      if (cell.waiting() && cell.carried != kBothBuses) review(cells[ahead]);
    }
  });
}

BusSet Bridge::lame() const {
  BusSet buses = 0;
  for (BusId bus = 0; bus < kBusCount; ++bus)
    buses |= context_.now < buses_[bus].lame_until ? bus_bit(bus) : 0;
  return buses;
}

NodeSet Bridge::limping() const {
  NodeSet senders = 0;
  for_each_node(lame() != 0 ? all_nodes(context_.plan) : 0,
                [&](NodeId node) { senders |= misses(node, 0) || misses(node, 1) ? only(node) : 0; });
  return senders;
}

// One that is merely behind must not count. Relays outrank its own copies, and would keep it behind.
bool Bridge::misses(NodeId sender, BusId bus) const {
  const Nanos skipped = buses_[bus].skipped[sender];
  return has_bus(lame(), bus) && context_.now - skipped < context_.timing.exclusion &&
         !reach_.gets_through(sender, bus, skipped);
}

BusSet Bridge::required_of(NodeId sender, BusSet required) const {
  for (BusId bus = 0; bus < kBusCount && required == kBothBuses; ++bus) {
    if (contains(reach_.absent_from(bus), sender) && reach_.absent_from(other_bus(bus)) == 0)
      return bus_bit(other_bus(bus));
  }
  return required;
}

}  // namespace kestrel::protocol::core
