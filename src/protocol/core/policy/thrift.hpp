// Makes room for a refill or a backlog. While a computer calls for *thrift*, life-signs, announcements and
// the messages that have the most time to spare take one bus each, which frees what their second copies would
// have taken.
//
// No round may name a message that a member lacks, so the leader then names those messages only through
// lists, which still take both buses. A member that lacks a listed message, or a bus, *objects*. That ends
// the thrift: the leader drops its lists, and their messages cross to the other bus before a round names
// them.
#pragma once

#include "protocol/core/order/batch.hpp"
#include "protocol/core/policy/transmitter.hpp"

namespace kestrel::protocol::core {

// A `rescue` is a long refill of entries that more than f disks lack. Where prompt messages fill a third
// of a bus, it takes their second copies too: a node that loses a bus just then is late once, but no entry is
// lost.
enum class Need : std::uint8_t { room, rescue };

// This class and all less urgent ones take one bus.
int first_thrifty_class(const Plan& plan, Need need);

class Thrift {
 public:
  Thrift(Context& context, const Pool& pool, const Lines& lines, Transmitter& transmitter, Arena& arena);

  // It lapses unless this is called once a sync period.
  void call(Need need);
  // For a node that has just started.
  void call_again();
  // A bus has failed some node. This one objects to any thrift, and calls for none until that is well past.
  void on_trouble();
  void on_frame(const Header& header, const can::Event& event);
  // After a list. A newcomer is bound to lack what came before it started, and does not object to that.
  void check_lists(NodeSet view, bool newcomer);
  void check_buses();

  [[nodiscard]] bool on() const { return context_.now < room_.until; }
  // Whether a message of that class now takes one bus.
  [[nodiscard]] bool applies(int class_index) const { return context_.now < spell_of(class_index).until; }
  // It then has the time to wait for a list.
  [[nodiscard]] bool lists(int class_index) const { return class_index >= room_.first_class; }
  // One with that date could look late after its detour, by a stamp that is rounded down to a coarse step.
  [[nodiscard]] bool needs_fine_stamp(int class_index, Nanos date, Nanos vehicle_now) const;
  // Whether one that came at that time may have taken one bus by choice.
  [[nodiscard]] bool excuses(int class_index, Nanos at) const {
    return at < spell_of(class_index).excused_until;
  }
  [[nodiscard]] bool excuses_life_sign(Nanos at) const { return at < room_.excused_until; }
  [[nodiscard]] Nanos last_objection() const { return objected_; }
  // The leader may yet name a message that this node lacks.
  [[nodiscard]] bool lacks_listed() const {
    return context_.now - lacked_ < 4 * context_.timing.round_period;
  }
  // Lists must be checked.
  [[nodiscard]] bool possible() const { return context_.now < room_.excused_until; }
  [[nodiscard]] bool has_both_buses() const { return (lines_.usable() & lines_.trusted()) == kBothBuses; }
  // Where to send the frames of the stream or node with that number.
  [[nodiscard]] static BusSet bus_for(int number) { return bus_bit(static_cast<BusId>(number % kBusCount)); }

 private:
  struct Spell {
    Nanos called = kLongAgo;
    Nanos until = kLongAgo;
    Nanos excused_until = kLongAgo;
    int first_class = 0;
  };

  [[nodiscard]] Spell spell_of(int class_index) const {
    return class_index >= room_.first_class ? room_ : class_index >= rescue_.first_class ? rescue_ : Spell{};
  }
  // Between two calls.
  [[nodiscard]] Nanos rest() const {
    return std::max(context_.timing.sync_period / 2, 100 * context_.timing.frame);
  }
  [[nodiscard]] Nanos validity() const { return rest() + context_.timing.sync_period; }
  [[nodiscard]] bool suspended() const { return context_.now < objected_ + 2 * rest(); }
  void object();
  void suspend();
  void send(Tag tag, Need need = Need::room);

  Context& context_;
  const Pool& pool_;
  const Lines& lines_;
  Transmitter& transmitter_;
  Batch listed_;
  Spell room_;
  Spell rescue_;  // lies within it
  Nanos objected_ = kLongAgo;
  Nanos lacked_ = kLongAgo;
  Nanos troubled_ = kLongAgo;
  std::uint8_t sent_ = 0;
};

}  // namespace kestrel::protocol::core
