#include "trace/capture.hpp"

#include <fmt/format.h>
#include <linux/can.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <deque>
#include <fstream>
#include <optional>

#include "trace/merger.hpp"
#include "trace/sighting.hpp"
#include "vehicle/input_error.hpp"
#include "wire/notation.hpp"

namespace kestrel::trace {
namespace {

using vehicle::InputError;

constexpr std::size_t kLongestLine = 4096;
// A repeat may wait for the bus for this many frames.
constexpr std::size_t kWindow = 64;

std::string_view take_word(std::string_view& text) {
  constexpr std::string_view kBlanks = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  const std::string_view word = text.substr(0, text.find_first_of(kBlanks));
  text.remove_prefix(word.size());
  return word;
}

std::optional<std::uint64_t> parse_digits(std::string_view text, int base = 10) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

std::optional<Nanos> parse_timestamp(std::string_view word) {
  constexpr std::uint64_t kLastSecond = std::uint64_t{1} << 32;
  const std::size_t point = word.find('.');
  if (!word.starts_with('(') || !word.ends_with(')') || point == std::string_view::npos) return std::nullopt;
  std::string fraction(word.substr(point + 1, word.size() - point - 2));
  fraction.resize(9, '0');
  const auto seconds = parse_digits(word.substr(1, point - 1));
  const auto nanos = parse_digits(fraction);
  if (!seconds || !nanos || *seconds > kLastSecond) return std::nullopt;
  return std::chrono::seconds(*seconds) + Nanos(*nanos);
}

// An interface without gates keeps a frame that others rejected in its last bits. The repeat shows that they
// did, and no frame of lower priority can come before it.
class Attempts {
 public:
  explicit Attempts(const std::function<void(const Captured&)>& visit) : merger_(visit) {}

  void on_frame(BusId bus, const Captured& seen) {
    const auto first = latest(bus, [&](const can::Frame& frame) {
      return frame == seen.frame || frame.arbitration_key() > seen.frame.arbitration_key();
    });
    if (first != recent_.rend() && first->seen.frame == seen.frame) first->failed = first->seen.before_error;
    recent_.push_back({seen, bus});
    pass_on(kBusCount * kWindow);
  }

  void on_error(BusId bus) {
    const auto last = latest(bus, [](const can::Frame& /*frame*/) { return true; });
    if (last != recent_.rend()) last->seen.before_error = true;
  }

  void finish() {
    pass_on(0);
    merger_.finish();
  }

 private:
  struct Attempt {
    Captured seen;
    BusId bus = 0;
    bool failed = false;
  };

  std::deque<Attempt>::reverse_iterator latest(BusId bus, const auto& wanted) {
    return std::find_if(recent_.rbegin(), recent_.rend(),
                        [&](const Attempt& one) { return one.bus == bus && wanted(one.seen.frame); });
  }

  void pass_on(std::size_t keep) {
    for (; recent_.size() > keep; recent_.pop_front()) {
      if (!recent_.front().failed) merger_.on_frame(recent_.front().bus, recent_.front().seen);
    }
  }

  Merger merger_;
  std::deque<Attempt> recent_;
};

class LineReader {
 public:
  LineReader(std::vector<std::string> interfaces, Attempts& attempts)
      : chosen_(!interfaces.empty()), interfaces_(std::move(interfaces)), attempts_(attempts) {}

  void read(std::string_view text, std::size_t line) {
    if (text.find('\0') != std::string_view::npos)
      throw InputError("this is UTF-16 or not text at all; save it as UTF-8");
    if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
    const std::string_view stamp = take_word(text);
    if (stamp.empty() || stamp.starts_with('#')) return;
    if (stamp == "DROPCOUNT:") return on_drop(text, line);
    const auto at = parse_timestamp(stamp);
    const std::string_view interface = take_word(text);
    const std::string_view frame = take_word(text);
    const std::size_t mark = frame.find('#');
    const std::string_view direction = take_word(text);
    if (!at || mark == std::string_view::npos || direction.size() > 1 || !take_word(text).empty())
      throw InputError("this is not a line as `candump -L` writes them: (1700000000.000100) can0 123#0102");
    const auto bus = bus_of(interface);
    if (!bus || frame.substr(mark).starts_with("##")) return;  // no node sends CAN FD
    if (mark == 8 && (parse_digits(frame.substr(0, mark), 16).value_or(0) & CAN_ERR_FLAG) != 0)
      return attempts_.on_error(*bus);
    attempts_.on_frame(*bus, {*at, wire::parse_frame(frame), line});
  }

  void report_drops(const std::filesystem::path& file) const {
    if (drops_ == 0) return;
    fmt::print(stderr, "kestrel: {}:{}: candump says that it dropped frames here{}\n", file.string(),
               first_drop_, drops_ == 1 ? "" : fmt::format(", and in {} more places", drops_ - 1));
  }

 private:
  // `candump -d` names the interface in quotes.
  void on_drop(std::string_view notice, std::size_t line) {
    const auto named = [&](const std::string& name) {
      return notice.find('\'' + name + '\'') != std::string_view::npos;
    };
    if (chosen_ && std::ranges::none_of(interfaces_, named)) return;
    if (drops_++ == 0) first_drop_ = line;
  }

  std::optional<BusId> bus_of(std::string_view name) {
    const auto index = static_cast<std::size_t>(std::ranges::find(interfaces_, name) - interfaces_.begin());
    if (index < interfaces_.size()) return static_cast<BusId>(index);
    if (chosen_ || std::ranges::count(kCutInterfaceNames, name) != 0) return std::nullopt;
    if (index == kBusCount)
      throw InputError(fmt::format("{:?} is a third interface; name the vehicle's with --interface", name));
    interfaces_.emplace_back(name);
    return static_cast<BusId>(index);
  }

  bool chosen_;
  std::vector<std::string> interfaces_;
  Attempts& attempts_;
  std::size_t drops_ = 0;
  std::size_t first_drop_ = 0;
};

}  // namespace

void read_capture(const std::filesystem::path& file, const std::vector<std::string>& interfaces,
                  const std::function<void(const Captured&)>& visit) {
  if (interfaces.size() > kBusCount)
    throw InputError("a vehicle has two buses, so give two interfaces at most");
  std::ifstream in(file, std::ios::binary);
  Attempts attempts(visit);
  LineReader reader(interfaces, attempts);
  std::array<char, kLongestLine> text{};
  std::size_t line = 1;
  for (; in.getline(text.data(), text.size()); ++line) {
    try {
      reader.read({text.data(), static_cast<std::size_t>(in.gcount() - (in.eof() ? 0 : 1))}, line);
    } catch (const InputError& error) {
      // A capture that was stopped may end in the middle of a line.
      if (in.eof() && line > 1) {
        fmt::print(stderr, "kestrel: {}:{}: the last line is cut short\n", file.string(), line);
        break;
      }
      attempts.finish();
      throw InputError(fmt::format("{}:{}: {}", file.string(), line, error.what()));
    }
  }
  if (!in.is_open() || in.bad()) throw InputError(fmt::format("{}: {}", file.string(), std::strerror(errno)));
  attempts.finish();
  reader.report_drops(file);
  if (!in.eof()) {
    throw InputError(fmt::format("{}:{}: no line feed within {} bytes, so this is no candump log",
                                 file.string(), line, kLongestLine));
  }
}

}  // namespace kestrel::trace
