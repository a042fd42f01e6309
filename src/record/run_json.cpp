#include "record/run_json.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cstring>
#include "os/child.hpp"
#include "record/columns.hpp"
#include "record/info_fields.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::record {

using nlohmann::json;

std::string ProgramFailure::text() const {
  if (cause == kUnfired) return error;
  if (node.empty()) return fmt::format("Programs disagreed at {:.6f} s: {}", Seconds(at).count(), error);
  return fmt::format("{} (life {}) failed at {:.6f} s: {}", node, life, Seconds(at).count(), error);
}

bool ProgramFailure::is_kill() const {
  return cause == "signal" && std::ranges::any_of(os::kSignalsFromOutside, [&](int signal) {
           return error.starts_with(::strsignal(signal));
         });
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Input, role, file, sha256)

namespace {

json rows_of(const std::vector<ProgramFailure>& failures) {
  json rows = json::array();
  for (const ProgramFailure& one : failures)
    rows.push_back({one.at.count(), one.node, one.life, one.cause, one.error});
  return rows;
}

std::vector<ProgramFailure> failures_in(const json& fields) {
  std::vector<ProgramFailure> failures;
  for (const json& one : fields.value("program_failures", json::array()))
    failures.push_back({Nanos{one.at(0).get<std::int64_t>()}, one.at(1), one.at(2), one.at(3), one.at(4)});
  return failures;
}

std::vector<Identifier> identifiers_in(const json& rows) {
  std::vector<Identifier> identifiers;
  for (const json& one : rows) {
    const auto stream = one.at(2).is_null() ? std::nullopt : std::optional(one.at(2).get<StreamId>());
    identifiers.push_back({one.at(0), one.at(1), stream, one.at(3), one.at(4)});
  }
  return identifiers;
}

}  // namespace

json fields_of(const Provenance& provenance) {
  return {{"version", provenance.version}, {"inputs", provenance.inputs}};
}

std::string to_json(const RunInfo& info) {
  json identifiers = json::array();
  for (const Identifier& one : info.identifiers)
    identifiers.push_back({one.id, one.kind, one.stream ? json(*one.stream) : json(), one.owner, one.data});
  return json{{"vehicle", vehicle::to_toml(info.vehicle)},
              {"scenario", info.scenario},
              {"protocol", info.protocol},
              {"seed", info.seed},
              {"replay_command", info.replay_command},
              {"identifiers", identifiers},
              {"version", info.provenance.version},
              {"inputs", info.provenance.inputs},
              {"lineage", info.lineage},
              {"remote_disks", info.remote_disks},
              {"age_ns", info.age.count()},
              {"old_limit", info.old_limit},
              {"program_failures", rows_of(info.program_failures)}}
      .dump(-1, ' ', false, json::error_handler_t::replace);  // a path need not be UTF-8
}

std::string to_json(const RunEnd& end) {
  return json{{"at_ns", end.at.count()},
              {"submits_end_ns", end.submits_end.count()},
              {"wall_s", end.wall_s},
              {"marks", end.marks},
              {"counters", end.counters},
              {"program_failures", rows_of(end.program_failures)},
              {"never_started", end.never_started},
              {"reached", end.reached},
              {"clock_ns", end.clock ? json(end.clock->count()) : json()}}
      .dump(-1, ' ', false, json::error_handler_t::replace);
}

RunInfo parse_run_info(std::string_view text) { return run_info_of(InfoFields(text)); }

// A vehicle with many signals takes longer to parse than a minute of its history, so the last one is kept.
RunInfo run_info_of(const InfoFields& all) {
  struct Made {
    InfoFields::Shared vehicle_from;
    InfoFields::Shared identifiers_from;
    vehicle::Vehicle vehicle;
    std::vector<Identifier> identifiers;
  };
  thread_local const auto last = std::make_unique<Made>();
  if (!all.vehicle) throw_damaged("it does not name its vehicle");
  if (all.vehicle != last->vehicle_from) {
    last->vehicle = vehicle::parse_vehicle(all.vehicle->get<std::string>(), "the record's vehicle");
    last->vehicle_from = all.vehicle;
  }
  if (all.identifiers != last->identifiers_from) {
    last->identifiers = identifiers_in(all.identifiers ? *all.identifiers : json::array());
    last->identifiers_from = all.identifiers;
  }
  const json& fields = all.rest;
  RunInfo info{last->vehicle, fields.at("scenario"), fields.at("protocol"), fields.at("seed"),
               fields.at("replay_command")};
  info.identifiers = last->identifiers;
  for (const Identifier& one : info.identifiers) {
    if (one.stream >= info.vehicle.streams.size()) throw_damaged("an identifier's stream is out of range");
  }
  info.provenance = {fields.value("version", ""), fields.value("inputs", std::vector<Input>{})};
  info.lineage = fields.value("lineage", Lineage{});
  info.remote_disks = fields.value("remote_disks", NodeSet{0}) & info.vehicle.computers();
  info.program_failures = failures_in(fields);
  info.age = Nanos{fields.value("age_ns", std::int64_t{0})};
  info.old_limit = fields.value("old_limit", std::uint64_t{0});
  return info;
}

RunEnd parse_run_end(std::string_view text) {
  const json fields = json::parse(text);
  const json clock = fields.value("clock_ns", json());
  return {Nanos{fields.at("at_ns").get<std::int64_t>()},
          Nanos{fields.at("submits_end_ns").get<std::int64_t>()},
          fields.at("wall_s"),
          fields.at("marks"),
          fields.at("counters"),
          failures_in(fields),
          clock.is_null() ? std::nullopt : std::optional(Nanos{clock.get<std::int64_t>()}),
          fields.value("never_started", NodeSet{0}),
          fields.value("reached", decltype(RunEnd::reached){})};
}

}  // namespace kestrel::record
