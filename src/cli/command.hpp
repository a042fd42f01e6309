// How a subcommand declares itself. Only main.cpp includes CLI11, which is slow to compile.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace kestrel::cli {

inline constexpr int kExitOk = 0;
inline constexpr int kExitBroken = 1;    // a promise was broken
inline constexpr int kExitBadInput = 2;  // also the result of throwing vehicle::InputError

// One positional argument ("VEHICLE") or option ("--seed"). A bool target makes it a flag. The target's
// value before parsing is the default. A list option is repeated or separated by commas.
struct Argument {
  using Target = std::variant<bool*, int*, std::uint64_t*, double*, std::string*, std::filesystem::path*,
                              std::optional<int>*, std::optional<std::uint64_t>*, std::optional<double>*,
                              std::optional<std::string>*, std::vector<std::string>*>;
  std::string name;
  Target target;
  std::string help;
  bool required = false;
  bool hidden = false;
};
inline constexpr bool kRequired = true;

// One that only tests Kestrel itself. It is left out of --help, and docs/testing.md describes it.
inline Argument for_developers(std::string name, Argument::Target target) {
  return {.name = std::move(name), .target = target, .help = "", .hidden = true};
}

inline Argument min_judged_argument(std::optional<double>& share) {
  return {"--min-judged", &share,
          "Exit with 1 unless this share (0 to 1) of the messages was held to its deadline"};
}

inline Argument baseline_argument(std::filesystem::path& earlier) {
  return {"--baseline", &earlier,
          "An earlier campaign's folder or summary.json: show first what is new since"};
}

class Command {
 public:
  virtual ~Command() = default;
  virtual std::vector<Argument> arguments() = 0;
  // Returns the exit status.
  virtual int run() = 0;
};

struct Listing {
  std::string name;
  std::string summary;  // empty hides the command from --help
  std::string example;
  std::function<std::unique_ptr<Command>()> make;
};

std::vector<Listing>& listings();

// Each <name>_command.cpp ends with: const bool kMyListed = list<MyCommand>("name", "Summary", "kestrel
// ...");
template <class Kind>
bool list(const char* name, const char* summary, const char* example) noexcept {
  listings().push_back({name, summary, example, [] { return std::make_unique<Kind>(); }});
  return true;
}

}  // namespace kestrel::cli
