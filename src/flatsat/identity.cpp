#include "flatsat/identity.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <random>

#include "protocol/core/codec/control.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::flatsat {
namespace {

constexpr int kNonceBits = 21;
constexpr std::uint32_t kMostInClaim = (1U << kNonceBits) - 1;

struct Claim {
  std::uint64_t nonce : kNonceBits = 0;
  std::uint64_t detail : kNonceBits = 0;  // the asker's tenure in ms, or the receipt for its question
  std::uint64_t tells : 1 = 0;
  std::uint64_t seal : 21 = 0;  // by the plan's fingerprint
};
constexpr protocol::core::Sealed<Claim> kClaim{protocol::core::Format::hello, 21};
// It ranks with its sender's pleas. The extension is the one after a LogComparison's.
constexpr std::uint32_t kClaimExtension =
    protocol::core::kFirstGreeting + protocol::core::kGreetings.size() + 2;

std::uint32_t claim_id(const protocol::core::Plan& plan, NodeId node) {
  return plan.id(protocol::core::Kind::plea, node) << can::kExtensionBits | kClaimExtension;
}

// One that has been paused reads old questions, and its answers to those must not count.
std::uint32_t receipt_for(std::uint32_t nonce, std::uint32_t tenure_ms) {
  return (nonce + tenure_ms) & kMostInClaim;
}

}  // namespace

Identity::Identity(const protocol::core::Plan& plan, NodeId self, Stage stage, std::uint32_t nonce,
                   Nanos silence)
    : plan_(plan), self_(self), stage_(stage), nonce_(nonce & kMostInClaim), silence_(silence) {}

bool Identity::is_claim(const protocol::core::Plan& plan, const can::Frame& frame) {
  return frame.extended && frame.id % (1U << can::kExtensionBits) == kClaimExtension &&
         kClaim.fits(frame, plan.fingerprint);
}

// Two that are alike soon send one of these, if only since they have made each other lose the log.
bool Identity::is_own(const can::Frame& frame) const {
  using enum protocol::core::Kind;
  const protocol::core::IdUse use = plan_.use_of(frame);
  if (use.kind == plea || use.kind == life || use.kind == member) return use.owner == self_;
  return (use.kind == hello || use.kind == beat) && use.owner < plan_.seats() &&
         plan_.computers[use.owner] == self_;
}

std::uint32_t Identity::tenure_ms(Nanos now) const {
  if (stage_ == Stage::starting) return 0;
  if (now >= heard_at_ + silence_) return 1;
  return std::clamp<std::int64_t>((now - hearing_since_) / std::chrono::milliseconds(1), 1, kMostInClaim);
}

// It stands for a while, so that an answer can come.
std::uint32_t Identity::stated_tenure_ms(Nanos now) const {
  return now < asked_at_ + silence_ ? stated_ms_ : tenure_ms(now);
}

void Identity::hear(const can::Frame& frame, Nanos now) {
  if (now >= std::exchange(heard_at_, now) + silence_) hearing_since_ = now;
  if (!is_claim(plan_, frame)) {
    if (is_own(frame)) suspect();
    asks_ |= now >= asked_at_ + silence_ && is_own(frame);
    return;
  }
  if (frame.id != claim_id(plan_, self_)) return;
  suspect();
  const Claim said = kClaim.value(frame);
  const std::uint32_t other = said.nonce;
  const std::uint32_t detail = said.detail;
  if (said.tells != 0 && detail == receipt_for(nonce_, stated_tenure_ms(now))) {
    // Each may have found itself the elder, by the time that a frame takes.
    must_stop_ |= told_ != other || nonce_ < other;
  } else if (said.tells == 0 && std::pair(tenure_ms(now), nonce_) > std::pair(detail, other)) {
    to_tell_ = Asker{other, detail};
  } else {
    to_tell_.reset();
    told_.reset();
    asks_ = true;
  }
}

