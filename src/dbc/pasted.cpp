#include "dbc/pasted.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "vehicle/text_file.hpp"

namespace kestrel::dbc {
namespace {

// Unicode's space separators.
constexpr auto kSpaces = std::to_array<std::string_view>(
    {"\u00A0", "\u1680", "\u2000", "\u2001", "\u2002", "\u2003", "\u2004", "\u2005", "\u2006", "\u2007",
     "\u2008", "\u2009", "\u200A", "\u202F", "\u205F", "\u3000"});

struct Marks {
  char32_t first;
  char32_t last;
  std::string_view name = "an invisible character";
};
constexpr auto kMarks = std::to_array<Marks>({{0x80, 0x9F},
                                              {0xAD, 0xAD, "a soft hyphen"},
                                              {0x200B, 0x200F},
                                              {0x2010, 0x2015, "a typographic dash"},
                                              {0x201C, 0x201F, "a typographic quote"},
                                              {0x2028, 0x202E},
                                              {0x2060, 0x206F},
                                              {0x2212, 0x2212, "a typographic minus"},
                                              {0xFEFF, 0xFEFF, "a byte-order mark"}});

bool is_ascii(unsigned char byte) { return byte < 0x80; }

// One file may mix UTF-8 with Windows-1252.
bool continues_utf8(std::string_view text, std::size_t at) {
  for (std::size_t back = 1; back <= std::min<std::size_t>(at, 3); ++back) {
    if (vehicle::to_utf8(text.substr(at - back, 4), "UTF-8").text.size() > back) return true;
  }
  return false;
}

}  // namespace

std::size_t pasted_space_at(std::string_view text, std::size_t at) {
  if (at >= text.size() || is_ascii(text[at])) return 0;
  for (const std::string_view space : kSpaces) {
    if (text.substr(at).starts_with(space)) return space.size();
  }
  return text[at] == '\xA0' && !continues_utf8(text, at) ? 1 : 0;
}

std::optional<std::string> pasted_mark_in(std::string_view word) {
  if (std::ranges::all_of(word, is_ascii)) return std::nullopt;
  vehicle::Decoded wide = vehicle::convert(word, "UTF-8", "WCHAR_T");
  if (!wide.is_whole) wide = vehicle::convert(word, "CP1252", "WCHAR_T");
  std::u32string letters(wide.text.size() / sizeof(char32_t), 0);
  std::memcpy(letters.data(), wide.text.data(), wide.text.size());
  for (const char32_t letter : letters) {
    for (const Marks& marks : kMarks) {
      if (letter >= marks.first && letter <= marks.last)
        return fmt::format("U+{:04X}, {}", static_cast<std::uint32_t>(letter), marks.name);
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::dbc
