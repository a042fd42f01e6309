// Whole text files. The functions throw InputError with the path and the cause.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include "vehicle/input_error.hpp"

namespace kestrel::vehicle {

// As much of some bytes as was valid in their encoding, in another.
struct Decoded {
  std::string text;
  bool is_whole = false;

  [[nodiscard]] int last_line() const;
};
Decoded convert(std::string_view bytes, const std::string& encoding, const char* to);
inline Decoded to_utf8(std::string_view bytes, const std::string& encoding) {
  return convert(bytes, encoding, "UTF-8");
}

// Without its byte-order mark. At most 64 MiB; UTF-16 is refused by name.
std::string read_text(const std::filesystem::path& file);
// Likewise, from an encoding as iconv names it. The text is UTF-8.
std::string read_text(const std::filesystem::path& file, const std::string& encoding);
// Replaces the file in one step, so that a reader or a crash never sees half of it. A symbolic link,
// pipe or device stays, and is written through.
void write_text(const std::filesystem::path& file, std::string_view text);
// The file system has no way to do what follows, as some network shares have not.
struct CannotSync : InputError {
  using InputError::InputError;
};
// Returns once the content of a file, or the names in a folder, would outlast a power loss.
void sync_to_disk(const std::filesystem::path& path);

}  // namespace kestrel::vehicle
