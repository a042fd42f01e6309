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
  void on_fetched(Position position, const Entry& entry) override {
    if (fetcher_ != nullptr) return fetcher_->rebuilder_.on_fetched(position, entry);
    if (!is_own(entry.stream)) Interposer::on_fetched(position, entry);
  }
  void on_provisional(Position from) override {
    fetcher_ != nullptr ? fetcher_->rebuilder_.on_provisional(from) : Interposer::on_provisional(from);
  }
  void on_fetch_done() override;

 private:
  void before_start() override {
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
  bool replay(Range range) override { return fetch_for_program({range}); }
  bool fetch_latest() override { return fetch_for_program({}); }

  bool fetch_for_program(Fetch fetch);
  bool begin(Fetch fetch) { return fetch.range ? host().replay(*fetch.range) : host().fetch_latest(); }
  [[nodiscard]] bool is_fetch_reserved() const {
    return !is_over_ && std::ranges::any_of(replicas_, &Replica::reserves_fetch);
  }
  void settle();

  std::span<Replica* const> replicas_;
  std::span<const vehicle::Stream> streams_;
  Replica* fetcher_ = nullptr;
  std::optional<Fetch> put_off_;  // the program's, while a replica needs the fetch
  std::size_t turn_ = 0;          // among the replicas, to fetch
  Nanos alarm_at_ = kNever;
  bool program_fetches_ = false;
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

inline bool Replicas::fetch_for_program(Fetch fetch) {
  if (program_fetches_ || put_off_) return false;
  if (fetcher_ == nullptr && !is_fetch_reserved()) return program_fetches_ = begin(fetch);
  put_off_ = fetch;
  return true;
}

inline void Replicas::on_fetch_done() {
  Replica* const replica = std::exchange(fetcher_, nullptr);
  if (replica != nullptr) replica->rebuilder_.on_fetch_done(replica->outlook());
  const bool was_programs = std::exchange(program_fetches_, false);
  settle();
  if (was_programs) Interposer::on_fetch_done();
}

inline void Replicas::settle() {
  Nanos next = kNever;
  for (Replica* replica : replicas_) next = std::min(next, is_over_ ? kNever : replica->work());
  if (std::exchange(alarm_at_, next) != next) set_alarm(next);
  for (std::size_t tried = 0; !is_over_ && fetcher_ == nullptr && tried < replicas_.size(); ++tried) {
    Replica* const replica = replicas_[++turn_ % replicas_.size()];
    if (const std::optional<Fetch> wish = replica->wish(); wish && begin(*wish))
      (fetcher_ = replica)->rebuilder_.on_asked();
  }
  if (!put_off_ || fetcher_ != nullptr || is_fetch_reserved()) return;
  const Fetch fetch = *std::exchange(put_off_, std::nullopt);
  program_fetches_ = begin(fetch);
  if (program_fetches_) return;
  Interposer::on_provisional(fetch.range.value_or(Range{}).first);  // the node has left
  Interposer::on_fetch_done();
}

}  // namespace kestrel::node
