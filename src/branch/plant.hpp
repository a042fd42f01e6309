// The plant of a run that can branch.
#pragma once

#include "branch/program.hpp"
#include "fmu/plant.hpp"

namespace kestrel::branch {

// Its calls throw as a Program's do.
class Plant final : public node::PlantModel {
 public:
  Plant(const node::Setup& setup, const std::filesystem::path& folder);

  std::span<const double> advance(Nanos until, std::span<const node::InputChange> changes) override;
  void finish() override;
  [[nodiscard]] Program& program() { return program_; }

 private:
  const vehicle::Plant& declared_;
  std::unique_ptr<fmu::Workspace> workspace_;
  Program program_;
  std::vector<double> outputs_;
};

}  // namespace kestrel::branch
