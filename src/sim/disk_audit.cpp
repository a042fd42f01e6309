#include "sim/disk_audit.hpp"

#include <fmt/format.h>

#include "store/disk_marks.hpp"
#include "verify/checker.hpp"

namespace kestrel::sim {
namespace {

using record::Position;
using store::Piece;

// Sums up the same pieces from a record's deliveries.
class RecordedPieces final : public record::Observer {
 public:
  explicit RecordedPieces(const std::vector<Piece>& pieces) {
    for (const Piece& piece : pieces) so_far_.emplace(piece.end, Piece{piece.first, piece.first});
  }

  void on_delivery(const record::Delivery& delivery) override {
    for (Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
      const auto piece = so_far_.upper_bound(position);
      if (piece != so_far_.end() && piece->second.end == position) piece->second.append(entry);
      ++position;
    }
  }
  // It ends sooner if the record lacks an entry.
  [[nodiscard]] const Piece& like(const Piece& piece) const { return so_far_.at(piece.end); }

 private:
  std::map<Position, Piece> so_far_;  // by where each is to end
};

// What computers have written without delivering it.
struct Written final : record::Observer {
  void on_holding(const record::Holding& holding) override {
    is_recorded = true;
    if (holding.kind == record::Holding::Kind::written) ranges.add({holding.first, holding.end});
  }

  disk::RangeSet ranges;
  bool is_recorded = false;  // it was not up to 0.5.0
};

}  // namespace

DiskAudit::DiskAudit(std::filesystem::path run) : run_(std::move(run)) {
  const record::Reader reader(run_);
  verify::Checker checker(reader.info());
  reader.replay(checker, {.from = reader.checkpoint_before(kNever)});
  const verify::Verdict verdict = checker.finish({});
  has_one_order_ =
      verify::keeps_log(reader.info().protocol) &&
      verdict[verify::Promise::agreement].breaches + verdict[verify::Promise::order].breaches == 0;
  if (!has_one_order_) return;
  delivered_ = checker.delivered();
  copies_ = checker.copies();
}

std::string DiskAudit::surplus_on(NodeId computer, std::vector<Piece> pieces) const {
  const record::Reader reader(run_);
  store::KnownEras eras;
  reader.replay(eras, {.attempts = false, .from = reader.checkpoint_before(kNever)});
  std::erase_if(pieces, [&](const Piece& piece) {
    return copies_.at(piece.end - 1).listed != 0 || !eras.is_past_its_era(piece.end - 1);
  });
  if (pieces.empty() || !has_one_order_) return {};
  Written written;
  reader.replay(written, {.attempts = false});
  for (const Piece& piece : pieces) {
    if (written.is_recorded ? written.ranges.contains(piece.end - 1)
                            : eras.may_have({piece.first, piece.end - 1}))
      continue;
    return fmt::format(
        "{}'s disk has position {}, which this run never had, so there is a log file of another run; move "
        "its "
        "disk away, and that computer is refilled from the others",
        reader.info().vehicle.nodes[computer].name, piece.end - 1);
  }
  return {};
}

std::string DiskAudit::objection_to(NodeId computer, const std::vector<Piece>& pieces) const {
  const record::Reader reader(run_);
  const vehicle::Vehicle& vehicle = reader.info().vehicle;
  const auto differs = [&](const Piece& piece, std::string_view from) {
    return fmt::format(
        "{}'s disk differs from {} between positions {} and {}, so there is a log file of another run; move "
        "its "
        "disk away, and that computer is refilled from the others",
        vehicle.nodes[computer].name, from, piece.first, piece.end - 1);
  };

  // The checker has one sum for each span, which says nothing of a part of it.
  std::vector<Piece> parts;
  for (const Piece& piece : pieces) {
    const auto changed = delivered_.compare(piece.first, piece.end, piece.sum);
    if (changed && changed->count != 0) return differs(piece, "the record");
    if (!changed && delivered_.holds(piece.first)) parts.push_back(piece);
  }
  if (std::string surplus = surplus_on(computer, pieces); !surplus.empty() || parts.empty()) return surplus;
  RecordedPieces recorded(parts);
  reader.replay(recorded, {.attempts = false});
  std::erase_if(parts, [&](const Piece& part) { return recorded.like(part) == part; });
  if (parts.empty()) return {};
  std::set<Position> ends;
  for (const Piece& part : parts) {
    if (recorded.like(part).end == part.end) return differs(part, "the record");
    ends.insert({part.first, part.end});
  }

  // What --keep has dropped is left only on the other disks.
  std::set<Position> confirmed;
  std::optional<Position> furthest;
  NodeSet ungathered = vehicle.computers() & ~only(computer);
  for (NodeId other = 0; other < kMaxNodes; ++other) {
    const std::filesystem::path copy = disk::disk_folder(run_, other);
    if (!contains(ungathered, other) || !exists(copy)) continue;
    ungathered &= ~only(other);
    furthest = std::max(furthest, store::highest_on(copy));
    for (const Piece& piece : store::pieces_on(copy, ends)) {
      const auto part = std::ranges::find(parts, piece.first, &Piece::first);
      if (part == parts.end() || part->end != piece.end) continue;
      if (*part != piece) return differs(piece, copy.string());
      confirmed.insert(piece.first);
    }
  }
  // Only copies that reach so far show that no other disk has it. They may have been gathered too early.
  const auto is_settled = [&](const Piece& part) {
    return confirmed.contains(part.first) || (ungathered == 0 && furthest >= part.end - 1);
  };
  if (std::ranges::all_of(parts, is_settled)) return {};
  return fmt::format(
      "{}'s disk is of 0.6.0 or earlier and incomplete, and --keep has dropped what would show it to be this "
      "run's; copy the other computers' disks, as they are now, into {} first, or move that one away",
      vehicle.nodes[computer].name, (run_ / "disks").string());
}

}  // namespace kestrel::sim
