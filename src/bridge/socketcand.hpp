// socketcand's text protocol, as far as a raw-mode client uses it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "can/any_frame.hpp"
#include "can/units.hpp"

namespace kestrel::bridge {

struct Open {
  std::optional<BusId> bus;
  std::string other{};  // the name, if it is not that of a main bus
  bool operator==(const Open&) const = default;
};
struct Send {
  can::Frame frame;
  // It has length 0 and then an empty data field, which is how python-can writes a remote frame too.
  bool may_be_remote = false;
  can::FdPart fd{};
  bool operator==(const Send&) const = default;
};
enum class Bare : std::uint8_t { rawmode, bcmmode, echo };
struct Malformed {
  std::string cause;
  bool operator==(const Malformed&) const = default;
};
using Request = std::variant<Open, Send, Bare, Malformed>;

// Requests follow one another with no separator, and a read may end anywhere.
class RequestParser {
 public:
  static constexpr std::size_t kLongestRequest = 256;

  std::vector<Request> feed(std::string_view bytes);

 private:
  bool inside_ = false;
  std::string text_;  // since the last '<'
};

// Each begins with a space, for python-can before 4.3.1 drops one character after every read.
std::string frame_message(can::FrameView frame, Nanos at);
std::string error_message(std::uint32_t error_class, Nanos at);

}  // namespace kestrel::bridge
