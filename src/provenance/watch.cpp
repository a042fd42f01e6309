#include "provenance/watch.hpp"

#include <sys/stat.h>

#include "provenance/provenance.hpp"

namespace kestrel::provenance {
namespace {

Watch::Stamp stamp_of(const std::string& file) {
  struct stat status {};
  ::stat(file.c_str(), &status);
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

}  // namespace

Watch::Watch(std::span<const record::Input> inputs) {
  for (const record::Input& given : inputs) {
    // Such as /dev/stdout, which is another file in each process.
    if (given.role != "program" || given.file.starts_with("/dev/") || given.file.starts_with("/proc/"))
      continue;
    const Stamp stamp = stamp_of(given.file);
    files_.push_back({given, input(given.role, given.file).sha256 == given.sha256 ? stamp : Stamp{-1}});
  }
}

std::vector<Watch::Stamp> Watch::stamps() const {
  std::vector<Stamp> now;
  now.reserve(files_.size());
  for (const File& file : files_) now.push_back(stamp_of(file.input.file));
  return now;
}

std::vector<std::string> Watch::written() const {
  std::vector<std::string> names;
  for (const auto& [given, stamp] : files_) {
    if (stamp_of(given.file) != stamp) names.push_back(given.file);
  }
  return names;
}

std::vector<record::Input> Watch::changed() const {
  std::vector<record::Input> changes;
  for (const auto& [given, stamp] : files_) {
    if (stamp_of(given.file) == stamp) continue;
    if (record::Input now = input(given.role, given.file); now.sha256 != given.sha256)
      changes.push_back(std::move(now));
  }
  return changes;
}

void Watch::forget(const std::string& file) {
  std::erase_if(files_, [&](const File& one) { return one.input.file == file; });
}

}  // namespace kestrel::provenance
