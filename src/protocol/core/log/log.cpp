#include "protocol/core/log/log.hpp"

namespace kestrel::protocol::core {

Log::Log(Context& context, const Tip& tip, Transmitter& transmitter, Arena& arena)
    : context_(context),
      tip_(tip),
      receipts_(context, arena),
      delivery_(context, tip, receipts_, arena),
      fetcher_(context, tip, transmitter, delivery_, receipts_) {}

void Log::note_era() {
  if (std::exchange(era_, tip_.id.era) != tip_.id.era) receipts_.begin_era(era_);
}

void Log::on_admitted(Position view) {
  note_era();
  delivery_.start(view);
}

void Log::take_out_of_step(Position first, std::span<const Entry> entries) {
  delivery_.take(first, entries, false);
  if (receipts_.empty() && !delivery_.running()) return;
  receipts_.on_passed(first, entries);
  fetcher_.review();
}

void Log::on_skipped() {
  note_era();
  delivery_.note_gap(tip_.position);
  fetcher_.review();
}

void Log::on_excluded() {
  delivery_.stop();
  fetcher_.review();
}

void Log::on_launched(StreamId stream, Serial serial, Print print) {
  const bool first = receipts_.empty();
  receipts_.add(stream, serial, print);
  if (first) fetcher_.review();
}

void Log::on_frame(const Header& header, const can::Event& event) {
  if (header.kind != Kind::disk) return fetcher_.on_frame(header, event);
  fetcher_.on_heard(header.owner);
  const auto announcement = Announcement::read(context_.plan, header.owner, tip_, event.frame);
  const Nanos waiting_since = receipts_.waiting_since();
  if (announcement) {
    const Position unsafe = receipts_.first_unsafe();
    receipts_.on_announcement(header.owner, *announcement);
    fetcher_.on_safe({unsafe, receipts_.first_unsafe()});
  } else if (receipts_.any_ended()) {
    receipts_.on_last_words(header.owner, event.frame);
  }
  if (receipts_.waiting_since() != waiting_since || receipts_.may_search()) fetcher_.review();
}

void Log::on_timer(Timer timer) {
  if (timer == Timer::accept) receipts_.on_timer();
  if (timer == Timer::accept && receipts_.may_search()) fetcher_.review();
  if (timer == Timer::fetch) fetcher_.on_timer();
}

void Log::add_interest(Interest& interest, bool callbacks) const {
  if (fetcher_.listening()) interest.buses = kBothBuses;
  if (!receipts_.empty() && (callbacks || receipts_.crowded() || receipts_.may_search()))
    interest.topics |= topics_of(Kind::disk);
}

}  // namespace kestrel::protocol::core