void Identity::on_look(Nanos now) {
  if (now < std::exchange(looked_at_, now).value_or(now) + silence_) return;
  waking_ = waking_ == Waking::no ? Waking::reading : Waking::reading_in_doubt;
}

void Identity::suspect() {
  if (waking_ == Waking::reading) waking_ = Waking::reading_in_doubt;
}

void Identity::on_none_waiting() {
  if (waking_ == Waking::reading) waking_ = Waking::no;
  if (waking_ != Waking::reading_in_doubt) return;
  waking_ = Waking::asking;
  asks_ = true;
}

// It may have been paused since it last looked, with a frame in its hand.
bool Identity::lets_stack_send(Nanos now) const {
  return waking_ == Waking::no && now >= answer_due_ && now < looked_at_.value_or(now) + silence_;
}

std::optional<can::Frame> Identity::poll(Nanos now) const {
  if (must_stop_ || (!asks_ && !to_tell_)) return std::nullopt;
  const Claim claim = to_tell_ ? Claim{nonce_, receipt_for(to_tell_->nonce, to_tell_->tenure_ms), 1}
                               : Claim{nonce_, stated_tenure_ms(now)};
  return kClaim.frame(claim_id(plan_, self_), claim, plan_.fingerprint);
}

void Identity::on_written(Nanos now) {
  if (const std::optional<Asker> asker = std::exchange(to_tell_, std::nullopt)) {
    told_ = asker->nonce;
    return;
  }
  asks_ = false;
  if (waking_ == Waking::asking) {
    waking_ = Waking::no;
    answer_due_ = now + silence_ / 4;  // many round trips, and little of the time that a rejoin may take
  }
  if (now < asked_at_ + silence_) return;
  stated_ms_ = tenure_ms(now);
  asked_at_ = now;
}

IdentityGuard::IdentityGuard(const protocol::core::Plan& plan, const vehicle::Vehicle& vehicle, NodeId self,
                             Identity::Stage stage)
    : plan_(plan),
      name_(vehicle.nodes[self].name),
      patience_(vehicle.bound.removal),
      identity_(plan, self, stage, std::random_device()(), vehicle.bound.removal) {}

void IdentityGuard::ask_around(socketcan::Socket& socket) {
  for (const Nanos until = socketcan::steady_now() + patience_; socketcan::steady_now() < until;) {
    serve(socket);
    pollfd file{socket.fd(), POLLIN, 0};
    ::poll(&file, 1, 1);
    if (const std::optional<can::Event> event = socket.read()) std::ignore = passes(*event, socket);
  }
}

std::optional<can::Event> IdentityGuard::read(socketcan::Socket& socket) {
  for (;;) {
    const Nanos now = socketcan::steady_now();  // first, so that a pause in between counts
    const std::optional<can::Event> event = socket.read();
    identity_.on_look(now);
    if (identity_.is_reading_backlog() &&
        (event ? event->kind == can::EventKind::overrun : socket.has_untold_loss()))
      identity_.on_frames_lost();
    if (!event) identity_.on_none_waiting();
    if (!event || passes(*event, socket)) return event;
  }
}

bool IdentityGuard::passes(const can::Event& event, socketcan::Socket& socket) {
  if (event.kind > can::EventKind::sent) return true;
  if (event.kind == can::EventKind::received) identity_.hear(event.frame, socketcan::steady_now());
  if (identity_.must_stop())
    throw vehicle::InputError(fmt::format("another {} is running on this bus; stop that one first", name_));
  serve(socket);
  return !Identity::is_claim(plan_, event.frame);
}

bool IdentityGuard::serve(socketcan::Socket& socket) {
  const Nanos now = socketcan::steady_now();
  if (const std::optional<can::Frame> claim = identity_.poll(now); claim && socket.write(*claim))
    identity_.on_written(now);
  return identity_.lets_stack_send(now);
}

}  // namespace kestrel::flatsat
