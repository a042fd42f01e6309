// A guidance unit makes a burn of 30 ms at 5 s, steered by the newer of two gyros. Most marks are harmless.
//
// For 150 ms after a gyro's restart its readings are not settled, and it says so. With the argument `bug`,
// the unit forgets that flag when it falls back on the spare during the burn. So the bug takes a restart of
// the spare before the mark, and a loss of the main gyro after it. No mark shows either.
#include <kestrel.hpp>

namespace {

using namespace std::chrono_literals;
using kestrel::Nanos;
using kestrel::node::Entry;
using kestrel::node::Host;
using kestrel::node::Position;

class Gyro final : public kestrel::node::Application {
  void on_start(Host& host) override {
    host_ = &host;
    settled_at_ = host.now() + 150ms;
    host.reached("boot");
    host.set_timer(host.now() + 5ms);
  }
  void on_timer() override {
    const std::uint8_t settled = host_->now() >= settled_at_ ? 1 : 0;
    host_->submit(host_->stream(host_->vehicle().nodes[host_->self()].name + ".rate"), {&settled, 1});
    host_->set_timer(host_->now() + 5ms);
  }

  Host* host_ = nullptr;
  Nanos settled_at_{};
};

class Guidance final : public kestrel::node::Application {
 public:
  explicit Guidance(bool has_bug) : has_bug_(has_bug) {}

 private:
  void on_start(Host& host) override {
    host_ = &host;
    host.set_timer(host.now() - host.now() % 500ms + 500ms);
  }
  void on_timer() override {
    const auto half_seconds = host_->now() / 500ms;
    host_->reached(half_seconds == 10 ? "burn" : half_seconds == 4 ? "warm-up" : "housekeeping");
    if (half_seconds == 10) burns_until_ = host_->now() + 30ms;
    host_->set_timer((half_seconds + 1) * 500ms);
  }
  void on_view(Position, kestrel::NodeSet members) override {
    const bool has_main = kestrel::contains(members, host_->vehicle().find_node("main").value());
    falls_back_in_burn_ |= has_main_ && !has_main && host_->now() < burns_until_;
    has_main_ = has_main;
  }
  void on_deliver(Position, const Entry& entry) override {
    if (host_->now() >= burns_until_ || entry.stream != host_->stream(has_main_ ? "main.rate" : "spare.rate"))
      return;
    const bool is_settled = entry.data[0] != 0;
    if (is_settled || (has_bug_ && falls_back_in_burn_))
      host_->check(is_settled, "the burn was steered by a gyro that had not settled");
  }

  bool has_bug_;
  Host* host_ = nullptr;
  Nanos burns_until_{};
  bool has_main_ = false;
  bool falls_back_in_burn_ = false;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "gyro") return kestrel::run<Gyro>();
  Guidance guidance(argc > 1 && std::string_view(argv[1]) == "bug");
  return kestrel::run(guidance);
}
