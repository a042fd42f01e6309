#include "protocol/core/log/messages.hpp"

#include "protocol/core/codec/data_frames.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kLengthBits = 15;
constexpr int kCheckBits = 26;

// Without its length, it reaches back to the start of the era or else by kReach. The check tells which.
struct AnnouncementData {
  static constexpr int kShortSize = 5;

  Position end = 0;
  bool hurried = false;
  bool mending = false;
  Digest check = 0;
  Position length = 0;
  bool failing = false;

  void each(auto field) {
    field(end, Announcement::kEndBits);
    field(hurried, 1);
    field(mending, 1);
    field(check, kCheckBits);
    field(length, kLengthBits);
    field(failing, 1);
  }
};

Digest check_of(const Plan& plan, Seat seat, const Announcement& said) {
  const int flags = said.hurried + 2 * said.mending + 4 * said.failing;
  return low_bits(hash(plan.fingerprint, seat, said.range.first, said.range.end, flags), kCheckBits);
}

struct RequestId {
  NodeId client = 0;
  Seat server = 0;
  Query query = Query::entries;
  std::uint8_t count = 0;

  void each(auto field) {
    field(client, 6);
    field(server, 4);
    field(query, 2);
    field(count, 6);
  }
};

static_assert(Page::kMostRecent < 32, "a catch_up has identifiers for five bits of its count");

// A round's entries come in the order of their channels, so each is named by its step from the last one.
class EntryCoder {
 public:
  // A sender that asks for its outcomes needs only a long message's print.
  EntryCoder(const Plan& plan, const Page& page)
      : plan_(plan),
        rank_bits_(static_cast<int>(std::bit_width(plan.channels.size()))),
        bare_(page.query == Query::outcomes),
        places_only_(page.places_only) {}

  void put(BitWriter& to, const Entry& entry) {
    const std::size_t rank = entry.is_view() ? plan_.channels.size() : plan_.rank_of_stream[entry.stream];
    const std::size_t step = rank - std::exchange(last_, rank);
    if (step < kTinySteps) {
      to.put(step << 1, 1 + kTinyBits);
    } else if (step < kTinySteps + (1U << kSmallBits)) {
      to.put((step - kTinySteps) << 2 | 0b01U, 2 + kSmallBits);
    } else {
      to.put(rank << 2 | 0b11U, 2 + rank_bits_);
    }
    if (entry.is_view()) return to.put(entry.members(), plan_.nodes);
    if (places_only_) return;
    if (plan_.channels[rank].parts == 1) return to.put(word_of(entry.data), 8 * plan_.channels[rank].size);
    if (bare_) return to.put(print_of(plan_, entry), 8 * sizeof(Print));
    to.put_bytes(entry.bytes());
  }

  Entry get(BitReader& from) {
    if (from.get(1) == 0) {
      last_ += from.get(kTinyBits);
    } else {
      last_ = from.get(1) == 0 ? last_ + kTinySteps + from.get(kSmallBits) : from.get(rank_bits_);
    }
    if (last_ >= plan_.channels.size()) return Entry::view(from.get(plan_.nodes));
    const ChannelPlan& channel = plan_.channels[last_];
    if (places_only_) return {{}, channel.stream};
    if (channel.parts == 1) return {bytes_of(from.get(8 * channel.size)), channel.stream, channel.size};
    if (bare_) return {bytes_of(from.get(8 * sizeof(Print))), channel.stream};
    return Entry::message(channel.stream, from.get_bytes(channel.bytes()));
  }

 private:
  static constexpr int kTinyBits = 1;
  static constexpr int kSmallBits = 3;
  static constexpr std::size_t kTinySteps = 1U << kTinyBits;

  const Plan& plan_;
  int rank_bits_;
  bool bare_;
  bool places_only_;
  std::size_t last_ = 0;
};

