#include "fleet/pooled/control.hpp"

#include <future>
#include <thread>

#include "fleet/injection.hpp"
#include "fleet/pooled/escort.hpp"
#include "fleet/pooled/resume.hpp"
#include "record/chunk_file.hpp"
#include "record/reader.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::fleet::pooled {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using pool::Clock;
using vehicle::InputError;

namespace {

constexpr auto kLongestSilence = 10s;  // of the servers and all vehicles together
constexpr const char* kInjectedElsewhere = "it takes injections from another copy of this folder";

void take_over_journal(std::uint64_t item, OpenLogbook& logbook, const Journal& theirs) {
  const std::size_t known = logbook.journal.size();
  if (!logbook.reconcile(theirs))
    throw InputError(
        fmt::format("{} has had other injections, from another copy of this folder", folder_name(item)));
  if (logbook.journal.size() != known) logbook.save();
}

// `failure` begins with the verdict of an earlier line, which may be of another flight.
void keep_failed(Line& line, const std::string& failure) {
  if (failure.empty() || line.failed()) return;
  line.program_failed = failure.find("PROGRAM FAILED") != std::string::npos;
  line.broken = broken_in(failure);
  line.troubles.push_back("earlier " + failure);
}

bool reaches_further(const fs::path& run, const fs::path& other) try {
  const record::Extent theirs = record::Reader(other).extent();
  return !theirs.finished && record::Reader(run).extent().to > theirs.to;
} catch (const InputError&) {
  return false;
}

}  // namespace

void share_journal(pool::Store store, const std::string& job, std::uint64_t item, const Journal& journal) {
  store.amend_note(job, journal_note(item), [&](const pool::Stored& held) {
    return begins_with(journal, pool::parse_as<Journal>(held.text).value_or(Journal{}))
               ? pool::text_of(journal)
               : held.text;
  });
}

Control::Control(fs::path place, std::shared_ptr<pool::Client> client)
    : charter_(read_charter(place)),
      folder_(std::move(place)),
      client_(client ? std::move(client)
                     : std::make_shared<pool::Client>(pool::settings_from_environment(), 0s)),
      beacons_(client_->connection().listen(beacon_subject(charter_.job, "*"))) {}

const fs::path& Control::folder() const try {
  return folder_.path();
} catch (const std::runtime_error& moved) {
  throw InputError(moved.what());
}

void Control::listen_long_enough() { std::this_thread::sleep_until(listening_since_ + 2 * kBeaconPeriod); }

std::vector<Beacon> Control::copies_of(std::uint64_t item) {
  const Clock::time_point now = Clock::now();
  while (const std::optional<pool::Message> message = beacons_.next(0ms)) {
    if (const auto beacon = pool::parse_as<Beacon>(message->text()))
      heard_[beacon->line.item][beacon->id] = {*beacon, now};
  }
  std::vector<Beacon> copies;
  if (!heard_.contains(item)) return copies;
  std::erase_if(heard_[item], [&](const auto& one) { return now - one.second.second > 8 * kBeaconPeriod; });
  for (const auto& [id, one] : heard_[item]) copies.push_back(one.first);
  std::ranges::sort(copies, std::greater{},
                    [](const Beacon& one) { return std::pair(one.owner, one.line.time_s); });
  for (const Beacon& copy : copies) save_failure(item, copy.deed.checkpoint.failure);
  return copies;
}

// Before it is shown, since the engine may forget it.
void Control::save_failure(std::uint64_t item, const std::string& failure) {
  if (!failures_.contains(item)) failures_[item] = read_logbook(folder(), item).failure;
  if (failure.empty() || !failures_[item].empty() || !is_on_pool(folder())) return;
  OpenLogbook logbook(folder(), item);
  if (logbook.failure.empty()) logbook.failure = failure;
  logbook.save();
  failures_[item] = logbook.failure;
}

std::optional<Landing> Control::landing_in(const pool::Outcome& outcome) {
  if (outcome.result.is_null()) return std::nullopt;
  const Landing landing = outcome.result;
  save_failure(outcome.item, landing.last.failure);
  const bool counts =
      !landing.lost.empty() || begins_with(landing.journal, read_logbook(folder(), outcome.item).journal);
  return counts ? std::optional(landing) : std::nullopt;
}

std::optional<Landing> Control::uncollected_landing(std::uint64_t item) {
  std::optional<Landing> landing;
  pool::Store(client_->connection()).read_outcomes(charter_.job, {&item, 1}, [&](std::string_view text) {
    landing = landing_in(Json::parse(text));
  });
  return landing;
}

