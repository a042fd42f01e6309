// Gathers an export's many small pieces, since each call of the C library takes a lock.
#pragma once

#include <fmt/compile.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <utility>

namespace kestrel::trace {

// Whoever owns the file must look for errors, with ferror.
class Output {
 public:
  explicit Output(std::FILE* file) : file_(file) {}
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;
  ~Output() { flush(""); }

  void add(std::string_view bytes) {
    if (bytes.size() > room_.size() - used_) [[unlikely]] {
      flush(bytes);
    } else {
      std::memcpy(room_.data() + std::exchange(used_, used_ + bytes.size()), bytes.data(), bytes.size());
    }
  }
  void add(char byte) { add({&byte, 1}); }
  void add_number(std::int64_t number) {
    constexpr std::size_t kLongest = 20;
    if (room_.size() - used_ < kLongest) flush("");
    used_ = static_cast<std::size_t>(fmt::format_to(&room_[used_], FMT_COMPILE("{}"), number) - room_.data());
  }

 private:
  [[gnu::noinline]] void flush(std::string_view more) {
    std::fwrite(room_.data(), 1, std::exchange(used_, 0), file_);
    std::fwrite(more.data(), 1, more.size(), file_);
  }

  std::FILE* file_;
  std::array<char, 1 << 16> room_{};
  std::size_t used_ = 0;
};

}  // namespace kestrel::trace
