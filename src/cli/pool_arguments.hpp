// The options of a command that can run on a pool.
#pragma once

#include "cli/command.hpp"
#include "pool/client.hpp"
#include "shard/working_copy.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {

struct PoolArguments {
  bool wanted = false;
  std::vector<std::string> send;
  std::optional<double> wait_s;

  Argument flag() { return {"--pool", &wanted, "Run on the pool of machines that KESTREL_POOL names"}; }
  Argument send_argument() {
    return {"--send", &send, "A file or folder that your programs need: each run gets a copy, on a pool too"};
  }
  Argument wait_argument() {
    return {"--pool-wait", &wait_s,
            "With --pool: seconds to wait while it has no quorum or no machine (default 600)"};
  }

  // Empty without --pool. Either way, working copies get what is sent. Throws InputError.
  [[nodiscard]] std::shared_ptr<pool::Client> connect(shard::Shard shard) const {
    if (!wanted && wait_s) throw vehicle::InputError("--pool-wait needs --pool");
    shard::copy_settings().sent = send;
    for (const std::string& path : send) {
      if (std::error_code unreadable; !wanted && !std::filesystem::exists(path, unreadable))
        throw vehicle::InputError("--send " + path + ": no such file or folder");
    }
    if (!wanted) return nullptr;
    if (shard.count > 1) throw vehicle::InputError("--pool shares the work out itself, and takes no --shard");
    if (wait_s && (*wait_s < 0 || *wait_s > 1e9))
      throw vehicle::InputError("--pool-wait must be from 0 to 10^9 seconds");
    return std::make_shared<pool::Client>(pool::settings_from_environment(),
                                          std::chrono::duration<double>(wait_s.value_or(600)));
  }
};

}  // namespace kestrel::cli
