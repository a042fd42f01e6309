#include "node/stray_failure.hpp"

#include <atomic>

namespace kestrel::node {
namespace {

constinit std::atomic<const std::string*> first_stray_failure;

}  // namespace

void note_stray_failure(std::string_view what) {
  static const auto* const kFirst = new std::string(what);  // never freed, since it is read at exit
  first_stray_failure = kFirst;
}

const std::string* stray_failure() { return first_stray_failure; }

}  // namespace kestrel::node
