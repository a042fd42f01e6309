// Questions about the disks' logs, and their answers. An ask is one frame, and a page is one parcel.
#pragma once

#include "protocol/core/codec/bits.hpp"
#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

inline constexpr std::size_t kPageBytes = 480;

enum class Query : std::uint8_t {
  own,      // the asker's messages, up to the first view without it
  entries,  // all, for an application
  refill,   // all, for every disk that lacks them
  latest,   // each stream's last. `from` and `next` are then streams.
};
inline constexpr int kQueries = 4;

struct Ask {
  Query query = Query::own;
  Seat server = 0;
  Position from = 0;
  int scale = 0;  // no more than 2^scale positions are needed

  [[nodiscard]] can::Frame frame(std::uint32_t id) const;
  static Ask read(const can::Frame& frame);
};

// Returns its size.
std::size_t write_page(const Plan& plan, Store& store, NodeId asker, const Ask& ask,
                       std::span<std::uint8_t> room);

class Page {
 public:
  Page(const Plan& plan, ByteSpan bytes);

  // A long message's bytes last until the next call.
  bool read(Position& position, Entry& entry);

  NodeId asker;
  Query query;
  Position from;
  bool lacks;      // that disk does not hold `from`
  bool forgotten;  // and that is because of the retention limit
  // Once all are read: where to go on from. If it `lacks`, the next position that it holds.
  Position next = 0;

 private:
  const Plan& plan_;
  BitReader in_;
  std::array<std::uint8_t, kMaxMessageBytes> body_;
};

}  // namespace kestrel::protocol::core
