// Counts the marks that programs have reached, and writes each down.
#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <map>

#include "node/turn.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::sim {

// In a run's folder.
inline constexpr const char* kMarkLog = "logs/marks.jsonl";

using OnMark = std::function<void(const node::Claim&)>;

class MarkLog {
 public:
  static constexpr std::size_t kMostNames = 256;

  explicit MarkLog(const vehicle::Vehicle& vehicle) : vehicle_(vehicle) {}

  // It is added to, and not made before there is a mark.
  void write_to(std::filesystem::path file) { path_ = std::move(file); }
  // False if its name is one too many.
  bool add(const node::Claim& mark);
  [[nodiscard]] const std::map<std::string, std::uint64_t>& counts() const { return counts_; }
  void flush() { file_.flush(); }
  // After its file has been replaced.
  void reopen() { file_.close(); }

  OnMark on_mark;  // if set, it is told of each

 private:
  const vehicle::Vehicle& vehicle_;
  std::map<std::string, std::uint64_t> counts_;
  std::filesystem::path path_;
  std::ofstream file_;
};

}  // namespace kestrel::sim
