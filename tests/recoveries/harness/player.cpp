#include "player.hpp"

#include "deploy/core_layout.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::recoveries {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStep = 5us;  // well under a reaction time, so that a node can be stopped before it replies
constexpr Nanos kPatience = 400ms;
constexpr Nanos kErrorFrame = 25us;
constexpr NodeId kGuest = kMaxNodes - 1;

BusSet buses_of(const Command& command) {
  const auto bus = command.option("bus");
  return bus.empty() ? kBothBuses : bus_bit(bus.front() == "b" ? 1 : 0);
}

// After which the stamp of that 29-bit data frame is current again.
Nanos stamp_wrap(const vehicle::Vehicle& vehicle, const can::Frame& frame) {
  const deploy::CoreLayout layout(vehicle);
  const protocol::core::ClassPlan& of_class = layout.plan().classes[layout.plan().ids[frame.base_id()].owner];
  return of_class.fine_step * (1 << of_class.stamp_bits);
}

}  // namespace

Player::Player(const vehicle::Vehicle& vehicle, std::uint64_t seed)
    : job_{.vehicle = vehicle, .scenario = {.seed = seed, .faults = {}}, .eager = true},
      deployment_(deploy::deploy(job_.vehicle, job_.protocol)),
      random_(seed),
      listing_(job_.vehicle, *deployment_) {
  if (std::getenv("TRACE") != nullptr) job_.trace = stdout;
}

std::vector<std::string> Player::play(std::vector<Block>& blocks) {
  const auto puppet = [this](NodeId node) {
    marks_before_[node] = {};
    return std::make_unique<Puppet>(strings_[node], listing_, lists_outcomes_);
  };
  sim::Attendant attendant;
  attendant.tap = [this](const record::Attempt& attempt) {
    attempts_.push_back(attempt);
    listing_.add_frame(attempt, engine().alive());
  };
  attendant.conduct = [&](sim::Simulation& simulation) {
    simulation_ = &simulation;
    conduct(blocks);
    simulation.wind_up();
  };
  verify::Verdict verdict = sim::run_in_memory(job_, {{}, puppet, deployment_.get(), attendant});
  // A replay is a babbler without a guardian, which the checker cannot see to be beyond the bound.
  std::erase_if(verdict[verify::Promise::timeliness].first,
                [this](const verify::Violation& violation) { return violation.at >= first_replay_; });
  for (std::size_t promise = 0; promise < verdict.findings.size(); ++promise) {
    for (const verify::Violation& violation : verdict.findings[promise].first) {
      failures_.push_back(fmt::format("broken promise: {}/{}: {}", verify::kPromiseNames[promise],
                                      violation.check, violation.what));
    }
  }
  return failures_;
}

// The seed also decides where the script falls among the life-signs and syncs.
void Player::conduct(std::vector<Block>& blocks) {
  simulation_->advance(20ms + 1ms * random_.between(0, 40));
  until(Command("until idle"));
  start_block();
  listing_.take();
  for (Block& block : blocks) {
    for (const std::string& line : block.lines) {
      try {
        if (const Command command(line); !command.words().empty() && failures_.empty()) obey(command);
        played_.push_back(line);
      } catch (const std::exception& error) {
        failures_.push_back(fmt::format("{}: {}", line, error.what()));
      }
    }
    block.listing = listing_.take();
    start_block();
  }
}

void Player::start_block() {
  block_begins_ = attempts_.size();
  engine().survey();
  for_each_node(engine().alive(), [&](NodeId node) { marks_before_[node] = engine().marks(node); });
}

void Player::obey(const Command& command) {
  const std::string& verb = command.word(0);
  if (verb == "submit") return submit(command);
  if (verb == "fill") return fill(command);
  if (verb == "miss") return miss(command);
  if (verb == "save" || verb == "replay") return replay(command);
  if (verb == "foresee") return foresee(command);
  if (verb == "until") return until(command);
  if (verb == "wait")
    return simulation_->advance(std::chrono::round<Nanos>(std::stod(command.word(1)) * 1ms));
  if (verb == "expect") return expect(command);
  if (verb == "wind_down")
    return for_each_node(nodes(command, "at", engine().running()),
                         [&](NodeId node) { engine().order(node, {.order = node::Order::wind_down}); });
  if (verb == "show" || verb == "outline" || verb == "blur") return show(command);
  const auto no_effect =
      simulation_->inject(vehicle::parse_fault(vehicle::fault_text(command.words()), job_.vehicle));
  if (no_effect) throw std::runtime_error(*no_effect);
}

void Player::show(const Command& command) {
  const std::set<std::string> kinds(command.words().begin() + 1, command.words().end());
  if (command.word(0) == "blur") return listing_.blur(kinds);
  listing_.watch(nodes(command, "at", job_.vehicle.all_nodes()));
  listing_.show(kinds, command.word(0) == "outline");
  lists_outcomes_ = kinds.contains("outcome");
}

