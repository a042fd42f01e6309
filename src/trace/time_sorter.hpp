// Turns a record's attempts, which are stored as they end, into output in time order.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "trace/export.hpp"

namespace kestrel::trace {

void for_each_attempt(const record::Reader& run, const Window& window,
                      const std::function<void(const record::Attempt&)>& visit);

class TimeSorter {
 public:
  using Write = std::function<void(Nanos at, const std::string& text)>;
  using Describe = std::function<void(const record::Attempt&, TimeSorter&)>;

  // `describe` calls add() for whatever happens during an attempt. `write` gets it all in order.
  void play(const record::Reader& run, const Window& window, const Describe& describe, const Write& write);
  void add(Nanos at, std::string text) { waiting_.emplace_hint(waiting_.end(), at, std::move(text)); }

 private:
  void release(Nanos before, const Write& write);

  std::multimap<Nanos, std::string> waiting_;
};

}  // namespace kestrel::trace
