// Frames in the notation of can-utils' cansend: 123#0102, 12345678#, 123#R, 123#R4, 123#1122334455667788_E.
// An FD frame has a second # and a digit of flags before its data: 123##10102.
#pragma once

#include <string>
#include <string_view>

#include "can/any_frame.hpp"

namespace kestrel::wire {

// These throw vehicle::InputError with the cause. The first takes only classic frames.
can::Frame parse_frame(std::string_view text);
can::AnyFrame parse_any_frame(std::string_view text);
std::string format_frame(can::FrameView frame);

// Three hex digits, or eight for an extended frame.
std::string format_id(const can::Frame& frame);
std::string format_data(can::FrameView frame);
void append_hex(std::string& text, ByteSpan bytes);

}  // namespace kestrel::wire
