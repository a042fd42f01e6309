#include <gmock/gmock.h>
#include <sys/stat.h>

#include <atomic>
#include <fstream>
#include <ranges>
#include <set>
#include <sstream>

#include "record/history_parser.hpp"
#include "record/json_lines.hpp"
#include "record/reader.hpp"
#include "record/sequencer.hpp"
#include "record/writer.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

// How much of the last file to be synced would outlast a power loss.
static std::atomic<std::uintmax_t> synced_bytes;

// Stands in for the C library's.
extern "C" int fsync(int fd) {
  struct stat status {};
  if (fstat(fd, &status) == 0 && S_ISREG(status.st_mode)) synced_bytes = status.st_size;
  return 0;
}

namespace kestrel::record {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// Keeps a run as the lines that each node, the simulator and the wire would give.
class Lines final : public Observer {
 public:
  explicit Lines(const vehicle::Vehicle& vehicle) : format_(vehicle) { lives_.fill(1); }

  void on_life(Nanos /*at*/, NodeId node, std::uint32_t life) override { lives_[node] = life; }
  void on_body(ByteSpan body) override { format_.bodies.add(body); }
  void on_progress(Nanos /*at*/) override { format_.bodies.clear(); }
  void on_event(const Event& event) override { note(event.node, event.at, event); }
  void on_fault(const Fault& fault) override { note(kNoNode, fault.at, fault); }
  void on_delivery(const Delivery& delivery) override {
    for_each_node(delivery.nodes, [&](NodeId node) {
      add({delivery.at, delivery.first, lives_[node], node}, delivery.entries);
    });
  }
  void add(const Batch& batch, std::span<const HistoryEntry> entries) {
    for (Position position = batch.first; const HistoryEntry& entry : entries)
      note(batch.node, batch.at, batch, position++, entry);
  }
  void on_attempts(std::span<const Attempt> more) override {
    for (const Attempt& one : more) {
      attempts.emplace_back(one.start, one.end, one.senders, one.missed, one.frame, one.error_bit, one.stream,
                            one.bus, one.purpose, one.kind, one.owner, one.error, one.waveform, one.sent,
                            one.accepted);
    }
  }
  void on_end(const RunEnd& run_end) override { end = run_end; }

  std::string text;
  std::map<NodeId, std::vector<std::pair<Nanos, std::string>>> by_node;
  std::vector<std::tuple<Nanos, Nanos, NodeSet, NodeSet, can::Frame, int, int, int, Purpose, KindName, NodeId,
                         WireError, can::Waveform, bool, bool>>
      attempts;
  std::optional<RunEnd> end;

 private:
  void note(NodeId node, Nanos at, const auto&... parts) {
    std::string line;
    format_.append(line, parts...);
    text += line;
    by_node[node].emplace_back(at, line);
  }

  LineFormat format_;
  std::array<std::uint32_t, kMaxNodes> lives_{};
};

// Makes up a run in which nodes mostly, but not always, deliver the same things.
class Record : public testing::Test {
 protected:
  Record() {
    std::string name = (fs::temp_directory_path() / "kestrel-record-XXXXXX").string();
    folder_ = mkdtemp(name.data());
    file_ = folder_ / "record.kr";
  }
  ~Record() override { fs::remove_all(folder_); }

