#include "analysis/wrong_bytes.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "protocol/core/codec/data.hpp"

namespace kestrel::analysis {
namespace {

using protocol::core::StreamPlan;

constexpr double kUsualErrorRate = 1e-4;
constexpr double kSecondFault = 1e-4;  // in a round
constexpr double kPassesCrc = 0x1p-15;
constexpr double kPassesFdCrc = 0x1p-17;  // the shorter of its two
constexpr double kPassesSeal = 0x1p-28;

double frames_an_hour(const vehicle::Stream& stream, int parts) {
  return 3600 / Seconds(stream.period).count() * stream.burst * parts;
}

std::string_view rule_of(const protocol::core::Plan* plan) {
  return plan == nullptr ? "none" : plan->consents() ? "consent" : "veto";
}

}  // namespace

double chance_to_pass(const StreamPlan& stream, bool long_form) {
  using namespace protocol::core;
  const double check_bytes = std::exp2(-8 * stream.check_size);
  if (stream.fd()) return check_bytes * kPassesSeal;
  if (long_form) return check_bytes * (stream.turns == 0 ? lap_of(stream) : 1) / kCounts;
  return check_bytes * stream.gaps / (stream.ids_a_turn * stream.tails) / (stream.wide ? kWides : 1);
}

WrongBytes::WrongBytes(const vehicle::Vehicle& vehicle, const protocol::core::Plan* plan,
                       std::optional<double> error_rate)
    : error_rate_(error_rate.value_or(kUsualErrorRate)), rule_(rule_of(plan)) {
  const bool fd = vehicle.framing.fd();
  double garblings = 0;
  for (std::size_t id = 0; const vehicle::Stream& stream : vehicle.streams) {
    const StreamPlan* form = plan != nullptr ? &plan->streams[id++] : nullptr;
    const int parts =
        form != nullptr ? form->parts : std::max(stream.bytes - 1, 0) / vehicle.framing.max_bytes + 1;
    const double garbled = error_rate_ * frames_an_hour(stream, parts);
    double passes = 1;
    if (form != nullptr) {
      // A sporadic stream's frames may be on its schedule or off it.
      passes =
          std::max(chance_to_pass(*form, form->turns == 0), stream.min_gap ? chance_to_pass(*form, true) : 0);
    }
    garblings += garbled;
    most_ += garbled * (fd ? kPassesFdCrc : kPassesCrc) * passes;
  }
  least_ = rule_ == "veto" ? most_ * kSecondFault : most_;
  if (plan == nullptr) {
    remedies_.emplace_back("the default protocol, which adds checks and the sender's veto");
  } else if (rule_ == "veto") {
    if (!fd)
      remedies_.push_back(fmt::format("CAN FD, to at most {:.0e}", garblings * kPassesFdCrc * kPassesSeal));
    remedies_.emplace_back("a lighter load or longer deadlines, which give the plan room for consent");
  }
  remedies_.emplace_back("a check of your own in the messages that matter, by 256 times for each byte");
}

std::string WrongBytes::text() const {
  const std::string_view rule =
      rule_ == "consent"
          ? "Each message is delivered only with its sender's consent, which is one more frame.\n"
      : rule_ == "veto"
          ? "The plan has no room for consent, so a message is delivered unless its sender vetoes it.\n"
          : "";
  return fmt::format(
      "{}Wrong bytes may be delivered {} times an hour, if a share of {:g} of the frames is garbled alike "
      "for "
      "most computers.\nThat is lowered by {}.\n",
      rule, least_ == most_ ? fmt::format("{:.0e}", most_) : fmt::format("{:.0e} to {:.0e}", least_, most_),
      error_rate_, fmt::join(remedies_, "; or by "));
}

nlohmann::ordered_json WrongBytes::json() const {
  return {{"rule", rule_},
          {"error_rate", error_rate_},
          {"least_per_hour", least_},
          {"most_per_hour", most_},
          {"lowered_by", remedies_}};
}

}  // namespace kestrel::analysis
