#include "trace/decode.hpp"

#include <fmt/format.h>

#include <utility>

#include "deploy/deployment.hpp"
#include "record/json_lines.hpp"
#include "trace/capture.hpp"
#include "trace/sighting.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::trace {
namespace {

using protocol::Entry;
using protocol::Position;

// No real clock has shown these times since 2004.
constexpr std::chrono::seconds kExportedSpan{100'000'000};

class Unplugged final : public can::Controllers {
  void load(BusId /*bus*/, int /*mailbox*/, const can::Frame& /*frame*/) override {}
  void abort(BusId /*bus*/, int /*mailbox*/) override {}
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {}; }
};

vehicle::Vehicle with_listener(vehicle::Vehicle vehicle) {
  vehicle.nodes.emplace_back().name = "listener";
  return vehicle;
}

class Decoder final : protocol::Listener {
 public:
  Decoder(const vehicle::Vehicle& vehicle, std::string file, std::FILE* out)
      : file_(std::move(file)),
        out_(out),
        self_(static_cast<NodeId>(vehicle.nodes.size())),
        format_(with_listener(vehicle)),
        deployment_(deploy::deploy(vehicle, deploy::kDefaultProtocol)),
        stack_(deployment_->make_tap({controllers_, *this, nullptr})) {}

  void on_frame(const Captured& seen) {
    if (!first_) {
      first_ = seen.at;
      if (std::chrono::abs(seen.at - kEpoch) < kExportedSpan) epoch_ = kEpoch;
      stack_->start(now_);
    }
    now_ = std::max(now_, seen.at - *first_);
    line_ = seen.line;
    has_length_codes_ |= seen.frame.dlc > 8;
    if (stack_->next_timer() <= now_) stack_->on_timer(now_);
    founding_ = deployment_->label(seen.frame).name == "founding";
    foundings_ += founding_ ? 1 : 0;
    stack_->on_event(now_, {.at = now_, .started = now_, .frame = seen.frame});
  }

  void finish() {
    const char* hint = has_length_codes_ ? ""
                                         : " (no frame has a length code over 8: capture with "
                                           "`ip link set can0 type can cc-len8-dlc on`)";
    if (!next_) {
      throw vehicle::InputError(fmt::format(
          "{}: {}{}", file_,
          !first_ ? "it has no frames"
          : other_plan_
              ? "it is from a vehicle with another plan"
              : "it has no start of this vehicle's group and no snapshot to begin from; restart any "
                "node while capturing",
          first_ && !other_plan_ ? hint : ""));
    }
    if (lost_ && !restarted_) {
      remark(fmt::format("gap from position {}, after line {}, and no snapshot follows{}", *next_,
                         delivered_line_, hint));
    }
  }

 private:
  void on_deliver(Position first, std::span<const Entry> entries) override {
    if (!next_ && foundings_ == 0) remark(fmt::format("it begins at position {}, with a snapshot", first));
    if (next_ && restarted_) {
      remark(fmt::format("the group has restarted, and positions jump from {} to {}", *next_ - 1, first));
    } else if (next_ && lost_) {
      remark(fmt::format("gap after line {}; position {} is followed by {}", delivered_line_, *next_ - 1,
                         first));
    }
    lost_ = restarted_ = false;
    next_ = first + entries.size();
    delivered_line_ = line_;
    for (const Entry& entry : entries) {
      record::HistoryEntry told{.stream = entry.stream, .late = entry.late};
      record::set_payload(told, entry.bytes());
      if (entry.is_long()) format_.bodies.add(entry.bytes());
      format_.append(text_, {.at = time(), .node = self_}, first++, told);
    }
    format_.bodies.clear();
    print();
  }
  void on_excluded() override {
    restarted_ = founding_ && (restarted_ || !lost_);
    if (!next_ || std::exchange(lost_, true)) return;
    format_.append(text_, record::Event{.at = time(), .node = self_, .kind = record::EventKind::excluded});
    print();
  }
  void on_wrong_plan() override { other_plan_ = true; }
  void on_accept(StreamId /*stream*/, protocol::Serial /*n*/, Position /*position*/, bool /*late*/) override {
  }
  void on_refuse(StreamId /*stream*/, protocol::Serial /*n*/, Refusal /*reason*/) override {}
  void on_unknown(StreamId /*stream*/, protocol::Serial /*n*/) override {}
  void on_bus_health(BusId /*bus*/, bool /*working*/) override {}
  void on_fetched(Position /*position*/, const Entry& /*entry*/) override {}
  void on_fetch_done() override {}

  [[nodiscard]] Nanos time() const { return *first_ - epoch_ + now_; }
  void print() { fmt::print(out_, "{}", std::exchange(text_, {})); }
  void remark(const std::string& text) const {
    fmt::print(stderr, "kestrel: {}:{}: {}\n", file_, line_, text);
  }

  std::string file_;
  std::FILE* out_;
  NodeId self_;
  record::LineFormat format_;
  std::string text_;
  Unplugged controllers_;
  std::unique_ptr<deploy::Deployment> deployment_;
  std::shared_ptr<protocol::Stack> stack_;
  std::optional<Nanos> first_;  // timestamp, from which the stack's clock counts
  Nanos epoch_{};
  Nanos now_{};
  std::optional<Position> next_;
  std::size_t line_ = 0;
  std::size_t delivered_line_ = 0;
  int foundings_ = 0;
  bool founding_ = false;  // the frame at hand
  bool lost_ = false;
  bool restarted_ = false;  // only that has cost it its log
  bool other_plan_ = false;
  bool has_length_codes_ = false;
};

}  // namespace

void decode_capture(const vehicle::Vehicle& vehicle, const std::filesystem::path& capture,
                    const std::vector<std::string>& interfaces, std::FILE* out) {
  Decoder decoder(vehicle, capture.string(), out);
  read_capture(capture, interfaces, [&](const Captured& seen) { decoder.on_frame(seen); });
  decoder.finish();
}

}  // namespace kestrel::trace
