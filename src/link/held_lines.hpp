// A copy of the history lines that a remote program has yet to get through to the bus.
//
// A program must be told nothing that the history could lack, and a receipt for each line would cost a round
// trip. So it copies each piece of its reply to memory that it shares with its launcher, and sends them all
// at the end of the turn. If it dies or loses its connection first, the bus asks the launcher for them.
#pragma once

#include <atomic>

#include "link/channel.hpp"

namespace kestrel::link {

// Memory that is all zeros is an empty one.
class HeldLines {
 public:
  enum class Outcome : std::uint8_t {
    held,
    no_room,
    too_late,  // they have been handed over, so the program must go no further
  };

  // The program's side.
  Outcome add(Message piece);
  // The bus has this many of the life's pieces, which is all of them.
  void clear(std::uint32_t taken);

  // The launcher's side: the pieces that follow the life's first `taken`, for split_pieces().
  Message hand_over(std::uint32_t taken);

 private:
  // One word, since either process may act at any moment, and the program may die at any.
  struct State {
    std::uint32_t first;  // the number of pieces before those held
    std::uint32_t bytes : 31;
    std::uint32_t handed_over : 1;
  };

  std::atomic<State> state_;
  std::array<std::byte, 1 << 20> pieces_;  // each is its size, as eight bytes, and then its bytes
};

// Copies, so that each is aligned.
std::vector<std::vector<std::byte>> split_pieces(Message pieces);

}  // namespace kestrel::link
