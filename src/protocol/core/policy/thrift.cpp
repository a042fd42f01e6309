#include "protocol/core/policy/thrift.hpp"

namespace kestrel::protocol::core {
namespace {

// In round periods: a message may wait for a list, be objected to, cross to the other bus and wait again.
constexpr int kLeastDeadline = 12;

constexpr Tag kCall{Kind::thrift, 0};
constexpr Tag kObjection{Kind::thrift, 1};

struct Notice {
  std::uint8_t count = 0;  // since a guardian stops a frame that keeps repeating
  NodeId sender = 0;       // a frame that every node sends at once is acknowledged by none
  bool rescue = false;
  bool call = false;  // an objection outranks it

  void each(auto field) {
    field(count, 2);
    field(sender, kFieldBits - 3);
    field(rescue, 1);
    field(call, 1);
  }
};

// What the messages of the classes from `first` to before `end` take of a bus in a life-sign period.
Nanos busy_with(const Plan& plan, int first, int end) {
  const Timing& timing = plan.timing;
  Nanos busy{};
  for (const ChannelPlan& channel : plan.channels) {
    if (channel.role == Role::stream && channel.class_index >= first && channel.class_index < end)
      busy += channel.parts * timing.frame * timing.life_sign.count() / channel.admit_period.count();
  }
  return busy;
}

}  // namespace

int first_thrifty_class(const Plan& plan, Need need) {
  const Timing& timing = plan.timing;
  const auto classes = static_cast<int>(plan.classes.size());
  // On a bus that is nearly idle thrift frees next to nothing, and could only delay a message.
  if (plan.nodes * timing.frame / 3 + busy_with(plan, 0, classes) < timing.life_sign / 10) return classes;
  int index = plan.prompt_classes;
  while (index < std::ssize(plan.classes) &&
         plan.classes[index].deadline < kLeastDeadline * plan.timing.round_period)
    ++index;
  const bool much_is_prompt = 3 * busy_with(plan, plan.urgent_classes, index) > timing.life_sign;
  return need == Need::rescue && much_is_prompt ? plan.urgent_classes : index;
}

Thrift::Thrift(Context& context, const Pool& pool, const Lines& lines, Transmitter& transmitter, Arena& arena)
    : context_(context),
      pool_(pool),
      lines_(lines),
      transmitter_(transmitter),
      listed_(context.plan, pool, arena),
      room_{.first_class = first_thrifty_class(context.plan, Need::room)},
      rescue_{.first_class = first_thrifty_class(context.plan, Need::rescue)} {}

bool Thrift::needs_fine_stamp(int class_index, Nanos date, Nanos vehicle_now) const {
  if (!lists(class_index)) return false;
  const ClassPlan& of_class = context_.plan.classes[class_index];
  const Nanos step = of_class.coarse_step;
  const Nanos age = vehicle_now - date;
  const Nanos seeming_age = of_class.banded() ? (age / step + 1) * step : age + date % step;
  return seeming_age + kLeastDeadline * context_.timing.round_period > of_class.deadline;
}

void Thrift::send(Tag tag, Need need) {
  const Notice notice{++sent_, context_.self, need == Need::rescue, tag == kCall};
  transmitter_.want(
      tag, make_frame(context_.plan, {Kind::thrift, 0, static_cast<std::uint32_t>(encode(notice)), true}),
      {.expires = context_.now + validity()});
}

void Thrift::call(Need need) {
  const Nanos called = (need == Need::rescue ? rescue_ : room_).called;
  const bool due = context_.now >= called + rest() && context_.now >= troubled_ + 6 * rest() && !suspended();
  if (due && has_both_buses() && !transmitter_.pending(kCall)) send(kCall, need);
}

void Thrift::call_again() {
  if (on()) send(kCall, context_.now < rescue_.until ? Need::rescue : Need::room);
}

void Thrift::on_trouble() {
  troubled_ = context_.now;
  if (possible() && !suspended()) object();
}

void Thrift::object() {
  context_.marks.hit(Mark::objection);
  suspend();
  send(kObjection);
}

// Frames that were queued for one bus are on both a round later.
void Thrift::suspend() {
  for (Spell* spell : {&room_, &rescue_}) {
    spell->until = std::min(spell->until, context_.now);
    spell->excused_until = std::min(spell->excused_until, context_.now + 2 * context_.timing.round_period);
  }
  objected_ = context_.now;
  transmitter_.cancel(kCall);
}

void Thrift::on_frame(const Header& header, const can::Event& event) {
  // Whoever has heard another's objection on a bus need say nothing more there.
  const auto notice = decode<Notice>(header.fields);
  if (!notice.call) {
    transmitter_.cancel(kObjection, bus_bit(event.bus));
    return suspend();
  }
  if (suspended()) return;
  context_.marks.hit(Mark::thrift);
  room_.called = event.at;
  room_.until = event.at + validity();
  room_.excused_until = room_.until + 2 * rest();  // in case it misses the next call
  if (notice.rescue) rescue_ = {room_.called, room_.until, room_.excused_until, rescue_.first_class};
  if (lines_.usable() != kBothBuses) object();
}

void Thrift::check_buses() {
  if (!has_both_buses() && !context_.stale()) on_trouble();
}

void Thrift::check_lists(NodeSet view, bool newcomer) {
  if (!possible()) return;
  // Any after the newest have been dropped, or came before this node's snapshot.
  int count = 0;
  for (int ahead = 0; ahead < kListWindow; ++ahead) {
    const Cell& list = pool_[pool_.cell_at(context_.plan.list, ahead)];
    if (!list.waiting()) break;
    if (context_.now - list.date() < context_.timing.round_period) count = ahead + 1;
  }
  listed_.read_lists(count, view);
  if (listed_.missing_count() == 0) return;
  lacked_ = context_.now;
  if (!newcomer) object();
}

}  // namespace kestrel::protocol::core
