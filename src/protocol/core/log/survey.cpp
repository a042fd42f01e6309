#include "protocol/core/log/survey.hpp"

namespace kestrel::protocol::core {
namespace {

// Of half a sync period each, in one replay. They cover an inventory, a short refill and its sync.
constexpr int kMostWaits = 8;

}  // namespace

std::optional<Survey::Verdict> Survey::on_answer(Seat seat, const Page& page, Position read_to) {
  const Holding holding = page.holding.value_or(Holding{});
  const bool hole = final_to_ == read_to;
  if (hole && page.next == page.from) {
    advance(final_to_);
    return Verdict::read;
  }
  if ((lap_.answered & seat_bit(seat)) != 0) return std::nullopt;
  lap_.answered |= seat_bit(seat);
  // A member's deliveries must not follow on from a hole in their own era.
  const Position proved_to =
      hole ? std::min(holding.vacant_to, era_base(tip_.id.era)) : std::min(holding.synced_to, read_to);
  if (proved_to <= final_to_) return std::nullopt;
  lap_.witnesses |= seat_bit(seat);
  lap_.proved_to = std::min(lap_.proved_to, proved_to);
  lap_.lives += hash(0, seat, holding.life);
  if (hole || std::popcount(lap_.witnesses) <= plan_.crashes) return std::nullopt;
  return advance(lap_.proved_to);
}

// An entry could pass from a disk that is yet to be asked to one that has answered, and the first then lose
// it in a crash. Two laps with no restart in between show an instant at which no disk had it.
Survey::Verdict Survey::end_lap(Position read_to) {
  const Lap lap = std::exchange(lap_, {});
  const Lap last = std::exchange(last_lap_, lap);
  if (std::popcount(lap.witnesses) == plan_.seats()) {
    const bool twice = last.witnesses == lap.witnesses && last.lives == lap.lives;
    return twice ? advance(std::min(lap.proved_to, last.proved_to)) : Verdict::go_on;
  }
  const bool too_few =
      std::popcount(lap.answered) <= (final_to_ == read_to ? plan_.seats() - 1 : plan_.crashes);
  return too_few || ++waits_ > kMostWaits ? Verdict::give_up : Verdict::wait;
}

Survey::Verdict Survey::advance(Position position) {
  final_to_ = position;
  lap_ = last_lap_ = {};
  return Verdict::go_on;
}

}  // namespace kestrel::protocol::core