std::map<std::uint64_t, Line> Control::in_flight() {
  std::map<std::uint64_t, Line> lines;
  copies_of(0);
  for (const auto& [item, beacons] : heard_) {
    const std::vector<Beacon> copies = copies_of(item);
    if (copies.empty()) continue;
    Line& line = lines[item] = copies[0].line;
    line.machine = copies[0].folder.machine;
    if (!copies[0].owner && line.under_way())
      line.troubles = {copies[0].caught_up ? "taking over" : "being replayed"};
    keep_failed(line, failures_[item]);
    if (!charter_.standby) continue;
    if (copies.size() > 1 && copies[1].diverged) {
      line.troubles.emplace_back("its standby gave another history");
    } else if (copies.size() > 1 && copies[1].caught_up) {
      line.standby = copies[1].folder.machine;
    } else {
      line.troubles.emplace_back("no standby is ready");
    }
  }
  return lines;
}

std::vector<Line> Control::call_roll() {
  State unheard = State::waiting;
  pool::attempt([&] {
    const std::optional<pool::Posting> posting = pool::Store(client_->connection()).posting(charter_.job);
    if (posting && !posting->stopped.empty()) unheard = State::no_result;
    answered_at_ = Clock::now();
    for (const std::uint64_t item :
         pool::Store(client_->connection()).items_with_notes(charter_.job, kDeedNotes))
      seen_begun_.insert(item);
  });
  listen_long_enough();
  const std::map<std::uint64_t, Line> flying = in_flight();
  std::vector<Line> lines;
  for (std::uint64_t item = 0; item < charter_.vehicles; ++item) {
    const Logbook logbook = read_logbook(folder(), item);
    const std::optional<Landing>& landing = logbook.landing;
    failures_[item] = landing ? landing->last.failure : logbook.failure;
    if (!landing) {
      lines.push_back(flying.contains(item) ? flying.at(item) : Line{item, unheard});
    } else if (landing->lost.empty()) {
      lines.emplace_back(finished_line(item, landing->summary)).machine =
          is_home(item) ? "" : landing->folder.machine;
    } else {
      lines.push_back({item, State::no_result});
    }
  }
  // Those that have landed while no command was following the fleet.
  pool::attempt([&] {
    pool::Store store(client_->connection());
    std::vector<std::uint64_t> items = store.items_with_outcomes(charter_.job);
    std::erase_if(items, [&](std::uint64_t item) { return lines.at(item).state != State::waiting; });
    store.read_outcomes(charter_.job, items, [&](std::string_view text) {
      const pool::Outcome outcome = Json::parse(text);
      if (const std::optional<Landing> landing = landing_in(outcome); landing && landing->lost.empty()) {
        lines.at(outcome.item) = finished_line(outcome.item, landing->summary);
      } else if (landing || outcome.result.is_null()) {
        lines.at(outcome.item).state = State::no_result;
      }
    });
  });
  if (Clock::now() - answered_at_ > kLongestSilence && flying.empty() &&
      std::ranges::count(lines, State::waiting, &Line::state) != 0)
    throw InputError("the pool does not answer");
  for (const auto& [item, deed] : read_deeds(folder())) seen_begun_.insert(item);
  for (Line& line : lines) {
    if (line.under_way()) seen_begun_.insert(line.item);
    if (line.state == State::waiting && seen_begun_.contains(line.item) && !flying.contains(line.item))
      line.state = State::silent;
    keep_failed(line, failures_[line.item]);
  }
  return lines;
}

std::set<std::uint64_t> Control::begun() const {
  try {
    const std::vector<std::uint64_t> items = pool::insist(2 * pool::kLongestElection, [&] {
      return pool::Store(client_->connection()).items_with_notes(charter_.job, kDeedNotes);
    });
    std::set<std::uint64_t> all(items.begin(), items.end());
    for (const auto& [item, deed] : read_deeds(folder())) all.insert(item);
    return all;
  } catch (const pool::Unavailable& error) {
    throw InputError(error.what());
  }
}

std::optional<Answer> Control::ask_owner(std::uint64_t item, const Request& request) const {
  std::string text;
  pool::attempt([&] {
    text = client_->connection().request(owner_subject(charter_.job, item), pool::text_of(request));
  });
  return pool::parse_as<Answer>(text);
}

std::string Control::inject(std::uint64_t item, const std::string& fault) const {
  try {
    // Long enough for a standby to take over, even if the servers need several elections.
    return pool::insist(4 * pool::kLongestElection, [&] {
      OpenLogbook logbook(folder(), item);
      if (logbook.landing)
        throw InputError(fmt::format("{} is not running: it has ended", folder_name(item)));
      const std::optional<Answer> held = ask_owner(item, {logbook.journal, fault});
      if (!held) throw pool::Unavailable("it is cut off or being replayed, or the pool has no quorum");
      if (!held->journal.empty()) {
        take_over_journal(item, logbook, held->journal);
        throw pool::Unavailable(kInjectedElsewhere);
      }
      if (held->refused) throw InputError(fmt::format("{}: {}", folder_name(item), held->text));
      return add_to_journal(item, logbook, {held->at_ns, fault, held->digest});
    });
  } catch (const pool::Unavailable& error) {
    throw InputError(fmt::format("{} was not {}: {}", folder_name(item),
                                 fault == kStop ? "stopped" : "injected", error.what()));
  }
}

