// Runs hardware/gates.v beside the model of one node, and compares every output in every bit.
// The other nodes are models too, so that names, disputes and roll calls get real answers.
#include <array>
#include <cstdio>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "Vgates.h"
#include "wire/controller.hpp"
#include "wire/gates.hpp"

namespace {

using kestrel::BusSet;
using namespace kestrel::wire;

constexpr int kNodes = COMPUTERS + 2;
constexpr int kTested = SEAT < 0 ? COMPUTERS : SEAT;
constexpr GateRules kRules{BLAMES, WINDOW, REMOVAL, OVERLOADS, MONITOR != 0, {SLOTS, FIRST_ID, LAST_ID},
                           FD != 0};

struct Dice {
  std::mt19937 engine;
  unsigned below(unsigned limit) { return engine() % limit; }
  bool one_in(unsigned odds) { return odds != 0 && below(odds) == 0; }
};

// Enough of a controller to shape the line: stuffed frames, acknowledgements and error flags.
class Talker {
 public:
  [[nodiscard]] bool sends() const { return flag_ > 0 || (left_ > 0 && level_) || acknowledges_; }

  void tick(bool /*dominant*/) {}
  void read(bool dominant, bool starts, Dice& dice) {
    const bool sent = sends();
    run_ = dominant == last_ ? run_ + 1 : 1;
    last_ = dominant;
    acknowledges_ = false;
    if (flag_ > 0) {
      --flag_;
    } else if ((left_ > 0 && sent != dominant) || (dominant && run_ == 6)) {
      left_ = 0;
      flag_ = sent || run_ == 6 || dice.one_in(2) ? 6 : 0;
    } else if (left_ > 0) {
      --left_;
      level_ = run_ >= 4 ? !dominant : dice.one_in(2);
    } else if (!dominant && run_ >= 11 && starts) {
      left_ = 20 + dice.below(40);
      level_ = true;
    } else if (!dominant && run_ == 5) {
      acknowledges_ = dice.one_in(kNodes * 4);
    }
  }

 private:
  int run_ = 0;
  int flag_ = 0;
  unsigned left_ = 0;
  bool last_ = false;
  bool level_ = false;
  bool acknowledges_ = false;
};

// FD frames must be right to get past the gates' parsers, so this is the model's own controller.
class FdTalker {
 public:
  [[nodiscard]] bool sends() const { return controller_.output() == kDominant; }

  void tick(bool dominant) { controller_.tick(!dominant); }
  void read(bool dominant, bool starts, Dice& dice) {
    controller_.read(!dominant);
    if (controller_.passive() && dice.one_in(200)) controller_.reset();
    if (!starts || controller_.phase() != Phase::idle) return;
    kestrel::can::AnyFrame frame;
    frame.extended = dice.one_in(3);
    frame.id = dice.below(frame.extended ? 1U << 29 : 1U << 11);
    frame.flags = std::array{0, 4, 5, 5, 5, 7}[dice.below(6)];
    frame.dlc = dice.below(dice.one_in(3) ? 16 : 3);
    for (int i = 0; i < frame.size(); ++i) frame.data[i] = dice.below(dice.one_in(2) ? 256 : 1);
    controller_.start(frame);
  }

 private:
  Controller controller_{true};
};

struct Medium {
  unsigned side = 0;   // the nodes beyond a cut
  unsigned flips = 0;  // odds, for each node and bit
  unsigned jams = 0;   // odds, for each bit
  unsigned jam = 0;    // bits left
  bool dead = false;

  void change(Dice& dice) {
    side = std::array{0U, 1U << dice.below(kNodes), dice.below(1U << kNodes)}[dice.below(3)];
    flips = std::array{0, 0, 0, 2000, 300, 40, 8, 2}[dice.below(8)];
    jams = std::array{0, 0, 0, 1000, 100}[dice.below(5)];
    dead = dice.one_in(12);
  }

