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
    if (fetcher_ == nullptr && program_) program_->on_provisional(from);
  }
  void on_fetch_done() override;

 private:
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
  bool replay(Range range) override { return fetch_for_program(PausableFetch({range})); }
  bool replay_streams(Range range, const StreamSet& streams) override {
    return fetch_for_program(PausableFetch({range}, streams));
  }
  bool fetch_latest() override { return fetch_for_program(PausableFetch({})); }

  bool fetch_for_program(const PausableFetch& fetch);
  void end_program_fetch();
  [[nodiscard]] bool is_fetch_reserved() const {
    return !is_over_ && std::ranges::any_of(replicas_, &Replica::reserves_fetch);
  }
  void settle();

  std::span<Replica* const> replicas_;
  std::span<const vehicle::Stream> streams_;
  Replica* fetcher_ = nullptr;
  std::optional<PausableFetch> program_;  // it gives way to a replica's
  std::size_t turn_ = 0;                  // among the replicas, to fetch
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

inline bool Replicas::fetch_for_program(const PausableFetch& fetch) {
  if (program_) return false;
  program_ = fetch;
  if (fetcher_ != nullptr || is_fetch_reserved() || program_->go_on(host())) return true;
  program_.reset();
  return false;
}

inline void Replicas::on_fetched(Position position, const Entry& entry) {
  if (fetcher_ != nullptr) {
    fetcher_->rebuilder_.on_fetched(position, entry, host().unbroken_end());
    if (fetcher_->rebuilder_.has_enough()) host().call_off_replay();
    return;
  }
  if (program_) program_->on_fetched(position);
  if (!is_own(entry.stream)) Interposer::on_fetched(position, entry);
}

inline void Replicas::on_fetch_done() {
  if (Replica* const replica = std::exchange(fetcher_, nullptr)) {
    replica->rebuilder_.on_fetch_done(replica->outlook(), host().unbroken_end());
    return settle();
  }
  if (program_) program_->on_fetch_done() ? end_program_fetch() : settle();
}

inline void Replicas::end_program_fetch() {
  if (program_->provisional() != kNowhere) Interposer::on_provisional(program_->provisional());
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
    if (replica->has_wish() && replica->rebuilder_.ask(host())) fetcher_ = replica;
  }
  if (!program_ || fetcher_ != nullptr) return;
  if (is_fetch_reserved()) return program_->pause(host());
  if (program_->is_put_off() && !program_->go_on(host())) end_program_fetch();  // the node has left
}

}  // namespace kestrel::node
