// A forked process. It outlives neither this object nor this process.
#pragma once

#include <array>
#include <csignal>
#include <functional>
#include <optional>
#include <string>

#include "os/fd.hpp"

namespace kestrel::os {

// Kills this process if `parent` is not its parent, or once that ends.
void die_with_parent(pid_t parent);

// What an operator sends, as against what a program brings on itself.
inline constexpr std::array kSignalsFromOutside{SIGKILL, SIGTERM, SIGINT, SIGHUP, SIGQUIT};
// A shell exits with this plus the signal that ended its command.
inline constexpr int kShellSignalBase = 128;

class Child {
 public:
  enum class Group : std::uint8_t {
    parents,
    own,  // Ctrl-C does not reach it, and whatever it starts is killed with it
  };

  Child() = default;
  // It exits with what `body` returns, or with 2 and a message if that throws.
  Child(const std::string& name, const std::function<int()>& body, Group group = Group::parents);
  // One that has called die_with_parent() and made a group of its own. Empty if it is no child.
  static std::optional<Child> adopt(pid_t pid);
  Child(Child&& other) noexcept { *this = std::move(other); }
  Child& operator=(Child&& other) noexcept;
  ~Child();

  // 0 once it has been waited for. Until then, no other process can have this id.
  [[nodiscard]] pid_t pid() const { return pid_; }
  // For an EventLoop: readable once it has ended.
  [[nodiscard]] int descriptor() const { return ended_.get(); }
  [[nodiscard]] bool has_ended() const;
  void kill() const;
  // Returns the status, as waitpid() gives it. Throws std::system_error if that has been lost.
  int wait();

 private:
  pid_t pid_ = 0;
  Group group_ = Group::parents;
  Fd ended_;
};

}  // namespace kestrel::os
