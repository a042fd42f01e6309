// The NATS client, loaded when a pool is first used. Linked in, it and OpenSSL would be a part of every
// node's process, and slow its start (journal/pool.md).
#pragma once

#include <dlfcn.h>
#include <fmt/format.h>
#include <nats/nats.h>

#include "vehicle/input_error.hpp"

namespace kestrel::pool {

inline void* nats_symbol(const char* name) {
  static void* const kLibrary =
      ::dlopen(fmt::format("libnats.so.{}.{}", NATS_VERSION_MAJOR, NATS_VERSION_MINOR).c_str(), RTLD_NOW);
  if (void* symbol = kLibrary == nullptr ? nullptr : ::dlsym(kLibrary, name)) return symbol;
  throw vehicle::InputError(
      fmt::format("a pool needs the package libnats{}.{}", NATS_VERSION_MAJOR, NATS_VERSION_MINOR));
}

}  // namespace kestrel::pool

// NATS(natsMsg_Ack)(message, nullptr) calls that function of the client.
#define NATS(function)                                                                          \
  [] {                                                                                          \
    static const auto kFound = reinterpret_cast<decltype(&(function))>(nats_symbol(#function)); \
    return kFound;                                                                              \
  }()
