#include "wire/notation.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>

#include "vehicle/input_error.hpp"

namespace kestrel::wire {
namespace {

class Parser {
 public:
  explicit Parser(std::string_view text) : text_(text), rest_(text) {}

  can::AnyFrame parse(bool may_be_fd) {
    identifier();
    frame_.remote = skip('R') || skip('r');
    if (frame_.remote) {
      remote_length();
    } else if (skip('#')) {
      if (!may_be_fd) refuse("only a classic frame can stand here, and this is CAN FD");
      fd_flags();
      frame_.dlc = can::fd_length_code(data(can::kMaxFdBytes));  // padded with zeros, as by cansend
    } else {
      frame_.dlc = data(8);
    }
    if (!frame_.fd() && skip('_')) long_length_code();
    if (!rest_.empty()) refuse("there is text after its end");
    return frame_;
  }

 private:
  void identifier() {
    const std::size_t digits = rest_.find('#');
    if (digits != 3 && digits != 8) refuse("it must start with 3 or 8 hex digits and #, as in 123#0102");
    frame_.extended = digits == 8;
    frame_.id = hex(digits, "the identifier is not hex");
    if (frame_.id >> (frame_.extended ? 29 : 11) != 0) {
      refuse(frame_.extended ? "the identifier is over 1FFFFFFF" : "a 3-digit identifier is at most 7FF");
    }
    skip('#');
  }

  void remote_length() {
    if (rest_.empty()) return;
    constexpr std::string_view kCause = "a remote frame's length is one digit from 0 to 8";
    frame_.dlc = static_cast<std::uint8_t>(hex(1, kCause));
    if (frame_.dlc > 8) refuse(kCause);
  }

  void fd_flags() {
    constexpr std::string_view kCause =
        "## takes a digit of flags from 0 to 7, as in 123##1AA: 1 is BRS and 2 ESI";
    const std::uint32_t flags = hex(1, kCause);
    if (flags > (can::kBrs | can::kEsi | can::kFdf)) refuse(kCause);
    frame_.flags = static_cast<std::uint8_t>(flags | can::kFdf);
  }

  // Returns how many bytes there were.
  std::uint8_t data(int most) {
    std::uint8_t size = 0;
    for (skip('.'); !rest_.empty() && rest_.front() != '_'; skip('.')) {
      if (size == most) refuse(fmt::format("it has more than {} data bytes", most));
      frame_.data[size++] = static_cast<std::uint8_t>(
          hex(2, frame_.fd() ? "after the digit of flags, each data byte is two hex digits"
                             : "each data byte is two hex digits"));
    }
    return size;
  }

  void long_length_code() {
    constexpr std::string_view kCause = "_ takes a length code from 9 to F, on a frame of length 8";
    const std::uint32_t code = hex(1, kCause);
    if (frame_.dlc != 8 || code <= 8) refuse(kCause);
    frame_.dlc = static_cast<std::uint8_t>(code);
  }

  bool skip(char mark) {
    if (!rest_.starts_with(mark)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::uint32_t hex(std::size_t digits, std::string_view cause) {
    std::uint32_t value = 0;
    if (rest_.size() < digits) refuse(cause);
    const char* end = rest_.data() + digits;
    if (std::from_chars(rest_.data(), end, value, 16).ptr != end) refuse(cause);
    rest_.remove_prefix(digits);
    return value;
  }

  [[noreturn]] void refuse(std::string_view cause) const {
    throw vehicle::InputError(fmt::format("bad frame {:?}: {}", text_, cause));
  }

  std::string_view text_;
  std::string_view rest_;
  can::AnyFrame frame_;
};

}  // namespace

can::Frame parse_frame(std::string_view text) { return Parser(text).parse(false).view().head(); }

can::AnyFrame parse_any_frame(std::string_view text) { return Parser(text).parse(true); }

std::string format_id(const can::Frame& frame) {
  return frame.extended ? fmt::format(FMT_COMPILE("{:08X}"), frame.id)
                        : fmt::format(FMT_COMPILE("{:03X}"), frame.id);
}

void append_hex(std::string& text, ByteSpan bytes) {
  text.resize(text.size() + 2 * bytes.size());
  boost::algorithm::hex(bytes.begin(), bytes.end(), text.end() - 2 * std::ssize(bytes));
}

std::string format_data(can::FrameView frame) {
  std::string text;
  append_hex(text, frame.payload());
  return text;
}

std::string format_frame(can::FrameView frame) {
  std::string text = format_id(frame.bare()) + '#';
  if (frame.fd()) text += '#' + fmt::to_string(frame.flags & ~can::kFdf);
  append_hex(text, frame.payload());
  if (frame.remote) text += frame.dlc == 0 ? "R" : fmt::format("R{}", std::min<int>(frame.dlc, 8));
  if (!frame.fd() && frame.dlc > 8) text += fmt::format("_{:X}", frame.dlc);
  return text;
}

}  // namespace kestrel::wire