constexpr std::size_t kNumberBits = 70;
constexpr std::size_t kEntryBits = 2 + 12 + 64;  // and no more for each part of a long message
static_assert(8 + 2 * kNumberBits + Page::kMostEntries * kEntryBits <= 64 * kParcelWords);
static_assert(15 + 4 * kNumberBits + Page::kMostScattered * (kNumberBits + kEntryBits) <= 64 * kParcelWords);
static_assert(16 + (3 + 2 * Inventory::kMostRanges) * kNumberBits + 2 * Inventory::kMostDigests * 66 <=
              64 * kParcelWords);

}  // namespace

std::size_t positions_in(const Plan& plan, Nanos time) {
  constexpr std::int64_t kParts = 256;
  std::int64_t parts = 0;
  for (const ChannelPlan& channel : plan.channels) {
    if (channel.role == Role::stream) parts += kParts * time / channel.admit_period;
  }
  return static_cast<std::size_t>(
      std::min(parts / kParts, time / (can::unstuffed_bits(0) * plan.timing.bit)));
}

std::size_t awaited_positions(const Plan& plan) {
  return positions_in(plan, 2 * plan.timing.sync_period) + 8;
}

std::size_t gap_capacity(const Plan& plan) {
  return std::max<std::size_t>(positions_in(plan, 2 * plan.timing.exclusion), 2 * kMaxBatch);
}

can::Frame Announcement::frame(const Plan& plan, Seat seat, const Tip& tip) const {
  const bool whole = range.first == era_base(tip.id.era);
  const Position length = std::min(range.end - range.first, kReach);
  const Announcement said{{whole ? range.first : range.end - length, range.end}, hurried, mending, failing};
  const AnnouncementData data{range.end, hurried, mending, check_of(plan, seat, said), length, failing};
  const int size = AnnouncementData::kShortSize + ((whole || length == kReach) && !failing ? 0 : 2);
  return make_frame(plan, {Kind::disk, seat}, encode(data), size);
}

std::optional<Announcement> Announcement::read(const Plan& plan, Seat seat, const Tip& tip,
                                               const can::Frame& frame) {
  if (!tip.known()) return std::nullopt;
  const auto data = decode<AnnouncementData>(word_of(frame.data));
  const auto highest = static_cast<std::int64_t>(tip.position + kReach - 1);
  const auto end = static_cast<Position>(latest_with(highest, data.end, kEndBits));
  const Position length = frame.dlc == AnnouncementData::kShortSize ? kReach : data.length;
  for (const Position first : {era_base(tip.id.era), end - length}) {
    const Announcement said{{first, end}, data.hurried, data.mending, data.failing};
    if (data.check == check_of(plan, seat, said)) return said;
  }
  return std::nullopt;
}

can::Frame Request::frame(const Plan& plan, Kind kind) const {
  const auto fields = static_cast<std::uint32_t>(encode(RequestId{client, server, query, count}));
  return make_frame(plan, {kind, 0, fields, true}, from, 8);
}

Request Request::read(const Header& header, const can::Frame& frame) {
  const auto id = decode<RequestId>(header.fields);
  return {word_of(frame.data), id.query, id.client, id.server, id.count};
}

// Clients that want the same entries share a page. A survey takes only one that was written for it.
bool Page::answers(const Request& request) const {
  if (query != request.query || from != request.from) return false;
  if (query == Query::outcomes)
    return client == request.client && (!places_only || request.count == Request::kPlacesOnly);
  if (query != Query::entries) return true;
  return request.count > 0 ? !holding : holding && client == request.client;
}

BitWriter Page::write(const Plan& plan) const {
  BitWriter to;
  to.put(static_cast<Word>(query), 2);
  to.put(count, 6);
  to.put_number(from);
  to.put_number(next - from);
  if (query == Query::outcomes) {
    to.put(client, 6);
    to.put(places_only, 1);
    to.put_number(synced.first);
    to.put_number(synced.end - synced.first);
  } else if (holding) {
    to.put(1, 1);  // any other page without entries ends here
    to.put(client, 6);
    to.put_number(holding->synced_to - from);
    to.put_number(holding->vacant_to - from);
    to.put(holding->life, 16);
  }
  EntryCoder coder(plan, *this);
  for (std::size_t i = 0; i < count; ++i) {
    if (query != Query::entries) to.put_number(positions[i] - from);
    coder.put(to, entries[i]);
  }
  return to;
}

