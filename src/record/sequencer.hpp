// The sink that a simulator feeds. It puts what nodes report, however lazily, into the one canonical order.
//
//   record::Writer writer(directory, info);  // optional
//   verify::Checker checker(info);
//   record::Sequencer sink({&writer, &checker});
//   ... sink.add(...), sink.watermark(t) ...
//   sink.finish(end);
#pragma once

#include <array>
#include <span>
#include <vector>

#include "record/bodies.hpp"
#include "record/observer.hpp"

namespace kestrel::record {

class Sequencer {
 public:
  explicit Sequencer(std::vector<Observer*> observers);
  // Before the first watermark.
  void add_observer(Observer* observer) { observers_.insert(observers_.begin(), observer); }

  // Each node's events and batches must come in its own order. Nodes may interleave in any way.
  void add(const Event& event);
  void add(const Batch& batch, std::span<const HistoryEntry> entries);
  // Of a long message among those, before the next watermark.
  void add_body(ByteSpan body) { pending_.bodies.add(body); }
  // Faults go before the nodes' lines of their instant. But a node may answer one of its own lines by
  // leaving, and then that and the end of its life follow them.
  void add(const Fault& fault);
  [[nodiscard]] bool follows_lines(const Fault& fault) const;
  // For one that came before the lines that have been added since.
  void add_ahead(const Fault& fault);
  // After the lines that its node, or else any, has had in its instant.
  void add_behind(const Fault& fault);
  void add(const Holding& holding);
  void add_segment_line(const SegmentLine& line);
  void add(const Attempt& attempt) { attempts_.push_back(attempt); }
  void add_boot(std::span<const Attempt> attempts) {
    for (Observer* observer : observers_) observer->on_boot(attempts);
  }
  // Every event, batch and fault before `at` has been added. Call every 10 to 100 ms of bus time.
  void watermark(Nanos at);
  // Passes on everything before the last watermark, without waiting for more.
  void flush();
  // While this is on, a watermark only begins a release, which go_on() does in the owner's spare moments.
  // The observers get the same, and at the latest with the next release.
  void release_in_steps(bool on);
  // One step, of about a microsecond. False if there was none.
  bool go_on();
  // Leaves no release half done, so that the observers can be read.
  void settle();
  void finish(const RunEnd& end);
  // In its place, for a run that was killed.
  void cut_short(Nanos at);

 private:
  enum class Kind : std::uint8_t { fault, life, event, delivery, holding, segment };

  // An item's place among its node's lines.
  struct Turn {
    Nanos at = kLongAgo;
    std::uint64_t rank = 0;  // how many the node reported earlier at that instant
    bool operator==(const Turn&) const = default;
  };

  struct Item {
    Turn turn;
    Nanos at{};
    NodeSet nodes = 0;
    Position first = 0;       // of a delivery; or the number of a life
    std::uint32_t index = 0;  // into the pool of its kind
    std::uint32_t count = 0;  // of entries
    std::uint32_t next = 0;   // in its hash chain, plus one
    Kind kind = Kind::event;
  };

  struct Pools {
    std::vector<Item> items;
    std::vector<Event> events;
    std::vector<HistoryEntry> entries;
    std::vector<Fault> faults;
    std::vector<Holding> holdings;
    std::vector<SegmentLine> segment_lines;
    Bodies bodies;
  };

  // The steps of a release, in their order.
  enum class Stage : std::uint8_t { sort, attempts, items, done };

  Turn next_turn(NodeId node, std::uint32_t life, Nanos at);
  std::uint32_t& chain_of(const Item& item);
  void rebuild_chains();
  void begin_release(Nanos before);
  void end_release();
  void sort_release();
  void visit_bodies(const Item& item, auto visit) const;
  void emit(const Item& item);
  void hold(Item item);

  std::vector<Observer*> observers_;
  Pools pending_;
  Pools leaving_;                      // what was pending as the last release began
  std::vector<std::uint32_t> chains_;  // of deliveries, to find the same batch from another node
  std::vector<std::pair<Nanos, std::uint32_t>> order_;
  std::array<Turn, kMaxNodes> turns_{};
  std::array<Turn, kMaxNodes> holding_turns_{};
  std::array<std::uint32_t, kMaxNodes> lives_{};
  std::array<Nanos, kMaxNodes> answered_at_{};  // by leaving
  std::uint64_t fault_count_ = 0;               // with the lines of segments, which pass 32 bits in a week
  Nanos watermark_ = kLongAgo;
  Nanos released_until_ = kLongAgo;
  std::vector<Attempt> attempts_;
  bool in_steps_ = false;
  Stage stage_ = Stage::done;
  std::size_t attempts_due_ = 0;
  std::size_t passed_on_ = 0;  // in this stage
  Nanos progress_ = kNever;    // to be told at the release's end, if any
};

}  // namespace kestrel::record
