#include "flatsat/run_roll.hpp"

#include "protocol/core/codec/control.hpp"

namespace kestrel::flatsat {
namespace {

struct Call {
  std::uint64_t run : kRunNameBits = 0;
  std::uint64_t plan : 8 = 0;  // the low bits of its fingerprint
  std::uint64_t seat : 4 = 0;
  std::uint64_t settled : 1 = 0;
  std::uint64_t asks : 1 = 0;
  std::uint64_t seal : 14 = 0;
};
constexpr protocol::core::Sealed<Call> kCall{protocol::core::Format::hello, 14};
// It ranks with its sender's hellos. This extension is a veil, so it is that of no data frame in any plan.
constexpr std::uint32_t kCallExtension = protocol::core::kFirstGreeting + protocol::core::kGreetings.size();

// Stands for an unnamed run whose log differs from this disk's.
constexpr RunName kRivalRun = RunName{1} << kRunNameBits;

constexpr Nanos kAskEvery = std::chrono::milliseconds(50);
constexpr Nanos kAnswerLasts = 4 * kAskEvery;
// For a computer that may show a second run. No group can begin on blank disks while one is missing.
constexpr Nanos kWaitForAll = std::chrono::milliseconds(400);

}  // namespace

bool may_be_one_run(RunName one, RunName other) {
  return one == other || ((one & other & kUnnamedRun) != 0 && std::min(one, other) == kUnnamedRun);
}

RunRoll::RunRoll(const protocol::core::Plan& plan, NodeId self, RunName on_disk, RunName fresh,
                 LogComparison& logs, Nanos now)
    : plan_(plan),
      seat_(std::countr_zero(plan.seats_in(only(self)))),
      fresh_(fresh),
      logs_(logs),
      own_{on_disk, false, now},
      others_(plan.seats()) {}

bool RunRoll::is_call(const protocol::core::Plan& plan, const can::Frame& frame) {
  return frame.extended && frame.id % (1U << can::kExtensionBits) == kCallExtension &&
         !plan.is_veiled(frame) && kCall.fits(frame, 0);
}

// It is the same for all, so that several can send it at once.
can::Frame RunRoll::question(const protocol::core::Plan& plan) {
  constexpr unsigned kNoSeat = 15;
  return kCall.frame(plan.id(protocol::core::Kind::plea, 0) << can::kExtensionBits | kCallExtension,
                     {kNoRun, plan.fingerprint, kNoSeat, 0, 1});
}

RunName RunRoll::run_in(const can::Frame& call) {
  const Call said = kCall.value(call);
  return said.settled != 0 ? RunName{said.run} : kNoRun;
}

void RunRoll::hear(const can::Frame& call, Nanos now) {
  const Call said = kCall.value(call);
  owes_answer_ |= said.asks != 0;
  if (said.plan != static_cast<std::uint8_t>(plan_.fingerprint)) {
    if (said.settled != 0) other_plan_at_ = now;
  } else if (said.seat < others_.size() && static_cast<int>(said.seat) != seat_) {
    if (now >= others_[said.seat].at + kAnswerLasts) logs_.forget(said.seat);
    others_[said.seat] = {said.run, said.settled != 0, now};
  }
}

std::vector<RunRoll::Standing> RunRoll::present(Nanos now) const {
  std::vector<Standing> heard{own_};
  for (int seat = 0; seat < plan_.seats(); ++seat) {
    Standing other = others_[seat];
    if (now >= other.at + kAnswerLasts) continue;
    if (!own_.settled && (own_.run & kUnnamedRun) != 0 && may_be_one_run(other.run, own_.run)) {
      other.log = logs_.compare_with(seat, now);
      if (other.log == LogComparison::Result::different) other.run = kRivalRun;
    }
    heard.push_back(other);
  }
  return heard;
}

RunRoll::Count RunRoll::count(const std::vector<Standing>& present) const {
  Count count;
  for (const Standing& one : present) {
    if (one.run == kNoRun || one.log == LogComparison::Result::empty) {
      ++count.blank;
    } else if (!one.log) {
      ++count.undecided;
    } else if (one.log == LogComparison::Result::apart) {
      ++count.apart;
    } else if (one.log == LogComparison::Result::overtaken) {
      ++count.ahead;
      count.settled_ahead += one.settled ? 1 : 0;
    } else if (may_be_one_run(one.run, own_.run)) {
      ++count.kin;
      count.settled_kin += one.settled ? 1 : 0;
    } else {
      count.rivals = std::max<int>(count.rivals, std::ranges::count(present, one.run, &Standing::run));
      count.settled_rivals += one.settled ? 1 : 0;
    }
  }
  return count;
}

void RunRoll::settle_blank(const std::vector<Standing>& present) {
  if (const auto settled = std::ranges::find_if(present, &Standing::settled); settled != present.end()) {
    own_.run = settled->run;
  } else if (seat_ == 0 && count(present).blank == plan_.seats()) {
    own_.run = fresh_;
  }
  own_.settled = own_.run != kNoRun;
}

void RunRoll::settle_used(const Count& count, Nanos now) {
  const int needed = now < own_.at + kWaitForAll ? plan_.seats() : plan_.majority();
  // Of two logs that share nothing, one would take the other's retention limit over and be dropped whole. So
  // only a majority may do that to a disk, and no run goes on without one.
  const int doubts = count.rivals + count.apart + count.ahead + count.undecided;
  own_.settled = count.settled_kin > 0 || std::max(count.kin, count.settled_ahead) >= plan_.majority() ||
                 (doubts == 0 && count.kin + count.blank >= needed);
  refused_ |=
      !own_.settled && (count.settled_rivals > 0 || std::max(count.rivals, count.apart) >= plan_.majority());
}

std::optional<can::Frame> RunRoll::poll(Nanos now) {
  if (!own_.settled) {
    own_.run == kNoRun ? settle_blank(present(now)) : settle_used(count(present(now)), now);
    owes_answer_ |= own_.settled && plan_.seats() > 1;  // blank disks are waiting for that
  }
  const Count heard = count(present(now));
  refused_ |= own_.settled && heard.settled_rivals >= plan_.majority();
  const bool undisputed = heard.settled_rivals == 0 || heard.kin >= plan_.majority();
  // Among another vehicle's computers, the stack must find out that it has the wrong plan. That mixes no runs
  // while those of this plan are too few for a group, or have no logs.
  const std::ptrdiff_t ours = std::ssize(present(now));
  const bool astray = now < other_plan_at_ + kAnswerLasts && (ours < plan_.majority() || heard.blank == ours);
  lets_stack_on_ = !refused_ && ((own_.settled && undisputed) || astray);
  disputed_ = !lets_stack_on_ && own_.run != kNoRun && heard.rivals + heard.apart + heard.ahead > 0;

  asks_ |= (!own_.settled || heard.settled_rivals > 0) && now >= asked_at_ + kAskEvery;
  if (!asks_ && !owes_answer_) return std::nullopt;
  return kCall.frame(
      plan_.id(protocol::core::Kind::hello, seat_) << can::kExtensionBits | kCallExtension,
      {own_.run, plan_.fingerprint, static_cast<unsigned>(seat_), own_.settled ? 1U : 0U, asks_ ? 1U : 0U});
}

void RunRoll::on_written(Nanos now) {
  if (std::exchange(asks_, false)) asked_at_ = now;
  owes_answer_ = false;
}

}  // namespace kestrel::flatsat
