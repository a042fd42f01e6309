// A segment's label ties it to its log. Its first line is a copy of the disk's mark from the last part in
// which the segment could grow. After that it lists the segment's blocks, so that it cannot vouch for another
// file of that name.
//
// The list may lag behind the segment or run ahead of it, and either may be damaged. Only an intact block at
// a place for which the list has another *belies* the label.
#pragma once

#include "disk/medium.hpp"
#include "os/fd.hpp"

namespace kestrel::disk {

inline constexpr int kReadAttempts = 4;

class Label {
 public:
  // Reads that of this segment file. If there is none, it lists nothing, and nothing is written.
  explicit Label(const std::filesystem::path& segment);

  // If not, it may list more than is known.
  [[nodiscard]] bool was_read() const { return was_read_; }
  // By these bytes of the segment.
  [[nodiscard]] bool is_belied_by(std::span<const std::uint8_t> bytes, std::size_t offset) const;
  // Those of 0.6.0 and earlier do not.
  [[nodiscard]] bool lists_blocks() const { return !items_.empty(); }

  // Lists the blocks in these bytes that lie past the last that it has.
  void list(std::span<const std::uint8_t> bytes, std::size_t offset);
  // Writes what has been listed, if it can, but does not sync it.
  void flush();
  // Forgets the blocks from there on, for good, so that others may take their places. False if it cannot.
  [[nodiscard]] bool cut(std::size_t offset);

 private:
  struct Item {
    std::uint32_t offset = 0;
    std::uint32_t print = 0;  // see print_of
    std::uint32_t check = 0;  // of those two
  };
  static Item item_for(std::size_t offset, std::uint32_t print);
  [[nodiscard]] bool is_still(int file) const;
  bool read();
  bool write(bool cuts);

  std::filesystem::path file_;
  os::Fd open_;  // since it was last written
  bool was_read_ = false;
  std::uint64_t inode_ = 0;
  std::string mark_;
  std::size_t list_at_ = 0;  // in the file, or 0 if that has no whole first line
  std::vector<Item> items_;  // rising
  std::size_t written_ = 0;  // so many of those are at their places in the file
};

// Gives the segment a new label, by the mark in its folder, if there is one. False if that fails.
bool make_label(const std::filesystem::path& segment);

}  // namespace kestrel::disk
