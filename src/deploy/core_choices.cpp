// What a plan spends the bus's time on, and what it gives up to save some: see journal/strained-plans.md.
#include "deploy/core_layout.hpp"
#include "deploy/fingerprint.hpp"
#include "deploy/proved_room.hpp"
#include "deploy/stock_timing.hpp"

namespace kestrel::deploy {
namespace {

using protocol::core::StreamPlan;
using vehicle::Stream;
using vehicle::Vehicle;

constexpr double kRoomyInABurst = 0.85;  // of a deadline: the rest is for lost frames and life-signs
// Above these, wide frames or consents cost proofs and much of a refill's time.
constexpr double kRoomyIfWide = 0.45;
constexpr double kRoomyInAWideBurst = 0.7;
// Above this, consents cost stock vehicles members: see journal/consent.md.
constexpr double kRoomyIfStock = 0.35;
// No proof covers a rejoin, whose time does not grow with the bit time.
constexpr int kFastEnoughForLongVouches = 500'000;
// From this load on, musters are worth having even without strain.
constexpr double kBusy = 0.7;
constexpr double kWideGaps = 0.2;  // of the bus. A sender with fewer frames soon catches up.

// Each has a price, so it is made only above some strain, and only if it eases that.
struct Saving {
  bool Choices::*choice;
  double above;
};
constexpr double kLeastRelief = 0.005;
constexpr double kLeastReliefOfTicks = 0.05;  // for giving up their own rounds
constexpr double kOverstrained = 0.92;
constexpr double kFailing = 0.97;  // from here on many runs miss deadlines without a fault
constexpr double kFull = 0.99;
constexpr double kHopeless = 1.04;
constexpr auto kSavings = std::to_array<Saving>({
    {&Choices::beats_wait, kStrained},             // slower messages take up to half a beat longer
    {&Choices::urgent_data_waits, kOverstrained},  // urgent messages have less time left for faults
    {&Choices::rare_life_signs, kOverstrained},    // and so has a removal
    {&Choices::more_short_forms, kFailing},        // snapshots are longer
});

}  // namespace

CoreLayout::CoreLayout(const Vehicle& vehicle) : CoreLayout(vehicle, choose(vehicle), Final{}) {}

CoreLayout::CoreLayout(const Vehicle& vehicle, Choices choices, Final /*tag*/)
    : CoreLayout(vehicle, choices) {
  chosen_ = choices;
  plan_.fingerprint = fingerprint_of(plan_, vehicle);
}

Choices CoreLayout::choose(const Vehicle& vehicle) {
  const auto strain_with = [&](Choices tried) { return CoreLayout(vehicle, tried).load(vehicle).strain(); };
  Choices choices;
  const CoreLayout plain(vehicle, choices);
  double strain = plain.load(vehicle).strain();
  // With one mailbox for its slow frames a sender misses the arbitration after each, and any joiner's or
  // refill's frame then goes. Sharing the other costs each delivery a wait for objections.
  choices.shares_mailbox = vehicle.hardware.tx_mailboxes == 2 && !vehicle.hardware.is_stock() &&
                           strain + plain.load(vehicle).gaps_of_busiest() > std::max(1.0, strain + kWideGaps);
  choices.musters =
      (plain.demand() >= kBusy || strain > kStrained) && plain.gains_by_musters(vehicle, choices);
  if (strain <= kStrained) {
    choices.checks = has_room_for(vehicle, Checks::wide)    ? Checks::wide
                     : has_room_for(vehicle, Checks::bytes) ? Checks::bytes
                                                            : Checks::free;
    return add_safeguards(vehicle, choices);
  }
  if (choices.musters) strain = strain_with(choices);
  for (const auto& [choice, above] : kSavings) {
    if (strain <= above) continue;
    choices.*choice = true;
    const double eased = strain_with(choices);
    choices.*choice = eased + kLeastRelief <= strain;
    if (choices.*choice) strain = eased;
  }
  // The ticks of a dense chain overlap, and take fewer rounds than are counted for them.
  bool overlap = false;
  for (const std::uint64_t tick : plain.ticks_)
    for_each_node(tick, [&](int rank) { overlap |= (plain.ticks_[rank] & ~tick) != 0; });
  if (strain > kFailing && !overlap) {
    Choices tried = choices;
    tried.urgent_data_waits = tried.no_ticks = true;
    if (const double eased = strain_with(tried); eased + kLeastReliefOfTicks <= strain) {
      choices = tried;
      strain = eased;
    }
  }
  // If beats and life-signs alone fill the bus, the vehicle needs a longer removal time, and is told so.
  if (strain <= kFailing || vehicle.hardware.is_stock() || CoreLayout(vehicle, choices).upkeep() >= 1)
    return choices;
  // The last resort is a longer beat, which lengthens every timeout. Each of these either divides the time
  // that a removal counts, or keeps some beats on the ticks.
  const Nanos usual = beat_of(vehicle);
  const Nanos counted =
      vehicle.bound.removal - std::min(plain.plan_.timing.confirm, vehicle.bound.removal / 4);
  for (const Nanos beat : {counted / 6, usual * 4 / 3, counted / 5, counted / 4, counted / 3, 2 * usual}) {
    if (strain <= kFailing || beat <= usual || beat > std::min(counted / 3, 2 * usual)) continue;
    Choices tried = choices;
    tried.beat = std::chrono::floor<std::chrono::microseconds>(beat);
    tried.beats_wait = tried.rare_life_signs = true;
    if (const double eased = strain_with(tried); eased + kLeastRelief <= strain) {
      choices = tried;
      strain = eased;
    }
  }
  if (strain > kFailing && !choices.musters) {
    choices.long_musters = true;
    choices.musters = CoreLayout(vehicle, choices).gains_by_musters(vehicle, choices);
  }
  // Urgent messages then have the least time for faults. That is in vain unless it makes the rest fit.
  if (choices.urgent_data_waits && strain_with(choices) > kFull) {
    choices.thin_reserve = true;
    choices.thin_reserve = strain_with(choices) < kHopeless;
  }
  return choices;
}

// The dearest that fit, and cost no proof. Hardly any plan for stock adapters is proved, so there the
// adapters' time must show the room.
Choices CoreLayout::add_safeguards(const Vehicle& vehicle, Choices otherwise) {
  if (!vehicle.may_consent || vehicle.application_load() >= kRoomyIfWide) return otherwise;
  for (const Choices tried : {Choices{Checks::consent, true}, Choices{Checks::consent}}) {
    // FD vouches are longer still.
    if (tried.long_vouches && (vehicle.framing.fd() || vehicle.bitrate < kFastEnoughForLongVouches)) continue;
    const CoreLayout dearer(vehicle, tried);
    const bool fits = vehicle.hardware.is_stock()
                          ? dearer.demand() < kRoomyIfStock && adapters_have_room(vehicle, dearer.plan_)
                          : dearer.demand() < kRoomyIfWide && is_proved(vehicle, dearer);
    if (fits && keeps_every_proof(vehicle, CoreLayout(vehicle, otherwise), dearer)) return tried;
  }
  return otherwise;
}

// On average, and within each deadline for a blocking frame, all that may be released together, and a round.
bool CoreLayout::has_room_for(const Vehicle& vehicle, Checks checks) {
  // FD frames have their seals.
  if (vehicle.framing.fd() || vehicle.application_load() >= kRoomy) return false;
  const CoreLayout checked(vehicle, {checks});
  const bool wide = checks == Checks::wide;
  const auto fits = [&](const vehicle::MessageClass& one) {
    double bits = blocking_bits(vehicle) + mean_round_bits(checked.plan_);
    // Wide frames also fill the slots, which go before prompt data.
    if (wide && one.deadline < kPromptDeadline * vehicle.bit_time())
      bits += checked.fullest_slot_ * static_cast<double>(one.deadline / checked.plan_.timing.beat + 1);
    for (std::size_t id = 0; const StreamPlan& s : checked.streams_) {
      const Stream& stream = vehicle.streams[id++];
      if (stream.retired || s.deadline > one.deadline) continue;
      bits += releases_in(stream, one.deadline) * stream.burst * s.parts * can::mean_bits(s.part_size, true);
    }
    return bits * Seconds(vehicle.bit_time()) <
           (wide ? kRoomyInAWideBurst : kRoomyInABurst) * Seconds(one.deadline);
  };
  return checked.demand() < (wide ? kRoomyIfWide : kRoomy) && std::ranges::all_of(vehicle.classes, fits);
}

}  // namespace kestrel::deploy
