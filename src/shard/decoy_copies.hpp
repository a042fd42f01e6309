// On a pool's worker, blank files stand for those that have not travelled, and the worker watches for reads
// of them. Each run has its own, so that it may write them, and passes on its reads to the worker's.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <string_view>
#include <vector>

#include "os/child.hpp"

namespace kestrel::shard {

// The kernel reports no read of an empty file. No program is likely to begin one with these.
inline constexpr std::string_view kDecoyText = " \t \n";

class DecoyCopies {
 public:
  DecoyCopies();

  // It does not open the worker's.
  void add(const std::filesystem::path& decoy, const struct stat& status, const std::filesystem::path& copy);
  // Once all are there, and nothing but programs will open them.
  void watch();
  // Returns when every read so far has been passed on. A fork may call it too.
  void flush() const;

 private:
  struct Pair {
    std::filesystem::path decoy;
    std::filesystem::path copy;
    bool was_written = false;
  };

  void pass_on_reads();

  os::Fd text_;
  os::Fd events_;
  os::Fd asked_;  // for a flush
  os::Fd flushed_;
  std::vector<Pair> added_;
  std::map<int, Pair> watched_;
  os::Child process_;
};

}  // namespace kestrel::shard
