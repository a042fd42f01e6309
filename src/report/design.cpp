#include "report/design.hpp"

#include "analysis/presentation.hpp"
#include "provenance/provenance.hpp"
#include "sim/recorder.hpp"
#include "vehicle/revision.hpp"

namespace kestrel::report {
namespace {

std::int64_t whole_micros(Nanos time) { return time / std::chrono::microseconds(1); }

Json streams_of(const vehicle::Vehicle& vehicle) {
  Json streams = Json::array();
  for (const vehicle::Stream& stream : vehicle.streams) {
    streams.push_back({{"name", stream.name},
                       {"sender", vehicle.nodes[stream.sender].name},
                       {"class", vehicle.classes[stream.class_index].name},
                       {"deadline", whole_micros(vehicle.deadline(stream))}});
  }
  return streams;
}

Json chains_of(const vehicle::Vehicle& vehicle) {
  Json chains = Json::array();
  for (const vehicle::Chain& chain : vehicle.chains)
    chains.push_back(
        {{"name", chain.name}, {"streams", chain.streams}, {"deadline", whole_micros(chain.deadline)}});
  return chains;
}

Json identifiers_of(const std::vector<record::Identifier>& identifiers) {
  Json rows = Json::array();
  for (const record::Identifier& one : identifiers)
    rows.push_back({one.id, one.kind, one.stream ? *one.stream : -1});
  return rows;
}

// The bounds that `analyze --json` gives, for the vehicle's [proof] and for the model "all".
Json proofs_of(const vehicle::Vehicle& declared, const std::string& protocol) {
  const vehicle::Vehicle vehicle = vehicle::without_retired_load(declared);
  analysis::Analyzer analyzer(vehicle, protocol);
  Json proofs = Json::array();
  for (const bool narrowed : {true, false}) {
    if (narrowed && !vehicle.proof) continue;
    const analysis::Faults faults = analysis::faults_of(vehicle, {.proof = narrowed});
    Json& proof = proofs.emplace_back(analysis::bounds_json(analyzer, faults));
    // A retired stream was analysed in another class.
    for (std::size_t id = vehicle.streams.size(); id-- > 0;) {
      if (vehicle.streams[id].retired) proof["streams"].erase(id);
    }
    proof["name"] = narrowed ? "[proof]" : R"("all")";
    proof["covers"] = analysis::describe(vehicle, faults);
  }
  return proofs;
}

}  // namespace

Json design_of(const vehicle::Vehicle& vehicle, const std::string& protocol, const std::string& made_by,
               std::optional<std::vector<record::Identifier>> identifiers) {
  Json design{{"nodes", vehicle.nodes.size()},
              {"computers", std::popcount(vehicle.computers())},
              {"bitrate", vehicle.bitrate},
              {"load", vehicle.application_load()},
              {"bound",
               {{"k", vehicle.bound.omissions},
                {"window", whole_micros(vehicle.bound.window)},
                {"f", vehicle.bound.crashes},
                {"removal", whole_micros(vehicle.bound.removal)}}},
              {"streams", streams_of(vehicle)},
              {"chains", chains_of(vehicle)},
              {"proofs", Json::array()}};
  bool same_plan = made_by == provenance::version();
  if (same_plan) {
    const auto planned = sim::assigned_identifiers(*deploy::deploy(vehicle, protocol));
    if (!identifiers) identifiers = planned;
    same_plan = identifiers == planned;
  }
  design["identifiers"] = identifiers_of(identifiers.value_or(std::vector<record::Identifier>{}));
  if (!same_plan) {
    design["unproved"] =
        "Another version of Kestrel made this result, so this one's analysis does not apply.";
  } else if (!analysis::can_analyze(protocol)) {
    design["unproved"] = "This protocol has no analysis.";
  } else {
    design["proofs"] = proofs_of(vehicle, protocol);
  }
  return design;
}

}  // namespace kestrel::report
