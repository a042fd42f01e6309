#include "vehicle/send_table.hpp"

#include <fmt/format.h>

#include <charconv>

#include "vehicle/rounding.hpp"

namespace kestrel::vehicle {
namespace {

std::vector<std::uint8_t> read_hex(const TomlTable& table, const Stream& stream) {
  std::string digits = table.text("data").value_or("");
  std::erase(digits, ' ');
  std::vector<std::uint8_t> data((digits.size() + 1) / 2);
  for (const char* pair = digits.c_str(); std::uint8_t & byte : data) {
    if (std::from_chars(pair, pair + 2, byte, 16).ptr != pair + 2)
      table.fail("data", R"(data has two hex digits for each byte, as in "01ff")");
    pair += 2;
  }
  if (std::ssize(data) != stream.bytes) {
    table.fail("data", fmt::format("stream {} carries {} bytes, not {}; give them as data or as signals",
                                   toml_string(stream.name), stream.bytes, data.size()));
  }
  return data;
}

// A text is a label, or else a number that is too long for TOML.
SignalValue raw_of_given(const Signal& signal, const toml::node& given) {
  if (const auto whole = given.value_exact<std::int64_t>()) return signal.raw_of(*whole);
  if (const auto real = given.value_exact<double>()) return signal.raw_of(*real);
  if (const auto flag = given.value_exact<bool>()) return signal.raw_of(*flag ? 1 : 0);
  const auto text = given.value_exact<std::string>();
  if (!text) throw std::invalid_argument(fmt::format("signal {} takes a number or a label", signal.name));
  if (const auto raw = signal.raw_of_label(*text)) return *raw;
  if (const auto number = parse_number(*text)) return signal.raw_of(*number);
  throw std::invalid_argument(fmt::format("signal {} has no label {}", signal.name, toml_string(*text)));
}

std::vector<std::uint8_t> read_signal_values(const TomlTable& table, const Stream& stream) try {
  const Rounding nearest(FE_TONEAREST);
  const TomlTable given = table.table("signals");
  SignalValues raws;
  for (const std::string& name : given.keys_in_file_order()) {
    const Signal* signal = find_signal(stream.signals, name);
    raws[name] = signal != nullptr ? raw_of_given(*signal, *given.find(name)) : 0;  // which is refused below
  }
  return encode_raw(stream.signals, stream.bytes, raws);
} catch (const std::invalid_argument& error) {
  table.fail("signals", fmt::format("stream {}: {}", toml_string(stream.name), error.what()));
}

}  // namespace

void read_send(Fault& send, const TomlTable& table, const Vehicle& vehicle) {
  const std::string name = table.text("stream").value();
  const auto stream = std::ranges::find(vehicle.streams, name, &Stream::name);
  if (stream == vehicle.streams.end() || stream->is_state)
    table.fail("stream", "no stream is named " + toml_string(name));
  send.stream = static_cast<StreamId>(stream - vehicle.streams.begin());
  if (stream->retired) table.fail("stream", fmt::format("stream {} is retired", toml_string(name)));
  if (vehicle.is_from_device(send.stream))
    table.fail("stream", fmt::format("stream {} comes from a device or a gateway", toml_string(name)));
  const bool by_signals = table.find("signals") != nullptr;
  if (by_signals && table.find("data") != nullptr) table.fail("signals", "give either data or signals");
  send.data = by_signals ? read_signal_values(table, *stream) : read_hex(table, *stream);
}

}  // namespace kestrel::vehicle
