// Estimates the room that a run takes on disk, and how long a replaced disk takes to refill.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "sim/simulation.hpp"

namespace kestrel::sim {

// For a run without faults, with random payloads and with every stream at its declared rate.
class Footprint {
 public:
  // It simulates a moment, since the analysis knows the protocol's own frames only at their worst.
  Footprint(const vehicle::Vehicle& vehicle, const std::string& protocol);

  // Of the record, and the logs of so many computers.
  [[nodiscard]] double bytes_after(Nanos duration, Nanos keep, int disks) const;
  // What a day costs.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] nlohmann::ordered_json json() const;

 private:
  [[nodiscard]] double log_bytes_after(Nanos duration) const;
  // Of the log that is meant: a day's, or all that is retained.
  [[nodiscard]] Seconds log_length() const { return retained_.value_or(std::chrono::days(1)); }
  [[nodiscard]] std::string refill_text() const;

  int disks_;
  std::optional<Seconds> retained_;
  double last_bytes_ = 0;  // of the last messages
  // Each for a second of bus time.
  double record_bytes_ = 0;
  double log_bytes_ = 0;
  // What Recovery promises for that log. Nothing if the bus has no time to spare.
  std::optional<Seconds> bus_refill_;
  // If it has a cross-link and a log.
  double link_mbit_s_ = 0;
  double least_link_mbit_s_ = 0;
  std::optional<Seconds> link_refill_;
};

// Says so on standard error if so many runs of that job, with so many disks each, will not fit there.
void warn_if_too_large(const Job& job, Nanos keep, int runs, int disks, const std::filesystem::path& folder);

}  // namespace kestrel::sim
