// A small struct that lives in a file, so that it is up to date even if the process is killed.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <bit>
#include <filesystem>
#include <fstream>

#include "os/fd.hpp"

namespace kestrel::flatsat {

// What the file lacks is zeros, as after a power cut or if an earlier release wrote it.
template <class Value>
Value read_mapped(const std::filesystem::path& path) {
  std::array<char, sizeof(Value)> bytes{};
  std::ifstream(path, std::ios::binary).read(bytes.data(), bytes.size());
  return std::bit_cast<Value>(bytes);
}

template <class Value>
class Mapped {
 public:
  // Throws std::system_error.
  explicit Mapped(const std::filesystem::path& path)
      : file_(os::checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644), path.c_str())) {
    // Written, since a full disk would answer a store to a hole with a signal.
    const auto value = read_mapped<Value>(path);
    os::checked(static_cast<int>(::pwrite(file_.get(), &value, sizeof value, 0)), path.c_str());
    void* mapped = ::mmap(nullptr, sizeof value, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    os::checked(mapped == MAP_FAILED ? -1 : 0, "mmap");
    value_ = static_cast<Value*>(mapped);
  }
  Mapped(const Mapped&) = delete;
  Mapped& operator=(const Mapped&) = delete;
  ~Mapped() { ::munmap(value_, sizeof(Value)); }

  Value& operator*() const { return *value_; }
  Value* operator->() const { return value_; }
  void sync() const { ::fdatasync(file_.get()); }

 private:
  os::Fd file_;
  Value* value_ = nullptr;
};

}  // namespace kestrel::flatsat
