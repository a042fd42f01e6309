#include "protocol/core/policy/disputes.hpp"

#include <tuple>

namespace kestrel::protocol::core {
namespace {

constexpr Tag kChallengeTag{Kind::ask, Attestation::kChallenger};

constexpr Tag kComparisonTag{Kind::ask, Attestation::kComparer};

// Of a comparison. A difference that one salt hides, the next shows.
struct Subject {
  static constexpr int kBatchBits = 6;

  Seat seat = 0;
  std::uint8_t salt = 0;
  std::uint16_t batch = 0;
  constexpr void each(auto field) { field(seat, 4), field(salt, 4), field(batch, kBatchBits); }
};

// The bits of a comparison's payload that stand for that cell of so many.
constexpr Word share(std::size_t index, std::size_t cells) {
  const std::size_t width = std::max<std::size_t>(64 / cells, 1);
  return low_bits(~Word{0}, static_cast<int>(width)) << index * width % 64;
}

constexpr std::uint32_t witness_of(Digest history, Word masked) {
  return static_cast<std::uint32_t>(hash(history, masked));
}

constexpr Word sealed(Digest history, const Ask& ask, std::uint32_t print) {
  return hash(history, Kind::slow_ask, ask.subject, print) << 32 | print;
}

}  // namespace

can::Frame Attestation::frame(const Plan& plan, Digest history, Ask challenge, Word masked) {
  challenge.asker = kSender;
  return make_frame(plan, {Kind::slow_ask, 0, static_cast<std::uint32_t>(encode(challenge)), true},
                    sealed(history, challenge, witness_of(history, masked)), sizeof(Word));
}

std::optional<bool> Attestation::confirms(Digest history, const Ask& ask, const can::Frame& frame,
                                          Word masked) {
  const auto print = static_cast<std::uint32_t>(word_of(frame.data));
  if (word_of(frame.data) != sealed(history, ask, print)) return std::nullopt;
  return print == witness_of(history, masked);
}

void Disputes::on_rival(CellNo cell) {
  pool_[cell].carried = 0;
  open_ = true;
}

std::uint16_t Disputes::batch_name() const {
  return static_cast<std::uint16_t>(
      low_bits(hash(learner_.tip().digest, learner_.proposal().value.names), Subject::kBatchBits));
}

Word Disputes::prints(Word salt) const {
  const std::span<const CellNo> cells = learner_.batch().cells();
  Word word = 0;
  for (std::size_t i = 0; i < cells.size(); ++i)
    word ^= hash(salt, pool_[cells[i]].masked) & share(i, cells.size());
  return word;
}

void Disputes::send(Tag tag, const can::Frame& frame) {
  transmitter_.want(tag, frame, {.expires = context_.now + context_.timing.round_period, .held = false});
}

void Disputes::compare() {
  const Subject subject{context_.seat, ++comparisons_, batch_name()};
  const Ask ask{Ask::For::accept, static_cast<std::uint16_t>(encode(subject)), Attestation::kComparer};
  send(kComparisonTag,
       make_frame(context_.plan, {Kind::slow_ask, 0, static_cast<std::uint32_t>(encode(ask)), true},
                  prints(decode<Subject>(ask.subject).salt), sizeof(Word)));
}

std::optional<CellNo> Disputes::on_comparison(const Ask& ask, const can::Frame& frame) {
  const auto subject = decode<Subject>(ask.subject);
  if (learner_.grasp() < Learner::Grasp::mismatched || subject.batch != batch_name()) return std::nullopt;
  const Word differences = prints(subject.salt) ^ word_of(frame.data);
  if (differences == 0) {
    transmitter_.cancel(kComparisonTag);
    return std::nullopt;
  }
  const std::span<const CellNo> cells = learner_.batch().cells();
  std::optional<CellNo> own;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if ((differences & share(i, cells.size())) == 0) continue;
    pool_[cells[i]].disputed = true;
    if (context_.plan.channel_of(cells[i]).node == context_.self) own = cells[i];
  }
  challenge();
  return own;
}

// A member needs nobody's word for its own messages, and a node outside the view gives none.
bool Disputes::in_doubt(CellNo number) const {
  const Cell& cell = pool_[number];
  return cell.disputed && cell.waiting() && context_.plan.channel_of(number).role == Role::stream &&
         contains(learner_.tip().view & ~only(context_.self), context_.plan.channel_of(number).node);
}

// One cell at a time, those with a rival first. It goes round, since a sender may be dead.
void Disputes::challenge() {
  const auto turn = [&](CellNo cell) {
    return std::tuple(cell == last_, pool_[cell].carried != 0, cell < last_, cell);
  };
  std::optional<CellNo> next;
  open_ = false;
  pool_.for_each_busy([&](Rank rank) {
    const Window cells = pool_.window(rank);
    for (int ahead = 0; ahead < cells.size(); ++ahead) {
      if (!in_doubt(cells[ahead])) continue;
      open_ |= pool_[cells[ahead]].carried == 0;
      if (!next || turn(cells[ahead]) < turn(*next)) next = cells[ahead];
    }
  });
  if (!next) return transmitter_.cancel(kChallengeTag);
  last_ = *next;
  again_ = !again_;
  context_.marks.hit(Mark::challenge);
  const Ask ask{Ask::For::cell, static_cast<std::uint16_t>(2 * last_), Attestation::kChallenger, again_};
  send(kChallengeTag, ask.frame(context_.plan, Kind::slow_ask));
}

std::optional<CellNo> Disputes::on_attestation(const Ask& ask, const can::Event& event) {
  const auto number = static_cast<CellNo>(ask.subject / 2);
  if (number >= pool_.cells().size() || !pool_[number].waiting()) return std::nullopt;
  Cell& cell = pool_[number];
  const std::optional<bool> confirmed =
      Attestation::confirms(learner_.tip().digest, ask, event.frame, cell.masked);
  if (!confirmed) return std::nullopt;
  transmitter_.cancel(kComparisonTag);
  if (*confirmed && cell.carried == 0) cell.carried = bus_bit(event.bus);
  const bool awaited = cell.disputed && number == last_;
  cell.disputed = false;
  if (awaited) challenge();
  return *confirmed ? std::nullopt : std::optional(number);
}

}  // namespace kestrel::protocol::core
