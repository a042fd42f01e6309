// Threads that run nodes of the bus's own process on other cores (journal/several-cores.md).
#pragma once

#include <exception>
#include <memory>

#include "link/feeder.hpp"
#include "link/spinning.hpp"

namespace kestrel::link {

class Hands {
 public:
  // Each gets a copy of that new feeder. Throws std::system_error if there can be no more threads.
  Hands(std::span<const Share> shares, const Feeder& feeder);
  Hands(const Hands&) = delete;
  Hands& operator=(const Hands&) = delete;
  ~Hands();

  // As a Crew's. The software may be touched from outside only before its start and after its last turn.
  void post(NodeId node, node::Software& software, const node::Turn& turn);
  node::Reply collect(NodeId node, const std::function<bool()>& while_waiting);

 private:
  class Hand;
  struct alignas(kCacheLines) Answer {
    std::atomic<std::uint32_t> number = 0;  // of the node's turns here
    node::Reply reply;
    std::exception_ptr failure;
  };

  std::array<Answer, kMaxNodes> answers_;
  Bunk bus_;
  std::array<std::uint32_t, kMaxNodes> posted_{};
  std::array<Hand*, kMaxNodes> hand_of_{};
  std::vector<std::unique_ptr<Hand>> hands_;
};

}  // namespace kestrel::link
