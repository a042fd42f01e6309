// Finds a frame's rows in the table of frames. A node does that once for each frame.
#pragma once

#include "protocol/core/codec/data.hpp"

namespace kestrel::protocol::core {

struct Decoded : IdUse {
  Format format = Format::foreign;
  StreamId stream = kNoStream;  // of data, unless its identifier is no stream's

  [[nodiscard]] constexpr bool is(Format other) const { return format == other; }
  [[nodiscard]] constexpr bool may_enter_log() const {
    return look_up<&FormatRow::log>(format) == FormatRow::Log::enters;
  }
  [[nodiscard]] constexpr bool bears_on_log() const {
    return look_up<&FormatRow::log>(format) != FormatRow::Log::passes;
  }
};

constexpr Format format_of(Kind kind, const can::Frame& frame) {
  const int size = frame.remote ? FormatRow::kRemote : frame.dlc;
  Format format = look_up<&KindRow::last>(kind);
  while (format != look_up<&KindRow::first>(kind) && look_up<&FormatRow::size>(format) != size)
    format = static_cast<Format>(static_cast<int>(format) - 1);
  return format;
}

// `use` is that of its identifier.
inline Decoded decode(const Plan& plan, IdUse use, const can::Frame& frame) {
  if (use.kind == Kind::data) return {use, Format::data, stream_of(plan, use, frame)};
  if (use.kind == Kind::veto) use.owner = plan.vetoer(use.owner);
  return {use, format_of(use.kind, frame)};
}
KESTREL_ONCE inline Decoded decode(const Plan& plan, const can::Frame& frame) {
  return decode(plan, plan.use_of(frame), frame);
}

inline Topic topic_of(const Plan& plan, const can::Frame& frame) {
  const Kind kind = plan.use_of(frame).kind;
  if (kind == Kind::data) return plan.is_urgent(frame) ? Topic::urgent : Topic::routine;
  return look_up<&FormatRow::alarms>(format_of(kind, frame)) ? Topic::alarm : look_up<&KindRow::topic>(kind);
}

}  // namespace kestrel::protocol::core
