// The runs of a campaign that a pool's submitter flies too. A program may read a file only in some situation,
// as when its node is excluded. So the sample has the first run of each situation that any run has met.
#pragma once

#include "node/turn.hpp"
#include "pool/trace.hpp"
#include "record/observer.hpp"

namespace kestrel::campaign {

struct Specimen {
  std::uint64_t run = 0;  // its number in the suite
  pool::Trace trace;
  std::set<std::string> situations;  // that no earlier run of its sample has
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Specimen, run, trace, situations)

// By run. It does not depend on the order in which its parts were added.
using Sample = std::vector<Specimen>;
void add_to(Sample& sample, const Sample& more);

// Makes the specimen of one run from its record, apart from its failures.
class SpecimenTaker final : public record::Observer {
 public:
  explicit SpecimenTaker(const vehicle::Vehicle& vehicle) : vehicle_(vehicle) {}

  void on_mark(const node::Claim& mark);
  void on_life(Nanos at, NodeId node, std::uint32_t life) override;
  void on_event(const record::Event& event) override;
  void on_delivery(const record::Delivery& delivery) override;
  void on_attempts(std::span<const record::Attempt> attempts) override;

  [[nodiscard]] Specimen specimen() const { return {0, {frames_ + events_, {}}, situations_}; }

 private:
  void note(NodeId node, std::string_view what);

  const vehicle::Vehicle& vehicle_;
  std::uint64_t frames_ = 0;
  std::uint64_t events_ = 0;
  std::set<StreamId> streams_;
  std::set<std::string> situations_;
};

}  // namespace kestrel::campaign
