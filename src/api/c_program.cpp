#include "c_program.hpp"

#include "failure.hpp"
#include "link/plant_process.hpp"
#include "serve.hpp"

namespace kestrel::api {

static_assert(KESTREL_MAX_MESSAGE_BYTES == kMaxMessageBytes);
static_assert(Refusal{KESTREL_REFUSED_NOT_MEMBER} == Refusal::not_member &&
              Refusal{KESTREL_REFUSED_OVER_RATE} == Refusal::over_rate &&
              Refusal{KESTREL_REFUSED_QUEUE_FULL} == Refusal::queue_full &&
              Refusal{KESTREL_REFUSED_EXCLUDED} == Refusal::excluded &&
              Refusal{KESTREL_REFUSED_CORRUPTED} == Refusal::corrupted &&
              KESTREL_REFUSED_CORRUPTED + 1 == kRefusalNames.size());
static_assert(node::Fate{KESTREL_FATE_WRITTEN} == node::Fate::written &&
              node::Fate{KESTREL_FATE_DROPPED} == node::Fate::dropped &&
              node::Fate{KESTREL_FATE_UNCERTAIN} == node::Fate::uncertain);

CProgram::CProgram(std::function<void()> serve)
    : coroutine_([this, serve = std::move(serve)] { failure_ = report_failure_of(serve); }) {}

CNode::CNode(const kestrel_options& options) : CProgram([this] { api::serve(*this); }), options_(options) {}

bool CNode::receive(kestrel_event& event, Nanos until) {
  if (events_.empty()) wait_for(until, true);
  return poll(event);
}

bool CNode::poll(kestrel_event& event) {
  if (events_.empty()) return false;
  events_.pop(event);
  return true;
}

void CNode::wait_for(Nanos until, bool or_event) {
  if (state() != KESTREL_OK) return;
  if (std::exchange(timer_, until) != until) host_->set_timer(until);
  awaits_event_ = or_event;
  if (fetch_ && fetch_->is_put_off() && events_.has_room_to_fetch()) fetch_->go_on(*host_);
  wait();
}

void CNode::listen(int stream, bool on) {
  if (stream == KESTREL_ALL_STREAMS) {
    on ? ignored_.reset() : ignored_.set();
  } else {
    ignored_[vehicle_->id_of(stream)] = !on;
  }
}

bool CNode::fetch(const node::PausableFetch& fetch) {
  if (fetch_ || has_left_) return false;
  fetch_ = fetch;
  if (events_.has_room_to_fetch() && !fetch_->go_on(*host_)) fetch_.reset();
  return fetch_.has_value();
}

void CNode::finish() {
  listen(KESTREL_ALL_STREAMS, false);
  sleep_until(kNever);
  for (kestrel_event event; poll(event);) continue;
}

void CNode::tell(kestrel_event_kind kind, const auto& fill_in) {
  fill_in(events_.push(kind, host_->now().count()));
  if (awaits_event_) coroutine_.suspend();
}

void CNode::tell(kestrel_event_kind kind) {
  tell(kind, [](kestrel_event& /*event*/) {});
}

void CNode::tell_entry(kestrel_event_kind kind, node::Position position, const node::Entry& entry) {
  tell(kind, [&](kestrel_event& event) {
    event.position = position;
    if (entry.is_view()) {
      event.members = entry.members();
      return;
    }
    event.stream = vehicle_->number_of(entry.stream);
    event.late = entry.late;
    event.size = entry.bytes().size();
    std::memcpy(event.data, entry.data.data(), sizeof entry.data);
    std::ranges::copy(entry.long_bytes, event.data);
  });
}

void CNode::tell_outcome(kestrel_event_kind kind, StreamId stream, node::Serial n, const auto& fill_in) {
  tell(kind, [&](kestrel_event& event) {
    event.stream = vehicle_->number_of(stream);
    event.number = n;
    fill_in(event);
  });
}

void CNode::on_start(node::Host& host) {
  host_ = &host;
  vehicle_.emplace(host.vehicle(), options_.streams);
  coroutine_.suspend();
  is_starting_ = false;
}

int CNode::replicate(const kestrel_state& state) {
  const std::string name = state.name;
  const auto& states = host_->vehicle().states;
  const auto declared = std::ranges::find(states, name, &vehicle::State::name);
  if (declared == states.end() || !contains(declared->replicas, host_->self()))
    throw std::invalid_argument("this node is no replica of a state named " + name);
  if (!is_starting_ || machine(name) != nullptr)
    throw std::invalid_argument("call kestrel_replicate once for each state, before the first wait");
  if ((state.save == nullptr) != (state.load == nullptr))
    throw std::invalid_argument("give both save and load, or neither");
  const int number = static_cast<int>(machines_.size());
  machines_.emplace_back(state, *declared, *vehicle_,
                         [this, number](kestrel_event_kind kind, node::Position position) {
                           tell(kind, [&](kestrel_event& event) {
                             event.number = number;
                             event.position = position;
                           });
                         });
  return number;
}

node::Machine* CNode::machine(std::string_view state) {
  const auto found = std::ranges::find(machines_, state, &CMachine::name);
  return found != machines_.end() ? &*found : nullptr;
}

void CNode::on_timer() {
  timer_.reset();
  coroutine_.suspend();
}

void CNode::on_no_time() {
  timer_.reset();
  tell(KESTREL_EVENT_NO_TIME);
}

[[gnu::flatten]] void CNode::on_deliver(node::Position position, const node::Entry& message) {
  if (!ignored_[message.stream]) tell_entry(KESTREL_EVENT_MESSAGE, position, message);
}

void CNode::on_view(node::Position position, NodeSet members) {
  tell_entry(KESTREL_EVENT_VIEW, position, node::Entry::view(members));
}

void CNode::on_fetched(node::Position position, const node::Entry& entry) {
  fetch_.value().on_fetched(position);
  if (!events_.has_room_to_fetch()) fetch_->pause(*host_);
  tell_entry(entry.is_view() ? KESTREL_EVENT_FETCHED_VIEW : KESTREL_EVENT_FETCHED_MESSAGE, position, entry);
}

void CNode::on_accept(StreamId stream, node::Serial n, node::Position position, bool late) {
  tell_outcome(KESTREL_EVENT_ACCEPTED, stream, n, [&](kestrel_event& event) {
    event.position = position;
    event.late = late;
  });
}

void CNode::on_refuse(StreamId stream, node::Serial n, Refusal reason) {
  tell_outcome(KESTREL_EVENT_REFUSED, stream, n,
               [&](kestrel_event& event) { event.reason = static_cast<kestrel_refusal>(reason); });
}

void CNode::on_unknown(StreamId stream, node::Serial n) {
  tell_outcome(KESTREL_EVENT_UNKNOWN, stream, n, [](kestrel_event& /*event*/) {});
}

void CNode::on_command(StreamId stream, node::Position position, node::Fate fate) {
  tell_outcome(KESTREL_EVENT_COMMAND, stream, 0, [&](kestrel_event& event) {
    event.position = position;
    event.fate = static_cast<kestrel_fate>(fate);
  });
}

void CNode::on_gap(StreamId stream, std::uint32_t count) {
  tell_outcome(KESTREL_EVENT_GAP, stream, count, [](kestrel_event& /*event*/) {});
}

void CNode::on_bus_health(BusId bus, bool working) {
  tell(KESTREL_EVENT_BUS_HEALTH, [&](kestrel_event& event) {
    event.bus = bus;
    event.working = working;
  });
}

// The program may have taken its events since the fetch was paused, and be waiting for more.
void CNode::on_fetch_done() {
  if (fetch_.value().on_fetch_done() || (events_.has_room_to_fetch() && !fetch_->go_on(*host_))) end_fetch();
}

void CNode::end_fetch() {
  if (const node::Position from = fetch_.value().provisional(); from != node::kNowhere)
    tell(KESTREL_EVENT_PROVISIONAL, [&](kestrel_event& event) { event.position = from; });
  fetch_.reset();
  tell(KESTREL_EVENT_FETCH_DONE);
}

void CNode::on_left() {
  has_left_ = true;
  if (fetch_) {
    fetch_->give_up();
    end_fetch();
  }
  tell(KESTREL_EVENT_LEFT);
}

void CNode::on_surge(int class_index, double factor) {
  tell(KESTREL_EVENT_SURGE, [&](kestrel_event& event) {
    event.message_class = class_index;
    event.factor = factor;
  });
}

CPlant::CPlant() : CProgram([this] { link::serve_plant(*this); }) {}

void CPlant::finish() {
  while (state() == KESTREL_OK) wait();
}

void CPlant::on_start(node::PlantHost& host) {
  host_ = &host;
  vehicle_.emplace(host.vehicle(), nullptr);
  coroutine_.suspend();
}

void CPlant::on_step(Nanos span) {
  span_ = span;
  coroutine_.suspend();
}

}  // namespace kestrel::api
