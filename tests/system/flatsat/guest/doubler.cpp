// Answers each count with twice as much.
#include <cstdlib>
#include <kestrel.hpp>

class Doubler final : public kestrel::node::Application {
  void on_start(kestrel::node::Host& host) override {
    host_ = &host;
    if (std::getenv("MISUSE") != nullptr) host.submit(host.stream("count"), kestrel::can::Bytes{});
  }
  void on_deliver(kestrel::node::Position /*position*/, const kestrel::node::Entry& message) override {
    if (message.stream != host_->stream("count")) return;
    host_->submit(host_->stream("doubled"),
                  std::bit_cast<kestrel::can::Bytes>(2 * std::bit_cast<std::uint64_t>(message.data)));
  }

  kestrel::node::Host* host_ = nullptr;
};

int main() { return kestrel::run<Doubler>(); }
