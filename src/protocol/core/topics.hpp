// How frames are sorted, for the Sleep in sleep.cpp.
#pragma once

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

enum class Topic : std::uint8_t {
  routine,  // nobody need act on it before its next wake
  urgent,   // data
  vouch,
  beat,     // a vouch that counts towards one
  summons,  // a computer may have to answer
  reply,
  disk,
  member,  // a request to join, or a goodbye
  rinse,
  alarm = kAlarmTopic,
};

constexpr TopicSet bit(Topic topic) { return TopicSet{1} << static_cast<int>(topic); }
inline constexpr TopicSet kVouches = bit(Topic::vouch) | bit(Topic::beat);

inline Topic topic_of(const Plan& plan, const can::Frame& frame) {
  const IdUse use = plan.use_of(frame);
  switch (use.kind) {
    case Kind::data:
      return plan.is_urgent(frame) ? Topic::urgent : Topic::routine;
    case Kind::vouch:
      return Topic::vouch;
    case Kind::veto:
      return Topic::alarm;
    case Kind::disk:
      return Topic::disk;
    case Kind::beat:
      return Topic::beat;
    case Kind::member:
      return Topic::member;
    case Kind::rinse:
      return Topic::rinse;
    case Kind::carry:
      return frame.dlc == kQuestion.size ? Topic::alarm : Topic::summons;
    case Kind::plea:
    case Kind::hello:
    case Kind::pledge:
    case Kind::pressing_ask:
    case Kind::ask:
      return Topic::summons;
    case Kind::pressing_reply:
    case Kind::reply:
    case Kind::refill:
      return Topic::reply;
    default:
      return Topic::routine;
  }
}

}  // namespace kestrel::protocol::core
