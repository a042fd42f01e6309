// Judges what a listener heard. It has no submits, outcomes, disks or list of faults, so it can judge only
// parts of the promises. Whatever it cannot see is `not judged`, and never `held`.
#pragma once

#include <deque>
#include <istream>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "record/line_fields.hpp"
#include "trace/decode.hpp"

namespace kestrel::trace {

// Whether these are the lines of `kestrel decode`, and not a run's history. Leaves `lines` at their start.
bool is_decoded(std::istream& lines, const vehicle::Vehicle& vehicle);

// What a listener has heard. Each list keeps only its first items.
struct Heard {
  struct Stream {
    std::uint64_t delivered = 0;
    std::uint64_t late = 0;
    std::uint64_t untimed = 0;  // the capture's clock does not settle `late`
    Nanos longest_gap{};
  };
  struct View {
    Nanos at{};
    NodeSet joined = 0;
    NodeSet left = 0;
  };
  struct Breaches {
    std::uint64_t count = 0;
    nlohmann::ordered_json first = nlohmann::ordered_json::array();
  };

  std::vector<Stream> streams;
  std::vector<View> views{};
  std::vector<std::string> remarks{};
  Breaches order{};
  Breaches deadlines{};
  std::uint64_t view_count = 0;
  std::uint64_t gaps = 0;  // in the positions, where frames or lines are missing or the group restarted
  std::uint64_t removals = 0;
  Nanos slowest_removal{};
  std::optional<Nanos> length{};  // these two only of a capture itself
  std::optional<double> share_read{};
  Nanos first_at = kNever;
  Nanos last_at = kLongAgo;
};

class Hearing final : public DecodeSink {
 public:
  explicit Hearing(const vehicle::Vehicle& vehicle);

  void on_lines(std::string_view lines) override;
  void on_remark(const std::string& text) override;
  void on_disturbance(Nanos from, Nanos to) override;
  void on_removal(Nanos since_heard) override;
  void on_undecoded() override { heard_.gaps += in_gap_ ? 0 : 1; }
  void on_end(Nanos length, double share_read) override {
    heard_.length = length;
    heard_.share_read = share_read;
  }
  // In place of those. It carries on past a line that it cannot use, and says so.
  void read(std::istream& lines, const std::string& file);
  [[nodiscard]] Heard finish();

 private:
  struct Late {
    Nanos at{};
    StreamId stream = 0;
    std::string line;
  };

  struct Line {
    std::string_view text;
    std::string_view event;
    Nanos at{};
    std::uint64_t position = 0;
    std::vector<std::string_view> members{};
    std::string_view stream{};
    std::optional<bool> late{};
  };

  // Throws vehicle::InputError if `decode` cannot have written it.
  Line parse(std::string_view text);
  // And this, if it is of another vehicle.
  void take(const Line& line);
  void take_view(Nanos at, const std::vector<std::string_view>& members);
  void take_message(const Line& line);
  void on_gap(Nanos at);
  // Judges the late messages whose excuse would have shown by then.
  void judge_late(Nanos now);

  const vehicle::Vehicle& vehicle_;
  std::unordered_map<std::string_view, StreamId> streams_;
  record::LineFields fields_;
  Heard heard_;
  std::optional<std::uint64_t> next_;  // position
  bool in_gap_ = false;
  NodeSet view_ = 0;
  std::vector<Nanos> delivered_at_;  // by stream, since the last gap
  std::deque<Late> late_;
  std::multimap<Nanos, Nanos> disturbed_;  // from each end to its start
};

}  // namespace kestrel::trace
