// Stands in front of a node's application, keeps its replicas in step, and hides every state's own streams
// from it. They share the node's one fetch. Freestanding.
#pragma once

#include "node/interposer.hpp"
#include "node/state/replica.hpp"

namespace kestrel::node {

class Replicas : public Interposer {
 public:
  // It goes in front of any Gateway. `replicas` may be empty.
  Replicas(std::span<Replica* const> replicas, Application& own) : Interposer(own), replicas_(replicas) {}

  [[nodiscard]] bool reacts() const override { return !replicas_.empty() || Interposer::reacts(); }
  void on_entries(Position first, std::span<const Entry> entries) override;
  void on_excluded() override {
    for (Replica* replica : replicas_) replica->on_excluded();
    Interposer::on_excluded();
  }
  void on_last_call() override {
    is_over_ = true;
    settle();
    Interposer::on_last_call();
  }
  void on_left() override {
    is_over_ = true;
    settle();
    Interposer::on_left();
  }
  void on_accept(StreamId stream, Serial n, Position position, bool late) override {
    Interposer::on_accept(stream, n, position, late);
    if (!is_own(stream)) return;
    for (Replica* replica : replicas_) replica->on_accept(position);
    settle();
  }
  void on_fetched(Position position, const Entry& entry) override;
  void on_provisional(Position from) override {
    if (fetcher_ == nullptr && program_) program_->provisional = from;
  }
  void on_fetch_done() override;

 private:
  // The program's. A replay gives way to a replica, and later goes on from where it was.
  struct ProgramFetch {
    Fetch left;
    std::optional<StreamSet> streams;
    Position doubted = kNowhere;      // by the parts that have ended
    Position provisional = kNowhere;  // the part under way
    enum class Stage : std::uint8_t { put_off, under_way, called_off } stage = Stage::put_off;
  };

  void before_start() override {
    host().claim_states();
    streams_ = host().vehicle().streams;
    for (Replica* replica : replicas_) replica->start(host());
  }
  [[nodiscard]] bool is_own(StreamId stream) const override {
    return stream < streams_.size() && streams_[stream].is_state;
  }
  void on_own_refusal(StreamId stream, Serial /*n*/) override {
    for (Replica* replica : replicas_) replica->on_refuse(stream);
    settle();
  }
  void on_alarm() override {
    alarm_at_ = kNever;
    settle();
  }
  Serial submit(StreamId stream, ByteSpan data) override {
    if (!is_own(stream)) return Interposer::submit(stream, data);
#ifdef KESTREL_FIRMWARE
    __builtin_trap();
#else
    throw std::invalid_argument("stream " + streams_[stream].name + " is a state's own, and no program's");
#endif
  }
  bool replay(Range range) override { return fetch_for_program({{range}, {}}); }
  bool replay_streams(Range range, const StreamSet& streams) override {
    return fetch_for_program({{range}, streams});
  }
  bool fetch_latest() override { return fetch_for_program({}); }

  bool fetch_for_program(const ProgramFetch& fetch);
  bool begin(Fetch fetch, const std::optional<StreamSet>& streams) {
    if (!fetch.range) return host().fetch_latest();
    return streams ? host().replay_streams(*fetch.range, *streams) : host().replay(*fetch.range);
  }
  bool begin_for_program();
  void end_program_fetch(Position provisional);
  [[nodiscard]] bool is_fetch_reserved() const {
    return !is_over_ && std::ranges::any_of(replicas_, &Replica::reserves_fetch);
  }
  void settle();

