#include <fmt/format.h>

#include "cli/command.hpp"
#include "diff/text.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

class DiffCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"DIR", &folders_.front(), "The folder of a run", kRequired},
            {"DIR2", &folders_.back(), "The folder of another", kRequired}};
  }

  int run() override {
    try {
      const diff::Both<record::Reader> runs{record::Reader(folders_[0]), record::Reader(folders_[1])};
      const diff::Comparison comparison = diff::compare(runs);
      fmt::print("{}", diff::to_text(comparison, runs, folders_));
      return comparison.same() ? kExitOk : kExitBroken;
    } catch (const vehicle::InputError&) {
      for (const std::filesystem::path& folder : folders_) name_if_damaged(folder);
      throw;
    }
  }

 private:
  // The error for a damaged record does not say whose it is.
  static void name_if_damaged(const std::filesystem::path& folder) {
    try {
      record::Observer nobody;
      record::Reader(folder).replay(nobody, {.attempts = false});
    } catch (const vehicle::InputError& error) {
      if (!std::string_view(error.what()).starts_with(record::kRecordFile)) throw;
      throw vehicle::InputError(fmt::format("{}: {}", folder.string(), error.what()));
    }
  }

  diff::Both<std::filesystem::path> folders_;
};

const bool kDiffListed =
    list<DiffCommand>("diff", "Say where the histories of two runs first differ, and what followed",
                      "kestrel diff runs/calm runs/faulty");

}  // namespace
}  // namespace kestrel::cli