  // Each node reports only every `laziness` milliseconds, at its own phase.
  void play(Sequencer& sink, Nanos from, Nanos to, int laziness = 1) {
    random_ = vehicle::Random(7);
    for (Nanos at = from; at < to; at += 1ms) {
      const int tick = static_cast<int>(at / 1ms);
      make_deliveries(at);
      make_events(at + 500'001ns, tick);
      make_wire(sink, at);
      for (NodeId node = 0; node < kNodes; ++node) {
        if ((tick + 7 * node) % laziness != 0 && at + 1ms < to) continue;
        for (const auto& report : std::exchange(waiting_[node], {})) report(sink);
      }
      sink.watermark(at - laziness * 1ms);
    }
  }

  void record(Nanos length) {
    Writer writer(folder_, info_);
    Sequencer sink({&writer});
    play(sink, 0ms, length);
    sink.finish({length, length, 1.5, {{"repair", 3}}, {}});
  }

  [[nodiscard]] Lines read(const Selection& selection = {}) const {
    Lines lines(info_.vehicle);
    Reader(folder_).replay(lines, selection);
    return lines;
  }

  static constexpr NodeId kNodes = 6;
  RunInfo info_{vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/kestrel-9.toml"), "seed = 9", "kestrel",
                9, "kestrel run"};
  Lines truth_{info_.vehicle};
  fs::path folder_;
  fs::path file_;

 private:
  can::Bytes payload(std::size_t size) {
    can::Bytes data{};
    for (std::size_t index = 0; index < size; ++index)
      data[index] = static_cast<std::uint8_t>(random_.below(3));
    return data;
  }

  void make_deliveries(Nanos at) {
    std::vector<HistoryEntry> entries(1 + random_.below(4));
    for (HistoryEntry& entry : entries) {
      const auto size = static_cast<std::uint8_t>(random_.below(9));
      entry = random_.chance(0.02)
                  ? HistoryEntry::view(random_.below(64))
                  : HistoryEntry{payload(size), static_cast<StreamId>(random_.below(5)), size};
    }
    for (NodeId node = 0; node < kNodes; ++node) {
      if (random_.chance(0.002)) ++lives_[node];
      std::vector<HistoryEntry> own = entries;
      if (random_.chance(0.05) && !own[0].is_view()) own[0].late = true;
      if (random_.chance(0.05)) own.back() = {{1}, 3, 1};
      const Batch batch{at + 1ns * random_.below(2), random_.chance(0.01) ? random_.next() >> 8 : position_,
                        lives_[node] + 1, node};
      truth_.add(batch, own);
      waiting_[node].emplace_back([=](Sequencer& sink) { sink.add(batch, own); });
    }
    position_ += entries.size();
  }

  void make_events(Nanos at, int tick) {
    for (int count = 0; count < 3; ++count) {
      const auto node = static_cast<NodeId>(random_.below(kNodes));
      const auto size = static_cast<std::uint8_t>(random_.below(9));
      const Event event{at,
                        position_ - random_.below(2),
                        payload(size),
                        lives_[node] + 1,
                        static_cast<std::uint32_t>(tick),
                        static_cast<StreamId>(random_.below(5)),
                        node,
                        static_cast<EventKind>(random_.below(5)),
                        size,
                        random_.chance(0.5),
                        static_cast<Refusal>(random_.below(5))};
      truth_.on_event(event);
      waiting_[node].emplace_back([=](Sequencer& sink) { sink.add(event); });
    }
  }

  void make_wire(Sequencer& sink, Nanos at) {
    Attempt attempt{.start = at, .end = at + 47us + 1ns * random_.below(2), .senders = random_.below(8)};
    attempt.frame = {static_cast<std::uint32_t>(random_.below(4) << 11 * random_.below(3)),
                     random_.chance(0.2), random_.chance(0.2),
                     static_cast<std::uint8_t>(random_.below(3) * 5)};
    attempt.frame.data = payload(attempt.frame.size());
    attempt.purpose = static_cast<Purpose>(random_.below(9));
    attempt.kind =
        kind_name(attempt.frame.extended ? "a_very_long_kind_name" : kPurposeNames[attempt.senders]);
    attempt.owner = attempt.frame.remote ? kNoNode : static_cast<NodeId>(attempt.frame.dlc);
    for (attempt.bus = 0; attempt.bus < kBusCount; ++attempt.bus) {
      if (random_.chance(0.1)) {
        attempt = {attempt.start,
                   attempt.end,
                   1,
                   6,
                   attempt.frame,
                   17,
                   2,
                   attempt.bus,
                   Purpose::data,
                   kind_name("answer"),
                   3,
                   WireError::crc,
                   {{18, 0, 12}},
                   false,
                   false};
        const Fault fault{at,
                          at + 3ms,
                          5,
                          0.25,
                          50,
                          1,
                          static_cast<FaultKind>(random_.below(vehicle::kFaultKindNames.size())),
                          2,
                          3,
                          DiskFate::old};
        truth_.on_fault(fault);
        sink.add(fault);
      }
      truth_.on_attempts({&attempt, 1});
      sink.add(attempt);
    }
  }

  vehicle::Random random_{0};
  Position position_ = 2;
  std::array<std::uint32_t, kNodes> lives_{};
  std::array<std::vector<std::function<void(Sequencer&)>>, kNodes> waiting_;

 public:
  void rewind() {
    position_ = 2;
    lives_ = {};
  }
};

TEST_F(Record, GivesBackLongMessagesThatAreDeliveredChunksAfterTheirSubmits) {
  {
    Writer writer(folder_, info_);
    Sequencer sink({&writer});
    for (std::uint32_t size = 0; size <= kMaxMessageBytes; ++size) {
      const std::vector<std::uint8_t> bytes(size, static_cast<std::uint8_t>(size));
      Event submit{.at = size * 10ms, .n = size};
      HistoryEntry entry;
      set_payload(submit, bytes);
      set_payload(entry, bytes);
      const Batch batch{submit.at + 600ms, size, 1, 1};
      truth_.on_body(bytes);
      truth_.on_event(submit);
      truth_.add(batch, {&entry, 1});
      sink.add(submit);
      sink.add(batch, {&entry, 1});
      sink.add_body(bytes);
      sink.watermark(submit.at);
    }
    sink.finish({4s, 4s, 1.5, {}, {}});
  }
  const Lines lines = read();
  EXPECT_TRUE(lines.by_node == truth_.by_node);
  EXPECT_NE(lines.text.find(R"("data":")" + std::string(2 * 255, 'f') + '"'), std::string::npos);
}

TEST_F(Record, GivesBackMessageNumbersPast32Bits) {
  {
    Writer writer(folder_, info_);
    Sequencer sink({&writer});
    std::uint64_t n = (std::uint64_t{1} << 32) - 100;
    for (Nanos at = 0ms; at < 2s; at += 10ms, ++n) {
      for (const Event& event :
           {Event{.at = at, .n = n}, {.at = at, .n = n - 5, .kind = EventKind::accept}}) {
        truth_.on_event(event);
        sink.add(event);
      }
      sink.watermark(at);
    }
    sink.finish({2s, 2s, 1.5, {}, {}});
  }
  const Lines lines = read();
  EXPECT_TRUE(lines.by_node == truth_.by_node);
  EXPECT_NE(lines.text.find(R"("n":4294967395)"), std::string::npos);
}

TEST_F(Record, GivesBackEveryNodesOwnLinesAndEveryAttempt) {
  record(1500ms);
  const Lines lines = read();
  EXPECT_TRUE(lines.by_node == truth_.by_node);
  EXPECT_TRUE(lines.attempts == truth_.attempts);
  EXPECT_EQ(lines.end->marks.at("repair"), 3);
  EXPECT_EQ(Reader(folder_).info().vehicle, info_.vehicle);
  EXPECT_EQ(Reader(folder_).info().seed, 9);
}

TEST_F(Record, TheOrderDoesNotDependOnHowLazilyNodesReport) {
  std::set<std::string> histories;
  for (const int laziness : {1, 13, 50}) {
    Lines lines(info_.vehicle);
    Sequencer sink({&lines});
    rewind();
    play(sink, 0ms, 600ms, laziness);
    sink.finish({});
    histories.insert(lines.text);
  }
  EXPECT_EQ(histories.size(), 1);
}

TEST_F(Record, ATornTailIsDroppedAndAResumeCarriesOnFromTheLastWholeChunk) {
  record(1000ms);
  const std::string whole = read().text;
  fs::resize_file(file_, fs::file_size(file_) * 3 / 4);
  const Lines kept = read();
  EXPECT_FALSE(kept.end);
  EXPECT_GT(kept.text.size(), whole.size() / 3);
  EXPECT_TRUE(whole.starts_with(kept.text));

  const ResumePoint point = Reader(folder_).resume_point();
  EXPECT_GT(point.at, kept.by_node.at(0).back().first);
  {
    Writer writer(folder_, info_, Writer::Mode::append);
    Sequencer sink({&writer});
    sink.add(Fault{.at = point.at, .kind = FaultKind::power_cycle});
    sink.finish({point.at, point.at, 0, {}, {}});
  }
  const Lines resumed = read();
  EXPECT_TRUE(resumed.end);
  EXPECT_TRUE(resumed.text.starts_with(kept.text));
  EXPECT_THAT(resumed.text.substr(kept.text.size()), testing::HasSubstr("power_cycle"));
}

TEST_F(Record, ZerosAfterTheLastChunkAreATornTail) {
  record(300ms);
  const std::string whole = read().text;
  fs::resize_file(file_, fs::file_size(file_) + 4096);
  EXPECT_EQ(read().text, whole);
}

TEST_F(Record, ZerosThatBeginInsideAChunkAreATornTail) {
  record(1000ms);
  const std::string whole = read().text;
  const std::uintmax_t size = fs::file_size(file_);
  fs::resize_file(file_, size * 3 / 4);
  fs::resize_file(file_, size);
  const std::string kept = read().text;
  EXPECT_GT(kept.size(), whole.size() / 3);
  EXPECT_TRUE(whole.starts_with(kept));
}

TEST_F(Record, APowerLossTakesAtMostTheLastHalfSecond) {
  for (const Nanos length : {0ms, 1100ms}) {
    synced_bytes = 0;
    std::uintmax_t lasting = 0;
    {
      Writer writer(folder_, info_);
      Sequencer sink({&writer});
      play(sink, 0ms, length);
      lasting = synced_bytes;
    }
    fs::resize_file(file_, lasting);
    EXPECT_GE(Reader(folder_).resume_point().at, length - 500ms);
  }
}

TEST_F(Record, AFlippedByteAnywhereIsRefused) {
  record(300ms);
  const auto size = static_cast<std::streamoff>(fs::file_size(file_));
  for (std::streamoff offset = 0; offset < size; offset += offset < 32 ? 1 : 173) {
    const auto flip = [&] {
      std::fstream file(file_, std::ios::in | std::ios::out | std::ios::binary);
      const int byte = file.seekg(offset).get();
      file.seekp(offset).put(static_cast<char>(~byte));
    };
    flip();
    EXPECT_THROW(std::ignore = read(), vehicle::InputError) << offset;
    flip();
  }
}

TEST_F(Record, AWindowReadsLittleMoreThanItAsksFor) {
  record(3s);
  const Lines lines = read({.history = false, .from = 1500ms, .to = 1600ms});
  EXPECT_TRUE(lines.text.empty());
  EXPECT_THAT(std::get<0>(lines.attempts.front()), testing::AllOf(testing::Le(1500ms), testing::Gt(1200ms)));
  EXPECT_THAT(std::get<0>(lines.attempts.back()), testing::AllOf(testing::Ge(1600ms), testing::Lt(1900ms)));
}

TEST_F(Record, JsonLinesParseBackWithNodesInAnyInterleaving) {
  record(300ms);
  std::stringstream text;
  for (const auto& [node, lines] : truth_.by_node) {
    for (const auto& [at, line] : lines) text << line;
  }
  Lines parsed(info_.vehicle);
  parse_history(text, "history", info_.vehicle, parsed);
  for (const auto& [node, lines] : truth_.by_node) {
    EXPECT_TRUE(std::ranges::equal(std::views::values(lines), std::views::values(parsed.by_node[node])));
  }
}

TEST_F(Record, ABadLineIsNamed) {
  for (const char* line :
       {"{", "[]", R"({"ev":"excluded","t":1,"node":"nobody","life":1})", R"({"ev":"fault","t":1e300})",
        R"({"ev":"submit","t":1,"node":"imu-a","life":1,"stream":"imu-a.rate","n":0,"data":"0g"})"}) {
    std::stringstream text(std::string("\r\n") + line);
    EXPECT_THAT([&] { parse_history(text, "h.jsonl", info_.vehicle, truth_); },
                testing::ThrowsMessage<vehicle::InputError>(testing::StartsWith("h.jsonl:2: ")));
  }
}

}  // namespace
}  // namespace kestrel::record
