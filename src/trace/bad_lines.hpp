// Tells of the lines that a reader had to pass over: the first few one by one, and then how many.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>

namespace kestrel::trace {

using Remark = std::function<void(const std::string&)>;

class BadLines {
 public:
  BadLines(std::string file, Remark remark) : file_(std::move(file)), remark_(std::move(remark)) {}

  void add(std::size_t line, std::string_view cause) {
    if (++count_ <= kMostNamed) named_.push_back(fmt::format("{}:{}: {}", file_, line, cause));
  }
  [[nodiscard]] const std::vector<std::string>& named() const { return named_; }
  void finish() const {
    for (const std::string& text : named_) remark_(text + "; it is left out");
    if (count_ > kMostNamed) remark_(fmt::format("{}: {} lines are left out in all", file_, count_));
  }

 private:
  static constexpr std::size_t kMostNamed = 10;

  std::string file_;
  Remark remark_;
  std::vector<std::string> named_;
  std::size_t count_ = 0;
};

}  // namespace kestrel::trace
