#include "link/held_lines.hpp"

#include <algorithm>
#include <cstring>

namespace kestrel::link {
namespace {

// A stray write of the program's may have put anything there.
Message take_piece(Message& rest) {
  std::uint64_t size = 0;
  if (rest.size() < sizeof size) return std::exchange(rest, {});
  std::memcpy(&size, rest.data(), sizeof size);
  const Message piece = rest.subspan(sizeof size, std::min<std::size_t>(size, rest.size() - sizeof size));
  rest = rest.subspan(sizeof size + piece.size());
  return piece;
}

}  // namespace

HeldLines::Outcome HeldLines::add(Message piece) {
  State before = state_;
  const std::uint64_t size = piece.size();
  const std::size_t end = before.bytes + sizeof size + size;
  if (before.handed_over != 0) return Outcome::too_late;
  if (end > pieces_.size()) return Outcome::no_room;
  std::memcpy(pieces_.data() + before.bytes, &size, sizeof size);
  std::ranges::copy(piece, pieces_.data() + before.bytes + sizeof size);
  const State after{before.first, static_cast<std::uint32_t>(end), 0};
  return state_.compare_exchange_strong(before, after) ? Outcome::held : Outcome::too_late;
}

void HeldLines::clear(std::uint32_t taken) {
  if (State before = state_; before.handed_over == 0) state_.compare_exchange_strong(before, {taken, 0, 0});
}

Message HeldLines::hand_over(std::uint32_t taken) {
  State state = state_;
  while (!state_.compare_exchange_strong(state, {state.first, state.bytes, 1})) continue;
  Message rest = Message(pieces_).first(std::min<std::size_t>(state.bytes, pieces_.size()));
  for (std::uint32_t piece = state.first; piece != taken && !rest.empty(); ++piece) take_piece(rest);
  return rest;
}

std::vector<std::vector<std::byte>> split_pieces(Message pieces) {
  std::vector<std::vector<std::byte>> copies;
  while (!pieces.empty()) {
    const Message piece = take_piece(pieces);
    copies.emplace_back(piece.begin(), piece.end());
  }
  return copies;
}

}  // namespace kestrel::link
