// The closed-loop example's computer on a bare Cortex-M4. Its board plays a tape, where a real one has
// drivers.
#include <csetjmp>

#include "../examples/closed_loop/computer.hpp"
#include "firmware/runner.hpp"
#include "node/state/replicas.hpp"
#include "plan.hpp"
#include "protocol/core/computer.hpp"
#include "tape_ports.hpp"
#include "vehicle_tables.hpp"
#include "witness.hpp"

// Nothing is deleted, but a virtual destructor refers to this.
void operator delete(void* /*memory*/, std::size_t /*size*/) noexcept { __builtin_trap(); }

namespace kestrel::port {
namespace {

constinit Call* next_call = nullptr;  // the tape ends with another power_on
constinit std::byte* notes = nullptr;
constinit NodeId node_id = 0;
alignas(8) constinit std::array<std::byte, 96 * 1024> memory{};
constinit std::array<std::uint8_t, node::Replica::memory_for(plan::kVehicle, plan::kStates[0])> state_room{};

constexpr Nanos kRounding{100};

// A founder asks for the log's end whenever it acts, and this host may act more often than the tape's did.
// So the last answer stands until the next write.
class RepeatingDisk final : public Disk {
 public:
  void write(Position /*first*/, std::span<const Entry> /*entries*/) override { stands_ = false; }
  Found held_below(Position limit) const override {
    if (limit != ~Position{0}) return Disk::held_below(limit);
    if (!stands_ || find_answer(Question::held_below, limit) != nullptr) last_ = Disk::held_below(limit);
    stands_ = true;
    return last_;
  }

 private:
  mutable Found last_;
  mutable bool stands_ = false;
};

const Call& take_call() {
  Call* call = next_call;
  Answer* end = answers = static_cast<Answer*>(static_cast<void*>(call + 1));
  while (end->question != Question::none) ++end;
  next_call = static_cast<Call*>(static_cast<void*>(end + 1));
  return *call;
}

std::jmp_buf tape_ends;

void write_note(std::span<const std::byte> bytes) { notes = std::ranges::copy(bytes, notes).out; }

class TapeBoard final : public firmware::Board, Devices {
 public:
  can::Controllers& controllers() override { return *this; }
  firmware::Input wait(Nanos until) override {
    using Input = firmware::Input::Kind;
    const bool queued = next_call->now == now_ && next_call->kind == Call::Kind::event;
    off_tape_ = until <= now_ && !queued;
    if (off_tape_) return {now_};
    const Call& call = take_call();
    if (call.kind == Call::Kind::power_on) std::longjmp(tape_ends, 1);  // as at a loss of power
    const Input kind = call.kind == Call::Kind::event         ? Input::event
                       : call.kind == Call::Kind::synced      ? Input::synced
                       : call.kind == Call::Kind::sync_failed ? Input::sync_failed
                                                              : Input::timer;
    // The simulator keeps its timers in true time, and rounds them.
    now_ = kind == Input::timer && until < call.now + kRounding ? std::max(until, call.now) : call.now;
    return {now_, call.event, kind};
  }

 private:
  void load(BusId /*bus*/, int mailbox, const can::Frame& frame) override {
    note(Order::load(mailbox, frame));
  }
  void abort(BusId /*bus*/, int mailbox) override { note({mailbox}); }
  // The runner also looks for a lull, and the tape has an input then only if there was one.
  can::Activity activity(BusId bus) const override {
    const Answer* found = find_answer(Question::activity, bus);
    return found != nullptr ? value_of<can::Activity>(*found) : can::Activity{.busy = off_tape_};
  }
  static void note(const Order& order) { write_note(std::as_bytes(std::span(&order, 1))); }

  Nanos now_{};
  bool off_tape_ = false;  // the last input was a timer that the simulator did not have
};

class Computer final : public Witnessed<closed_loop::Computer> {
  void note(std::span<const std::byte> heading, std::span<const std::byte> bytes) override {
    write_note(heading);
    write_note(bytes);
  }
};

void run_computer() {
  Computer computer;
  // A real computer gives its disk. The tape has only what the stack has read, and no state is rebuilt on it.
  node::Replica replica(plan::kVehicle, plan::kStates[0], nullptr, state_room);
  replica.attach(computer);
  const std::array replicas{&replica};
  node::Replicas front(replicas, computer);
  kestrel::run(front);
}

}  // namespace

// Returns how many bytes of notes it has written.
extern "C" std::size_t play_tape(void* /*unused*/, Call* tape, std::byte* into, NodeId self) {
  next_call = tape;
  notes = into;
  node_id = self;
  if (setjmp(tape_ends) == 0) run_computer();
  return notes - into;
}

}  // namespace kestrel::port

// Each port defines this, so that an application's own source stays as it is.
int kestrel::run(node::Application& application) {
  port::TapeBoard board;
  port::RepeatingDisk disk;
  const port::Call& power_on = port::take_call();
  const firmware::Boot boot{.now = port::take_call().now,
                            .entropy = power_on.entropy(),
                            .battery_offset = power_on.battery_offset(),
                            .battery_set_at = power_on.battery_set_at(),
                            .store = &disk,
                            .self = port::node_id};
  return firmware::fly<protocol::core::Computer>(board, boot, application, plan::kPlan, plan::kVehicle,
                                                 port::memory)
             ? 0
             : 1;
}
