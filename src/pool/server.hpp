// This machine's nats-server.
#pragma once

#include <filesystem>

#include "os/child.hpp"
#include "pool/credentials.hpp"

namespace kestrel::pool {

class Server {
 public:
  // `listen` is one of the pool's servers, or another address of the same machine with the same port.
  // Throws InputError.
  Server(const Settings& settings, const ServerAddress& listen, std::filesystem::path folder);

  // Returns once it listens. Throws InputError with its last words if it ends first.
  void start(const Credentials& credentials);
  void stop();
  // From any process: the next start is to be without the streams' files.
  void ask_to_start_empty() const;
  [[nodiscard]] bool is_to_start_empty() const;
  [[nodiscard]] bool has_ended() const { return process_.has_ended(); }
  // As KESTREL_POOL has it.
  [[nodiscard]] const ServerAddress& address() const { return own_; }
  [[nodiscard]] std::string name() const { return own_.name(); }

 private:
  [[nodiscard]] std::string configuration() const;

  std::vector<ServerAddress> all_;
  ServerAddress listen_;
  ServerAddress own_;
  std::filesystem::path folder_;
  std::string program_;
  os::Child process_;
};

}  // namespace kestrel::pool
