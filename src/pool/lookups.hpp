// Hears of every path that a process and its descendants look up, by a seccomp filter that lets each lookup
// go on. Unlike a preloaded library, that covers static programs and the C library's own calls.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "os/fd.hpp"

namespace kestrel::pool {

// From now on, each lookup by this process or a descendant waits for whoever has the descriptor.
os::Fd submit_lookups_to_watch();

struct Lookup {
  enum class Kind : std::uint8_t {
    misses,  // nothing has that path
    lists,   // a folder that exists
    makes,   // a new file
  };

  pid_t thread = 0;
  std::filesystem::path path;  // absolute, and without links
  Kind kind = Kind::misses;
};

class LookupWatch {
 public:
  // It calls `note` in a thread of its own, before the lookup goes on.
  LookupWatch(os::Fd lookups, std::function<void(const Lookup&)> note);

 private:
  void hear_one() const;

  os::Fd lookups_;
  std::function<void(const Lookup&)> note_;
  std::jthread hearing_;
};

}  // namespace kestrel::pool
