// Names and texts as a DBC file can hold them, and what that changes.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel::trace {

// A C identifier that is no keyword.
struct Symbol {
  std::string brief;  // of at most 32 characters
  std::string whole;  // if that had to be cut
};
using Symbols = std::map<std::string, Symbol>;  // by name

// Fit to stand between quotes.
std::string quotable(std::string text);

class DbcNames {
 public:
  // They all differ, and a name that is a symbol already stays with its owner. `kind` is for the remarks.
  Symbols symbols(const std::vector<std::string>& names, std::string_view kind);
  std::string text(const std::string& text, std::string_view kind);
  [[nodiscard]] std::vector<std::string> remarks() const;

 private:
  std::vector<std::string> remarks_;
  // Nearly every vehicle has names such as imu.rates, so these share one remark.
  std::size_t punctuated_ = 0;
  std::string example_;
};

}  // namespace kestrel::trace
