// The C++ twin of digest.c, for c_speed.py.
#include <kestrel.hpp>

namespace {

using namespace kestrel;
using namespace kestrel::node;

class Digest final : public Application {
 public:
  explicit Digest(bool time_driven) : time_driven_(time_driven) {}

 private:
  [[nodiscard]] bool reacts() const override { return !time_driven_; }
  void on_start(Host& host) override {
    host_ = &host;
    while (own().sender != host.self() || own().bytes > 8) ++own_;
    set_timer();
  }
  void on_timer() override {
    const auto bytes = std::bit_cast<can::Bytes>(digest_);
    host_->submit(own_, std::span(bytes).first(own().bytes));
    set_timer();
  }
  void on_deliver(Position position, const Entry& message) override {
    for (const std::uint8_t byte : message.bytes()) fold(byte);
    fold(position + message.stream + (message.late ? 1 : 0));
  }
  void on_view(Position position, NodeSet members) override {
    fold(position + members + host_->now().count());
  }
  void on_accept(StreamId /*stream*/, Serial n, Position position, bool /*late*/) override {
    fold(position + n);
  }
  void on_refuse(StreamId /*stream*/, Serial n, Refusal reason) override {
    fold(static_cast<Serial>(reason) + n);
  }

  [[nodiscard]] const vehicle::Stream& own() const { return host_->vehicle().streams[own_]; }
  void set_timer() { host_->set_timer((host_->now() / own().period + 1) * own().period); }
  void fold(std::uint64_t value) { digest_ = (digest_ ^ value) * 0x100000001B3; }

  bool time_driven_;
  Host* host_ = nullptr;
  StreamId own_ = 0;
  std::uint64_t digest_ = 0;
};

}  // namespace

int main(int count, char** /*words*/) {
  Digest digest(count > 1);
  return kestrel::run(digest);
}
