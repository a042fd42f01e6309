#include "campaign/relay.hpp"

#include <algorithm>
#include <thread>

#include "shard/working_copy.hpp"

namespace kestrel::campaign {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kLongStart = 2s;
constexpr auto kRelayPeriod = 50ms;

template <class Visit>
void for_each_entry(const fs::path& folder, Visit visit) {
  std::error_code unreadable;
  for (fs::directory_iterator next(folder, unreadable); next != end(next); next.increment(unreadable))
    visit(next->path());
}

void show_files(const fs::path& from, const fs::path& in) {
  for_each_entry(from, [&](const fs::path& file) {
    if (std::error_code there; !is_symlink(file, there)) create_symlink(file, in / file.filename(), there);
  });
}

// A campaign that was killed has left its links behind.
void remove_links(const fs::path& real, const fs::path& copy) {
  for_each_entry(real, [&](const fs::path& link) {
    std::error_code gone;
    if (shard::WorkingCopy::is_link_into_one(link) &&
        (read_symlink(link, gone).parent_path() == copy || !exists(link, gone)))
      remove(link, gone);
  });
}

}  // namespace

Relay::Relay(fs::path real, fs::path copy)
    : real_(std::move(real)), copy_(std::move(copy)), process_("relay", [this]() -> int {
        std::this_thread::sleep_for(kLongStart);
        for (remove_links(real_, copy_);; std::this_thread::sleep_for(kRelayPeriod)) {
          show_files(copy_, real_);
          show_files(real_, copy_);
        }
      }) {}

Relay::~Relay() {
  process_ = {};
  remove_links(real_, copy_);
}

}  // namespace kestrel::campaign
