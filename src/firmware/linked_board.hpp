// What a computer's port adds for a cross-link, with core::LinkedComputer as its stack.
#pragma once

#include "firmware/board.hpp"
#include "protocol/cross_link.hpp"

namespace kestrel::firmware {

// Its `wait` also returns a timer, however early, while a datagram is waiting and no other input is.
class LinkedBoard : public Board, public protocol::CrossLink {
 public:
  // The next datagram, which must last until the next `wait`. It is empty if there is none.
  virtual ByteSpan receive() = 0;

 protected:
  ~LinkedBoard() = default;
};

// Serves the link while a Runner waits, a step at a time. So the bus and the application always go first.
class LinkServer final : public Board {
 public:
  template <class Stack>
  LinkServer(LinkedBoard& board, Stack& stack, std::int64_t bits_a_second)
      : board_(board), stack_(stack), end_(stack) {
    end_.connect(board, bits_a_second);
  }

  [[nodiscard]] can::Controllers& controllers() override { return board_.controllers(); }
  Input wait(Nanos until) override {
    for (;;) {
      const Input input = board_.wait(std::min(until, end_.link_timer()));
      if (input.kind != Input::Kind::timer || input.now >= until) return input;
      const ByteSpan datagram = board_.receive();
      datagram.empty() ? end_.on_link_timer(input.now) : end_.on_datagram(input.now, datagram);
      if (stack_.alarmed()) return input;
    }
  }

 private:
  LinkedBoard& board_;
  const protocol::Stack& stack_;
  protocol::LinkEnd& end_;
};

template <class Stack>
inline constexpr bool kIsLinked = std::is_base_of_v<protocol::LinkEnd, Stack>;
template <class Stack>
using BoardFor = std::conditional_t<kIsLinked<Stack>, LinkedBoard, Board>;

}  // namespace kestrel::firmware
