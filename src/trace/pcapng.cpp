#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/can.h>

#include "trace/output.hpp"
#include "trace/sighting.hpp"
#include "trace/time_sorter.hpp"
#include "wire/notation.hpp"

namespace kestrel::trace {
namespace {

constexpr std::uint32_t kSectionHeader = 0x0A0D0D0A;
constexpr std::uint32_t kInterfaceDescription = 1;
constexpr std::uint32_t kEnhancedPacket = 6;
constexpr std::uint32_t kByteOrderMagic = 0x1A2B3C4D;
constexpr std::uint16_t kLinkTypeSocketCan = 227;

enum class Option : std::uint16_t { end = 0, comment = 1, interface_name = 2, time_resolution = 9 };

// In the host's byte order, which the section header declares.
template <class Value>
std::string_view bytes_of(const Value& value) {
  if constexpr (std::is_same_v<Value, std::string>) {
    return value;
  } else {
    return {reinterpret_cast<const char*>(&value), sizeof value};
  }
}

std::string pack(const auto&... values) {
  std::string bytes((bytes_of(values).size() + ...), '\0');
  char* next = bytes.data();
  ((next += bytes_of(values).copy(next, bytes_of(values).size())), ...);
  return bytes;
}

std::string option(Option code, std::string_view value) {
  std::string bytes = pack(code, static_cast<std::uint16_t>(value.size())).append(value);
  bytes.resize((bytes.size() + 3) / 4 * 4);
  return bytes;
}

std::string block(std::uint32_t type, const std::string& body, const std::string& options = {}) {
  const std::string end = options.empty() ? "" : option(Option::end, {});
  const auto size = static_cast<std::uint32_t>(body.size() + options.size() + end.size() + 12);
  return pack(type, size, body, options, end, size);
}

std::string file_header(const record::Reader& run, const Window& window) {
  std::string bytes =
      block(kSectionHeader, pack(kByteOrderMagic, std::uint16_t{1}, std::uint16_t{0}, std::int64_t{-1}));
  for (BusId bus = 0; bus < (window.segment ? 1 : kBusCount); ++bus) {
    const std::string_view name = window.interface(run, bus);
    bytes +=
        block(kInterfaceDescription, pack(kLinkTypeSocketCan, std::uint16_t{0}, std::uint32_t{CANFD_MTU}),
              option(Option::interface_name, name) + option(Option::time_resolution, "\x09"));
  }
  return bytes;
}

// The identifier is big-endian whatever the file's byte order.
std::string socketcan(std::uint32_t id_and_flags, std::uint8_t dlc, const can::Bytes& data) {
  const std::array<std::uint8_t, 4> lengths{std::min<std::uint8_t>(dlc, 8), 0, 0,
                                            dlc > 8 ? dlc : std::uint8_t{0}};
  return pack(htonl(id_and_flags), lengths, data);
}

std::string socketcan(can::FrameView frame) {
  const std::uint32_t id = frame.id | (frame.extended ? CAN_EFF_FLAG : 0) | (frame.remote ? CAN_RTR_FLAG : 0);
  if (!frame.fd()) return socketcan(id, frame.dlc, frame.head().data);
  const std::array<std::uint8_t, 4> length_and_flags{static_cast<std::uint8_t>(frame.size()), frame.flags};
  return pack(htonl(id), length_and_flags, can::FdPart::of(frame).payload);
}

std::string packet(BusId bus, Nanos at, const std::string& content, const std::string& options = {}) {
  const auto time = static_cast<std::uint64_t>((kEpoch + at).count());
  const auto size = static_cast<std::uint32_t>(content.size());
  const std::string body = pack(std::uint32_t{bus}, static_cast<std::uint32_t>(time >> 32),
                                static_cast<std::uint32_t>(time), size, size, content);
  return block(kEnhancedPacket, body, options);
}

std::string explain(const record::Attempt& attempt) {
  const std::string frame = wire::format_frame(attempt.view());
  if (attempt.error == record::WireError::none) return "overload after " + frame;
  if (attempt.error == record::WireError::cut) return "the sender left the wire during " + frame;
  return fmt::format("{} error at bit {} of {}", record::name_of(attempt.error, record::kWireErrorNames),
                     attempt.error_bit, frame);
}

}  // namespace

void write_pcapng(const record::Reader& run, const Window& window, std::FILE* out) {
  const vehicle::Vehicle rates = window.rates(run);
  const Nanos shift = Window::shift(run);
  TimeSorter<std::string> sorter;
  const auto describe = [&](const record::Attempt& attempt) {
    if (const auto seen = frame_of(attempt, rates)) {
      sorter.add(seen->at, packet(attempt.bus, seen->at + shift, socketcan(seen->frame)));
    }
    if (const auto error = error_of(attempt, rates)) {
      const std::string content = socketcan(CAN_ERR_FLAG | error->frame.error_class, 8, error->frame.data);
      sorter.add(error->at,
                 packet(attempt.bus, error->at + shift, content, option(Option::comment, explain(attempt))));
    }
  };
  Output output(out);
  const auto write = [&](Nanos /*at*/, const std::string& bytes) { output.add(bytes); };
  write({}, file_header(run, window));
  sorter.play(run, window, describe, write);
}

}  // namespace kestrel::trace
