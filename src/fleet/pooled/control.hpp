// A fleet on the pool, as its folder's machine reaches it. The command that submitted it need not be running.
#pragma once

#include "fleet/pooled/homecoming.hpp"
#include "fleet/pooled/papers.hpp"
#include "os/held_folder.hpp"
#include "pool/client.hpp"

namespace kestrel::fleet::pooled {

// Calls throw InputError.
class Control {
 public:
  // By KESTREL_POOL and KESTREL_TOKEN, unless there is a client already.
  explicit Control(std::filesystem::path place, std::shared_ptr<pool::Client> client = {});

  // It throws once that path leads elsewhere, since another fleet may have it by then.
  [[nodiscard]] const std::filesystem::path& folder() const;

  // Waits until it has listened for long enough.
  std::vector<Line> call_roll();
  // Of the vehicles that have been heard lately.
  std::map<std::uint64_t, Line> in_flight();
  // Its copies, with the one that speaks for it first.
  std::vector<Beacon> copies_of(std::uint64_t item);

  // Returns what came of it, once it is in the journal. Threads may call this at once.
  [[nodiscard]] std::string inject(std::uint64_t item, const std::string& fault) const;

  // Ends every vehicle where it is, as if its duration were over. Returns whether all took the order.
  bool stop();
  // Those that have taken off, whether or not they can be heard just now.
  [[nodiscard]] std::set<std::uint64_t> begun() const;

  // Where a vehicle is, unless it is at home or unheard.
  std::optional<pool::RemoteFolder> folder_of(std::uint64_t item);
  // A folder of the vehicle, and the time before which no replay can give it another history.
  struct Settled {
    pool::RemoteFolder folder;
    Nanos to{};
  };
  // Empty while it has no owner. It also throws pool::Unavailable.
  std::optional<Settled> settled_part(std::uint64_t item);
  // The same time for a flight that may be over, as far as the other copies have heard.
  Nanos settled_time(std::uint64_t item, const std::string& flight);
  [[nodiscard]] pool::Connection& connection() const { return client_->connection(); }
  // See pool::Inspect. Threads may call this at once.
  [[nodiscard]] std::string inspect(const pool::RemoteFolder& folder, const std::string& question) const;

  // Moves a finished vehicle's folder into the fleet's, or copies what a flying one has so far. Returns where
  // it is.
  std::filesystem::path fetch(std::uint64_t item);
  // Fetches all that can be. Returns a folder that has them all, and adds the others to `gaps`.
  std::filesystem::path gather(std::vector<std::string>& gaps);
  [[nodiscard]] bool is_home(std::uint64_t item) const { return pooled::is_home(folder(), item); }
  // If the fleet has ended and every record is here, makes the folder that of an ordinary fleet.
  void close_if_whole() const;

 private:
  void listen_long_enough();
  void save_failure(std::uint64_t item, const std::string& failure);
  // A landing that no command has collected, if it has missed no injection. Its failure is saved.
  std::optional<Landing> landing_in(const pool::Outcome& outcome);
  std::optional<Landing> uncollected_landing(std::uint64_t item);
  std::filesystem::path fetch_so_far(std::uint64_t item);
  [[nodiscard]] std::optional<Answer> ask_owner(std::uint64_t item, const Request& request) const;
  std::string add_to_journal(std::uint64_t item, OpenLogbook& logbook, const Injection& injection) const;
  void copy_run(const pool::RemoteFolder& from, const std::filesystem::path& to) const;

  Charter charter_;
  os::HeldFolder folder_;
  std::shared_ptr<pool::Client> client_;
  std::map<std::uint64_t, std::string> failures_;  // as their logbooks had them
  pool::Subscription beacons_;
  pool::Clock::time_point listening_since_ = pool::Clock::now();
  pool::Clock::time_point answered_at_ = listening_since_;  // by the servers, in call_roll()
  std::set<std::uint64_t> seen_begun_;
  std::map<std::uint64_t, std::map<std::string, std::pair<Beacon, pool::Clock::time_point>>>
      heard_;  // by item and id
};

// Gives it to the pool, if it carries on from the pool's. Throws pool::Unavailable.
void share_journal(pool::Store store, const std::string& job, std::uint64_t item, const Journal& journal);

}  // namespace kestrel::fleet::pooled
