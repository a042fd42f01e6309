#include <fmt/format.h>

#include "cli/command.hpp"
#include "sim/interrupt.hpp"
#include "watch/watcher.hpp"

namespace kestrel::cli {
namespace {

class WatchCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"DIR", &directory_, "The folder of a run or a fleet, which may be going or have ended", kRequired},
        {"--listen", &address_, "HOST:PORT to serve at. Port 0 takes a free one. There is no password"}};
  }

  int run() override {
    watch::Watcher watcher(directory_);
    const watch::HttpServer server(address_, std::bind_front(&watch::Watcher::respond, &watcher));
    sim::catch_interrupts();
    fmt::print("{}\n", server.url());
    std::fflush(stdout);
    watcher.keep_calling();
    return kExitOk;
  }

 private:
  std::filesystem::path directory_;
  std::string address_ = "127.0.0.1:0";
};

const bool kWatchListed =
    list<WatchCommand>("watch", "Serve a live page of a run or a fleet, and its metrics for Prometheus",
                       "kestrel watch runs/fleet --listen 127.0.0.1:9464");

}  // namespace
}  // namespace kestrel::cli
