#include "record/chunk_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <cerrno>
#include <numeric>

#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::record {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<ChunkHeader>);

constexpr std::string_view kMagic = "KESTREL-RUN\n";
constexpr std::uint32_t kVersion = 1;
constexpr int kCompressionLevel = 1;
constexpr std::size_t kLargestChunk = std::size_t{1} << 30;
// Far more than a power loss leaves unsynced.
constexpr std::uintmax_t kLongestZeroTail = std::uintmax_t{64} << 20;

std::uint64_t checksum_of(const ChunkHeader& header) {
  return XXH3_64bits(&header, offsetof(ChunkHeader, header_checksum));
}

template <class Value>
void write_raw(std::ostream& out, const Value* values, std::size_t count = 1) {
  out.write(reinterpret_cast<const char*>(values), static_cast<std::streamsize>(count * sizeof(Value)));
}

template <class Value>
void read_raw(std::istream& in, Value* values, std::size_t count = 1) {
  in.read(reinterpret_cast<char*>(values), static_cast<std::streamsize>(count * sizeof(Value)));
}

}  // namespace

void throw_damaged(const char* cause) {
  throw vehicle::InputError(fmt::format("{} is damaged: {}", kRecordFile, cause));
}

ChunkWriter::ChunkWriter(std::filesystem::path file, std::uintmax_t keep)
    : file_(std::move(file)), context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (keep != 0) std::filesystem::resize_file(file_, keep);
  // A buffer that a full disk took only in part would be written again, whole, as the file is closed.
  out_.rdbuf()->pubsetbuf(nullptr, 0);
  out_.open(file_, std::ios::binary | (keep != 0 ? std::ios::app : std::ios::trunc));
  if (keep == 0) {
    out_ << kMagic;
    write_raw(out_, &kVersion);
  }
}

// Each column is its own zstd frame, so each gets an entropy table that fits it.
void ChunkWriter::write(ChunkKind kind, Nanos from, Nanos to, const Columns& columns) {
  ChunkHeader header{.kind = kind, .from = from, .to = to};
  std::size_t used = 0;
  for (std::size_t index = 0; index < kColumnCount; ++index) {
    const ByteSpan column = columns[index];
    if (column.empty()) continue;
    stored_.resize(std::max(stored_.size(), used + ZSTD_compressBound(column.size())));
    const std::size_t size = ZSTD_compressCCtx(context_.get(), stored_.data() + used, stored_.size() - used,
                                               column.data(), column.size(), kCompressionLevel);
    if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
    used += size;
    header.column_sizes[index] = static_cast<std::uint32_t>(column.size());
  }
  header.stored_size = static_cast<std::uint32_t>(used);
  header.body_checksum = XXH3_64bits(stored_.data(), used);
  header.header_checksum = checksum_of(header);
  write_raw(out_, &header);
  write_raw(out_, stored_.data(), used);
}

void ChunkWriter::flush() {
  if (!out_.flush())
    throw std::system_error(errno, std::generic_category(), "cannot write " + file_.string());
  await_sync();
  sync_ = std::async(std::launch::async, vehicle::sync_to_disk, file_);
}

void ChunkWriter::await_sync() {
  if (sync_.valid()) sync_.get();
}

bool has_begun(const std::filesystem::path& file) {
  if (!exists(file) || (is_regular_file(file) && file_size(file) < kMagic.size() + sizeof kVersion))
    return false;
  try {
    return ChunkReader(file).next().has_value();
  } catch (const vehicle::InputError&) {
    return true;  // damage, which whoever reads it reports
  }
}

ChunkReader::ChunkReader(const std::filesystem::path& file)
    : in_(file, std::ios::binary), context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!in_ || !std::filesystem::is_regular_file(file)) {
    throw vehicle::InputError(
        fmt::format("{}: not the folder of a run: cannot read {}", file.parent_path().string(), kRecordFile));
  }
  size_ = std::filesystem::file_size(file);
  std::string magic(kMagic.size(), '\0');
  std::uint32_t version = 0;
  read_raw(in_, magic.data(), magic.size());
  read_raw(in_, &version);
  if (!in_ || magic != kMagic) throw vehicle::InputError(file.string() + ": not a Kestrel run record");
  if (version != kVersion) {
    throw vehicle::InputError(fmt::format("{}: the record has format version {}, and this program reads {}",
                                          file.string(), version, kVersion));
  }
  offset_ = kMagic.size() + sizeof version;
}

std::optional<ChunkHeader> ChunkReader::next() {
  if (size_ - offset_ < sizeof header_) return {};
  in_.seekg(static_cast<std::streamoff>(offset_));
  read_raw(in_, &header_);
  if (!in_ || header_.header_checksum != checksum_of(header_)) {
    if (only_zeros_from(offset_ + sizeof header_)) return {};
    throw_damaged("a chunk's header fails its checksum");
  }
  if (header_.stored_size > kLargestChunk) throw_damaged("a chunk is too large");
  if (size_ - offset_ - sizeof header_ < header_.stored_size) return {};
  const std::uintmax_t end = offset_ + sizeof header_ + header_.stored_size;
  if (only_zeros_from(end - 1) && !read_body(offset_ + sizeof header_)) return {};
  offset_ = end;
  return header_;
}

// After a power loss, a file system may show the unwritten end of a file as zeros.
bool ChunkReader::only_zeros_from(std::uintmax_t offset) {
  in_.seekg(static_cast<std::streamoff>(offset));
  for (std::uintmax_t next = offset; next < size_; ++next) {
    if (in_.rdbuf()->sbumpc() != 0) return false;
    if (next - offset < kLongestZeroTail) continue;
    throw_damaged(
        fmt::format("over {} MiB of zeros follow its first {} bytes", kLongestZeroTail >> 20, offset_)
            .c_str());
  }
  return true;
}

// False if it fails its checksum.
bool ChunkReader::read_body(std::uintmax_t offset) {
  stored_.resize(header_.stored_size);
  in_.seekg(static_cast<std::streamoff>(offset));
  read_raw(in_, stored_.data(), stored_.size());
  return in_ && XXH3_64bits(stored_.data(), stored_.size()) == header_.body_checksum;
}

Columns ChunkReader::columns() {
  if (!read_body(offset_ - header_.stored_size)) throw_damaged("a chunk fails its checksum");
  const auto total =
      std::accumulate(header_.column_sizes.begin(), header_.column_sizes.end(), std::size_t{0});
  if (total > kLargestChunk) throw_damaged("a chunk is too large");
  raw_.resize(total);
  if (ZSTD_decompressDCtx(context_.get(), raw_.data(), total, stored_.data(), stored_.size()) != total) {
    throw_damaged("a chunk cannot be decompressed");
  }
  Columns columns;
  ByteSpan rest = raw_;
  for (std::size_t index = 0; index < kColumnCount; ++index) {
    columns[index] = rest.first(header_.column_sizes[index]);
    rest = rest.subspan(header_.column_sizes[index]);
  }
  return columns;
}

}  // namespace kestrel::record
