#include "trace/capture.hpp"

#include <fmt/format.h>
#include <linux/can.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <deque>
#include <fstream>
#include <optional>
#include <utility>

#include "trace/merger.hpp"
#include "trace/sighting.hpp"
#include "vehicle/input_error.hpp"
#include "wire/notation.hpp"

namespace kestrel::trace {
namespace {

using vehicle::InputError;

constexpr std::size_t kLongestLine = 4096;
// A file that has no whole line of a frame this near its start is no capture.
constexpr std::size_t kLongestPreamble = 1 << 20;
// A repeat may wait for the bus for this many frames.
constexpr std::size_t kWindow = 64;

std::string_view take_word(std::string_view& text) {
  const auto is_blank = [](char one) { return one == ' ' || one == '\t' || one == '\r'; };
  text = {std::ranges::find_if_not(text, is_blank), text.end()};
  const std::string_view word(text.begin(), std::ranges::find_if(text, is_blank));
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
    const auto first = latest(bus, [&](can::FrameView frame) {
      return frame == seen.frame || frame.arbitration_key() > seen.frame.arbitration_key();
    });
    if (first != recent_.rend() && first->seen.frame == seen.frame) first->failed = first->seen.before_error;
    recent_.push_back({seen, bus});
    recent_.back().seen.errors_before = std::exchange(errors_[bus], 0);
    pass_on(kBusCount * kWindow);
  }

  void on_error(BusId bus) {
    ++errors_[bus];
    const auto last = latest(bus, [](can::FrameView /*frame*/) { return true; });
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
  std::array<int, kBusCount> errors_{};
};

class LineReader {
 public:
  LineReader(std::string file, std::vector<std::string> interfaces, Attempts& attempts)
      : file_(std::move(file)),
        chosen_(!interfaces.empty()),
        interfaces_(std::move(interfaces)),
        attempts_(attempts) {}

  // Returns why the line cannot be used, if so.
  std::optional<std::string> read(std::string_view text, std::size_t line) {
    if (text.find('\0') != std::string_view::npos)
      return has_frames_ ? "this line has zero bytes" : "this is UTF-16 or not text at all; save it as UTF-8";
    if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
    const std::string_view stamp = take_word(text);
    if (stamp == "DROPCOUNT:") on_drop(text, line);
    if (stamp.empty() || stamp.starts_with('#') || stamp == "DROPCOUNT:") return std::nullopt;
    const auto at = parse_timestamp(stamp);
    const std::string_view interface = take_word(text);
    const std::string_view frame = take_word(text);
    const std::size_t mark = frame.find('#');
    const std::string_view direction = take_word(text);
    if (!at || mark == std::string_view::npos || direction.size() > 1 || !take_word(text).empty())
      return "this is not a line as `candump -L` writes them: (1700000000.000100) can0 123#0102";
    const bool error = mark == 8 && (parse_digits(frame.substr(0, mark), 16).value_or(0) & CAN_ERR_FLAG) != 0;
    Captured seen{*at, {}, line};
    try {
      if (!error) seen.frame = wire::parse_any_frame(frame);
    } catch (const InputError& flaw) {
      if (!chosen_ || bus_of(interface, line)) return flaw.what();
    }
    has_frames_ = true;
    if (const auto bus = bus_of(interface, line))
      error ? attempts_.on_error(*bus) : attempts_.on_frame(*bus, seen);
    return std::nullopt;
  }

  // A logger that loses power leaves part of a line, or zeros, and appends its next line to that.
  void salvage(std::string_view damaged, std::size_t line) {
    const std::size_t start = damaged.rfind('(');
    if (start != std::string_view::npos && start != 0 && has_frames_) read(damaged.substr(start), line);
  }

  [[nodiscard]] bool has_frames() const { return has_frames_; }

  void report_drops(const Remark& remark) const {
    if (drops_ == 0) return;
    remark(fmt::format("{}:{}: candump says that it dropped frames here{}", file_, first_drop_,
                       drops_ == 1 ? "" : fmt::format(", and in {} more places", drops_ - 1)));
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

  std::optional<BusId> bus_of(std::string_view name, std::size_t line) {
    const auto index = static_cast<std::size_t>(std::ranges::find(interfaces_, name) - interfaces_.begin());
    if (index < interfaces_.size()) return static_cast<BusId>(index);
    if (chosen_ || std::ranges::count(kCutInterfaceNames, name) != 0) return std::nullopt;
    if (index == kBusCount)
      throw InputError(fmt::format("{}:{}: {:?} is a third interface; name the vehicle's with --interface",
                                   file_, line, name));
    interfaces_.emplace_back(name);
    return static_cast<BusId>(index);
  }

  std::string file_;
  bool chosen_;
  bool has_frames_ = false;
  std::vector<std::string> interfaces_;
  Attempts& attempts_;
  std::size_t drops_ = 0;
  std::size_t first_drop_ = 0;
};

// Of a line that is too long, it keeps only the end.
class Lines {
 public:
  explicit Lines(std::istream& in) : in_(in) {}

  // It stops early once `most` bytes of the file have been read.
  std::optional<std::string_view> next(std::size_t most) {
    too_long_ = false;
    for (std::size_t kept = 0;; kept = kLongestLine / 2) {
      const bool whole =
          static_cast<bool>(in_.getline(&text_[kept], static_cast<std::streamsize>(text_.size() - kept)));
      const auto count = static_cast<std::size_t>(in_.gcount());
      bytes_ += count;
      if (count + kept == 0 || in_.bad()) return std::nullopt;
      if (whole || in_.eof() || bytes_ >= most)
        return std::string_view(text_.data(), kept + count - (in_.good() ? 1 : 0));
      too_long_ = true;
      std::memcpy(text_.data(), &text_[kLongestLine / 2], kLongestLine / 2);
      in_.clear();
    }
  }

  [[nodiscard]] bool too_long() const { return too_long_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  std::istream& in_;
  std::array<char, kLongestLine + 1> text_{};
  std::size_t bytes_ = 0;
  bool too_long_ = false;
};

}  // namespace

void read_capture(const std::filesystem::path& file, const std::vector<std::string>& interfaces,
                  const std::function<void(const Captured&)>& visit, const Remark& remark) {
  if (interfaces.size() > kBusCount)
    throw InputError("a vehicle has two buses, so give two interfaces at most");
  std::ifstream in(file, std::ios::binary);
  Attempts attempts(visit);
  LineReader reader(file.string(), interfaces, attempts);
  Lines lines(in);
  BadLines bad(file.string(), remark);
  for (std::size_t line = 1; reader.has_frames() || lines.bytes() < kLongestPreamble; ++line) {
    const auto text = lines.next(reader.has_frames() ? SIZE_MAX : kLongestPreamble);
    if (!text) break;
    const auto flaw = lines.too_long() ? fmt::format("no line feed within {} bytes", kLongestLine)
                                       : reader.read(*text, line);
    if (!flaw) continue;
    bad.add(line, in.eof() && reader.has_frames() ? "the last line is cut short" : *flaw);
    reader.salvage(*text, line);
  }
  if (!in.is_open() || in.bad()) throw InputError(fmt::format("{}: {}", file.string(), std::strerror(errno)));
  if (!reader.has_frames() && !bad.named().empty()) throw InputError(bad.named().front());
  bad.finish();
  attempts.finish();
  reader.report_drops(remark);
}

}  // namespace kestrel::trace
