// The disks of a launcher that was started by hand, and what it and the bus tell each other about them.
#pragma once

#include <filesystem>

#include "link/channel.hpp"
#include "os/file_lock.hpp"
#include "record/events.hpp"
#include "record/run.hpp"
#include "store/unmarked_disk.hpp"

namespace kestrel::store {

// For the launcher's greeting: how far each disk in the folder reaches, and in which log.
std::string stock_of(const std::filesystem::path& folder);
struct StockedDisk {
  record::Position end = 0;  // of its entries
  std::size_t parts = 0;     // of its lineage
  std::string last_part;
  Reach reach;
  std::vector<Stretch> ends;  // if it is unmarked: the first and the last that have messages
  bool unproven = false;      // it is unmarked, or its labels list no blocks

  [[nodiscard]] std::optional<record::Position> highest() const;
  // The `eras` learn from it.
  [[nodiscard]] bool is_of(const record::Lineage& lineage, KnownEras& eras,
                           const vehicle::Vehicle& earlier) const;
};
// Throws vehicle::InputError or disk::VersionError.
StockedDisk stock_on(const std::filesystem::path& disk);
// What such a stock has of that log and computer; nothing if it is blank. Disks with neither a mark nor an id
// are of the log "".
std::optional<StockedDisk> find_in_stock(const std::string& stock, const std::string& log, NodeId computer);

// Before its welcome, the bus may ask for the pieces on some computers' disks.
struct DiskQuestion {
  std::map<NodeId, std::string> logs;  // under which the stock has each
  std::set<record::Position> cuts{};
};
std::string to_text(const DiskQuestion& question);
std::string answer_about(const std::filesystem::path& folder, const std::string& question);
// Throws link::LinkError if it has none of that computer.
std::vector<Piece> find_in_answer(const std::string& answer, NodeId computer);

// For the bus's welcome.
std::string to_text(const record::Lineage& lineage);
record::Lineage parse_lineage(const std::string& text);

// On another machine than the bus: makes the folder this run's. A new run sets an earlier one's disks aside,
// and a resumed run gets its own back. Returns a lock that keeps other runs out. Throws vehicle::InputError.
[[nodiscard]] os::FileLock claim_disks(const std::filesystem::path& folder, const record::Lineage& lineage);
// Marks these computers' disks, unless one is refused. Copies of other computers' disks go to DIR/spare, or
// gathering would put them over the real ones. They come back if their computer does.
void adopt_disks(const std::filesystem::path& folder, NodeSet computers, const record::Lineage& lineage);
// At the end of a part in which these nodes ran: the disks that they had left behind here go there too.
void spare_left_disks(const std::filesystem::path& folder, NodeSet nodes, const record::Lineage& lineage);

}  // namespace kestrel::store
