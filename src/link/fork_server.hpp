// Starts further nodes of one Python script as forks of the first, which takes a third of the time.
// The script's side, and the conditions under which it agrees, are in python/kestrel/_fork_server.py.
#pragma once

#include <filesystem>

#include "link/layout.hpp"
#include "link/program_log.hpp"
#include "os/child.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::link {

class ForkServer {
 public:
  // Whether that node's program is a Python script that many nodes run.
  static bool suits(const vehicle::Vehicle& vehicle, NodeId node);

  // `start` must start the script in the ordinary way, and call connect() in the new process.
  void open(const std::string& script, const std::function<void()>& start);
  // Returns the last descriptor that the process must keep.
  [[nodiscard]] int connect() const;
  [[nodiscard]] bool was_opened() const { return !script_.empty(); }

  // Empty if the node must be started in the ordinary way.
  std::optional<os::Child> fork(const vehicle::Node& node, Layout layout, const ProgramLog& log);

 private:
  std::optional<os::Child> await_orphan();

  std::string script_;
  std::string text_;  // of the script, as the server has read it
  Fd link_;
  Fd far_end_;
  std::optional<os::Child> server_;
};

}  // namespace kestrel::link