std::string Control::add_to_journal(std::uint64_t item, OpenLogbook& logbook,
                                    const Injection& injection) const {
  logbook.journal.push_back(injection);
  logbook.save();
  // A standby that took over without it would have to start again. If this fails, the fleet's own command
  // makes up for it.
  std::optional<Answer> applied;
  pool::attempt([&] {
    pool::insist(pool::kLongestElection, [&] {
      if (!applied) applied = ask_owner(item, {logbook.journal});
      if (!applied || applied->journal.empty())
        share_journal(pool::Store(client_->connection()), charter_.job, item, logbook.journal);
    });
  });
  if (applied && !applied->journal.empty()) {
    logbook.journal.pop_back();
    take_over_journal(item, logbook, applied->journal);
    if (std::ranges::count(logbook.journal, injection) == 0) throw pool::Unavailable(kInjectedElsewhere);
  }
  if (applied) return applied->text;
  return fmt::format("journalled at {:.3f} s; its machine did not answer, so a replay may have to apply it",
                     Seconds(Nanos{injection.at_ns}).count());
}

bool Control::stop() {
  const std::vector<Line> lines = call_roll();
  const std::set<std::uint64_t> flown = begun();
  std::vector<std::uint64_t> flying;
  // Those that wait come first, or they would take off on the cores that the others leave.
  for (const Line& line : lines) {
    if (line.state >= State::finished) continue;
    OpenLogbook logbook(folder(), line.item);
    if (logbook.landing || logbook.is_stopped()) continue;
    if (flown.contains(line.item) || !logbook.journal.empty()) {
      flying.push_back(line.item);
    } else {
      add_to_journal(line.item, logbook, {0, kStop});
      fmt::print("{}: stopped at its start\n", folder_name(line.item));
    }
  }
  std::map<std::uint64_t, std::future<std::string>> answers;
  for (const std::uint64_t item : flying)
    answers[item] = std::async(std::launch::async, &Control::inject, this, item, kStop);
  return print_answers(answers);
}

std::optional<pool::RemoteFolder> Control::folder_of(std::uint64_t item) {
  if (const std::optional<Landing> landing = read_logbook(folder(), item).landing)
    return landing->lost.empty() && !is_home(item) ? std::optional(landing->folder) : std::nullopt;
  const std::vector<Beacon> copies = copies_of(item);
  return !copies.empty() && copies[0].line.under_way() ? std::optional(copies[0].folder) : std::nullopt;
}

std::optional<Control::Settled> Control::settled_part(std::uint64_t item) {
  const std::vector<Beacon> copies = copies_of(item);
  const Logbook logbook = read_logbook(folder(), item);
  const auto whole = [&](const Landing& landing) {
    if (!landing.lost.empty())
      throw InputError(fmt::format("{} is lost: {}", folder_name(item), landing.lost));
    return Settled{landing.folder, kNever};
  };
  if (logbook.landing) return whole(*logbook.landing);
  std::optional<Settled> furthest;
  for (const Beacon& copy : copies) {
    const Checkpoint& reached = copy.deed.checkpoint;
    const Nanos to{reached.vehicle_ns};
    if (copy.owner && copy.line.under_way() && !reached.has_missed_one_of(logbook.journal) &&
        (!furthest || to > furthest->to))
      furthest = {copy.folder, to};
  }
  if (furthest) return furthest;
  pool::Store store(client_->connection());
  if (const std::optional<Landing> landing = uncollected_landing(item)) return whole(*landing);
  if (const auto posting = store.posting(charter_.job); posting && !posting->stopped.empty())
    throw InputError(fmt::format("job {} was {}", charter_.job, posting->stopped));
  return std::nullopt;
}

Nanos Control::settled_time(std::uint64_t item, const std::string& flight) {
  const Journal journal = read_logbook(folder(), item).journal;
  Nanos to = kLongAgo;
  for (const Beacon& copy : copies_of(item)) {
    const Checkpoint& reached = copy.deed.checkpoint;
    if (reached.flight == flight && !reached.has_missed_one_of(journal))
      to = std::max(to, Nanos{reached.vehicle_ns});
  }
  return to;
}

std::string Control::inspect(const pool::RemoteFolder& folder, const std::string& question) const {
  try {
    return pool::inspect(client_->connection(), folder, question);
  } catch (const pool::Unavailable& error) {
    throw InputError(error.what());
  }
}

