#include "vehicle/text_file.hpp"

#include <fmt/format.h>
#include <iconv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>

#include "vehicle/input_error.hpp"

namespace kestrel::vehicle {
namespace {

constexpr std::size_t kMaxBytes = std::size_t{64} << 20;
using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

[[noreturn]] void fail(const std::filesystem::path& file, std::string_view cause) {
  throw InputError(fmt::format("{}: {}", file.string(), cause));
}

std::string read_bytes(const std::filesystem::path& file) {
  const File input(std::fopen(file.c_str(), "rbe"), std::fclose);
  if (!input) fail(file, std::strerror(errno));
  std::string text;
  std::array<char, 65536> block{};
  while (const std::size_t count = std::fread(block.data(), 1, block.size(), input.get())) {
    text.append(block.data(), count);
    if (text.size() > kMaxBytes) fail(file, "larger than the limit of 64 MiB");
  }
  if (std::ferror(input.get()) != 0) fail(file, std::strerror(errno));
  return text;
}

std::string as_text(const std::filesystem::path& file, std::string text) {
  if (text.substr(0, 64).find('\0') != std::string::npos) {
    fail(file, "this is UTF-16 or not text at all; save it as UTF-8");
  }
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  return text;
}

bool put(std::FILE* output, std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), output) == text.size() && std::fflush(output) == 0;
}

}  // namespace

int Decoded::last_line() const {
  return 1 + static_cast<int>(std::max(std::ranges::count(text, '\n'), std::ranges::count(text, '\r')));
}

Decoded convert(std::string_view bytes, const std::string& encoding, const char* to) {
  iconv_t converter = iconv_open(to, encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1)
    throw InputError(fmt::format("unknown encoding {:?}; `iconv --list` has the names", encoding));
  std::string text(4 * bytes.size(), '\0');
  char* in = const_cast<char*>(bytes.data());  // iconv only reads it
  char* out = text.data();
  std::size_t in_left = bytes.size();
  std::size_t out_left = text.size();
  iconv(converter, &in, &in_left, &out, &out_left);
  iconv(converter, nullptr, nullptr, &out, &out_left);  // a letter may be waiting for its accent
  iconv_close(converter);
  text.resize(text.size() - out_left);
  return {std::move(text), in_left == 0};
}

std::string read_text(const std::filesystem::path& file) { return as_text(file, read_bytes(file)); }

std::string read_text(const std::filesystem::path& file, const std::string& encoding) {
  Decoded decoded = to_utf8(read_bytes(file), encoding);
  if (decoded.is_whole) return as_text(file, std::move(decoded.text));
  throw InputError(fmt::format("{}:{}: this line is not in the encoding {}", file.string(),
                               decoded.last_line(), encoding));
}

void write_text(const std::filesystem::path& file, std::string_view text) {
  struct stat old {};
  const bool exists = ::lstat(file.c_str(), &old) == 0;
  if (exists && !S_ISREG(old.st_mode)) {
    const File output(std::fopen(file.c_str(), "wbe"), std::fclose);
    if (!output || !put(output.get(), text)) fail(file, std::strerror(errno));
    return;
  }
  const std::string draft = fmt::format("{}.{}.tmp", file.string(), getpid());
  const File output(std::fopen(draft.c_str(), "wbe"), std::fclose);
  if (!output) fail(file, std::strerror(errno));
  if (exists) ::fchmod(fileno(output.get()), old.st_mode & ALLPERMS);
  if (!put(output.get(), text) || fsync(fileno(output.get())) != 0 ||
      std::rename(draft.c_str(), file.c_str()) != 0) {
    const int cause = errno;
    std::remove(draft.c_str());
    fail(file, std::strerror(cause));
  }
}

void sync_to_disk(const std::filesystem::path& path) {
  const File opened(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (opened && fsync(fileno(opened.get())) == 0) return;
  const int cause = errno;
  if (cause != EINVAL && cause != ENOTSUP && cause != ENOSYS)
    fail(path, fmt::format("cannot sync it: {}", std::strerror(cause)));
  throw CannotSync(fmt::format(
      "{}: its file system cannot sync {}, so a power cut could lose what was accepted; use a local disk",
      path.string(), is_directory(path) ? "folders" : "files"));
}

}  // namespace kestrel::vehicle
