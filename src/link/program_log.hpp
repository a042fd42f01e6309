// A launcher's end of the output of one life of a program. It is passed on as it is, and logged with stamps.
#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>

#include "link/end_request.hpp"

namespace kestrel::link {

// FOLDER/logs/NODE.log
std::filesystem::path log_file(const std::filesystem::path& folder, std::string node);

// In a process that is about to become a program.
void make_python_repeat();

class ProgramLog {
 public:
  // Appends to the file. With an empty path it only passes the output on.
  explicit ProgramLog(const std::filesystem::path& file);

  // Called again and again while the output cannot be passed on, each time with the wait since the last.
  std::function<void(WallClock::duration)> on_held = [](WallClock::duration) {};

  // In the child, before it becomes the program.
  void connect() const;
  // In its place, until follow(): where another process can open the stamp, the output and the errors.
  [[nodiscard]] std::array<std::string, 3> paths() const;
  // In the launcher, once the child has its copies. From then on the loop takes the output as it comes.
  void follow(os::EventLoop& loop);
  // Takes what is left without waiting, and ends any unfinished line.
  void finish();

  // That of its latest callback.
  [[nodiscard]] std::optional<Nanos> time() const;
  [[nodiscard]] int status_as_requested(int status) const {
    return link::status_as_requested(status, *stamp_);
  }
  [[nodiscard]] Phase phase() const { return stamp_->phase; }
  [[nodiscard]] std::shared_ptr<HeldLines> held_lines() const { return {stamp_, &stamp_->lines}; }
  // The last line of standard error, if it is from the latest callback.
  [[nodiscard]] std::string last_words() const;

 private:
  struct Output {
    const char* name;
    std::FILE* echo;
    Fd inlet{};
    Fd outlet{};
    os::EventLoop::Watch watch{};
    std::string unlogged{};
    std::optional<Nanos> written_at{};  // empty before the program has started
  };

  bool take_from(Output& output);
  void echo(std::string_view bytes, std::FILE* to) const;
  void log(Output& output, bool whole_lines_only);

  Fd page_;
  std::string page_path_;
  SharedStamp stamp_;
  std::array<Output, 2> outputs_{{{"out", stdout}, {"err", stderr}}};
  std::ofstream file_;
  std::string last_error_line_;
};

}  // namespace kestrel::link
