// A growing copy of the record of a vehicle that is on the pool, in its fleet's folder. It keeps what --keep
// drops, until that has been read.
#pragma once

#include <deque>

#include "fleet/pooled/control.hpp"
#include "record/reader.hpp"

namespace kestrel::fleet::pooled {

class Mirror {
 public:
  // Null unless that folder is to be filled by a vehicle that is on the pool.
  static std::unique_ptr<Mirror> of(const std::filesystem::path& run);

  Mirror(std::filesystem::path fleet, std::uint64_t item);
  Mirror(const Mirror&) = delete;
  Mirror& operator=(const Mirror&) = delete;
  ~Mirror();

  // Waits until the record reaches further, or is whole. It may then be another copy's, with another lineage,
  // but never with another history. Throws InputError if the vehicle is lost, or its job is cancelled.
  std::unique_ptr<record::Reader> await_more();

 private:
  struct Snapshot {
    std::unique_ptr<record::Reader> reader;
    std::filesystem::path folder;
  };

  void look();
  void settle(Nanos to);
  std::unique_ptr<record::Reader> next_settled();
  // False if the vehicle began a new volume meanwhile.
  bool copy_news(const pool::RemoteFolder& from);
  void append(const pool::RemoteFolder& from, const std::string& file) const;

  std::filesystem::path fleet_;
  std::uint64_t item_;
  Control control_;
  os::FileLock lock_;
  std::filesystem::path top_;
  std::deque<std::filesystem::path> folders_;  // in that, one for each source
  std::string source_;                         // the path of the remote folder
  std::string head_;  // the first bytes of the newest volume, which tell it from any other
  // The oldest first.
  std::deque<Snapshot> settled_;
  std::deque<Snapshot> unsettled_;
  record::Extent given_;
};

}  // namespace kestrel::fleet::pooled
