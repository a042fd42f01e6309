#include "sim/footprint.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "deploy/cross_link.hpp"
#include "node/log_options.hpp"
#include "record/writer.hpp"
#include "sim/in_memory.hpp"
#include "verify/checker.hpp"

namespace kestrel::sim {
namespace {

constexpr int kTrialBits = 500'000;
constexpr Nanos kDay = std::chrono::days(1);
// Fitted to the records of the shipped vehicles. See journal/bounded-records.md.
constexpr double kRecordedForAPayloadByte = 1.9;
constexpr double kRecordedForAMessage = 3;
constexpr double kRecordedForAFrame = 8.5;
constexpr double kCheckpointBytes = 250e3;
// No record and log together come near this for each bit time.
constexpr double kMostBytesForABit = 4;
// See docs/disk.md. Each sync writes a block, and a disk drops only whole segments.
constexpr double kBlockHeaderBytes = 40;
constexpr double kBytesPastRetention = 2 << 20;

struct FrameCounter final : record::Observer {
  void on_attempts(std::span<const record::Attempt> attempts) override {
    frames += std::ranges::count(attempts, 0, &record::Attempt::bus);
  }
  std::int64_t frames = 0;
};

std::string size_text(double bytes) {
  constexpr std::array kUnits{"kB", "MB", "GB", "TB"};
  std::size_t unit = 0;
  for (bytes /= 1000; bytes >= 999.5 && unit + 1 < kUnits.size(); bytes /= 1000) ++unit;
  return fmt::format("{:.{}f} {}", bytes, bytes < 9.95 ? 1 : 0, kUnits[unit]);
}

std::string time_text(Seconds time) {
  if (time < std::chrono::minutes(10)) return fmt::format("{:.0f} s", std::ceil(time.count()));
  return fmt::format("{:.1f} hours", std::ceil(time.count() / 360) / 10);
}

// Of a stream's declared rate. One replica sends a state's checkpoints, and only now and then.
double share_sent(const vehicle::Vehicle& vehicle, StreamId id) {
  const vehicle::Stream& stream = vehicle.streams[id];
  for (const vehicle::State& state : vehicle.states) {
    if (!state.has_stream(id) || stream.retired) continue;
    const int messages = state.is(vehicle::State::kPart, id) ? state.parts() : 1;
    return std::min(messages * Seconds(stream.period) / state.every, 1.0) /
           std::popcount(state.replicas & ~vehicle.retired_nodes());
  }
  return stream.retired || !stream.is_declared() ? 0 : 1;
}

// The limit is a count of messages, as if each stream went as fast as it may. A state holds it at the mark of
// the checkpoint before its last.
Seconds retained_length(const vehicle::Vehicle& vehicle) {
  const disk::LogOptions options = node::log_options(vehicle, {});
  const std::uint64_t count = std::reduce(options.retain_per_start.begin(), options.retain_per_start.end(),
                                          options.retain_entries.value() + options.retention_grain);
  double rate = 0;
  for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams)
    rate += share_sent(vehicle, id++) * stream.burst / Seconds(stream.period).count();
  Seconds length =
      rate == 0 ? Seconds(*vehicle.hardware.disk_retention) : Seconds(static_cast<double>(count) / rate);
  for (const vehicle::State& state : vehicle.states) {
    const vehicle::Stream& parts = vehicle.streams[state.first_stream + vehicle::State::kPart];
    const Nanos transfer = state.parts() * parts.period + 3 * vehicle.deadline(parts);
    length = std::max<Seconds>(length, 2 * Seconds(std::max(state.every, transfer)) + transfer);
  }
  return length;
}

}  // namespace

Footprint::Footprint(const vehicle::Vehicle& vehicle, const std::string& protocol)
    : disks_(verify::keeps_log(protocol) ? std::popcount(vehicle.computers()) : 0),
      retained_(vehicle.hardware.disk_retention ? std::optional(retained_length(vehicle)) : std::nullopt) {
  Job job{.vehicle = vehicle, .scenario = {}, .protocol = protocol};
  job.scenario.duration = kTrialBits * vehicle.bit_time();
  for (vehicle::Node& node : job.vehicle.nodes) node.program.clear();
  FrameCounter counter;
  const verify::Verdict trial =
      run_in_memory(job, {.observers = {&counter}, .make_application = {}, .invariants = false});

  double messages = 0;
  double payload = 0;
  for (const vehicle::Stream& stream : vehicle.streams) {
    const double rate = stream.retired ? 0 : stream.burst / Seconds(stream.period).count();
    messages += rate;
    payload += rate * stream.bytes;
  }
  const double frames = static_cast<double>(counter.frames) / Seconds(trial.end.at).count();
  record_bytes_ =
      kRecordedForAPayloadByte * payload + kRecordedForAMessage * messages + kRecordedForAFrame * frames;
  if (disks_ == 0) return;
  const double syncs = static_cast<double>(trial.end.counters.at("syncs")) / Seconds(trial.end.at).count();
  const double entry_bytes = deploy::log_bytes_a_second(vehicle);
  log_bytes_ = entry_bytes + kBlockHeaderBytes * std::min(messages, syncs / disks_);
  link_mbit_s_ = vehicle.hardware.cross_link_mbit_s();
  least_link_mbit_s_ = std::ceil(deploy::kLeastLinkMargin * 8 * entry_bytes / 1e3) / 1e3;

  // Each stream may also have a last message, below the limit.
  double plain_seconds = 0;
  double plain_frames = 0;
  for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) {
    const double kept =
        share_sent(vehicle, id++) * stream.burst * (log_length() / stream.period) + (retained_ ? 1 : 0);
    plain_seconds += kept * vehicle.framing.mean_message_bits(stream.bytes) / vehicle.bitrate;
    plain_frames += kept * vehicle.framing.frames_for(stream.bytes);
    last_bytes_ += retained_ ? deploy::logged_bytes(stream.bytes) : 0;
  }
  link_refill_ = deploy::link_refill_time(vehicle, entry_bytes * log_length().count() + last_bytes_);

  const double spare = 1 - std::reduce(trial.load[0].begin(), trial.load[0].end());
  if (spare < 0.005) return;
  // On stock adapters at most one frame goes in two reactions.
  const Seconds reaction = vehicle.hardware.is_stock() ? vehicle.hardware.reaction : Nanos{0};
  bus_refill_ = Seconds(1) + 1.25 * std::max(Seconds(plain_seconds / spare), plain_frames * 2 * reaction);
}

