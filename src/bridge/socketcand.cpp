#include "bridge/socketcand.hpp"

#include <fmt/format.h>
#include <linux/can.h>

#include <charconv>
#include <span>

#include "trace/sighting.hpp"
#include "wire/notation.hpp"

namespace kestrel::bridge {
namespace {

using Words = std::span<const std::string_view>;

std::vector<std::string_view> split(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n";
  std::vector<std::string_view> words;
  for (std::size_t start = text.find_first_not_of(kBlanks); start != std::string_view::npos;) {
    const std::size_t end = text.find_first_of(kBlanks, start);
    words.push_back(text.substr(start, end - start));
    start = text.find_first_not_of(kBlanks, end);
  }
  return words;
}

// SavvyCAN prints signed numbers, so a value of `bits` with its top bit set may come negative or
// sign-extended.
std::optional<std::uint32_t> hex(std::string_view word, int bits) {
  const bool negative = word.starts_with('-');
  std::uint64_t digits = 0;
  const auto [end, error] = std::from_chars(word.begin() + (negative ? 1 : 0), word.end(), digits, 16);
  if (error != std::errc{} || end != word.end() || (negative && digits > UINT32_MAX)) return {};
  const auto value = static_cast<std::int64_t>(negative ? -digits : digits);
  const std::int64_t count = std::int64_t{1} << bits;
  if (value < -count / 2 || value >= count) return {};
  return static_cast<std::uint32_t>(value & (count - 1));
}

std::optional<std::uint32_t> decimal(std::string_view word) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
  return error == std::errc{} && end == word.end() ? std::optional(value) : std::nullopt;
}

Request parse_open(std::string_view name) {
  if (name == "a" || name == trace::kInterfaceNames[0]) return Open{0};
  if (name == "b" || name == trace::kInterfaceNames[1]) return Open{1};
  return Open{{}, std::string(name)};
}

// Of `fdsend`, the words are without the flags.
Request parse_send(Words words, bool ends_with_empty_field, std::uint8_t flags = 0) {
  if (words.size() < 2) return Malformed{"send needs an identifier and a length"};
  const auto id = hex(words[0], 32);
  const bool flagged = id && (*id & CAN_EFF_FLAG) != 0;
  if (!id || (*id & ~CAN_EFF_FLAG) > CAN_EFF_MASK || (words[0].size() > 8 && !flagged))
    return Malformed{"the identifier is not hex up to 1FFFFFFF"};
  const auto length = flags == 0 ? hex(words[1], 8) : decimal(words[1]);
  if (flags == 0 && (!length || *length > 8))
    return Malformed{"the length is not 0 to 8; CAN FD needs fdsend"};
  if (!length || *length > can::kMaxFdBytes) return Malformed{"the length is not 0 to 64, in decimal"};
  if (words.size() - 2 != *length) {
    return Malformed{"the data does not match the length; socketcand cannot express a remote frame"};
  }
  // python-can before 4.2 does not pad, so a large identifier is extended at any width.
  can::AnyFrame frame(can::Frame{.id = *id & CAN_EFF_MASK,
                                 .extended = words[0].size() == 8 || *id > 0x7FF,
                                 .dlc = can::fd_length_code(static_cast<int>(*length))});
  frame.flags = flags;
  for (std::size_t next = 0; const std::string_view word : words.subspan(2)) {
    const auto byte = hex(word, 8);
    if (!byte) return Malformed{"a data byte is not hex up to FF"};
    frame.data[next++] = static_cast<std::uint8_t>(*byte);
  }
  return Send{frame.view().head(), frame.dlc == 0 && ends_with_empty_field, can::FdPart::of(frame)};
}

Request parse_fd_send(std::vector<std::string_view> words) {
  const auto flags = words.size() > 3 ? hex(words[2], 3) : std::nullopt;
  if (!flags) return Malformed{"fdsend needs an identifier, flags from 0 to 7 and a length"};
  words.erase(words.begin() + 2);
  return parse_send(Words(words).subspan(1), false,
                    can::kFdf | (*flags & can::kBrs));  // ESI is the controller's
}

Request parse(std::string_view text) {
  if (text.size() > RequestParser::kLongestRequest) return Malformed{"the request is too long"};
  const std::vector<std::string_view> words = split(text);
  if (words.size() == 1 && words[0] == "rawmode") return Bare::rawmode;
  if (words.size() == 1 && words[0] == "bcmmode") return Bare::bcmmode;
  if (words.size() == 1 && words[0] == "echo") return Bare::echo;
  if (words.size() == 2 && words[0] == "open") return parse_open(words[1]);
  if (!words.empty() && words[0] == "send") return parse_send(Words(words).subspan(1), text.ends_with("  "));
  if (!words.empty() && words[0] == "fdsend") return parse_fd_send(words);
  return Malformed{"unknown command"};
}

}  // namespace

std::vector<Request> RequestParser::feed(std::string_view bytes) {
  std::vector<Request> requests;
  for (const char byte : bytes) {
    if (byte == '<') {
      if (inside_) requests.emplace_back(Malformed{"a request has no closing bracket"});
      inside_ = true;
      text_.clear();
    } else if (inside_ && byte == '>') {
      requests.push_back(parse(text_));
      inside_ = false;
    } else if (inside_ && text_.size() <= kLongestRequest) {
      text_ += byte;
    }
  }
  return requests;
}

// An empty payload leaves two spaces, which python-can needs.
std::string frame_message(can::FrameView frame, Nanos at) {
  if (frame.fd()) {
    return fmt::format(" < fdframe {} {:02X} {} {} >", wire::format_id(frame.bare()),
                       frame.flags & ~can::kFdf, trace::format_timestamp(at), wire::format_data(frame));
  }
  return fmt::format(" < frame {} {} {} >", wire::format_id(frame.bare()), trace::format_timestamp(at),
                     wire::format_data(frame));
}

std::string error_message(std::uint32_t error_class, Nanos at) {
  return fmt::format(" < error {:03X} {} >", error_class, trace::format_timestamp(at));
}

}  // namespace kestrel::bridge
