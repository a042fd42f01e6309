// A user's plant in a process of its own, which the bus process starts and waits for.
#pragma once

#include "fmu/plant.hpp"
#include "link/messages.hpp"
#include "link/program_log.hpp"
#include "node/plant_model.hpp"
#include "os/child.hpp"

namespace kestrel::link {

class PlantProcess final : public node::PlantModel {
 public:
  struct Options {
    std::filesystem::path folder;             // the run's
    std::chrono::milliseconds stall_limit{};  // as for a node
    std::function<bool()> interrupted;
    // Called again and again while it has held up the bus for a second or more.
    std::function<void(WallClock::duration)> on_held;
  };

  // Throws vehicle::InputError if the program cannot be run, or is no plant.
  PlantProcess(const node::Setup& setup, Options options);
  PlantProcess(const PlantProcess&) = delete;
  PlantProcess& operator=(const PlantProcess&) = delete;
  ~PlantProcess() override { reap(); }

  std::span<const double> advance(Nanos until, std::span<const node::InputChange> changes) override;
  void finish() override;
  // 0 once it has ended.
  [[nodiscard]] pid_t pid() const { return process_.pid(); }

 private:
  Message await_message(std::chrono::milliseconds stall_limit);
  // False if another follows.
  bool take_reply(Message message);
  // Gives it that long to end by itself, and returns its status.
  int reap(std::chrono::milliseconds patience = {});
  void blame_exit(int status, std::string_view when);

  Options options_;
  os::EventLoop loop_;
  ProgramLog log_;
  WallClock::duration held_{};  // by the reader of its output
  std::optional<Channel> channel_;
  std::optional<fmu::Workspace> workspace_;
  os::Child process_;
  Nanos now_{};
  std::vector<double> outputs_;
};

// The plant's side: runs it until the run is over. Throws LinkError unless a bus started this process, and
// whatever the plant throws.
void serve_plant(node::Plant& plant);

// An FMU's process is this program, started afresh with this command and a folder to unpack it in.
inline constexpr const char* kFmuCommand = "fmu-plant";
[[noreturn]] void serve_fmu(const std::filesystem::path& workspace);

}  // namespace kestrel::link
