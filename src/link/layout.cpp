#include "link/layout.hpp"

#include <sys/personality.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>

namespace kestrel::link {
namespace {

constexpr const char* kLayoutVariable = "KESTREL_LAYOUT";
constexpr const char* kPaddingVariable = "KESTREL_PADDING";
constexpr Layout kPlaces = kMaxNodes + 1;  // the last is the plant's
constexpr Layout kSeedsWithOwnLayouts = 16;
constexpr unsigned long kAskPersonality = 0xFFFF'FFFF;

Layout layout_at(std::uint64_t seed, Layout place) {
  return static_cast<Layout>(seed % kSeedsWithOwnLayouts) * kPlaces + place;
}

// Linux maps the libraries just below the room that it leaves for the stack, which is never under 128 MiB.
void place_libraries(Layout layout) {
  constexpr rlim_t kLeastRoom = 128 << 20;
  constexpr rlim_t kLibraryAlignment = 2 << 20;
  rlimit stack{};
  ::getrlimit(RLIMIT_STACK, &stack);
  if (stack.rlim_cur == RLIM_INFINITY) return;
  const rlim_t shift = layout % kPlaces * kLibraryAlignment;
  stack.rlim_cur = std::min(std::max(stack.rlim_cur, kLeastRoom) + shift, stack.rlim_max);
  ::setrlimit(RLIMIT_STACK, &stack);
}

// The stack begins below the file's name, the arguments, the variables, and a pointer to each of those.
void place_stack(Layout layout, std::string_view file, std::span<char* const> arguments) {
  constexpr std::size_t kPaddedTo = 32 << 10;
  constexpr std::size_t kStackAlignment = 64;  // the most that a compiler asks for
  ::unsetenv(kPaddingVariable);
  ::setenv(kLayoutVariable, std::to_string(layout).c_str(), 1);
  std::size_t bytes = file.size();
  std::size_t pointers = 0;
  const auto count = [&](const char* word) {
    bytes += std::strlen(word) + 1 + sizeof word;
    ++pointers;
  };
  std::ranges::for_each(arguments, count);
  for (char** variable = environ; *variable != nullptr; ++variable) count(*variable);
  // The pointers are aligned by themselves, so their number must be even.
  if (pointers % 2 != 0) {
    ::setenv(kPaddingVariable, "", 1);
    count((std::string(kPaddingVariable) + '=').c_str());
  }
  const std::string padding(kPaddedTo - bytes % kPaddedTo + layout * kStackAlignment, ' ');
  ::setenv(kLayoutVariable, (std::to_string(layout) + padding).c_str(), 1);
}

bool stop_randomising() { return ::personality(::personality(kAskPersonality) | ADDR_NO_RANDOMIZE) != -1; }

}  // namespace

Layout layout_of_node(std::uint64_t seed, NodeId node) { return layout_at(seed, node); }
Layout layout_of_plant(std::uint64_t seed) { return layout_at(seed, kMaxNodes); }

void adopt_layout(Layout layout, std::string_view file, std::span<char* const> arguments) {
  stop_randomising();
  place_libraries(layout);
  place_stack(layout, file, arguments);
}

Layout own_layout() {
  const char* given = std::getenv(kLayoutVariable);
  return given != nullptr ? static_cast<Layout>(std::strtoul(given, nullptr, 10)) : 0;
}

bool can_fix_addresses() {
  const int before = ::personality(kAskPersonality);
  const bool can = stop_randomising();
  ::personality(before);
  return can;
}

}  // namespace kestrel::link
