#include "cgen/text.hpp"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>

namespace kestrel::cgen {
namespace {

// Keywords up to C23 and C++20, macros in lower case, and a member that the generated structures have.
constexpr std::string_view kReserved =
    " alignas alignof and and_eq asm auto bitand bitor bool break case catch char class co_await co_return "
    "co_yield compl complex concept const const_cast consteval constexpr constinit continue decltype default "
    "delete do double dynamic_cast else enum errno explicit export extern false float for friend goto has "
    "i386 if imaginary inline int linux long math_errhandling mutable namespace new noexcept noreturn not "
    "not_eq nullptr operator or or_eq private protected public register reinterpret_cast requires restrict "
    "return short signed sizeof static static_assert static_cast stderr stdin stdout struct switch template "
    "this thread_local throw true try typedef typeid typename typeof typeof_unqual union unix unsigned using "
    "virtual void volatile while xor xor_eq ";

std::string identifier_for(std::string_view name) {
  std::string words;
  unsigned char before = 0;
  for (const unsigned char letter : name) {
    if (std::isalnum(letter) != 0) {
      const bool starts_word =
          std::isalnum(before) == 0 || (std::islower(before) != 0 && std::isupper(letter) != 0);
      if (starts_word && !words.empty()) words += '_';
      words += static_cast<char>(std::tolower(letter));
    }
    before = letter;
  }
  if (words.empty() || std::isdigit(words.front()) != 0) words.insert(words.begin(), 'n');
  // Types such as uint8_t end like that.
  const bool reserved = words.ends_with("_t") || kReserved.find(' ' + words + ' ') != std::string_view::npos;
  return reserved ? words + '_' : words;
}

}  // namespace

std::string digest_of(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

// An octal escape has a fixed length, so no text can run into it.
std::string literal(std::string_view text) {
  std::string out = "\"";
  for (std::size_t at = 0, escaped_until = 0; at < text.size(); ++at) {
    const auto letter = static_cast<unsigned char>(text[at]);
    // U+2000 to U+207F include the marks that reverse the direction of a line.
    if (text.substr(at, 2) == "\xE2\x80" || text.substr(at, 2) == "\xE2\x81") escaped_until = at + 3;
    // A star could end a comment, and a question mark begin a trigraph.
    const bool special =
        std::iscntrl(letter) != 0 || std::string_view("\"\\*?").find(text[at]) != std::string_view::npos;
    out += special || at < escaped_until ? fmt::format("\\{:03o}", letter) : std::string(1, text[at]);
  }
  return out + '"';
}

std::vector<std::string> identifiers_for(const std::vector<std::string>& names) {
  std::vector<std::string> identifiers(names.size());
  std::ranges::transform(names, identifiers.begin(), identifier_for);
  std::map<std::string, int> uses;
  for (const std::string& identifier : identifiers) ++uses[identifier];
  std::set<std::string> kept;
  for (std::size_t i = 0; i < names.size(); ++i) {
    std::string& identifier = identifiers[i];
    if (uses[identifier] == 1 || (identifier == names[i] && kept.insert(identifier).second)) continue;
    if (!identifier.ends_with('_')) identifier += '_';
    identifier += digest_of(names[i]).substr(0, 6);
    while (!uses.emplace(identifier, 1).second) identifier += 'x';
  }
  return identifiers;
}

std::string upper_case(std::string identifier) {
  for (char& letter : identifier) letter = static_cast<char>(std::toupper(letter));
  return identifier;
}

}  // namespace kestrel::cgen
