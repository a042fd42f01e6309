#include "store/parallel_check.hpp"

#include <future>
#include <list>

#include "link/cores.hpp"

namespace kestrel::store {
namespace {

using Saved = std::vector<std::uint8_t>;

Saved state_of(const verify::Checker& checker) {
  record::Checkpoint checkpoint;
  checker.fill(checkpoint);
  return std::move(checkpoint.checker);
}

// Some volumes, judged from the checkpoint that the run has left at their start.
struct Share {
  Share(const record::Reader& whole, record::Position log_from, record::Volume first)
      : reader(whole),
        checker(std::make_unique<verify::Checker>(reader.info(), log_from)),
        playback(reader, *checker, {.after = {.volume = first}}) {}

  void judge_before(record::Volume end) {
    while (playback.awaits_checkpoint() && playback.step()) {
    }
    opening = state_of(*checker);
    while (playback.volume() < end && playback.step()) {
    }
    closing = state_of(*checker);
  }

  record::Reader reader;  // its copies share the newest volume's decoder, which only the last share uses
  std::unique_ptr<verify::Checker> checker;
  record::Playback playback;
  Saved opening;
  Saved closing;
  std::future<void> judged;  // last, so that its thread ends first
};

}  // namespace

// A checkpoint is only the run's own word. So a share counts only if the one before it has ended in just
// that state. If not, as after a change of the checker or of the vehicle, that one reads on alone.
std::unique_ptr<verify::Checker> check_record(const record::Reader& reader, record::Position log_from) {
  const record::Volume volumes = reader.extent().volume + 1;
  const bool is_still = reader.extent().finished && reader.gaps().empty();
  const record::Volume count = is_still ? std::min<record::Volume>(volumes, link::allowed_cores().size()) : 1;
  if (count <= 1) {
    auto checker = std::make_unique<verify::Checker>(reader.info(), log_from);
    reader.replay(*checker);
    return checker;
  }
  std::list<Share> shares;
  for (std::uint64_t index = 0; index < count; ++index) {
    Share& share = shares.emplace_back(reader, log_from, volumes * index / count);
    share.judged =
        std::async(std::launch::async, &Share::judge_before, &share, volumes * (index + 1) / count);
  }
  for (const Share& share : shares) share.judged.wait();
  auto sound = shares.begin();
  sound->judged.get();
  for (auto next = std::next(sound); next != shares.end(); sound = next++) {
    if (next->opening != sound->closing) break;
    next->judged.get();
  }
  while (sound != std::prev(shares.end()) && sound->playback.step()) {
  }
  return std::move(sound->checker);
}

}  // namespace kestrel::store