  // Who reads it dominant.
  unsigned carry(unsigned drivers, int ticks, Dice& dice) {
    if (jam > 0) --jam;
    if (dice.one_in(jams * ticks)) jam = dice.below(60 * ticks);
    unsigned low = ((drivers & side) != 0 ? side : 0) | ((drivers & ~side) != 0 ? ~side : 0);
    if (dead) low = 0;
    if (jam > 0) low = ~0U;
    for (int node = 0; node < kNodes; ++node) low ^= dice.one_in(flips) ? 1U << node : 0;
    return low;
  }
};

void tick(Vgates& circuit) {
  for (const int level : {0, 1}) {
    circuit.clock = level;
    circuit.eval();
  }
}

MusterResult result_of(const Vgates& circuit) {
  return {
      circuit.sound,
      {(circuit.sound & 1) != 0 ? circuit.answered_a : 0, (circuit.sound & 2) != 0 ? circuit.answered_b : 0}};
}

// What the tested node's gates get at one tick.
struct Inputs {
  bool last_tick = true;
  bool sends = false;
  Presence presence{};
  BusSet dominant = 0;
  bool covers = false;
  std::optional<bool> arms{};
};

// Returns whether the circuit gives the model's outputs.
bool compare(Vgates& circuit, const Inputs& in, BusSet driven, BusSet trusted, Gates::Reading reading,
             Gates& model) {
  circuit.last_tick = in.last_tick;
  circuit.transmit = in.sends;
  circuit.present = in.presence.present;
  circuit.stalled_software = in.presence.stalled;
  circuit.dominant = in.dominant;
  circuit.cover_restart = in.covers;
  circuit.arm = in.arms == true;
  circuit.disarm = in.arms == false;
  circuit.clock = 0;
  circuit.eval();
  // The circuit shows the dominant bit before a muster for a whole bit time, and the model only where it is
  // sampled.
  if (!in.last_tick && model.muster().due() && !model.fast()) reading.dominant |= circuit.shown != 0;
  const std::array<int, 7> wanted{driven,
                                  trusted,
                                  reading.dominant,
                                  reading.verdict == Verdict::keep,
                                  reading.verdict == Verdict::drop,
                                  reading.restart,
                                  reading.mustered};
  const std::array<int, 7> got{circuit.driven, circuit.trusted, circuit.shown,   circuit.keep,
                               circuit.drop,   circuit.restart, circuit.mustered};
  if (got != wanted) {
    std::printf("driven, trusted, shown, keep, drop, restart, mustered (model/circuit):");
    for (std::size_t i = 0; i < got.size(); ++i) std::printf(" %d/%d", wanted[i], got[i]);
    return false;
  }
  tick(circuit);
  if (!reading.mustered || result_of(circuit) == model.muster().result()) return true;
  std::printf("the muster's results differ");
  return false;
}

// From power-on. Returns whether the two matched.
bool play(unsigned seed, Vgates& circuit, std::map<std::string, long>& seen) {
  Dice dice{std::mt19937(seed)};
  std::vector<Gates> models;
  for (int node = 0; node < kNodes; ++node)
    models.emplace_back(kRules, COMPUTERS, node < COMPUTERS ? node : -1,
                        node == kTested ? SLOT : SLOTS - 1 - node);
  std::array<std::conditional_t<FD != 0, FdTalker, Talker>, kNodes> talkers{};
  std::array<Medium, 2> media{};
  const unsigned gap = std::array{3, 40, 400}[dice.below(3)];
  const unsigned garbles = std::array{0, 0, 0, 200, 2}[dice.below(5)];
  const int ticks = FD != 0 ? std::array{1, 2, 4, 5, 8}[dice.below(5)] : 1;
  circuit.reset = 1;
  tick(circuit);
  circuit.reset = 0;

  for (BitTime time = 0; time < 40'000; ++time) {
    const BitTime now = time / ticks;
    const bool last_tick = time % ticks == ticks - 1;
    std::array<bool, kNodes> sends{};
    std::array<BusSet, kNodes> driven{};
    std::array<unsigned, 2> low{};
    const Presence presence{.present = now / 1'000 % 4 != 0, .stalled = now / 1'000 % 8 == 0};
    for (int node = 0; node < kNodes; ++node) {
      sends[node] = talkers[node].sends() != (node == kTested && dice.one_in(garbles));
      driven[node] = models[node].drives(sends[node], now, node == kTested ? presence : Presence{});
      for (int bus = 0; bus < 2; ++bus) low[bus] |= (driven[node] >> bus & 1U) << node;
    }
    for (int bus = 0; bus < 2; ++bus) {
      if (dice.one_in(WINDOW * ticks)) media[bus].change(dice);
      low[bus] = media[bus].carry(low[bus], ticks, dice);
    }
    for (int node = 0; node < kNodes; ++node) {
      Gates& model = models[node];
      const auto dominant = static_cast<BusSet>((low[0] >> node & 1U) | (low[1] >> node & 1U) << 1U);
      Inputs inputs{last_tick, sends[node], presence, dominant, dice.one_in(100)};
      if (SLOTS > 0 && dice.one_in(75)) inputs.arms = !dice.one_in(4);
      const BusSet trusted = model.trusted(now);
      const Gates::Reading reading = last_tick ? model.clock(sends[node], driven[node], dominant, now,
                                                             node == kTested ? presence : Presence{})
                                               : Gates::Reading{model.tick(sends[node], dominant, now)};
      const bool keep = reading.verdict == Verdict::keep;
      if (keep && inputs.covers) model.cover_restart();
      if (inputs.arms) model.muster().arm(*inputs.arms);
      if (last_tick) {
        talkers[node].read(reading.dominant, dice.one_in(gap), dice);
      } else {
        talkers[node].tick(reading.dominant);
      }
      if (node != kTested) continue;

      if (!compare(circuit, inputs, driven[node], trusted, reading, model)) {
        std::printf(" in seed %u, bit %ld, tick %ld of %d", seed, now, time % ticks, ticks);
        return false;
      }
      if (reading.mustered) ++seen[circuit.sound != 0 ? "mustered" : "abandoned"];
      if (keep) ++seen[inputs.covers ? "covered" : "kept"];
      if (reading.verdict == Verdict::drop) ++seen["dropped"];
      if (reading.restart) ++seen["restarted"];
      if (model.fast()) ++seen["fast"];
      if (model.alone(now) != 0) ++seen[model.crosswise(now) ? "crosswise" : "alone"];
    }
  }
  return true;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  Vgates circuit;
  std::map<std::string, long> seen;
  for (unsigned seed = 0; seed < std::stoul(arguments[1]); ++seed) {
    if (!play(seed, circuit, seen)) return 1;
  }
  for (const auto& [what, bits] : seen) std::printf("%s %ld\n", what.c_str(), bits);
}
