// The states that programs have given to check_state, kept for the run's later parts to be compared with.
#pragma once

#include <filesystem>
#include <fstream>
#include <vector>

#include "protocol/stack.hpp"

namespace kestrel::sim {

struct GivenState {
  std::string name;
  protocol::Position position = 0;
  std::uint64_t digest = 0;
  Nanos at{};
  std::uint32_t life = 0;
  NodeId node = 0;
};

class StateFile {
 public:
  explicit StateFile(std::filesystem::path file) : file_(std::move(file)) {}

  // The file may be missing, or have lost its end.
  [[nodiscard]] std::vector<GivenState> read() const;
  void replace(std::span<const GivenState> states);
  // It is written at once, since a run may be killed.
  void append(const GivenState& state);
  [[nodiscard]] std::size_t lines() const { return lines_; }

 private:
  std::filesystem::path file_;
  std::ofstream end_;
  std::size_t lines_ = 0;
};

}  // namespace kestrel::sim