// The record comes first. The disks of a flying vehicle then hold at least what it says that they do.
void Control::copy_run(const pool::RemoteFolder& from, const fs::path& to) const {
  fs::remove_all(to);
  const std::string first(record::kRecordFile);
  pool::fetch_files(client_->connection(), from, {{first, {}}}, to);
  pool::Listing files = pool::list_files(client_->connection(), from);
  for (const char* name : {first.c_str(), "pids.json", "pids.json.new"}) files.erase(name);
  pool::fetch_files(client_->connection(), from, files, to);
}

fs::path Control::fetch(std::uint64_t item) {
  const std::string name = folder_name(item);
  std::string advice = where_earlier_run_is(folder(), charter_, item);
  try {
    if (const OpenLogbook logbook(folder(), item); logbook.landing) {
      const Landing& landing = *logbook.landing;
      if (!landing.lost.empty() && logbook.stranded)
        return salvage(client_->connection(), folder(), item, *logbook.stranded);
      if (!landing.lost.empty())
        throw InputError(fmt::format("{} is lost: {}{}", name, landing.lost, advice));
      move_in(folder(), item);
      if (is_home(item)) return folder() / name;
      if (!landing.remake.empty()) advice = ". This makes it again: " + landing.remake;
      download(client_->connection(), folder(), item, landing);
      move_in(folder(), item);
      pool::attempt([&] { pool::clear_from_shelf(client_->connection(), landing.folder); });
      // Any earlier flight was kept only until now, and its machine may be away.
      pool::attempt([&] {
        pool::release_from_shelves(client_->connection(), charter_.job, shelf_prefix(charter_.job, item));
      });
      return folder() / name;
    }
    return fetch_so_far(item);
  } catch (const pool::Unavailable& error) {
    throw InputError(fmt::format("{} cannot be fetched: {}{}", name, error.what(), advice));
  }
}

fs::path Control::fetch_so_far(std::uint64_t item) {
  listen_long_enough();
  const pool::RemoteFolder from = pool::insist(pool::kLongestElection, [&] {
    if (const std::optional<pool::RemoteFolder> found = folder_of(item)) return *found;
    if (const auto landing = uncollected_landing(item); landing && landing->lost.empty())
      return landing->folder;
    pool::Store store(client_->connection());
    const std::optional<pool::Posting> posting = store.posting(charter_.job);
    if (posting && posting->stopped.empty() && !store.has_outcome(charter_.job, item) &&
        store.note(charter_.job, deed_note(item)).sequence != 0)
      throw pool::Unavailable("its machine is not heard");
    throw InputError(fmt::format("{} is not flying; if it has ended, the fleet's own command collects it",
                                 folder_name(item)));
  });
  fs::path copy = papers_in(folder()) / "so-far" / folder_name(item);
  const fs::path draft = papers_in(folder()) / (folder_name(item) + ".so-far");
  // Its record may begin a new volume, or drop an old one, in the middle of the copy.
  const record::RunInfo info = pool::insist(2 * pool::kLongestAnswer, [&] {
    copy_run(from, draft);
    try {
      const record::Reader reader(draft);
      record::Observer nobody;
      reader.replay(nobody, {.history = false, .attempts = false});
      return reader.info();
    } catch (const InputError& error) {
      throw pool::Unavailable(error.what());
    }
  });
  // The record may have one that the deed does not have yet.
  copies_of(item);
  for (const record::ProgramFailure& failure : info.program_failures) {
    if (!failure.is_kill()) save_failure(item, "PROGRAM FAILED: " + failure.text());
  }
  // The earlier copy may be all that is left of the flight, until a replay has caught up.
  if (reaches_further(copy, draft)) {
    fs::remove_all(draft);
    return copy;
  }
  fs::create_directories(copy.parent_path());
  fs::remove_all(copy);
  fs::rename(draft, copy);
  return copy;
}

fs::path Control::gather(std::vector<std::string>& gaps) {
  fs::path all = papers_in(folder()) / "so-far";
  fs::create_directory(all);
  for (std::uint64_t item = 0; item < charter_.vehicles; ++item) {
    const fs::path place = all / folder_name(item);
    try {
      if (const fs::path fetched = fetch(item); fetched != place) {
        fs::remove_all(place);
        fs::create_directory_symlink(fetched.lexically_relative(all), place);
        if (is_home(item)) continue;
      }
    } catch (const InputError& error) {
      // An earlier copy stays, since it may be all that is left of the vehicle.
      fmt::print(stderr, "kestrel: {}\n", error.what());
    }
    gaps.push_back(folder_name(item));
  }
  return all;
}

void Control::close_if_whole() const {
  if (!fs::exists(folder() / "summary.json")) return;
  for (std::uint64_t item = 0; item < charter_.vehicles; ++item) {
    if (!is_home(item)) return;
  }
  delete_earlier_runs(folder(), charter_);
  remove_papers(folder());
}

}  // namespace kestrel::fleet::pooled
