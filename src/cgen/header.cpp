#include "cgen/header.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cgen/field.hpp"
#include "cgen/text.hpp"

namespace kestrel::cgen {
namespace {

using vehicle::number_text;
using vehicle::Signal;

template <class Named>
std::vector<std::string> identifiers_of(const std::vector<Named>& all) {
  std::vector<std::string> names(all.size());
  std::ranges::transform(all, names.begin(), &Named::name);
  return identifiers_for(names);
}

// A signal in its stream's structure.
struct Member {
  const Signal* signal = nullptr;
  Field field;
  std::string name;
  std::vector<std::string> selected_by{};  // a test of the message for each multiplexer, the outermost first
  bool multiplexes = false;

  [[nodiscard]] std::string is_selected() const { return fmt::format("{}", fmt::join(selected_by, " && ")); }
};

std::vector<Member> members_of(const vehicle::Stream& stream) {
  std::vector<Member> members;
  for (std::string& name : identifiers_of(stream.signals)) {
    const Signal& signal = stream.signals[members.size()];
    members.push_back({&signal, Field(signal), std::move(name)});
  }
  for (Member& member : members) {
    for (const Signal* inner = member.signal; !inner->multiplexer.empty();) {
      Member& outer = members[find_signal(stream.signals, inner->multiplexer) - stream.signals.data()];
      outer.multiplexes = true;
      member.selected_by.insert(member.selected_by.begin(), outer.field.is_in(inner->when));
      inner = outer.signal;
    }
  }
  return members;
}

std::string structure(const std::string& stream, const std::vector<Member>& members) {
  std::string values;
  std::string flags;
  for (const Member& member : members) {
    values += fmt::format("  {} {};  // {}\n", member.field.type(), member.name, member.field.description());
    if (!member.selected_by.empty()) flags += fmt::format("    bool {};\n", member.name);
  }
  if (!flags.empty())
    values += "  struct {\n" + flags + "  } has;  // after unpacking: those that their multiplexers select\n";
  return fmt::format("struct kestrel_signals_{} {{\n{}}};\n", stream, values);
}

std::string initializer(const std::string& stream, const std::vector<Member>& members) {
  std::string body;
  for (const Member& member : members)
    body +=
        fmt::format("  signals->{} = {};\n", member.name, member.field.constant(member.signal->initial_raw));
  return fmt::format(
      "static inline void kestrel_init_{0}(struct kestrel_signals_{0}* signals) {{\n"
      "  memset(signals, 0, sizeof *signals);\n{1}}}\n",
      stream, body);
}

std::string unpacker(const std::string& stream, const std::vector<Member>& members) {
  std::string body;
  for (const Member& member : members) {
    if (!member.selected_by.empty())
      body += fmt::format("  signals->has.{0} = {1};\n  if (signals->has.{0})\n  ", member.name,
                          member.is_selected());
    body += fmt::format("  signals->{} = {};\n", member.name, member.field.read());
  }
  return fmt::format(
      "static inline void kestrel_unpack_{0}(struct kestrel_signals_{0}* signals, const uint8_t* data) {{\n"
      "  memset(signals, 0, sizeof *signals);\n{1}}}\n",
      stream, body);
}

std::string if_selected(const Member& member, const std::vector<std::string>& statements) {
  if (member.selected_by.empty()) return fmt::format("  {}\n", fmt::join(statements, "\n  "));
  return fmt::format("  if ({}) {{\n    {}\n  }}\n", member.is_selected(), fmt::join(statements, "\n    "));
}

std::string putting(const Member& member) {
  const std::string value = "signals->" + member.name;
  std::vector<std::string> statements;
  const auto fail_if = [&](const std::string& test) {
    if (!test.empty())
      statements.push_back(fmt::format("if ({}) return {};", test, literal(member.signal->name)));
  };
  fail_if(member.field.misfit(value));
  fail_if(fmt::format("!kestrel_bits_put(data, fixed, {}, {}, {})", member.field.place(),
                      member.field.pattern(value),
                      member.field.constant_pattern(member.signal->initial_raw)));
  return if_selected(member, statements);
}

// A multiplexer's bits become fixed, since no signal may change one that has been read.
std::string filling(const Member& member) {
  std::vector statements{fmt::format("kestrel_bits_fill(data, fixed, filled, {}, {});", member.field.place(),
                                     member.field.constant_pattern(member.signal->initial_raw))};
  if (member.multiplexes)
    statements.push_back(fmt::format("kestrel_bits_fill(data, fixed, fixed, {}, 0);", member.field.place()));
  return if_selected(member, statements);
}

// In the order of vehicle::encode_raw, one level of multiplexing at a time.
std::string packer(const std::string& stream, int bytes, const std::vector<Member>& members) {
  struct Level {
    std::string changed, initial, zero;
  };
  std::map<std::size_t, Level> levels;
  for (const Member& member : members) {
    Level& level = levels[member.selected_by.size()];
    level.changed += putting(member);
    (member.signal->initial_raw != 0 ? level.initial : level.zero) += filling(member);
  }
  std::string body;
  for (const auto& [depth, level] : levels) body += level.changed + level.initial + level.zero;
  return fmt::format(
      "static inline const char* kestrel_pack_{0}(uint8_t* data, const struct kestrel_signals_{0}* signals) "
      "{{\n"
      "  uint8_t fixed[{1}] = {{0}}, filled[{1}] = {{0}};\n  memset(data, 0, {1});\n{2}  return NULL;\n}}\n",
      stream, bytes, body);
}

// Those of all streams share one name space.
class Labels {
 public:
  void add(const vehicle::Stream& stream, const Member& member) {
    std::map<std::string_view, int> uses;
    for (const auto& [raw, label] : member.signal->labels) ++uses[label];
    for (const auto& [raw, label] : member.signal->labels) {
      if (!member.signal->holds_raw(raw)) continue;
      names_.push_back(fmt::format("{}: {} = {}{}", stream.name, member.signal->name, label,
                                   uses[label] > 1 ? ' ' + number_text(raw) : ""));
      values_.push_back(member.field.constant(raw));
    }
  }

