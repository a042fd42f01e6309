// How often wrong bytes may be delivered, in the harsh model of docs/corruption.md: every frame error is a
// garbling that most computers read alike, and its sender does not see.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "deploy/core_layout.hpp"

namespace kestrel::analysis {

// Of the garblings that pass the CRC and keep the frame's identifier, the share that passes its checks.
double chance_to_pass(const protocol::core::StreamPlan& stream, bool long_form);

class WrongBytes {
 public:
  // Plain CAN has no plan, and so neither checks nor a veto.
  WrongBytes(const vehicle::Vehicle& vehicle, const protocol::core::Plan* plan,
             std::optional<double> error_rate);

  [[nodiscard]] std::string text() const;
  [[nodiscard]] nlohmann::ordered_json json() const;

 private:
  double error_rate_;
  std::string_view rule_;  // by which a sender has its say: "consent", "veto" or "none"
  // Deliveries in an hour.
  double most_ = 0;   // if whatever garbles a frame also stops its veto
  double least_ = 0;  // if the second fault comes by chance
  std::vector<std::string> remedies_;
};

}  // namespace kestrel::analysis
