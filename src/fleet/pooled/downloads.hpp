// Brings several vehicles' folders at once, since each spends most of its time on round trips and syncs.
#pragma once

#include <future>

#include "fleet/pooled/papers.hpp"

namespace kestrel::fleet::pooled {

class Downloads {
 public:
  Downloads(pool::Connection& connection, std::filesystem::path fleet)
      : connection_(connection), fleet_(std::move(fleet)) {}

  // Begins or follows download(), and returns whether it has ended. It throws what that threw.
  bool have(std::uint64_t item, const Landing& landing);
  // Whether another landing of that vehicle is still on its way to the same place.
  bool is_busy_with_another(std::uint64_t item, const Landing& landing);

 private:
  struct Download {
    std::string path;         // on its shelf
    std::future<bool> brisk;  // no request can have come near its timeout
  };

  pool::Connection& connection_;
  std::filesystem::path fleet_;
  std::map<std::uint64_t, Download> under_way_;  // by item
  std::size_t most_ = 1;                         // at once. On a slow network, more would make each time out.
};

}  // namespace kestrel::fleet::pooled