namespace {

bool read_into(Page& page, const Plan& plan, BitReader from) {
  page.query = static_cast<Query>(from.get(2));
  page.count = from.get(6);
  if (page.query == Query::inventory) return false;
  if (page.count > (page.query == Query::entries ? Page::kMostEntries : Page::kMostScattered)) return false;
  page.from = from.get_number();
  page.next = page.from + from.get_number();
  if (page.query == Query::outcomes) {
    page.client = static_cast<NodeId>(from.get(6));
    page.places_only = from.get(1) == 1;
    page.synced.first = from.get_number();
    page.synced.end = page.synced.first + from.get_number();
  } else if (page.query == Query::entries && page.count == 0 && from.get(1) == 1) {
    page.client = static_cast<NodeId>(from.get(6));
    page.holding = Holding{page.from + from.get_number(), page.from + from.get_number(),
                           static_cast<std::uint16_t>(from.get(16))};
  }
  EntryCoder coder(plan, page);
  for (std::size_t i = 0; i < page.count; ++i) {
    if (page.query != Query::entries) page.positions[i] = page.from + from.get_number();
    const Entry entry = page.entries[i] = coder.get(from);
    const bool cut_short = !entry.is_view() && entry.size != plan.stream(entry.stream).bytes();
    if (cut_short && page.query != Query::outcomes) return false;
  }
  return true;
}

}  // namespace

// In place, since a second page would be a large part of a sensor's call stack.
std::optional<Page> Page::read(const Plan& plan, BitReader from) {
  std::optional<Page> page(std::in_place);
  if (!read_into(*page, plan, from)) page.reset();
  return page;
}

constexpr Word kVoted = 1;
constexpr Word kAgreed = 2;

BitWriter Inventory::write() const {
  BitWriter to;
  to.put(static_cast<Word>(Query::inventory), 2);
  to.put(asks, kMaxSeats);
  to.put(count, 5);
  to.put_number(missing);
  to.put_number(window.end);
  Position last = window.end;
  for (const Range& range : std::span(ranges).first(count)) {
    to.put_number(last - range.end);
    to.put_number(range.end - range.first);
    last = range.first;
  }
  to.put_number(last - window.first);
  // A reader finds zeros past the end, so the usual inventory is no longer for these.
  for (std::size_t i = 0; i < kMostDigests; ++i) {
    if (digests.voted[i] != 0) to.put(kVoted, 2), to.put(digests.voted[i], 64);
    if (digests.agreed[i] != 0) to.put(kAgreed, 2), to.put(digests.agreed[i], 64);
  }
  return to;
}

std::optional<Inventory> Inventory::read(BitReader from) {
  if (static_cast<Query>(from.get(2)) != Query::inventory) return std::nullopt;
  Inventory inventory;
  inventory.asks = static_cast<SeatSet>(from.get(kMaxSeats));
  inventory.count = from.get(5);
  if (inventory.count > kMostRanges) return std::nullopt;
  inventory.missing = from.get_number();
  Position last = inventory.window.end = from.get_number();
  for (Range& range : std::span(inventory.ranges).first(inventory.count)) {
    range.end = last - from.get_number();
    last = range.first = range.end - from.get_number();
  }
  inventory.window.first = last - from.get_number();
  for (Word kind = from.get(2); kind != 0; kind = from.get(2)) {
    auto& digests = kind == kVoted ? inventory.digests.voted : inventory.digests.agreed;
    std::shift_right(digests.begin(), digests.end(), 1);
    digests.front() = from.get(64);
  }
  return inventory;
}

}  // namespace kestrel::protocol::core
