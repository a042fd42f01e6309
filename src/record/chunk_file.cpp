#include "record/chunk_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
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

}  // namespace

void throw_damaged(const char* cause) {
  throw vehicle::InputError(fmt::format("{} is damaged: {}", kRecordFile, cause));
}

ChunkWriter::ChunkWriter(std::filesystem::path file, std::uintmax_t keep, std::uint32_t version)
    : file_(std::move(file)), context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  if (keep != 0) std::filesystem::resize_file(file_, keep);
  // A buffer that a full disk took only in part would be written again, whole, as the file is closed.
  out_.rdbuf()->pubsetbuf(nullptr, 0);
  out_.open(file_, std::ios::binary | (keep != 0 ? std::ios::app : std::ios::trunc));
  if (keep == 0) {
    out_ << kMagic;
    write_raw(out_, &version);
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
  if (!exists(file) ||
      (is_regular_file(file) && file_size(file) < kMagic.size() + sizeof kFirstVolumeVersion))
    return false;
  try {
    return ChunkReader(file).next().has_value();
  } catch (const vehicle::InputError&) {
    return true;  // damage, which whoever reads it reports
  }
}

ChunkReader::ChunkReader(const std::filesystem::path& file)
    : name_(file.filename()),
      file_(std::make_shared<os::Fd>(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK))),
      context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  struct stat status {};
  if (!*file_ || ::fstat(file_->get(), &status) != 0 || !S_ISREG(status.st_mode)) {
    if (name_ != kRecordFile) refuse("it is missing or cannot be read");
    throw vehicle::InputError(
        fmt::format("{}: not the folder of a run: cannot read {}", file.parent_path().string(), kRecordFile));
  }
  size_ = static_cast<std::uintmax_t>(status.st_size);
  std::string magic(kMagic.size(), '\0');
  std::uint32_t version = 0;
  if (!read_at(0, magic.data(), magic.size()) || magic != kMagic ||
      !read_at(magic.size(), &version, sizeof version))
    throw vehicle::InputError(file.string() + ": not a Kestrel run record");
  if (version < kFirstVolumeVersion || version > kLaterVolumeVersion) {
    throw vehicle::InputError(
        fmt::format("{}: the record has format version {}, and this program reads {} and {}", file.string(),
                    version, kFirstVolumeVersion, kLaterVolumeVersion));
  }
  offset_ = kMagic.size() + sizeof version;
  if (ChunkKind first{};
      version == kLaterVolumeVersion && read_at(offset_, &first, sizeof first) && first != ChunkKind::outline)
    refuse("it has format version 2, and lacks the outline with which that begins");
}

void ChunkReader::refuse(std::string_view cause) const {
  const std::string where = name_ == kRecordFile ? "" : fmt::format("in its older volume {}, ", name_);
  throw_damaged(fmt::format("{}{}", where, cause).c_str());
}

bool ChunkReader::read_at(std::uintmax_t offset, void* into, std::size_t size) const {
  return ::pread(file_->get(), into, size, static_cast<off_t>(offset)) == static_cast<ssize_t>(size);
}

std::optional<ChunkHeader> ChunkReader::next() {
  if (size_ - offset_ < sizeof header_) return {};
  if (!read_at(offset_, &header_, sizeof header_) || header_.header_checksum != checksum_of(header_)) {
    if (only_zeros_from(offset_ + sizeof header_)) return {};
    refuse("a chunk's header fails its checksum");
  }
  if (header_.stored_size > kLargestChunk) refuse("a chunk is too large");
  if (size_ - offset_ - sizeof header_ < header_.stored_size) return {};
  const std::uintmax_t end = offset_ + sizeof header_ + header_.stored_size;
  if (only_zeros_from(end - 1) && !read_body(offset_ + sizeof header_)) return {};
  offset_ = end;
  return header_;
}

// After a power loss, a file system may show the unwritten end of a file as zeros.
bool ChunkReader::only_zeros_from(std::uintmax_t offset) const {
  std::array<char, 512> bytes{};
  for (std::uintmax_t next = offset; next < size_; next += bytes.size()) {
    if (!read_at(next, bytes.data(), std::min<std::uintmax_t>(bytes.size(), size_ - next))) return false;
    if (bytes != decltype(bytes){}) return false;
    if (next - offset >= kLongestZeroTail)
      refuse(fmt::format("over {} MiB of zeros follow its first {} bytes", kLongestZeroTail >> 20, offset_));
  }
  return true;
}

// False if it fails its checksum.
bool ChunkReader::read_body(std::uintmax_t offset) {
  stored_.resize(header_.stored_size);
  return read_at(offset, stored_.data(), stored_.size()) &&
         XXH3_64bits(stored_.data(), stored_.size()) == header_.body_checksum;
}

std::string_view ChunkReader::text() {
  const ByteSpan bytes = columns()[0];
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Columns ChunkReader::columns() {
  if (!read_body(offset_ - header_.stored_size)) refuse("a chunk fails its checksum");
  const auto total =
      std::accumulate(header_.column_sizes.begin(), header_.column_sizes.end(), std::size_t{0});
  if (total > kLargestChunk) refuse("a chunk is too large");
  raw_.resize(total);
  if (ZSTD_decompressDCtx(context_.get(), raw_.data(), total, stored_.data(), stored_.size()) != total) {
    refuse("a chunk cannot be decompressed");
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
