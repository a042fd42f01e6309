#include "protocol/core/copies/report.hpp"

#include "protocol/core/copies/numbers.hpp"

namespace kestrel::protocol::core {
namespace {

// A run begins with the width of its length, or else one of these.
constexpr int kRunBits = 4;
constexpr int kLongRun = 13;  // a width follows
constexpr int kToAnEra = 14;  // how many eras on
constexpr int kToTheEnd = 15;

// Of the end of a gap that reaches into a later era.
constexpr std::size_t kLeastDigits = 8;
constexpr std::size_t kMostDigits = 20;
constexpr int digits_in(std::size_t room) { return static_cast<int>(std::min(room, kMostDigits)); }

// Returns whether it has told just where that ends.
bool put_run(BitWriter& out, Range run, bool held) {
  const auto fits = [&](int bits) { return std::cmp_greater_equal(out.bits_left(), kRunBits + bits); };
  if (!fits(0)) return false;
  const Position eras = era_at(run.end) - era_at(run.first) + (held ? 0 : 1);
  const bool crosses = era_at(run.first) != era_at(run.end);
  if (run.end >= kLastPosition || (crosses && !held && !fits(kShortWidthBits + tail_bits(eras)))) {
    out.put(kToTheEnd, kRunBits);
    return false;
  }
  if (crosses && fits(kShortWidthBits + tail_bits(eras))) {
    out.put(kToAnEra, kRunBits);
    put_short(out, eras);
    if (held || out.bits_left() <= kLeastDigits) return false;
    out.put(1, 1);
    out.put(run.end, digits_in(out.bits_left()));
    return false;
  }
  const Position most = (Position{1} << (fits(kShortWidthBits) ? kEraShift : kLongRun - 1)) - 1;
  const Position length = std::min(run.end - run.first, most);
  const auto width = static_cast<int>(std::bit_width(length));
  out.put(std::min(width, kLongRun), kRunBits);
  if (width >= kLongRun) out.put(width, kShortWidthBits);
  const int kept = std::min(width - 1, static_cast<int>(out.bits_left()));
  out.put(length >> (width - 1 - kept), kept);
  return kept == width - 1 && length == run.end - run.first;
}

// Where it ends. That is no further than `first` if there is none.
Position get_run(BitReader& in, Position first) {
  auto width = static_cast<int>(in.get(kRunBits));
  if (in.overran()) return first;
  if (width == kToTheEnd) return kLastPosition;
  if (width == kToAnEra) return ((first >> kEraShift) + get_short(in)) << kEraShift;
  if (width == kLongRun) width = static_cast<int>(in.get(kShortWidthBits));
  if (width == 0) return first;
  const int kept = std::min(width - 1, static_cast<int>(in.bits_left()));
  return first + ((Position{1} << kept | in.get(kept)) << (width - 1 - kept));
}

}  // namespace

can::Frame Report::frame(const Plan& plan, std::uint32_t id, std::uint8_t salt) const {
  can::Frame made{.id = id, .dlc = 8};
  BitWriter out(made.data);
  out.put(static_cast<unsigned>(Query::report), kQueryBits);
  for (const bool flag : {holds, lost}) out.put(flag ? 1 : 0, 1);
  put_short_position(out, from);
  bool goes_on = true;
  each([&](Range run, bool held) { goes_on = goes_on && put_run(out, run, held); });
  return plan.lacks(Ability::send_codes) ? made : plan.with_code(made, low_bits(salt, kCodeBits));
}

Report Report::read(const can::Frame& frame) {
  BitReader in(frame.data, kQueryBits);
  Report report;
  report.holds = in.get(1) != 0;
  report.lost = in.get(1) != 0;
  report.from = get_short_position(in);
  for (Position first = report.from; report.runs < report.ends.size(); ++report.runs) {
    const bool crosses = BitReader(in).get(kRunBits) == kToAnEra;
    const Position end = std::min(get_run(in, first), kLastPosition);
    if (end <= first) break;
    first = report.ends[report.runs] = end;
    if (!crosses || in.bits_left() <= kLeastDigits || in.get(1) == 0) continue;
    const int digits = digits_in(in.bits_left());
    report.end_digits = Position{1} << digits | in.get(digits);
    ++report.runs;
    break;
  }
  return report;
}

Report Report::read(const can::Frame& frame, const Store& own) {
  Report report = read(frame);
  if (report.end_digits == 0) return report;
  Position& end = report.ends[report.runs - 1];
  const Position base = era_base(era_at(end - 1));
  const Position first = own.held_from(base).value_or(Range{end}).first;
  if (first >= end) {
    end = base;
    return report;
  }
  const Position period = std::bit_floor(report.end_digits);
  const Position extent = own.held_below(end).value_or(Range{first, end}).end - first;
  if (extent >= period) return report;
  // It may lie as far before this disk's entries of that era as after them.
  const Position lowest = first - std::min((period - extent) / 2, first - base);
  end = std::min(lowest + (report.end_digits - lowest) % period, end);
  return report;
}

}  // namespace kestrel::protocol::core