void Player::submit(const Command& command) {
  const StreamId id = stream(command.word(1));
  const NodeId sender = job_.vehicle.streams[id].sender;
  for (int i = 0; i < command.times(); ++i) {
    submitted_[id].clear();
    while (std::ssize(submitted_[id]) < job_.vehicle.streams[id].bytes)
      std::ranges::copy(std::bit_cast<can::Bytes>(random_.next()), std::back_inserter(submitted_[id]));
    strings_[sender].to_submit.emplace_back(id, submitted_[id]);
  }
  engine().order(sender, {.order = node::Order::surge});
}

void Player::fill(const Command& command) {
  const vehicle::Stream& declared = job_.vehicle.streams[stream(command.word(1))];
  for (int sent = 0; sent < command.times(); sent += declared.burst) {
    submit(Command(fmt::format("submit {} times={}", declared.name, declared.burst)));
    simulation_->advance(declared.period);
  }
  listing_.take();
}

// Those who miss a frame misread its last bit but one. The others misread the error flag that follows, and so
// the sender takes the frame for sent.
void Player::miss(const Command& command) {
  const NodeSet missing = nodes(command, "by", 0);
  for (int earlier = 0; earlier < command.times(); ++earlier) {
    const wire::FrameFilter nth = [matches = filter(command, command.word(1)),
                                   skip = earlier](const can::Frame& frame) mutable {
      return matches(frame) && skip-- <= 0;
    };
    for (const wire::Flip& flip : {wire::Flip{-2, missing, nth}, wire::Flip{-1, ~missing, nth}})
      engine().wire().inject(buses_of(command), flip, sim::Injector::kUnlisted);
  }
}

// A guest sends it, so no guardian is in the way.
void Player::replay(const Command& command) {
  if (command.word(0) == "save") {
    const auto found = std::find_if(
        attempts_.rbegin(), attempts_.rend(),
        [&](const record::Attempt& attempt) { return filter(command, command.word(1))(attempt.frame); });
    if (found == attempts_.rend()) throw std::runtime_error("there has been no such frame");
    saved_ = found->frame;
    saved_at_ = engine().now();
    return;
  }
  if (!saved_) throw std::runtime_error("no frame is saved");
  first_replay_ = std::min(first_replay_, simulation_->vehicle_time());
  can::Frame frame = *saved_;
  if (command.words().back() == "garbled") frame.data[0] ^= 1;
  for (const std::string& bit : command.option("bits"))
    frame.data.at(std::stoi(bit) / 8) ^= 1 << std::stoi(bit) % 8;
  if (command.words().back() == "wrapped") await_wrap();
  wire::Wire& wire = engine().wire();
  wire.power_on(kGuest);
  for (int sent = 0; sent < command.times(); ++sent) {
    for_each_node(buses_of(command), [&](BusId bus) { wire.load(kGuest, bus, 0, frame); });
    run_until([&] { return !contains(wire.holding(), kGuest); });
    for (const std::string& gap : command.option("gap_ms")) simulation_->advance(std::stoi(gap) * 1ms);
  }
  wire.power_off(kGuest);
}

// A twin plays the same lines with the same seed, and so is in the same state.
void Player::foresee(const Command& command) {
  const std::string frame = fmt::format("{}", fmt::join(std::span(command.words()).subspan(1), " "));
  std::vector<Block> future(1);
  future.front().lines = played_;
  for (const char* verb : {"until ", "save "}) future.front().lines.push_back(verb + frame);
  Player twin(job_.vehicle, job_.scenario.seed);
  if (const auto failures = twin.play(future); !failures.empty()) throw std::runtime_error(failures.front());
  saved_ = twin.saved_;
  saved_at_ = twin.saved_at_;
}

void Player::await_wrap(Nanos early) {
  if (!saved_) throw std::runtime_error("no frame is saved");
  simulation_->advance(saved_at_ + stamp_wrap(job_.vehicle, *saved_) - early - engine().now());
}

void Player::until(const Command& command) {
  const std::string& what = command.word(1);
  if (what == "wrap") {
    Nanos early{};
    for (const std::string& ms : command.option("early_ms")) early = std::stoi(ms) * 1ms;
    return await_wrap(early);
  }
  if (what == "tick") {
    const Nanos period = job_.vehicle.streams.front().period;
    return simulation_->advance(period - simulation_->vehicle_time() % period);
  }
  const NodeSet these = nodes(command, "at", engine().running()) & ~nodes(command, "but", 0);
  if (what == "delivered") {
    const StreamId id = stream(command.word(2));
    run_until([&] {
      return at_each(these, [&](const Strings& s) {
        return s.latest.contains(id) && s.latest.at(id) == submitted_[id];
      });
    });
  } else if (what == "view") {
    const NodeSet members = job_.vehicle.all_nodes() & ~nodes(command, "without", 0);
    const NodeSet seers = members & nodes(command, "at", members);
    run_until([&] { return at_each(seers, [&](const Strings& s) { return s.view == members; }); });
  } else if (what == "excluded") {
    run_until([&] { return at_each(these, [](const Strings& s) { return s.view == 0; }); });
  } else if (what == "outcome") {
    run_until([&] { return at_each(these, [](const Strings& s) { return s.awaiting_outcome == 0; }); });
  } else if (what == "idle") {
    until_frame(Command("until commit"));
    simulation_->advance(1ms);
    run_until([&] { return engine().wire().holding() == 0; });
  } else {
    return until_frame(command);
  }
  simulation_->advance(kErrorFrame);
}

