#include "ground/station.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <list>
#include <sstream>
#include <thread>

#include "ground/relay.hpp"
#include "link/acceptor.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::ground {
namespace {

using namespace std::chrono_literals;
using link::WallClock;
using vehicle::InputError;

// For a run that was started just before its link.
constexpr auto kStartPatience = 10s;
constexpr auto kSeekPeriod = 20ms;
// For the last outcomes, after an interrupt.
constexpr auto kEndPatience = 1s;

class Station {
 public:
  Station(const LinkOptions& options, const std::function<bool()>& interrupted)
      : options_(options), interrupted_(interrupted) {
    hello_.names.insert(hello_.names.end(), options.streams.begin(), options.streams.end());
    if (ground_.port() == 0) throw InputError("--telemetry needs a port other than 0");
  }

  void run() {
    // At once, so that a command which is sent meanwhile waits for its vehicle.
    os::Fd first = commands_.listen();
    std::optional<std::pair<link::Channel, link::Welcome>> greeted = greet();
    if (!greeted) return;
    auto& [channel, welcome] = *greeted;
    if (welcome.setup) {
      relays_.emplace_back(loop_, options_.folder, std::move(first), ground_, senders_)
          .adopt(std::move(channel), welcome);
      require_no_loop(1);
    } else {
      open_fleet(std::move(first), welcome.text);
      fleet_.emplace(std::move(channel));
      fleet_watch_ = loop_.on_readable(fleet_->fd(), [this] { fleet_watch_.reset(); });
    }
    relay();
    for (Relay& one : relays_) one.close();
    for (const Relay& one : relays_) print_counts(one);
  }

 private:
  // Empty if it is interrupted first.
  std::optional<std::pair<link::Channel, link::Welcome>> greet() {
    for (const WallClock::time_point began = WallClock::now(); !interrupted_();) {
      try {
        link::Channel channel(link::connect_to(options_.folder), link::kLongestWelcome);
        channel.send(encode(hello_));
        while (!os::is_ready(channel.fd(), POLLIN, kSeekPeriod)) {
          if (interrupted_()) return std::nullopt;
        }
        link::Welcome welcome = await_welcome(channel);
        return std::pair(std::move(channel), std::move(welcome));
      } catch (const link::LinkError& error) {
        if (!link::is<link::Unreachable>(error) || WallClock::now() - began > kStartPatience)
          throw InputError(fmt::format("{}: {}", options_.folder.string(), error.what()));
      }
      std::this_thread::sleep_for(kSeekPeriod);
    }
    return std::nullopt;
  }

  void open_fleet(os::Fd first, const std::string& folders) {
    if (commands_.port() == 0) throw InputError("on a fleet, --commands needs a port other than 0");
    std::istringstream lines(folders);
    for (std::string name; std::getline(lines, name);) {
      const std::size_t place = relays_.size();
      relays_.emplace_back(loop_, options_.folder / name,
                           place == 0 ? std::exchange(first, os::Fd()) : commands_.plus(place).listen(),
                           ground_.plus(place), senders_);
    }
    require_no_loop(relays_.size());
  }

  // Each packet would be answered, and so would each answer.
  void require_no_loop(std::size_t vehicles) const {
    const int apart = ground_.port() - commands_.port();
    if (std::cmp_less(std::abs(apart), vehicles) &&
        commands_.plus(std::max(apart, 0)).hears(ground_.plus(std::max(-apart, 0))))
      throw InputError("--telemetry would be sent to a port of --commands");
  }

  [[nodiscard]] bool any_is(Relay::State state) const {
    return std::ranges::count(relays_, state, &Relay::state) != 0;
  }

  void relay() {
    WallClock::time_point next_seek;
    std::optional<WallClock::time_point> ends;
    bool announced = false;
    for (bool busy = true; fleet_watch_ || any_is(Relay::State::linked) || any_is(Relay::State::greeting);) {
      loop_.run_once(busy ? 0ms : kSeekPeriod);
      const WallClock::time_point now = WallClock::now();
      const bool seeks = now >= next_seek;
      if (seeks) next_seek = now + kSeekPeriod;
      if (!ends && interrupted_()) ends = now + kEndPatience;
      busy = false;
      for (Relay& one : relays_) {
        if (ends) one.wind_down();
        if (seeks && one.state() == Relay::State::absent) one.seek(hello_);
        busy |= one.work();
      }
      if (!announced && !any_is(Relay::State::absent) && !any_is(Relay::State::greeting)) {
        announced = true;
        announce();
      }
      if (ends && (now >= *ends || std::ranges::none_of(relays_, &Relay::awaits_outcomes))) return;
    }
  }

  void announce() const {
    const bool many = relays_.size() > 1;
    fmt::print(stderr, "kestrel: linked{}: commands come to {}, and telemetry goes to {}{}\n",
               many ? fmt::format(" to {} vehicles", relays_.size()) : "", relays_.front().address(),
               ground_.text(), many ? "; each further vehicle has the next ports" : "");
  }

  static void print_counts(const Relay& relay) {
    const Counts& counts = relay.counts();
    std::string outcomes;
    for (std::size_t verdict = 0; const std::string_view name : kVerdictNames)
      outcomes += fmt::format("{}{} {}", outcomes.empty() ? "" : ", ", counts.outcomes[verdict++], name);
    fmt::print(
        "{}: commands: {}; telemetry: {} messages, {} packets dropped{}\n", relay.folder().string(), outcomes,
        counts.messages, counts.dropped,
        counts.is_cut_short ? ", and the rest is missing, since the run died or gave this link up" : "");
  }

  const LinkOptions& options_;
  const std::function<bool()>& interrupted_;
  Endpoint commands_{options_.commands};
  Endpoint ground_{options_.telemetry};
  Senders senders_{options_.users};
  link::Hello hello_{.role = link::Role::ground, .names = {options_.node}};
  os::EventLoop loop_{os::EventLoop::Backend::epoll};
  std::list<Relay> relays_;
  std::optional<link::Channel> fleet_;
  os::EventLoop::Watch fleet_watch_;  // until the fleet ends
};

}  // namespace

void serve(const LinkOptions& options, const std::function<bool()>& interrupted) {
  Station(options, interrupted).run();
}

}  // namespace kestrel::ground
