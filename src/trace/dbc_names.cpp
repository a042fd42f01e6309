#include "trace/dbc_names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "dbc/database.hpp"
#include "dbc/splitter.hpp"

namespace kestrel::trace {
namespace {

constexpr std::size_t kLongestSymbol = 32;

std::string without_punctuation(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return letter < 128 && std::isalnum(letter) == 0; }, '_');
  return name;
}

std::string identifier(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  if (name.empty() || std::isdigit(static_cast<unsigned char>(name[0])) != 0) name.insert(name.begin(), 'n');
  return name;
}

}  // namespace

// Readers disagree on escapes, and some end a comment at a semicolon.
std::string quotable(std::string text) {
  std::ranges::replace_if(
      text,
      [](unsigned char letter) { return letter < ' ' || letter == '"' || letter == '\\' || letter == ';'; },
      '_');
  return text;
}

Symbols DbcNames::symbols(const std::vector<std::string>& names, std::string_view kind) {
  std::set<std::string> taken{std::string(dbc::kNobody), "BU_BO_REL_", "BU_EV_REL_", "BU_SG_REL_"};
  const auto take = [&](const std::string& symbol) {
    return !dbc::is_keyword(symbol) && taken.insert(symbol).second;
  };
  const auto fresh = [&](const std::string& name, std::size_t most) {
    for (int copy = 1;; ++copy) {
      const std::string suffix = copy == 1 ? "" : fmt::format("_{}", copy);
      if (std::string symbol = name.substr(0, most - suffix.size()) + suffix; take(symbol)) return symbol;
    }
  };
  Symbols symbols;
  for (const std::string& name : names) {
    if (identifier(name) == name && take(name)) symbols[name].brief = name;
  }
  for (const std::string& name : names) {
    if (symbols.contains(name)) continue;
    const std::string& symbol = symbols[name].brief = fresh(identifier(name), std::string::npos);
    if (symbol != without_punctuation(name)) {
      remarks_.push_back(fmt::format("{} \"{}\" is {} in the DBC file", kind, name, symbol));
    } else if (punctuated_++ == 0) {
      example_ = fmt::format("{} for \"{}\"", symbol, name);
    }
  }
  for (const std::string& name : names) {
    Symbol& symbol = symbols[name];
    if (symbol.brief.size() > kLongestSymbol) symbol = {fresh(symbol.brief, kLongestSymbol), symbol.brief};
  }
  return symbols;
}

std::string DbcNames::text(const std::string& text, std::string_view kind) {
  std::string written = quotable(text);
  if (written != text)
    remarks_.push_back(fmt::format("the {} {:?} is {:?} in the DBC file", kind, text, written));
  return written;
}

std::vector<std::string> DbcNames::remarks() const {
  std::vector<std::string> all = remarks_;
  if (punctuated_ != 0)
    all.push_back(fmt::format("the DBC file has _ for punctuation in {} of the names, such as {}",
                              punctuated_, example_));
  return all;
}

}  // namespace kestrel::trace