void Player::until_frame(const Command& command) {
  const wire::FrameFilter matches = filter(command, command.word(1));
  std::size_t next = attempts_.size();
  std::array<int, kBusCount> seen{};
  Nanos limit = kNever;
  for (const std::string& ms : command.option("or_ms")) limit = engine().now() + std::stoi(ms) * 1ms;
  run_until([&] {
    for (; next < attempts_.size(); ++next) {
      const record::Attempt& attempt = attempts_[next];
      seen[attempt.bus] += contains(buses_of(command), attempt.bus) && matches(attempt.frame) ? 1 : 0;
    }
    return std::ranges::max(seen) >= command.times() || engine().now() >= limit;
  });
}

void Player::expect(const Command& command) {
  if (command.word(1) == "frame") return expect_frame(command);
  if (command.word(1) == "accepted") return expect_accepted(stream(command.word(2)));
  const bool never = command.word(1) == "no";
  if (never && command.word(2) == "frame") {
    const auto sent = std::span(attempts_).subspan(block_begins_);
    if (std::ranges::any_of(sent, filter(command, command.word(3)), &record::Attempt::frame))
      throw std::runtime_error("there has been one");
    return;
  }
  const std::string& name = command.word(never ? 2 : 1);
  const auto mark =
      static_cast<std::size_t>(std::ranges::find(protocol::kMarkNames, name) - protocol::kMarkNames.begin());
  engine().survey();
  NodeSet marked = 0;
  for_each_node(engine().alive(), [&](NodeId node) {
    if (engine().marks(node).counts.at(mark) > marks_before_[node].counts.at(mark)) marked |= only(node);
  });
  const NodeSet named = nodes(command, "at", 0);
  const NodeSet found = named != 0 ? marked & named : marked;
  if (never ? found != 0 : found == 0 || (named & ~found) != 0)
    throw std::runtime_error(fmt::format("the mark was hit at [{}]", listing_.names(marked)));
}

void Player::expect_accepted(StreamId id) {
  const std::string& told = strings_[job_.vehicle.streams[id].sender].outcome[id];
  if (told != "accepted") throw std::runtime_error("its sender was told: " + told);
}

void Player::expect_frame(const Command& command) {
  const wire::FrameFilter matches = filter(command, command.word(2));
  std::array<int, kBusCount> counts{};
  for (const record::Attempt& attempt : std::span(attempts_).subspan(block_begins_)) {
    if (!matches(attempt.frame)) continue;
    ++counts[attempt.bus];
    if (attempt.senders != nodes(command, "by", attempt.senders))
      throw std::runtime_error("one came from " + listing_.names(attempt.senders));
  }
  const auto [fewest, count] = std::ranges::minmax(counts);
  const auto least = command.option("least");
  const auto most = command.option("most");
  if (count == 0 || (!least.empty() && fewest < std::stoi(least.front())) ||
      (!most.empty() && count > std::stoi(most.front())))
    throw std::runtime_error(fmt::format("the buses have had {}", fmt::join(counts, " and ")));
}

void Player::run_until(const std::function<bool()>& done) {
  for (const Nanos limit = engine().now() + kPatience; !done(); simulation_->advance(kStep)) {
    if (engine().now() > limit) throw std::runtime_error("it never came");
  }
}

bool Player::at_each(NodeSet nodes, const std::function<bool(const Strings&)>& holds) const {
  bool all = true;
  for_each_node(nodes, [&](NodeId node) { all = all && holds(strings_[node]); });
  return all;
}

NodeSet Player::nodes(const Command& command, const std::string& key, NodeSet otherwise) const {
  NodeSet named = 0;
  for (const std::string& name : command.option(key)) {
    const auto node = job_.vehicle.find_node(name);
    if (!node) throw std::runtime_error("no node is named " + name);
    named |= only(*node);
  }
  return named != 0 ? named : otherwise;
}

StreamId Player::stream(const std::string& name) const {
  const auto& streams = job_.vehicle.streams;
  const auto found = std::ranges::find(streams, name, &vehicle::Stream::name);
  if (found == streams.end()) throw std::runtime_error("no stream is named " + name);
  return static_cast<StreamId>(found - streams.begin());
}

wire::FrameFilter Player::filter(const Command& command, const std::string& kind) const {
  return [this, kind, owners = nodes(command, "of", 0)](const can::Frame& frame) {
    const deploy::FrameLabel label = deployment_->label(frame);
    return label.name == kind && (owners == 0 || (label.node != kNoNode && contains(owners, label.node)));
  };
}

}  // namespace kestrel::recoveries
