// Runs of 0.6.0 have no names, and two may have begun alike. But the disks of one run never differ at a
// position, so two computers find the newest entries that both hold, and compare a digest of those. A disk
// that has never been compared may have single segments of another run, so its computer goes on to the
// oldest.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "disk/disk_log.hpp"
#include "protocol/core/plan.hpp"

namespace kestrel::flatsat {

class LogComparison {
 public:
  enum class Result : std::uint8_t {
    alike,
    different,
    // In these three they share no entry, which shows nothing.
    empty,      // the other has none
    overtaken,  // the other's retention limit has passed all that this one has
    apart,
  };

  LogComparison(const protocol::core::Plan& plan, NodeId self, std::filesystem::path disk);

  static bool is_probe(const protocol::core::Plan& plan, const can::Frame& frame);
  void hear(const can::Frame& probe, Nanos now);
  // Nothing until that is known. It asks that computer, and again if it is called after a while.
  std::optional<Result> compare_with(int seat, Nanos now);
  // That computer may have another disk by now.
  void forget(int seat) { questions_.at(seat) = {}; }

  std::deque<can::Frame> outbox;

 private:
  struct Question {
    protocol::Position end = ~protocol::Position{0};  // the two have been compared from here on
    Nanos asked_at = kLongAgo;
    std::optional<Result> result{};
    Result at_bottom = Result::apart;  // if nothing that is left to compare says otherwise
  };

  disk::DiskLog& log(Nanos now);
  void ask(int seat, Nanos now);
  void send(int to, unsigned kind, std::uint64_t value, unsigned scale);

  const protocol::core::Plan& plan_;
  int seat_;
  std::filesystem::path disk_;
  bool compares_all_;
  std::unique_ptr<disk::DiskLog> log_;
  Nanos used_at_ = kLongAgo;
  std::vector<Question> questions_;
};

// The same for two disks that are both at hand.
LogComparison::Result compare_logs(const std::filesystem::path& one, const std::filesystem::path& other);
// Nothing unless all of them can be read.
std::optional<std::uint64_t> digest_of(disk::DiskLog& log, protocol::Range entries);

}  // namespace kestrel::flatsat
