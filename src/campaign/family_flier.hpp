// Flies the runs of one family, as branches of one trunk where it can. See journal/branching-a-run.md.
#pragma once

#include "campaign/suite.hpp"
#include "campaign/trunk.hpp"

namespace kestrel::campaign {

class FamilyFlier final : public Flier {
 public:
  // With `outputs`, what the programs of each seed write is kept under `scratch`.
  FamilyFlier(const Suite& suite, const sim::Job& base, std::filesystem::path scratch, bool outputs);

  Tally fly(const sim::Job& job, Nanos parting, std::optional<std::uint64_t> seed) override;
  // No failure of a branch is flown again to confirm it.
  void trust_branches() { confirmed_ = true; }
  // Whether that job is the base job until the parting, as fly() needs.
  [[nodiscard]] bool can_fly(const sim::Job& job, Nanos parting) const;

 private:
  std::optional<Tally> fly_from_trunk(const sim::Job& job, Nanos parting, const Scratch& place);

  const Suite& suite_;
  const sim::Job& base_;
  std::filesystem::path scratch_;
  bool outputs_;
  std::optional<Trunk> trunk_;
  std::string why_afresh_;  // if set, all further runs are ordinary ones
  bool confirmed_ = false;  // an ordinary run has failed just as a branch did
};

}  // namespace kestrel::campaign
