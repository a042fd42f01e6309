// A flatsat computer's cross-link: UDP to a broadcast address. Each datagram begins with the name of its run.
#pragma once

#include <netinet/in.h>

#include <array>
#include <string>

#include "flatsat/run_roll.hpp"
#include "os/fd.hpp"
#include "protocol/cross_link.hpp"

namespace kestrel::flatsat {

// Nothing waits for the link. So a network that is missing or fails is no error, and is tried again.
class LinkSocket {
 public:
  // Reaches only this machine, with a port for each CAN interface.
  static std::string default_address(int interface_index);
  // "HOST:PORT". Throws vehicle::InputError unless that is, or may come to be, a broadcast address of IPv4.
  explicit LinkSocket(std::string address);

  // With kNoRun, these send and take nothing.
  void broadcast(RunName run, ByteSpan datagram);
  // Returns whether take() now has a datagram. It reads at most one.
  bool look(RunName run);
  ByteSpan take() { return ByteSpan(received_).subspan(sizeof(RunName), std::exchange(size_, 0)); }

  // Negative while it is not bound.
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  void open();
  void tell_once(const char* what);

  std::string text_;
  sockaddr_in address_{};
  os::Fd socket_;
  Nanos opens_at_ = kLongAgo;
  std::array<std::uint8_t, sizeof(RunName) + protocol::kMaxDatagramBytes> received_{};
  std::size_t size_ = 0;  // past the run's name
  bool has_told_ = false;
};

}  // namespace kestrel::flatsat
