// The functions of kestrel.h. They check their arguments, and turn every exception into a result.
#include <atomic>

#include "c_program.hpp"
#include "failure.hpp"
#include "link/late_states.hpp"
#include "node/stray_failure.hpp"
#include "node/whose_code.hpp"
#include "vehicle/rounding.hpp"

namespace {

using kestrel::Nanos;
using kestrel::api::CNode;
using kestrel::api::CPlant;
using kestrel::api::CProgram;

// The program is never destroyed: an exit() would otherwise unwind its node in the middle of a turn.
struct Thread {
  CProgram* program = nullptr;
  CNode* node = nullptr;  // one of these is the same
  CPlant* plant = nullptr;
  const char* error = "";
};
[[gnu::tls_model("initial-exec")]] constinit thread_local Thread thread;
constinit std::atomic_flag started;

int fail(kestrel_result result, const char* why) {
  thread.error = why;
  return result;
}

int fail(kestrel_result result, const std::exception& error) {
  static constinit thread_local std::array<char, 1024> text{};
  std::snprintf(text.data(), text.size(), "%s", error.what());
  return fail(result, text.data());
}

template <class Call>
std::invoke_result_t<Call> guarded(Call call) noexcept {
  const kestrel::node::Running running(kestrel::node::Code::kestrels);
  const kestrel::vehicle::Rounding nearest(FE_TONEAREST);
  try {
    return call();
  } catch (const std::invalid_argument& error) {
    return fail(KESTREL_INVALID, error);
  } catch (const std::exception& error) {
    return fail(KESTREL_FAILED, error);
  }
}

template <class T>
T* required(T* pointer, const char* or_else = "an argument is NULL") {
  if (pointer == nullptr) throw std::invalid_argument(or_else);
  return pointer;
}

CNode& node() { return *required(thread.node, "this thread has not called kestrel_start"); }
CPlant& plant() { return *required(thread.plant, "this thread has not called kestrel_plant_start"); }
bool running(const CProgram* program) { return program != nullptr && program->state() == KESTREL_OK; }

int state_of(const CProgram& program) {
  if (running(&program)) return KESTREL_OK;
  return fail(program.state(), program.failure() ? program.failure()->c_str() : "the run has ended");
}

// Gives `call` the host of node() or plant(), which is gone once the run has ended.
template <auto program, class Call>
std::int64_t with_host(Call call) noexcept {
  return guarded([&]() -> std::int64_t {
    if (const int state = state_of(program())) return state;
    if constexpr (std::is_void_v<decltype(call(program().host()))>) {
      call(program().host());
      return KESTREL_OK;
    } else {
      return call(program().host());
    }
  });
}

int available(bool done, const char* why_not) {
  return done ? KESTREL_OK : fail(KESTREL_UNAVAILABLE, why_not);
}

int fetch(kestrel::node::Fetch what, const std::optional<kestrel::node::StreamSet>& streams = {}) {
  return available(node().fetch(kestrel::node::PausableFetch(what, streams)),
                   "a fetch is under way, the node has left, or the protocol has no log");
}

int received(bool any) {
  if (any) return KESTREL_OK;
  return running(thread.node) ? fail(KESTREL_TIMEOUT, "no event came in time") : state_of(node());
}

kestrel::ByteSpan bytes_at(const void* data, std::size_t size) {
  return {static_cast<const std::uint8_t*>(size == 0 ? data : required(data)), size};
}

const kestrel::api::CVehicle& vehicle() {
  required(kestrel_get_vehicle(), "this thread has started no node or plant");
  return *thread.program->vehicle();
}

template <class Program, class... Arguments>
int start(Program*& program, const Arguments&... arguments) {
  if (started.test_and_set()) return fail(KESTREL_INVALID, "a process can start only once");
  return guarded([&] {
    thread.program = program = new Program(arguments...);
    program->wait();
    return state_of(*program);
  });
}

}  // namespace

const char* kestrel_error() { return thread.error; }

int kestrel_start(const kestrel_options* options) {
  return start(thread.node, options != nullptr ? *options : kestrel_options{});
}

int kestrel_finish() {
  const int state = guarded([] {
    required(thread.program, "this thread has started no node or plant")->finish();
    return state_of(*thread.program);
  });
  kestrel::link::send_late_states();
  return state == KESTREL_ENDED && kestrel::node::stray_failure() == nullptr ? 0 : kestrel::api::kExitFailed;
}

const kestrel_vehicle* kestrel_get_vehicle() {
  return thread.program != nullptr && thread.program->vehicle() ? &thread.program->vehicle()->table()
                                                                : nullptr;
}

int kestrel_find_stream(const char* name) {
  return guarded([&] { return vehicle().find_stream(required(name)); });
}

int kestrel_find_node(const char* name) {
  return guarded([&] { return vehicle().find_node(required(name)); });
}

