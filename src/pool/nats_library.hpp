// The NATS client, loaded when a pool is first used. Linked in, it and OpenSSL would be a part of every
// node's process, and slow its start (journal/pool.md).
#pragma once

#include <nats/nats.h>

namespace kestrel::pool {

// Throws InputError if the client is not installed.
void* nats_symbol(const char* name);

}  // namespace kestrel::pool

// NATS(natsMsg_Ack)(message, nullptr) calls that function of the client.
#define NATS(function)                                                                          \
  [] {                                                                                          \
    static const auto kFound = reinterpret_cast<decltype(&(function))>(nats_symbol(#function)); \
    return kFound;                                                                              \
  }()
