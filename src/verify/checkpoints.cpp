// Saves the checker in a record's checkpoint, and restores it from one.
#include "record/state.hpp"
#include "verify/agreed_order.hpp"
#include "verify/checker.hpp"
#include "verify/local_orders.hpp"
#include "verify/reading.hpp"

namespace kestrel::verify {

void Checker::fill(record::Checkpoint& checkpoint) const {
  record::StateSaver saver;
  nlohmann::json root{{"checker", saver.save(*this)}};
  for (const auto& reading : readings_) root["readings"].push_back(reading->save(saver));
  checkpoint.checker = saver.bytes(std::move(root));
  const Situation& situation = readings_.front()->situation();
  checkpoint.view = situation.view();
  checkpoint.faults = situation.lasting_faults();
}

void Checker::on_checkpoint(const record::Checkpoint& checkpoint) {
  record::StateLoader loader(checkpoint.checker);
  loader.load(loader.root().at("checker"), *this);
  const nlohmann::json& stored = loader.root().at("readings");
  readings_.resize(1);
  while (readings_.size() < stored.size()) readings_.push_back(readings_.front()->copy());
  for (std::size_t index = 0; const auto& reading : readings_) {
    reading->load(loader, stored.at(index++), *checkpoint.vehicle);
    // It had been told only of the parts before its own.
    for (const record::Part& part : parts_ | std::views::drop(parts_told_)) reading->on_part(part);
  }
  parts_told_ = parts_.size();
  progress_ = checkpoint.at;
}

nlohmann::json Reading::save(record::StateSaver& saver) const {
  nlohmann::json state;
  state["checks"] = saver.save(*this);
  state["deliveries"] = keeps_log_ ? saver.save(dynamic_cast<const AgreedOrder&>(*deliveries_))
                                   : saver.save(dynamic_cast<const LocalOrders&>(*deliveries_));
  return state;
}

void Reading::load(record::StateLoader& loader, const nlohmann::json& state,
                   const vehicle::Vehicle& earlier) {
  loader.load(state.at("checks"), *this);
  keeps_log_ ? loader.load(state.at("deliveries"), dynamic_cast<AgreedOrder&>(*deliveries_))
             : loader.load(state.at("deliveries"), dynamic_cast<LocalOrders&>(*deliveries_));

  // A later resume may have changed the vehicle, as vehicle::carry_over allows.
  const vehicle::Vehicle& vehicle = context_.vehicle;
  Verdict& verdict = context_.verdict;
  std::vector<int> classes;
  std::vector<ClassLatency> latency(vehicle.classes.size());
  for (std::size_t index = 0; const vehicle::MessageClass& each : earlier.classes) {
    classes.push_back(vehicle.find_class(each.name).value());
    latency[classes.back()] = std::move(verdict.latency.at(index++));
  }
  verdict.latency = std::move(latency);
  verdict.streams.resize(vehicle.streams.size());
  context_.situation.carry_over(classes, vehicle.all_nodes() & ~earlier.all_nodes());
  deliveries_->carry_over(earlier);
}

}  // namespace kestrel::verify
