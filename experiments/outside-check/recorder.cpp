// The recorder on the callbacks of kestrel.hpp.
#include <kestrel.hpp>

#include "replica.h"

using namespace kestrel;
using namespace kestrel::node;

static Host* host;
static char** arguments;

static Number api_now() { return host->now().count(); }
static const char* api_stream_name(int stream) { return host->vehicle().streams[stream].name.c_str(); }
static Number api_submit(int stream, const uint8_t* data, int size) {
  return host->submit(stream, {data, static_cast<size_t>(size)});
}
static bool api_replay(Number first, Number end) {
  return host->replay({static_cast<Position>(first), static_cast<Position>(end)});
}
static bool api_replay_streams(Number first, Number end, const int* streams, int count) {
  StreamSet chosen;
  for (const int stream : std::span(streams, count)) chosen.add(stream);
  return host->replay_streams({static_cast<Position>(first), static_cast<Position>(end)}, chosen);
}
static int api_stream_count() { return static_cast<int>(host->vehicle().streams.size()); }
static bool api_fetch_latest() { return host->fetch_latest(); }
static bool api_leave() { return host->leave(); }

static entry plain(Position position, const Entry& from) {
  return {static_cast<Number>(position), from.is_view() ? -1 : from.stream,    from.late, from.members(),
          from.bytes().data(),           static_cast<int>(from.bytes().size())};
}

struct Chain : chain {
  void apply(Position position, const Entry& input) {
    chain_apply(this, static_cast<Number>(position), input.bytes().data(), input.bytes().size());
  }
  size_t save(std::span<uint8_t> image) const { return chain_save(this, image.data(), image.size()); }
  bool load(ByteSpan image) { return chain_load(this, image.data(), image.size()); }
};

struct Recorder : Replicated<Chain> {
  Number asked = 0;

  Recorder() : Replicated("chain") {}

  bool reacts() const override { return !has_style("timed"); }

  void on_start(Host& node) override {
    host = &node;
    open_diary(arguments, node.vehicle().nodes[node.self()].name.c_str(), node.self(), node.life());
    for (int id = 0; const auto& s : node.vehicle().streams) {
      if (s.sender == node.self() && !s.retired && !s.ground && !s.is_state &&
          !node.vehicle().is_from_device(id)) {
        const Number offset = s.offset ? s.offset->count() : -1, gap = s.min_gap ? s.min_gap->count() : -1;
        lanes[lane_count++] = {id, s.bytes, s.burst, s.period.count(), offset, s.jitter.count(), gap};
      }
      ++id;
    }
    node.set_timer(Nanos{0});
  }
  void on_timer() override {
    got_timer(asked);
    asked = next_wake();
    if (asked < NEVER) host->set_timer(Nanos{asked});
  }
  void on_deliver(Position position, const Entry& message) override {
    const entry delivered = plain(position, message);
    got_delivery(api_now(), host->clock_error().value_or(Nanos{-1}).count(), &delivered);
    say_state(api_now(), delivered.position, state());
  }
  void on_in_step(Position position) override { got_in_step(api_now(), position, state()); }
  void on_out_of_step() override { got_word("out-of-step", api_now()); }
  void on_doubt(Position position) override { say("doubt %lld %lld\n", api_now(), Number(position)); }
  void on_fetched(Position position, const Entry& message) override {
    const entry fetched = plain(position, message);
    got_fetched(api_now(), &fetched);
  }
  void on_view(Position position, NodeSet members) override { on_deliver(position, Entry::view(members)); }
  void on_excluded() override { got_excluded(api_now()); }
  void on_accept(StreamId stream, Serial n, Position position, bool late) override {
    got_accept(api_now(), stream, n, position, late);
  }
  void on_refuse(StreamId stream, Serial n, Refusal) override { got_refuse(api_now(), stream, n); }
  void on_unknown(StreamId stream, Serial n) override { got_unknown(api_now(), stream, n); }
  void on_command(StreamId stream, Position position, Fate fate) override {
    got_command(api_now(), stream, position, fate == Fate::written, fate == Fate::dropped);
  }
  void on_gap(StreamId stream, std::uint32_t count) override { got_gap(api_now(), stream, count); }
  void on_provisional(Position position) override { got_provisional(api_now(), position); }
  void on_fetch_done() override { got_fetch_done(api_now()); }
  void on_bus_health(BusId bus, bool working) override { got_bus_health(api_now(), bus, working); }
  void on_no_time() override { say("no-time %lld\n", api_now()); }
  void on_leaving() override { got_word("leaving", api_now()); }
  void on_left() override { got_word("left", api_now()); }
};

int main(int, char** words) {
  arguments = words;
  const int status = kestrel::run<Recorder>();
  if (diary != nullptr) say("end 0\n");
  return status;
}
