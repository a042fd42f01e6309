// The options that narrow the faults which `analyze` and `adversary` cover.
#pragma once

#include "analysis/faults.hpp"
#include "cli/command.hpp"

namespace kestrel::cli {

class FaultArguments {
 public:
  // Returns `others`, and these after them.
  std::vector<Argument> after(std::vector<Argument> others);
  // Throws vehicle::InputError.
  [[nodiscard]] analysis::Narrowing narrowing() const;

 private:
  analysis::Narrowing narrowing_;
  std::optional<std::string> model_;
};

}  // namespace kestrel::cli
