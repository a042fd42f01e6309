// Notices when a program's file is no longer the one that was hashed, as after a build beside a long run.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "record/run.hpp"

namespace kestrel::provenance {

class Watch {
 public:
  // It differs once a file has been written or replaced, even by an equal one.
  using Stamp = std::array<std::int64_t, 4>;

  Watch() = default;
  // Of those whose role is "program".
  explicit Watch(std::span<const record::Input> inputs);

  [[nodiscard]] std::vector<Stamp> stamps() const;
  [[nodiscard]] std::vector<std::string> written() const;
  // Those that now have another hash, with that hash.
  [[nodiscard]] std::vector<record::Input> changed() const;
  void forget(const std::string& file);

 private:
  struct File {
    record::Input input;
    Stamp stamp;  // of the contents that have that hash
  };
  std::vector<File> files_;
};

}  // namespace kestrel::provenance