int kestrel_self() {
  return with_host<node>([](auto& host) { return host.self(); });
}

std::uint32_t kestrel_life() { return running(thread.node) ? node().host().life() : 0; }

std::int64_t kestrel_now() {
  if (!running(thread.program)) return 0;
  return (thread.node != nullptr ? node().host().now() : plant().host().now()).count();
}

std::int64_t kestrel_clock_error() {
  return with_host<node>([](auto& host) {
    const std::optional<Nanos> error = host.clock_error();
    return error ? error->count() : fail(KESTREL_UNAVAILABLE, "the node is not synchronised");
  });
}

int kestrel_sleep_until(std::int64_t until_ns) {
  return guarded([&] {
    node().sleep_until(Nanos{until_ns});
    return state_of(node());
  });
}

// A processor mispredicts each return after a change of stacks, so both sides of it are kept flat.
[[gnu::flatten]] int kestrel_receive(kestrel_event* event, std::int64_t until_ns) {
  return guarded([&] { return received(node().receive(*required(event), Nanos{until_ns})); });
}

int kestrel_poll(kestrel_event* event) {
  return guarded([&] { return received(node().poll(*required(event))); });
}

int kestrel_listen(int stream, bool on) {
  return with_host<node>([&](auto& /*host*/) { node().listen(stream, on); });
}

std::int64_t kestrel_submit(int stream, const void* data, std::size_t size) {
  return with_host<node>(
      [&](auto& host) { return host.submit(vehicle().id_of(stream), bytes_at(data, size)); });
}

int kestrel_replay(std::uint64_t first, std::uint64_t end) {
  return with_host<node>([&](auto& /*host*/) { return fetch({{{first, end}}}); });
}

int kestrel_replay_streams(std::uint64_t first, std::uint64_t end, const int* streams, std::size_t count) {
  return with_host<node>([&](auto& /*host*/) {
    kestrel::node::StreamSet chosen;
    for (const int stream : std::span(count == 0 ? streams : required(streams), count))
      chosen.add(vehicle().id_of(stream));
    return fetch({{{first, end}}}, chosen);
  });
}

int kestrel_fetch_latest() {
  return with_host<node>([](auto& /*host*/) { return fetch({}); });
}

int kestrel_leave() {
  return with_host<node>([](auto& host) {
    return available(host.leave(), "the group needs this computer, or the protocol cannot leave");
  });
}

int kestrel_shortfall(std::uint64_t* short_of_copies, std::uint64_t* to_refill) {
  return with_host<node>([&](auto& host) {
    const kestrel::protocol::Shortfall shortfall = host.shortfall();
    *required(short_of_copies) = shortfall.short_of_copies;
    *required(to_refill) = shortfall.to_refill;
  });
}

int kestrel_replicate(const kestrel_state* state) {
  return with_host<node>([&](auto& /*host*/) {
    required(required(state)->name);
    required(state->data);
    required(state->apply);
    return node().replicate(*state);
  });
}

bool kestrel_in_step(int state) { return thread.node != nullptr && state >= 0 && node().is_in_step(state); }

int kestrel_sense(const char* output, double* value) {
  return with_host<node>([&](auto& host) { *required(value) = host.sense(required(output)); });
}

int kestrel_actuate(const char* input, double value) {
  return with_host<node>([&](auto& host) { host.actuate(required(input), value); });
}

int kestrel_check(bool condition, const char* what) {
  const auto check = [&](auto& host) { host.check(condition, required(what)); };
  const int result = thread.plant != nullptr ? with_host<plant>(check) : with_host<node>(check);
  if (!condition && result != KESTREL_OK)
    kestrel::node::note_stray_failure(what != nullptr ? what : "a check failed");
  return result;
}

int kestrel_check_state(const char* name, std::uint64_t position, const void* state, std::size_t size) {
  return guarded([&] {
    const int result = state_of(node());
    const auto bytes = std::as_bytes(bytes_at(state, size));
    if (result == KESTREL_OK) node().host().check_state(required(name), position, bytes);
    if (result == KESTREL_ENDED) kestrel::link::note_late_state(required(name), position, bytes);
    return result;
  });
}

int kestrel_reached(const char* name) {
  return with_host<node>([&](auto& host) { host.reached(required(name)); });
}

int kestrel_plant_start() { return start(thread.plant); }

int kestrel_plant_step(std::int64_t* span_ns) {
  return guarded([&] {
    required(span_ns);
    plant().wait();
    *span_ns = plant().span().count();
    return state_of(plant());
  });
}

int kestrel_plant_read(const char* input, double* value) {
  return with_host<plant>([&](auto& host) { *required(value) = host.read(required(input)); });
}

int kestrel_plant_write(const char* output, double value) {
  return with_host<plant>([&](auto& host) { host.write(required(output), value); });
}

std::uint64_t kestrel_plant_seed() { return running(thread.plant) ? plant().host().seed() : 0; }
