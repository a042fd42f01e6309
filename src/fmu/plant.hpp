// A plant that is an FMU. Its code is foreign, so it is loaded only in a process that is made for that.
#pragma once

#include "fmu/model.hpp"
#include "node/plant.hpp"

namespace kestrel::fmu {

// A temporary folder to unpack an FMU in. The parent of that process keeps it, so that a kill leaves nothing.
class Workspace {
 public:
  explicit Workspace(const std::filesystem::path& under = std::filesystem::temp_directory_path());
  Workspace(const Workspace&) = delete;
  Workspace& operator=(const Workspace&) = delete;
  ~Workspace();

  [[nodiscard]] const std::string& path() const { return path_; }

 private:
  std::string path_;
};

class Plant final : public node::Plant {
 public:
  // Throws vehicle::InputError unless the FMU in that folder suits the declaration, and can be instantiated.
  Plant(const vehicle::Plant& declared, const std::filesystem::path& unpacked);

  // Before the start, a parameter has its own value, and any other input 0.
  [[nodiscard]] const std::vector<double>& inputs() const { return inputs_; }
  void on_start(node::PlantHost& host) override;
  void on_step(Nanos span) override;
  // After the last step.
  void finish();

 private:
  Variable find(const std::string& name, Variable::Use least_settable, std::string_view otherwise);
  void pass_on(std::size_t input);
  void write_outputs();

  const vehicle::Plant& declared_;
  std::unique_ptr<Model> model_;
  std::vector<Variable> variables_;      // by the plant's values
  std::vector<double> inputs_;           // as the FMU has them
  std::vector<long double> own_values_;  // of the inputs, with all the bits of a large whole number
  node::PlantHost* host_ = nullptr;
};

// Tries that constructor in a child process. Throws vehicle::InputError with the cause.
void require_usable(const vehicle::Plant& declared);

}  // namespace kestrel::fmu
