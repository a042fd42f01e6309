// Prints one hash of a record's frames and one of its history, with times to the nanosecond. They do not
// depend on where its chunks end, which moves with the turns. For scripts/compare_histories.py.
#include <fmt/format.h>
#include <xxhash.h>

#include "record/attempt_codec.hpp"
#include "record/history_codec.hpp"
#include "record/reader.hpp"

namespace {

using namespace kestrel;
using namespace kestrel::record;

// It encodes the whole run again, as one chunk.
struct Encoder final : Observer {
  explicit Encoder(const vehicle::Vehicle& vehicle) : attempts(vehicle), history(vehicle) {}

  void on_life(Nanos at, NodeId node, std::uint32_t life) override {
    history.put_life(lines, at, node, life);
  }
  void on_body(ByteSpan body) override { history.put_body(lines, body); }
  void on_event(const Event& event) override { history.put(lines, event); }
  void on_delivery(const Delivery& delivery) override { history.put(lines, delivery); }
  void on_fault(const Fault& fault) override { history.put(lines, fault); }
  void on_holding(const Holding& holding) override { history.put(lines, holding); }
  void on_segment(const SegmentLine& line) override { history.put(lines, line); }
  void on_boot(std::span<const Attempt> some) override { on_attempts(some); }
  void on_attempts(std::span<const Attempt> some) override {
    for (const Attempt& attempt : some) attempts.put(frames, attempt);
  }

  AttemptCodec attempts;
  HistoryCodec history;
  ColumnWriter frames;
  ColumnWriter lines;
};

std::uint64_t digest_of(ColumnWriter& columns) {
  std::uint64_t digest = 0;
  for (std::size_t index = 0; index < kColumnCount; ++index) {
    const ByteSpan column = columns.column(index);
    digest = XXH3_64bits_withSeed(column.data(), column.size(), digest);
  }
  return digest;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const Reader reader(argv[1]);
  Encoder encoder(reader.info().vehicle);
  reader.replay(encoder, {});
  fmt::print("{:016x} {:016x}\n", digest_of(encoder.frames), digest_of(encoder.lines));
}
