// The record's container: a version, then checksummed chunks that are only ever appended.
#pragma once

#include <filesystem>
#include <fstream>
#include <future>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "record/columns.hpp"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace kestrel::record {

inline constexpr std::string_view kRecordFile = "record.kr";

enum class ChunkKind : std::uint32_t { info, attempts, history, end, boot, lives, scarce };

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
  ChunkWriter(std::filesystem::path file, std::uintmax_t keep);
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

class ChunkReader {
 public:
  explicit ChunkReader(const std::filesystem::path& file);
  // Nothing at the end of the file, or at a last chunk that was only partly written.
  std::optional<ChunkHeader> next();
  // Of the chunk that next() gave; valid until the next call.
  Columns columns();
  // Where that chunk ends.
  [[nodiscard]] std::uintmax_t offset() const { return offset_; }

 private:
  bool only_zeros_from(std::uintmax_t offset);
  bool read_body(std::uintmax_t offset);

  std::ifstream in_;
  std::uintmax_t size_ = 0;
  std::uintmax_t offset_ = 0;
  ChunkHeader header_;
  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> context_;
  std::vector<char> stored_;
  std::vector<std::uint8_t> raw_;
};

}  // namespace kestrel::record
