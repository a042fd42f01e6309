// For how long a node may leave its mailboxes as they are. Only a calm member sleeps at all.
//
// It does not react to an error that is not its own, to a vouch that differs, to its removal or to the end of
// a quiet sync. It finds those in its state when it next settles: a computer within a beat, and another
// node by the time that its next life-sign is due, or soon after if musters have taken their place.
#pragma once

#include "protocol/core/member.hpp"

namespace kestrel::protocol::core {

// The sleep of a node that is not calm, and whose parts want to be called at `timer`.
Sleep stay_alert(const Follower& node, Nanos timer);
// Its duties' `doze` may then narrow what wakes it, or else returns false.
bool is_calm(const Follower& node, const Member& member);
// After that. `callbacks`: see Stack::act. `lazy`: see Timers.
void wake_for_application(Sleep& sleep, const Follower& node, bool callbacks, Nanos lazy);

}  // namespace kestrel::protocol::core