  std::span<Replica* const> replicas_;
  std::span<const vehicle::Stream> streams_;
  Replica* fetcher_ = nullptr;
  std::optional<ProgramFetch> program_;
  std::size_t turn_ = 0;  // among the replicas, to fetch
  Nanos alarm_at_ = kNever;
  bool is_over_ = false;
};

// A batch is cut before each entry that changes a state, so the program sees the state of what it is given.
inline void Replicas::on_entries(Position first, std::span<const Entry> entries) {
  std::size_t given = 0;
  const auto give_before = [&](std::size_t end) {
    if (given < end) Interposer::on_entries(first + given, entries.subspan(given, end - given));
    given = end;
  };
  bool has_news = false;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    const bool is_hidden = is_own(entry.stream);
    if (is_hidden || entry.is_view()) give_before(i);
    has_news |= is_hidden || entry.is_view();
    given += is_hidden ? 1 : 0;
    for (Replica* replica : replicas_) {
      if (entry.is_view()) {
        replica->on_view(first + i, entry.members());
      } else if (replica->state().has_stream(entry.stream)) {
        replica->on_message(first + i, entry);
      } else if (replica->state().has_input(entry.stream)) {
        give_before(i);
        replica->on_input(first + i, entry);
      }
    }
  }
  give_before(entries.size());
  if (has_news) settle();
}

inline bool Replicas::fetch_for_program(const ProgramFetch& fetch) {
  if (program_) return false;
  program_ = fetch;
  if (fetcher_ != nullptr || is_fetch_reserved() || begin_for_program()) return true;
  program_.reset();
  return false;
}

inline bool Replicas::begin_for_program() {
  program_->stage = ProgramFetch::Stage::under_way;
  program_->provisional = kNowhere;
  return begin(program_->left, program_->streams);
}

inline void Replicas::on_fetched(Position position, const Entry& entry) {
  if (fetcher_ != nullptr) {
    fetcher_->rebuilder_.on_fetched(position, entry);
    if (fetcher_->rebuilder_.has_enough()) host().call_off_replay();
    return;
  }
  if (program_ && program_->left.range) program_->left.range->first = position + 1;
  if (!is_own(entry.stream)) Interposer::on_fetched(position, entry);
}

inline void Replicas::on_fetch_done() {
  if (Replica* const replica = std::exchange(fetcher_, nullptr)) {
    replica->rebuilder_.on_fetch_done(replica->outlook(), host().unbroken_end());
    return settle();
  }
  if (!program_) return;
  std::optional<Range>& left = program_->left.range;
  const Position provisional = program_->provisional;
  if (program_->stage != ProgramFetch::Stage::called_off || !left || provisional == kNowhere)
    return end_program_fetch(provisional);
  // What is in doubt past its last entry is asked for again.
  if (provisional < left->first) program_->doubted = std::min(program_->doubted, provisional);
  left->first = std::max(left->first, provisional);
  program_->stage = ProgramFetch::Stage::put_off;
  settle();
}

inline void Replicas::end_program_fetch(Position provisional) {
  provisional = std::min(provisional, program_->doubted);
  if (provisional != kNowhere) Interposer::on_provisional(provisional);
  program_.reset();
  settle();
  Interposer::on_fetch_done();
}

inline void Replicas::settle() {
  Nanos next = kNever;
  for (Replica* replica : replicas_) next = std::min(next, is_over_ ? kNever : replica->work());
  if (std::exchange(alarm_at_, next) != next) set_alarm(next);
  if (fetcher_ != nullptr && fetcher_->rebuilder_.has_enough()) host().call_off_replay();
  for (std::size_t tried = 0; !is_over_ && fetcher_ == nullptr && tried < replicas_.size(); ++tried) {
    Replica* const replica = replicas_[++turn_ % replicas_.size()];
    const std::optional<Fetch> wish = replica->wish();
    if (wish && begin(*wish, replica->rebuilder_.streams())) (fetcher_ = replica)->rebuilder_.on_asked();
  }
  if (!program_ || fetcher_ != nullptr) return;
  using Stage = ProgramFetch::Stage;
  if (program_->stage == Stage::under_way && is_fetch_reserved()) {
    program_->stage = Stage::called_off;
    host().call_off_replay();
  } else if (program_->stage == Stage::put_off && !is_fetch_reserved() && !begin_for_program()) {
    end_program_fetch(program_->left.range.value_or(Range{}).first);  // the node has left
  }
}

}  // namespace kestrel::node
