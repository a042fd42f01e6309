#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <climits>
#include <cmath>
#include <cstdio>
#include <fstream>

#include "cli/command.hpp"
#include "fleet/earlier_fleet.hpp"
#include "junit/junit.hpp"
#include "link/token.hpp"
#include "os/fd.hpp"
#include "os/inheritance.hpp"
#include "os/output.hpp"
#include "provenance/provenance.hpp"

namespace kestrel::cli {

std::vector<Listing>& listings() {
  static std::vector<Listing> all;
  return all;
}

namespace {

template <class Value, class Number>
constexpr bool kHolds = std::is_same_v<Value, Number> || std::is_same_v<Value, std::optional<Number>>;

// CLI11 alone would read "010" as 8, wrap "-1" round, take "nan" for a number, and pass over an empty one.
std::string read_whole(const std::string& text, std::int64_t least, std::int64_t most) {
  std::int64_t value = 0;
  const char* digits = text.data() + (text.starts_with('+') ? 1 : 0);
  const auto [end, error] = std::from_chars(digits, text.data() + text.size(), value);
  if (error == std::errc{} && *end == '\0' && value >= least && value <= most) return std::to_string(value);
  throw CLI::ValidationError(fmt::format("'{}' is not a whole number from {} to {}", text, least, most));
}
std::string refuse_not_finite(const std::string& text) {
  if (text.empty()) return "it needs a number";
  return std::isfinite(std::strtod(text.c_str(), nullptr)) ? "" : fmt::format("'{}' is not finite", text);
}

template <class Value>
void declare(CLI::App& app, const Argument& argument, Value& target) {
  CLI::Option* option = nullptr;
  if constexpr (std::is_same_v<Value, bool>) {
    option = app.add_flag(argument.name, target, argument.help);
  } else {
    option = app.add_option(argument.name, target, argument.help)->required(argument.required);
    if constexpr (kHolds<Value, std::uint64_t>)
      option->transform([](const std::string& text) { return read_whole(text, 0, INT64_MAX); });
    if constexpr (kHolds<Value, int>)
      option->transform([](const std::string& text) { return read_whole(text, INT_MIN, INT_MAX); });
    if constexpr (std::is_same_v<Value, std::vector<std::string>>) {
      if (argument.name.starts_with('-')) option->delimiter(',')->allow_extra_args(false);
    }
    if constexpr (kHolds<Value, double>) option->check(refuse_not_finite);
    if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
      if (!argument.required) option->capture_default_str();
    }
  }
  if (argument.hidden) option->group("");
}

// Whatever stops the command from here on, a build server must not find the results of the one before.
void withdraw_results(const CLI::App& app) {
  for (const CLI::App* sub : app.get_subcommands()) {
    for (const char* name : {"--junit", "--junit-programs"}) {
      const CLI::Option* option = sub->get_option_no_throw(name);
      if (option == nullptr) continue;
      for (const std::string& file : option->results()) junit::withdraw(file);
    }
  }
}

// No command is to read or change half a run.
int run_on_whole_folders(Command& command) {
  for (const Argument& argument : command.arguments()) {
    const auto* path = std::get_if<std::filesystem::path*>(&argument.target);
    if (path != nullptr) fleet::take_back_moves(**path);
    const auto* list = std::get_if<std::vector<std::string>*>(&argument.target);
    if (list != nullptr && argument.name == "DIR") std::ranges::for_each(**list, fleet::take_back_moves);
  }
  return command.run();
}

int dispatch(int argc, char** argv) {
  CLI::App app("Fault-tolerant real-time broadcast on dual CAN buses, with a bit-level simulator.",
               "kestrel");
  app.set_version_flag("--version", "kestrel " + kestrel::provenance::version());
  app.footer("Example:\n  kestrel run vehicles/kestrel-9.toml scenarios/mission.toml --out runs/mission");
  app.require_subcommand(0, 1);

  std::ranges::sort(listings(), {}, &Listing::name);
  std::shared_ptr<Command> chosen;
  for (const Listing& listing : listings()) {
    const std::shared_ptr<Command> command = listing.make();
    CLI::App& sub = *app.add_subcommand(listing.name, listing.summary);
    if (listing.summary.empty()) sub.group("");
    sub.footer("Example:\n  " + listing.example);
    sub.callback([&chosen, command] { chosen = command; });
    for (const Argument& argument : command->arguments()) {
      std::visit([&](auto* target) { declare(sub, argument, *target); }, argument.target);
    }
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) return kExitOk;
    withdraw_results(app);
    return kExitBadInput;
  }
  withdraw_results(app);
  if (chosen) return run_on_whole_folders(*chosen);
  fmt::print(stderr, "{}", app.help());
  return kExitBadInput;
}

int exit_status_of(int argc, char** argv) {
  try {
    os::reset_inheritance();
    os::wrap_output();
    const int status = dispatch(argc, argv);
    os::checked(std::fflush(stdout) == 0 && std::ferror(stdout) == 0 ? 0 : -1, "standard output");
    return status;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "kestrel: %s\n", error.what());
    return kExitBadInput;
  }
}

// A parent that ignores SIGCHLD is told no exit status. So the Python package has it written to a file too.
std::string take_status_file() {
  constexpr const char* kVariable = "KESTREL_STATUS_FILE";
  const char* given = std::getenv(kVariable);
  std::string file = given != nullptr ? given : "";
  ::unsetenv(kVariable);
  return file;
}

}  // namespace
}  // namespace kestrel::cli

int main(int argc, char** argv) {
  kestrel::link::take_token_from_environment();
  const std::string status_file = kestrel::cli::take_status_file();
  const int status = kestrel::cli::exit_status_of(argc, argv);
  if (!status_file.empty()) std::ofstream(status_file, std::ios::app) << status << '\n';
  return status;
}
