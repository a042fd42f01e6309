// One copy's dealings with the pool's store: the vehicle's deed, and its journal.
#pragma once

#include <future>

#include "fleet/pooled/messages.hpp"
#include "pool/store.hpp"

namespace kestrel::fleet::pooled {

class Ownership {
 public:
  Ownership(pool::Store store, std::string job, std::uint64_t item, bool standby)
      : store_(store), job_(std::move(job)), item_(item), standby_(standby) {}

  // Never waits, so a vehicle flies on while the pool cannot be reached. Returns whether anything may have
  // changed.
  bool poll(bool may_take_over);
  // For a while, a deed that stands still is given longer before it is taken.
  void be_patient() { patient_since_ = pool::Clock::now(); }
  // From now on it is the last to take the deed, even if that is its own.
  void stand_back() { stands_back_ = true; }
  // As the owner. A failure or the end is written at once.
  void advance(const Checkpoint& checkpoint, bool ended = false);
  // Whether it has written the vehicle's end in the deed, and then read the journal.
  [[nodiscard]] bool has_confirmed_end() const { return owner_ && deed_.ended && renewed_ >= wanted_since_; }
  // From its owner. It counts until this copy has read one itself.
  void hear_of(const Deed& deed);
  void resign() { owner_ = ended_ = false; }
  void learn(const Journal& journal) {
    if (begins_with(journal, journal_)) journal_ = journal;
  }

  [[nodiscard]] const std::string& id() const { return id_; }
  // As far as it knows.
  [[nodiscard]] bool is_owner() const { return owner_; }
  // No other copy can have taken the deed yet.
  [[nodiscard]] bool is_sure() const;
  // An answer is likely at any moment.
  [[nodiscard]] bool is_asking() const {
    return findings_.valid() && pool::Clock::now() - asked_ < std::chrono::milliseconds(50);
  }
  // It knows of one that the stored deed lacks.
  [[nodiscard]] bool owes_a_failure() const {
    return last_seen_.sequence != 0 && deed_.checkpoint.failure.empty() && !failure_.empty();
  }
  [[nodiscard]] bool has_landed_elsewhere() const { return landed_; }
  [[nodiscard]] const Checkpoint& horizon() const { return horizon_; }
  [[nodiscard]] const Deed& deed() const { return deed_; }
  [[nodiscard]] const Journal& journal() const { return journal_; }

 private:
  struct Errand {
    pool::Stored last_seen;
    std::optional<Deed> claim;  // to write, if that is still there
    bool taking_over = false;
    std::string failure;  // to add otherwise
  };
  struct Findings {
    bool written = false;
    bool landed = false;
    pool::Stored deed;
    Journal journal;
  };
  Findings consult(const Errand& errand);
  void take_in(const Findings& found, bool may_take_over);

  pool::Store store_;
  const std::string job_;
  const std::uint64_t item_;
  const bool standby_;  // so it may find no deed only because the engine has forgotten it
  const std::string id_ = pool::unique_name();
  bool owner_ = false;
  bool vacant_ = false;  // the deed is this copy's already, or it has never seen one
  bool stands_back_ = false;
  bool landed_ = false;
  bool ended_ = false;
  Deed deed_;
  Checkpoint horizon_;   // the deed's, or what its owner will write next
  std::string failure_;  // that any deed has had, or was to have
  Journal journal_;
  pool::Stored last_seen_;  // the deed, or its absence
  int times_unchanged_ = 0;
  pool::Clock::time_point asked_;
  pool::Clock::time_point renewed_;
  pool::Clock::time_point wanted_since_;
  pool::Clock::time_point patient_since_;
  std::future<Findings> findings_;  // last, since its thread uses the rest
};

}  // namespace kestrel::fleet::pooled
