#include "protocol/core/policy/disputes.hpp"

#include <tuple>

namespace kestrel::protocol::core {
namespace {

using Grasp = Learner::Grasp;

constexpr std::uint32_t kNothingSent = 0;
constexpr int kSealBits = 28;  // the bits above them are a salt

// Of a comparison.
struct Subject {
  static constexpr int kBatchBits = 7;

  NodeId node = 0;
  bool stalled = false;
  std::uint16_t batch = 0;
  constexpr void each(auto field) { field(node, 6), field(stalled, 1), field(batch, kBatchBits); }
};

// The sum of the cells' prints, and that of each print times its place. If one print differs, the quotient of
// the two differences is its place.
struct Sums {
  std::uint32_t plain = 0;
  std::uint32_t weighted = 0;
  constexpr void each(auto field) { field(plain, 32), field(weighted, 32); }
};

constexpr std::uint32_t print_in(Digest history, Word masked) {
  return std::max(static_cast<std::uint32_t>(hash(history, masked)), kNothingSent + 1);
}

}  // namespace

bool Disputes::takes(const Header& header) {
  const std::uint8_t asker = decode<Ask>(header.fields).asker;
  return header.kind == Kind::ask && asker >= kAttester && asker <= kChallenger;
}

bool Disputes::sends(CellNo cell) const {
  const ChannelPlan& channel = context_.plan.channel_of(cell);
  return channel.role == Role::stream && channel.node == context_.self;
}

// A replayed accept names much that was never sent, and all those senders must not speak.
void Disputes::on_accept() {
  const Batch& batch = learner_.batch();
  if (learner_.grasp() == Grasp::mismatched) compare();
  if (batch.missing_count() == 1 && sends(batch.missing().front())) attest(batch.missing().front());
}

void Disputes::on_rival(CellNo cell) {
  pool_[cell].carried = 0;
  rivals_ = true;
  challenge(cell);
}

void Disputes::on_advance() {
  comparing_ = challenging_ = attesting_ = 0;
  deprived_ = challenged_ = false;
  unanswered_ = disowned_ = std::nullopt;
  if (rivals_) challenge_next();
}

void Disputes::compare(bool stalled) {
  if (learner_.batch().cells().empty() || learner_.lag() > 0 || context_.stale()) return;
  comparing_ = kBothBuses;
  stalled_ = stalled;
}

void Disputes::challenge(CellNo cell) {
  context_.marks.hit(Mark::challenge);
  doubted_ = cell;
  challenging_ = kBothBuses;
}

void Disputes::attest(CellNo cell) {
  if (context_.stale()) return;
  attested_ = cell;
  attesting_ = kBothBuses;
}

std::uint16_t Disputes::batch_name() const {
  const Digest name = hash(learner_.tip().digest, learner_.proposal().value.names, learner_.batch().lists());
  return static_cast<std::uint16_t>(low_bits(name, Subject::kBatchBits));
}

Word Disputes::sums() const {
  Sums sums;
  for (std::uint32_t place = 0; const CellNo cell : learner_.batch().cells()) {
    const std::uint32_t print = print_in(learner_.tip().digest, pool_[cell].masked);
    sums.plain += print;
    sums.weighted += print * ++place;
  }
  return encode(sums);
}

// The seal binds it to the cell and to the history, and so to one lap.
Word Disputes::attestation(CellNo cell, std::uint32_t print) const {
  return low_bits(hash(learner_.tip().digest, Kind::ask, cell, print), kSealBits) << 32 | print;
}

std::optional<can::Frame> Disputes::offer(BusId bus) const {
  const auto frame = [&](Ask::For what, Word subject, std::uint8_t asker, std::optional<Word> data) {
    const Ask ask{what, static_cast<std::uint16_t>(subject), asker, has_bus(again_, bus)};
    return make_frame(context_.plan, {Kind::ask, 0, static_cast<std::uint32_t>(encode(ask)), true},
                      data.value_or(0), data ? sizeof(Word) : 0);
  };
  if (has_bus(attesting_, bus)) {
    const std::optional<Word> own = outbox_.masked_in(attested_);
    const bool sure = !learner_.guessed() && !pool_[attested_].waiting();
    if (own || sure) {
      const std::uint32_t print = own ? print_in(learner_.tip().digest, *own) : kNothingSent;
      // A salt in the identifier would cost it its rank.
      for (Word salt = 0;; ++salt) {
        const can::Frame salted = frame(Ask::For::cell, attested_ - Word{1}, kAttester,
                                        salt << (32 + kSealBits) | attestation(attested_, print));
        if (low_bits(salted.id, kSaltBits) == 0 || salt == low_bits(~Word{0}, 32 - kSealBits)) return salted;
      }
    }
  }
  if (has_bus(challenging_, bus)) return frame(Ask::For::cell, Word{2} * doubted_, kChallenger, {});
  if (!has_bus(comparing_, bus) || learner_.grasp() != Grasp::mismatched) return std::nullopt;
  return frame(Ask::For::accept, encode(Subject{context_.self, stalled_, batch_name()}), kComparer, sums());
}

std::optional<Disputes::Ruling> Disputes::on_frame(const Header& header, const can::Event& event) {
  const auto ask = decode<Ask>(header.fields);
  const BusSet here = bus_bit(event.bus);
  again_ = ask.again ? again_ & ~here : again_ | here;
  if (ask.asker == kComparer) {
    if (ask.what == Ask::For::accept) on_comparison(ask, event);
    return std::nullopt;
  }
  const auto cell =
      static_cast<CellNo>(ask.asker == kAttester ? (ask.subject + 1) & Ask::kNoTip : ask.subject / 2);
  if (cell >= pool_.cells().size()) return std::nullopt;
  if (ask.asker == kAttester) return on_attestation(cell, event);
  challenged_ = true;
  if (cell == doubted_) challenging_ &= ~here;
  if (sends(cell)) {
    attest(cell);
  } else if (context_.plan.channel_of(cell).role == Role::stream) {
    unanswered_ = cell;
  }
  return std::nullopt;
}

void Disputes::on_comparison(const Ask& ask, const can::Event& event) {
  const auto subject = decode<Subject>(ask.subject);
  if (subject.node == context_.self) comparing_ &= ~bus_bit(event.bus);
  if (learner_.grasp() < Grasp::mismatched || subject.batch != batch_name()) return;
  const auto own = decode<Sums>(sums());
  const auto other = decode<Sums>(word_of(event.frame.data));
  const Sums apart{own.plain - other.plain, own.weighted - other.weighted};
  if (apart.plain == 0) {
    if (subject.stalled || !stalled_) comparing_ &= ~bus_bit(event.bus);
    return;
  }
  const std::span<const CellNo> cells = learner_.batch().cells();
  for (std::uint32_t place = 0; const CellNo cell : cells) {
    if (apart.plain * ++place != apart.weighted) continue;
    if (context_.plan.channel_of(cell).role != Role::stream) return;
    return sends(cell) ? attest(cell) : challenge(cell);
  }
  if (!subject.stalled || !context_.is_computer()) return;
  for (const CellNo cell : cells) pool_[cell].disputed = true;
  challenge_next();
}

// A member needs nobody's word for its own messages, and a node outside the view gives none.
bool Disputes::in_doubt(CellNo number) const {
  const Cell& cell = pool_[number];
  return cell.disputed && cell.waiting() && context_.plan.channel_of(number).role == Role::stream &&
         contains(learner_.tip().view & ~only(context_.self), context_.plan.channel_of(number).node);
}

// One cell at a time, those with a rival first. It goes round, since a sender may be dead.
void Disputes::challenge_next() {
  const auto turn = [&](CellNo cell) {
    return std::tuple(cell == doubted_, pool_[cell].carried != 0, cell < doubted_, cell);
  };
  std::optional<CellNo> next;
  rivals_ = false;
  pool_.for_each_busy([&](Rank rank) {
    const Window cells = pool_.window(rank);
    for (int ahead = 0; ahead < cells.size(); ++ahead) {
      if (!in_doubt(cells[ahead])) continue;
      rivals_ |= pool_[cells[ahead]].carried == 0;
      if (!next || turn(cells[ahead]) < turn(*next)) next = cells[ahead];
    }
  });
  if (next) challenge(*next);
}

std::optional<Disputes::Ruling> Disputes::on_attestation(CellNo number, const can::Event& event) {
  const auto print = static_cast<std::uint32_t>(word_of(event.frame.data));
  if (sends(number)) {
    if (number != attested_) return std::nullopt;
    // Whoever has just dropped it may be the next to propose.
    if (attesting_ == kBothBuses) outbox_.repeat(number);
    attesting_ &= ~bus_bit(event.bus);
    return std::nullopt;
  }
  if (low_bits(word_of(event.frame.data), 32 + kSealBits) != attestation(number, print)) return std::nullopt;
  Cell& cell = pool_[number];
  const bool sent = print != kNothingSent;
  // The sender may have had no message then, and have sent one since on the other bus.
  if (!sent && cell.waiting() && cell.arrived() > event.started) return std::nullopt;
  const bool right = cell.waiting() && print == print_in(learner_.tip().digest, cell.masked);
  if (right && cell.carried == 0) cell.carried = bus_bit(event.bus);
  deprived_ |= sent && !right;
  cell.witnessed |= right;
  if (unanswered_ == number) unanswered_.reset();
  if (!sent) std::tie(disowned_, disowned_in_) = std::pair(number, learner_.proposal().value);
  if (sent && disowned_ == number) disowned_.reset();
  comparing_ = 0;
  const bool awaited = number == doubted_ && cell.disputed;
  if (number == doubted_) challenging_ = 0;
  cell.disputed = false;
  if (awaited && context_.is_computer()) challenge_next();
  using Copy = Ruling::Copy;
  return Ruling{number, right ? Copy::right : cell.waiting() ? Copy::wrong : Copy::lacking, sent};
}

}  // namespace kestrel::protocol::core
