// One of a user's programs in a run that can branch: its process, or in a branch a copy of that.
#pragma once

#include "link/layout.hpp"
#include "link/tree_link.hpp"
#include "os/child.hpp"

namespace kestrel::branch {

// A program that takes longer is left to an ordinary run, which knows how to judge that.
inline constexpr std::chrono::seconds kPatience{30};

// In a process that is about to become a program of that run. Its temporary files too must be where a
// branch gets copies.
void offer_folders_in(const std::filesystem::path& run);

// Its calls throw link::LinkError if the program dies, stalls or exits with a failure.
class Program {
 public:
  // `prepare` is called in the new process.
  Program(const std::string& name, const std::vector<std::string>& words, link::Layout layout,
          const std::function<void()>& prepare);

  [[nodiscard]] link::Channel& channel() { return channel_; }
  [[nodiscard]] const os::Fd& bell() const { return bell_; }
  [[nodiscard]] pid_t pid() const { return process_ ? process_->pid() : 0; }
  void await_hello();

  // The first of a branch's steps. A node must then be rung, with its old bell.
  void ask_for_copy(const std::string& folders, bool is_node);
  // Gives the obstacle, if there is one.
  std::string await_copy();
  // In the branch's process.
  void turn_to_copy();
  // In the trunk's. The copy is gone when it returns.
  void drop_copy();

  void kill();
  // Gives each Letter that comes meanwhile to `take`.
  void await_exit(const std::function<void(const link::Letter&)>& take);

 private:
  struct Copy {
    link::Channel channel;
    os::Fd bell;
  };

  Program(std::array<link::Channel, 2> ends, const std::string& name, const std::vector<std::string>& words,
          link::Layout layout, const std::function<void()>& prepare);

  link::Letter next_letter();

  link::Channel channel_;
  os::Fd bell_;
  std::unique_ptr<os::Child> process_;  // null if it is a copy
  bool is_wrapped_ = false;
  std::optional<Copy> copy_;
};

}  // namespace kestrel::branch
