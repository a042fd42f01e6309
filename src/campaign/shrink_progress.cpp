#include "campaign/shrink_progress.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/fd.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;

os::Fd progress_output;  // a worker's own standard error is kept for its parent

}  // namespace

ShrinkProgress::Shown::Shown() { progress_output = os::Fd(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)); }
ShrinkProgress::Shown::~Shown() { progress_output = os::Fd(); }

void ShrinkProgress::count(const sim::Job& job, bool has_failed) {
  ++tries_;
  if (has_failed) {
    smallest_ = fmt::format("{} faults, {} nodes and {:g} s", job.scenario.faults.size(),
                            job.vehicle.nodes.size(), Seconds(job.scenario.duration).count());
  }
  const auto now = std::chrono::steady_clock::now();
  if (!progress_output || now - told_ < (::isatty(progress_output.get()) != 0 ? 2s : 15s)) return;
  told_ = now;
  ::dprintf(progress_output.get(), "  %s, after %d tries: %s\n", name_.c_str(), tries_, smallest_.c_str());
}

}  // namespace kestrel::campaign
