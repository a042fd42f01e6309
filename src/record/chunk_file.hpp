// The record's container: a version, then checksummed chunks that are only ever appended.
#pragma once

#include <filesystem>
#include <fstream>
#include <future>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "os/fd.hpp"
#include "record/columns.hpp"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace kestrel::record {

inline constexpr std::string_view kRecordFile = "record.kr";

// A run's first volume is a whole record of version 1, so a short run is stored as it always was.
inline constexpr std::uint32_t kFirstVolumeVersion = 1;
inline constexpr std::uint32_t kLaterVolumeVersion = 2;

enum class ChunkKind : std::uint32_t {
  info,
  attempts,
  history,
  end,
  boot,
  lives,
  scarce,
  outline,
  checkpoint,
  findings
};

// Stored as it is, little-endian.
struct ChunkHeader {
  ChunkKind kind = ChunkKind::info;
  std::uint32_t stored_size = 0;
  Nanos from{};
  Nanos to{};
  std::array<std::uint32_t, kColumnCount> column_sizes{};
  std::uint64_t body_checksum = 0;
  std::uint64_t header_checksum = 0;  // of the fields above
};

using Columns = std::array<ByteSpan, kColumnCount>;

// False if there is no such record, or its run was killed before the first chunk was whole.
bool has_begun(const std::filesystem::path& file);

class ChunkWriter {
 public:
  // Appends after the first `keep` bytes; 0 starts the file afresh.
  ChunkWriter(std::filesystem::path file, std::uintmax_t keep, std::uint32_t version = kFirstVolumeVersion);
  void write(ChunkKind kind, Nanos from, Nanos to, const Columns& columns);
  // Hands everything written so far to the operating system, and starts to sync it in the background.
  void flush();
  void await_sync();

 private:
  std::filesystem::path file_;
  std::ofstream out_;
  std::unique_ptr<ZSTD_CCtx_s, std::size_t (*)(ZSTD_CCtx_s*)> context_;
  std::vector<std::uint8_t> stored_;
  std::future<void> sync_;
};

// It reads the file as it was when it was opened, even if that is replaced. A copy reads on by itself.
class ChunkReader {
 public:
  explicit ChunkReader(const std::filesystem::path& file);
  // Nothing at the end of the file, or at a last chunk that was only partly written.
  std::optional<ChunkHeader> next();
  // Of the chunk that next() gave; valid until the next call.
  Columns columns();
  // Where that chunk ends.
  [[nodiscard]] std::uintmax_t offset() const { return offset_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  // That chunk's first column.
  std::string_view text();

 private:
  bool read_at(std::uintmax_t offset, void* into, std::size_t size) const;
  [[nodiscard]] bool only_zeros_from(std::uintmax_t offset) const;
  bool read_body(std::uintmax_t offset);
  [[noreturn]] void refuse(std::string_view cause) const;

  std::string name_;
  std::shared_ptr<const os::Fd> file_;
  std::uintmax_t size_ = 0;
  std::uintmax_t offset_ = 0;
  ChunkHeader header_;
  std::shared_ptr<ZSTD_DCtx_s> context_;
  std::vector<char> stored_;
  std::vector<std::uint8_t> raw_;
};

}  // namespace kestrel::record
