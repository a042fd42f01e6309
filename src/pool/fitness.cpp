#include "pool/fitness.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>

namespace kestrel::pool {

bool is_nearly_full(const std::filesystem::path& folder) {
  constexpr std::uintmax_t kLeastFreeBytes = 256 << 20;
  std::error_code gone;
  const std::filesystem::space_info space = std::filesystem::space(folder, gone);
  return gone || space.available < kLeastFreeBytes;
}

std::string trouble_writing(const std::filesystem::path& folder) {
  std::string name = folder / ".probe-XXXXXX";
  const os::Fd probe(::mkostemp(name.data(), O_CLOEXEC));
  if (probe && ::unlink(name.c_str()) == 0 && ::write(probe.get(), "", 1) == 1) return "";
  return fmt::format("its disk cannot be written: {}", std::strerror(errno));
}

void require_fitness(const Workplace& place, const std::function<void()>& control) {
  if (is_nearly_full(place.home)) throw Refused(kDiskIsFull);
  if (const std::string trouble = trouble_writing(place.scratch); !trouble.empty()) throw Refused(trouble);
  try {
    if (control) control();
  } catch (const std::exception& error) {
    throw Refused(error.what());
  }
}

}  // namespace kestrel::pool
