// A flatsat computer's cross-link: UDP to a broadcast address. Each datagram begins with the name of its run,
// and ends with a tag that only a holder of the token can make.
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
  // A node's program may be given it, since the token does not follow from it.
  static std::string key_from(const std::string& token);
  // "HOST:PORT". Throws vehicle::InputError unless that is, or may come to be, a broadcast address of IPv4.
  LinkSocket(std::string address, std::string key);

  // With kNoRun, these send and take nothing.
  void broadcast(RunName run, ByteSpan datagram);
  // Returns whether take() now has a datagram. It reads at most one.
  bool look(RunName run);
  ByteSpan take() { return ByteSpan(received_).subspan(sizeof(RunName), std::exchange(size_, 0)); }

  // Negative while it is not bound.
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  using Tag = std::array<std::uint8_t, 32>;

  static Tag tag_of(ByteSpan bytes, const std::string& key);
  void open();
  void tell_once(const char* what);

  std::string text_;
  std::string key_;
  sockaddr_in address_{};
  os::Fd socket_;
  Nanos opens_at_ = kLongAgo;
  std::array<std::uint8_t, sizeof(RunName) + protocol::kMaxDatagramBytes + sizeof(Tag)> received_{};
  std::size_t size_ = 0;  // past the run's name
  bool has_told_ = false;
};

}  // namespace kestrel::flatsat
