// All the checks on a run, with one choice of segment for each time that the buses were crosswise.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "verify/block_digests.hpp"
#include "verify/deliveries.hpp"
#include "verify/gateways.hpp"
#include "verify/labels.hpp"
#include "verify/leavers.hpp"
#include "verify/membership.hpp"
#include "verify/refill.hpp"
#include "verify/standstills.hpp"
#include "verify/states.hpp"
#include "verify/sure_syncs.hpp"

namespace kestrel::record {
class StateLoader;
class StateSaver;
}  // namespace kestrel::record

namespace kestrel::verify {

class Durability;

class Reading {
 public:
  Reading(const vehicle::Vehicle& vehicle, std::string protocol, record::Position log_from);

  // Lets time pass, stopping wherever a fault ends or something falls due. False if it has stopped short, as
  // a segment must be chosen.
  bool advance(Nanos to);
  // This reading keeps the segment of bus a, and the new one that of bus b.
  std::unique_ptr<Reading> fork();
  [[nodiscard]] std::unique_ptr<Reading> copy() const;
  nlohmann::json save(record::StateSaver& saver) const;
  // `earlier`: the vehicle by which it was judging then.
  void load(record::StateLoader& loader, const nlohmann::json& state, const vehicle::Vehicle& earlier);

  void watch(StreamId stream, std::uint64_t n) { context_.watched.emplace_back(stream, n); }
  void tell_of_scarcity(Scarcity::Listener listener) { context_.scarcity.listener = std::move(listener); }
  void on_part(const record::Part& part);
  void on_life(NodeId node, std::uint32_t life);
  void on_event(const record::Event& event);
  void on_delivery(const record::Delivery& delivery);
  void on_fault(const record::Fault& fault);
  void on_holding(const record::Holding& holding);
  void on_segment(const record::SegmentLine& line) { gateways_.on_segment(line); }
  void on_attempts(std::span<const record::Attempt> attempts);
  void on_end(const record::RunEnd& end);
  void finish(Nanos end, const RecoveredLog& log);

  [[nodiscard]] const SureSyncs& syncs() const { return syncs_; }
  [[nodiscard]] const Copies& copies() const { return refill_.copies(); }
  [[nodiscard]] const Verdict& verdict() const { return context_.verdict; }
  [[nodiscard]] const Situation& situation() const { return context_.situation; }
  [[nodiscard]] const BlockDigests& accepted() const;
  [[nodiscard]] const std::vector<record::Position>& stream_ends() const;
  [[nodiscard]] const BlockDigests& delivered() const;

  KESTREL_SAVED_EXCEPT((protocol_, keeps_log_, deliveries_), context_, submits_, membership_, leavers_,
                       gateways_, states_, standstills_, labels_, refill_, syncs_, next_sweep_);

 private:
  void on_crash(NodeSet nodes);
  void end_part(Nanos at);
  [[nodiscard]] Durability& durability() const;
  void keep(BusId bus);

  std::string protocol_;
  bool keeps_log_;
  CheckContext context_;
  Submits submits_{context_};
  Membership membership_{context_};
  Leavers leavers_{context_, submits_};
  Refill refill_{context_};
  SureSyncs syncs_{context_.vehicle.computers()};
  Gateways gateways_{context_, keeps_log_};
  States states_{context_};
  Standstills standstills_{context_, submits_};
  Labels labels_{context_};
  std::unique_ptr<Deliveries> deliveries_;
  Nanos next_sweep_;
};

}  // namespace kestrel::verify
