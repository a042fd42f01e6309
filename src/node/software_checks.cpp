// The checks that an application states for itself. The bus judges them.
#include <xxhash.h>

#include <cstring>
#include <utility>

#include "node/software.hpp"

namespace kestrel::node {

std::uint64_t digest_of_state(std::span<const std::byte> state) {
  return XXH3_64bits(state.data(), state.size());
}

Claim& Software::claim(Claim::Kind kind, std::string_view text) {
  if (claims_.size() >= kManyLines) pass_lines();
  Claim& made =
      claims_.emplace_back(Claim{.at = now() - setup_.age, .life = life_, .node = node_, .kind = kind});
  made.lines_before = static_cast<std::uint32_t>(events_.size() + deliveries_.size());
  text.copy(made.text.data(), made.text.size());
  return made;
}

void Software::tell(Claim::Kind news) { claim(news, {}).at = true_time(); }

void Software::tell_holdings() {
  for (const record::Holding& one : holdings_.news) {
    claims_.push_back({.at = one.at,
                       .position = one.first,
                       .digest = one.end,
                       .sum = one.sum,
                       .life = life_,
                       .node = node_,
                       .kind = Claim::Kind::holding,
                       .holding = one.kind});
  }
  holdings_.news.clear();
}

// Every node looks at the same instants, so that the bus can compare them.
void Software::look_at_clock() {
  constexpr Nanos kPeriod = std::chrono::microseconds(7001);
  const protocol::VehicleTime time = application_clock_.read(now_);
  // All of the boot has the time 0, so its looks could not be told apart.
  if (now_ == next_look_ && time.error != kNever && true_time() > Nanos{0})
    looks_.push_back({true_time(), time});
  next_look_ = now_ - now_ % kPeriod + kPeriod;
  refresh_own_timer();
}

void Software::check(bool condition, std::string_view what) {
  if (condition || std::exchange(check_failed_, true)) return;
  claim(Claim::Kind::failed_check, what);
  pass_lines();  // the program may well not survive this callback
}

void Software::reached(std::string_view name) {
  claim(Claim::Kind::reached, name).at = true_time();
  pass_lines();  // as for a failed check
}

// So that the bus can show a state that differs from another node's.
void Software::tell_changes(std::string_view name, std::span<const std::byte> state) {
  constexpr std::size_t kPiece = sizeof Claim::text;
  auto told = states_told_.find(name);
  if (told == states_told_.end()) told = states_told_.try_emplace(std::string(name)).first;
  std::vector<std::byte>& last = told->second;
  const bool resized = last.size() != state.size();
  last.resize(state.size());
  for (std::size_t offset = 0; offset < state.size() || (resized && offset == 0); offset += kPiece) {
    const auto piece = state.subspan(offset).first(std::min(kPiece, state.size() - offset));
    if (!resized && std::memcmp(piece.data(), &last[offset], piece.size()) == 0) continue;
    std::ranges::copy(piece, std::span(last).subspan(offset).begin());
    Claim& made =
        claim(Claim::Kind::state_piece, {reinterpret_cast<const char*>(piece.data()), piece.size()});
    std::tie(made.at, made.position, made.digest) = std::tuple(true_time(), offset, state.size());
  }
}

void Software::check_state(std::string_view name, Position position, std::span<const std::byte> state) {
  if (state.size() <= kLargestStateShown) tell_changes(name, state);
  Claim& made = claim(Claim::Kind::state, name);
  made.position = position;
  made.digest = digest_of_state(state);
}

}  // namespace kestrel::node
