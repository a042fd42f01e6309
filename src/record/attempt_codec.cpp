#include "record/attempt_codec.hpp"

namespace kestrel::record {
namespace {

// An attempt's tag says what differs from the last attempt with its identifier.
constexpr unsigned kOnBusB = 1;
constexpr unsigned kNewLabel = 2;
constexpr unsigned kNewData = 4;
constexpr unsigned kDisturbed = 8;
constexpr unsigned kOffGrid = 16;   // its length is not a whole number of bit times
constexpr unsigned kMirrored = 32;  // it has the identifier and the start of the other bus's last attempt
constexpr unsigned kFd = 64;

bool same_label(const Attempt& one, const Attempt& other) {
  return one.senders == other.senders && one.stream == other.stream && one.purpose == other.purpose &&
         one.kind == other.kind && one.owner == other.owner && one.frame.extended == other.frame.extended &&
         one.frame.remote == other.frame.remote && one.frame.dlc == other.frame.dlc;
}

void copy_label(const Attempt& from, Attempt& to) {
  to.senders = from.senders;
  to.stream = from.stream;
  to.purpose = from.purpose;
  to.kind = from.kind;
  to.owner = from.owner;
  to.frame.extended = from.frame.extended;
  to.frame.remote = from.frame.remote;
  to.frame.dlc = from.frame.dlc;
}

template <class Io>
void code_disturbance(Io& io, Attempt& attempt) {
  io.plain(Column::rare, attempt.error);
  io.near(Column::rare, attempt.error_bit, 0);
  io.plain(Column::rare, attempt.missed);
  for (std::uint64_t& word : attempt.waveform.words) io.plain(Column::rare, word);
  io.plain(Column::rare, attempt.sent);
  io.plain(Column::rare, attempt.accepted);
  if (static_cast<std::size_t>(attempt.error) >= kWireErrorNames.size()) throw_damaged("an unknown error");
}

// `last` is the last attempt with that identifier, which is mostly this one's copy on the other bus.
template <class Io>
[[gnu::noinline]] void code_fd(Io& io, Attempt& attempt, const Attempt& last) {
  bool is_new = attempt.fd != last.fd;
  io.plain(Column::copy, is_new);
  if (is_new) {
    io.plain(Column::copy, attempt.fd.flags);
    const int size = can::kFdSizes[attempt.frame.dlc];
    can::Bytes word = attempt.frame.data;
    for (int at = 0; at < size; at += sizeof word) {
      const auto place = std::span(attempt.fd.payload).subspan(at);
      if (at > 0) io.bytes(word = can::first_eight(place), std::min<int>(size - at, sizeof word));
      std::ranges::copy(word, place.begin());
    }
  } else {
    attempt.fd = last.fd;
  }
  if (!attempt.fd.suits(attempt.frame)) throw_damaged("an FD frame's flags are out of range");
}

}  // namespace

AttemptCodec::AttemptCodec(const vehicle::Vehicle& vehicle)
    : bit_time_(vehicle.bit_time()), stream_count_(vehicle.streams.size()), all_nodes_(vehicle.all_nodes()) {}

std::uint16_t AttemptCodec::add_guess() {
  guesses_.emplace_back();
  return static_cast<std::uint16_t>(guesses_.size());
}

template <class Io>
void AttemptCodec::code_times(Io& io, Attempt& attempt, unsigned tag, Nanos last_length) {
  if ((tag & kMirrored) == 0) io.near(Column::time, attempt.start, last_on_bus_[attempt.bus].end);
  const Nanos unit = (tag & kOffGrid) != 0 ? Nanos{1} : bit_time_;
  std::uint64_t length = Io::kWrites ? (attempt.end - attempt.start) / unit : 0;
  io.near(Column::length, length, last_length / unit);
  attempt.end = from_word<Nanos>(to_word(attempt.start) + length * to_word(unit));
}

template <class Io>
void AttemptCodec::code_label(Io& io, Attempt& attempt) {
  code_nodes(io, attempt.senders, last_group_);
  io.near(Column::stream, attempt.stream, kNoStream);
  can::Frame& frame = attempt.frame;
  unsigned shape = static_cast<unsigned>(attempt.purpose) << 6 | (frame.extended ? 32U : 0U) |
                   (frame.remote ? 16U : 0U) | (frame.dlc & 15U);
  io.plain(Column::copy, shape);
  if (shape >> 6 >= kPurposeNames.size() || (attempt.senders & ~all_nodes_) != 0 ||
      (attempt.stream != kNoStream && attempt.stream >= stream_count_)) {
    throw_damaged("a frame's label is out of range");
  }
  attempt.purpose = static_cast<Purpose>(shape >> 6);
  frame.extended = (shape & 32U) != 0;
  frame.remote = (shape & 16U) != 0;
  frame.dlc = shape & 15U;
  code_kind(io, attempt);
}

// In a column that the first releases neither write nor read. A chunk spells each name once.
template <class Io>
void AttemptCodec::code_kind(Io& io, Attempt& attempt) {
  constexpr Column kColumn = Column::position;
  if constexpr (!Io::kWrites) {
    if (io.empty(kColumn)) {
      attempt.kind = kind_name(name_of(attempt.purpose, kPurposeNames));
      return;
    }
  }
  std::size_t index = Io::kWrites ? std::ranges::find(kinds_, attempt.kind) - kinds_.begin() : 0;
  io.plain(kColumn, index);
  if (index > kinds_.size()) throw_damaged("a frame's kind is out of range");
  if (index == kinds_.size()) {
    for (char& letter : std::span(attempt.kind).first(attempt.kind.size() - 1)) io.plain(kColumn, letter);
    kinds_.push_back(attempt.kind);
  }
  attempt.kind = kinds_[index];
  io.near(kColumn, attempt.owner, static_cast<NodeId>(std::countr_zero(attempt.senders)));
}

template <class Io>
void AttemptCodec::code(Io& io, Attempt& attempt) {
  unsigned tag = 0;
  if constexpr (Io::kWrites) {
    const Attempt& last = last_of(attempt.frame.id);
    const OnBus& other = last_on_bus_.at(attempt.bus ^ 1U);
    tag = (attempt.bus != 0 ? kOnBusB : 0) | (same_label(attempt, last) ? 0 : kNewLabel) |
          (attempt.frame.data == last.frame.data ? 0 : kNewData) | (attempt.clean() ? 0 : kDisturbed) |
          ((attempt.end - attempt.start) % bit_time_ == Nanos{0} ? 0 : kOffGrid) |
          (attempt.frame.id == other.id && attempt.start == other.start ? kMirrored : 0) |
          (attempt.fd.flags != 0 ? kFd : 0);
  }
  io.plain(Column::tag, tag);
  attempt.bus = tag & kOnBusB;
  if ((tag & kMirrored) != 0) {
    attempt.frame.id = last_on_bus_[attempt.bus ^ 1U].id;
    attempt.start = last_on_bus_[attempt.bus ^ 1U].start;
  } else {
    io.plain(Column::number, attempt.frame.id);
  }
  Attempt& last = last_of(attempt.frame.id);
  code_times(io, attempt, tag, last.end - last.start);

  if ((tag & kNewLabel) != 0) {
    code_label(io, attempt);
  } else {
    copy_label(last, attempt);
  }
  if ((tag & kNewData) != 0) {
    io.bytes(attempt.frame.data, attempt.frame.size());
  } else {
    attempt.frame.data = last.frame.data;
  }
  if ((tag & kFd) != 0) code_fd(io, attempt, last);
  if ((tag & kDisturbed) != 0) code_disturbance(io, attempt);
  last = attempt;
  last_on_bus_[attempt.bus] = {attempt.start, attempt.end, attempt.frame.id};
}

[[gnu::flatten]] void AttemptCodec::put(ColumnWriter& out, Attempt attempt) {
  attempt.senders &= all_nodes_;  // a foreign node has no name to be known by
  // Bytes past the size are not stored, so the guesses of the writer and a reader must not depend on them.
  if (attempt.frame.size() < 8)
    attempt.frame.data = can::first_eight(std::span(attempt.frame.data).first(attempt.frame.size()));
  code(out, attempt);
}

[[gnu::flatten]] void AttemptCodec::get_all(ColumnReader& in, std::vector<Attempt>& attempts) {
  for (attempts.clear(); !in.empty();) code(in, attempts.emplace_back());
}

}  // namespace kestrel::record
