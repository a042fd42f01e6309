// The logs of the plant and of the marks: keeping them to the times that the record still has.
#pragma once

#include <filesystem>

#include "record/run.hpp"

namespace kestrel::sim {

// Of the plant's log. The last heading that begins before that offset, or nothing. A resume that changes the
// plant adds one.
std::string last_heading(std::istream& log, std::streamoff before);

class KeptLines {
 public:
  KeptLines(std::filesystem::path file, Nanos keep) : file_(std::move(file)), keep_(keep) {}

  // True if it has replaced the file. That copies all that stays, so it waits until much can go.
  bool drop(std::span<const record::Gap> gaps);

 private:
  std::filesystem::path file_;
  Nanos keep_;
  Nanos dropped_to_{};
};

}  // namespace kestrel::sim