double Footprint::log_bytes_after(Nanos duration) const {
  const double all = log_bytes_ * Seconds(duration).count();
  return retained_ ? std::min(all, log_bytes_ * retained_->count() + last_bytes_ + kBytesPastRetention) : all;
}

double Footprint::bytes_after(Nanos duration, Nanos keep, int disks) const {
  const Nanos volume = record::volume_length(keep);
  const Nanos kept = std::min(duration, keep + 2 * volume);
  const std::int64_t checkpoints = kept / volume;
  return record_bytes_ * Seconds(kept).count() + kCheckpointBytes * static_cast<double>(checkpoints) +
         disks * log_bytes_after(duration);
}

std::string Footprint::text() const {
  std::string text =
      fmt::format("A day of running takes about {} of disk", size_text(bytes_after(kDay, kNever, disks_)));
  if (disks_ == 0) return text + " for the record, unless --keep bounds it.\n";
  text += fmt::format(": {} for the record, unless --keep bounds it, and {} for each computer's log.\n",
                      size_text(bytes_after(kDay, kNever, 0)), size_text(log_bytes_after(kDay)));
  return text + refill_text();
}

std::string Footprint::refill_text() const {
  const auto within = [&](Seconds time) {
    return fmt::format("A replaced disk is refilled within about {} {}.\n", time_text(time),
                       !retained_ ? "for each day of log, unless disk_retention_s bounds the log"
                                  : "once the log has grown to disk_retention_s");
  };
  const std::string no_time = "The bus has next to no time to spare for refilling a replaced disk.\n";
  if (link_refill_) {
    const std::string text = within(std::min(*link_refill_, bus_refill_.value_or(*link_refill_)));
    return text + fmt::format("That counts on the cross-link of {} Mbit/s. ", link_mbit_s_) +
           (bus_refill_ ? fmt::format("If it fails, the buses need {}.\n", time_text(*bus_refill_))
                        : no_time);
  }
  const std::string text = bus_refill_ ? within(*bus_refill_) : no_time;
  if (link_mbit_s_ == 0) return text;
  return text + fmt::format("The cross-link promises no shorter time, since it has under {} Mbit/s.\n",
                            least_link_mbit_s_);
}

nlohmann::ordered_json Footprint::json() const {
  const auto seconds = [](std::optional<Seconds> time) {
    return time ? nlohmann::ordered_json(std::ceil(time->count())) : nullptr;
  };
  const bool by_link = link_refill_ && (!bus_refill_ || link_refill_ < bus_refill_);
  nlohmann::ordered_json told{{"day_bytes", std::llround(bytes_after(kDay, kNever, disks_))},
                              {"day_record_bytes", std::llround(bytes_after(kDay, kNever, 0))},
                              {"day_log_bytes", std::llround(log_bytes_after(kDay))},
                              {"refill_s", seconds(by_link ? link_refill_ : bus_refill_)},
                              {"refill_of_s", log_length().count()}};
  if (link_mbit_s_ == 0) return told;
  told["refill_on_buses_s"] = seconds(bus_refill_);
  told["cross_link"] = {
      {"mbit_s", link_mbit_s_}, {"least_mbit_s", least_link_mbit_s_}, {"refill_s", seconds(link_refill_)}};
  return told;
}

void warn_if_too_large(const Job& job, Nanos keep, int runs, int disks, const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::path place = absolute(folder, error);
  while (place.has_relative_path() && !exists(place, error)) place = place.parent_path();
  const std::filesystem::space_info space = std::filesystem::space(place, error);
  if (error || space.capacity == 0) return;
  const auto free = static_cast<double>(space.available);
  const Nanos duration = job.scenario.duration;
  // Most runs are far too short to need an estimate.
  if (runs * kMostBytesForABit * (Seconds(duration) / job.vehicle.bit_time()) < free) return;
  const double needed = runs * Footprint(job.vehicle, job.protocol).bytes_after(duration, keep, disks);
  if (needed <= free) return;
  fmt::print(
      stderr,
      "kestrel: this run will not fit on its disk: it needs about {}, and {} has {} free; --keep bounds "
      "the record, and disk_retention_s the logs\n",
      size_text(needed), place.string(), size_text(free));
}

}  // namespace kestrel::sim