  [[nodiscard]] std::string code() const {
    const std::vector<std::string> identifiers = identifiers_for(names_);
    std::string out;
    for (std::size_t i = 0; i < names_.size(); ++i) {
      out += fmt::format("#define KESTREL_LABEL_{} ({})  // {}\n", upper_case(identifiers[i]), values_[i],
                         literal(names_[i]));
    }
    return out.empty() ? out : '\n' + out;
  }

 private:
  std::vector<std::string> names_;
  std::vector<std::string> values_;
};

constexpr std::string_view kOutline = R"(// The streams of {vehicle}. Made by `kestrel plan --c`: do not edit.
//
// For each stream that has signals, kestrel_init_ gives them their initial values, and kestrel_unpack_ reads
// them from a message. kestrel_pack_ writes a message, and returns NULL or the name of a signal that does not
// fit. `data` has KESTREL_BYTES_ bytes.
#ifndef KESTREL_PLANNED_STREAMS_H
#define KESTREL_PLANNED_STREAMS_H

#include <float.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

{numbers}{labels}
// Give this to kestrel_start, which then numbers the streams as above and checks that they have not changed.
// In C++, give it to kestrel::require_streams.
static inline const char* const* kestrel_planned_streams(void) {{
  static const char* const names_and_digests[] = {{
{digests}      NULL}};
  return names_and_digests;
}}
{helpers}{functions}
#endif
)";

}  // namespace

std::string header_for(const vehicle::Vehicle& vehicle) {
  const std::vector<std::string> names = identifiers_of(vehicle.streams);
  std::string numbers;
  std::string digests;
  std::string functions;
  Labels labels;
  for (StreamId id = 0; id < names.size(); ++id) {
    const vehicle::Stream& stream = vehicle.streams[id];
    // The C++ callbacks count the gateways' copies and reports, so the next stream holds their places too.
    const auto next = std::ranges::find_if(vehicle.streams.begin() + id, vehicle.streams.end(),
                                           &vehicle::Stream::is_declared);
    if (next == vehicle.streams.end()) break;
    const vehicle::Stream& listed = *next;
    digests += fmt::format("      {}, \"{}{}\",\n", literal(listed.name), layout_digest(listed),
                           listed.retired ? kRetiredMark : "");
    if (!stream.is_declared()) continue;
    const std::string& name = names[id];
    numbers += fmt::format(
        "enum {{ KESTREL_STREAM_{0} = {1}, KESTREL_BYTES_{0} = {2} }};  // {3}, from {4}\n", upper_case(name),
        id, stream.bytes, literal(stream.name), literal(vehicle.sender_name(id)));
    if (stream.signals.empty()) continue;
    const std::vector<Member> members = members_of(stream);
    for (const Member& member : members) labels.add(stream, member);
    functions +=
        fmt::format("\n// {}\n{}\n{}\n{}\n{}", literal(stream.name), structure(name, members),
                    initializer(name, members), unpacker(name, members), packer(name, stream.bytes, members));
  }
  return fmt::format(kOutline, fmt::arg("vehicle", literal(vehicle.name)), fmt::arg("numbers", numbers),
                     fmt::arg("labels", labels.code()), fmt::arg("digests", digests),
                     fmt::arg("helpers", functions.empty() ? "" : kHelpers),
                     fmt::arg("functions", functions));
}

std::string layout_digest(const vehicle::Stream& stream) {
  std::string text = std::to_string(stream.bytes);
  for (const Signal& signal : stream.signals) {
    text += fmt::format("\n{} {} {} {} {} {} {} {} {} {}", literal(signal.name), signal.start_bit,
                        signal.bits, static_cast<int>(signal.byte_order), static_cast<int>(signal.type),
                        signal.scale, number_text(signal.offset), literal(signal.unit),
                        number_text(signal.initial_raw), literal(signal.multiplexer));
    for (const auto& [first, last] : signal.when)
      text += fmt::format(" {}..{}", number_text(first), number_text(last));
    for (const auto& [raw, label] : signal.labels)
      text += fmt::format(" {}={}", number_text(raw), literal(label));
  }
  return digest_of(text);
}

}  // namespace kestrel::cgen
