// The part of a copy that is inside its bus process. It applies the journal, holds the vehicle where it must
// wait, and compares its frames with those of earlier copies.
#pragma once

#include "fleet/pooled/messages.hpp"

namespace kestrel::fleet::pooled {

// To the escort.
struct Orders {
  bool owner = false;
  Checkpoint horizon{};
  Request request{};
  std::string reply_to{};  // if the request is to be answered
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orders, owner, horizon, request, reply_to)

// From it. After a setback it only waits to be killed.
struct News {
  enum class Setback : std::uint8_t { none, missed_injection, disturbed, diverged };

  Checkpoint reached{};
  std::size_t applied = 0;
  Setback setback = Setback::none;
  std::string reply_to{};
  Answer answer{};
  std::int64_t last_visit_ns = 0;  // once the flight has ended
  std::size_t intrusions = 0;      // as many are in its folder's own journal
  bool traced = false;             // it has ended, or come as far as it is compared
  pool::Trace trace{};             // until then
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(News, reached, applied, setback, reply_to, answer, last_visit_ns,
                                   intrusions, traced, trace)

class Escort {
 public:
  // Unless it `bears_disturbance`, a node or plant that is killed or stopped from outside is a setback.
  // Its trace covers the first `compared` of the flight.
  Escort(link::Channel& channel, const sim::Job& job, const sim::Progress& progress, bool bears_disturbance,
         Nanos compared)
      : channel_(channel),
        job_(job),
        progress_(progress),
        bears_disturbance_(bears_disturbance),
        compared_(compared) {}

  void tap(const record::Attempt& attempt);
  void note(const record::Event& event);
  // Returns whether the vehicle is to keep to the wall clock.
  bool visit(sim::Simulation& simulation);
  [[nodiscard]] bool has_cut_it_short() const { return cut_short_; }
  // After the run.
  void conclude(const verify::Verdict& verdict);

 private:
  void obey(const Orders& orders, sim::Simulation& simulation);
  void apply_journal(sim::Simulation& simulation);
  Answer hold_for(const std::string& fault, const sim::Simulation& simulation);
  [[nodiscard]] std::uint64_t digest_at(Nanos time) const;
  void compare(const Checkpoint& here);
  void take_trace(std::span<const record::ProgramFailure> failures);
  void note_failure(const sim::Simulation& simulation);
  bool may_be_disturbed(const sim::Simulation& simulation);
  void tell(const std::string& reply_to = "", const Answer& answer = {});
  [[noreturn]] void give_up(News::Setback setback);

  link::Channel& channel_;
  const sim::Job& job_;
  const sim::Progress& progress_;
  bool bears_disturbance_;
  Nanos compared_;
  Orders orders_;
  News news_;
  std::uint64_t digest_ = 0;
  using Tenths = std::chrono::duration<std::int64_t, std::deci>;
  std::map<Tenths, std::uint64_t> event_digests_;  // by time, until they join `digest_`
  std::map<std::int64_t, Checkpoint> to_compare_;  // by time
  std::string last_effect_;
  bool cut_short_ = false;
  Nanos last_visit_{-1};
  std::pair<std::uint32_t, bool> failed_{};  // the promises, and any program
  std::string failure_;
  std::size_t program_failures_seen_ = 0;
  std::size_t intrusions_explained_ = 0;
  std::optional<pool::Clock::time_point> unexplained_since_;
  pool::Clock::time_point held_until_;
  pool::Clock::time_point next_news_;
};

}  // namespace kestrel::fleet::pooled
