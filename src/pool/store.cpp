#include "pool/store.hpp"

#include <fmt/format.h>

#include "pool/files.hpp"

namespace kestrel::pool {
namespace {

constexpr StreamShape kJobs{"JOBS", "jobs.*"};
constexpr StreamShape kWork{"WORK", "work.>"};
constexpr StreamShape kKept{"KEPT", "kept.>"};
constexpr std::array kStreams{kKept, kWork, kJobs};
constexpr std::size_t kPartBytes = 256 << 10;
// Messages that are sent before an answer is waited for.
constexpr std::size_t kWindow = 256;

std::vector<std::string> parts_of(const std::string& job, const File& file) {
  std::vector<std::string> subjects;
  for (std::size_t part = 0; part * kPartBytes < file.bytes; ++part)
    subjects.push_back(fmt::format("kept.{}.file.{}.{}", job, file.sha256, part));
  return subjects;
}

std::string outcome_subject(const std::string& job, const auto& item) {
  return fmt::format("kept.{}.outcome.{}", job, item);
}
std::string removal_subject(const Posting& posting) { return fmt::format("kept.{}.removed", posting.id); }
std::string tries_subject(const std::string& job, std::uint64_t item) {
  return fmt::format("kept.{}.tries.{}", job, item);
}
std::string note_subject(const std::string& job, const std::string& name) {
  return fmt::format("kept.{}.note.{}", job, name);
}
std::string task_subject(const Posting& posting, const auto& item) {
  return fmt::format("work.{}.{}.{}", posting.id, posting.queue, item);
}

bool is_result(const Stored& outcome) {
  return !parse_as<Outcome>(outcome.text).value_or(Outcome{}).result.is_null();
}

}  // namespace

bool is_name(std::string_view text) {
  return !text.empty() && text.size() <= 64 &&
         text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

void Store::create_if_absent(int replicas) {
  // The jobs come last, so whoever can read them finds the rest.
  for (const StreamShape& stream : kStreams) engine_.provide_stream(stream, replicas);
}

Marks Store::mark_streams() {
  Marks marks;
  for (const StreamShape& stream : kStreams) marks[stream.name] = engine_.mark(stream);
  return marks;
}

void Store::force_snapshot(const std::string& stream) {
  for (const StreamShape& shape : kStreams) {
    if (shape.name == stream) return engine_.force_snapshot(shape);
  }
  // One is taken when a queue is deleted, but only if the list then differs from the last.
  const std::array queues{unique_name(), unique_name()};
  for (const std::string& queue : queues)
    engine_.add_consumer(kWork, queue, "work.none", kLease, kLongestElection);
  for (const std::string& queue : queues) engine_.delete_consumer(kWork, queue);
}

std::vector<Posting> Store::postings() {
  std::vector<Posting> all;
  for (const std::string& subject : engine_.list(kJobs, kJobs.subjects)) {
    if (auto found = posting(subject.substr(subject.find('.') + 1))) all.push_back(std::move(*found));
  }
  return all;
}

std::optional<Posting> Store::posting(const std::string& job) {
  const std::optional<Posting> found =
      is_name(job) ? parse_as<Posting>(engine_.get(kJobs, "jobs." + job).text) : std::nullopt;
  return found && found->id == job && is_name(found->queue) ? found : std::nullopt;
}

void Store::post(const Posting& posting) { engine_.put("jobs." + posting.id, text_of(posting)); }

void Store::post_if_absent(const Posting& posting) {
  engine_.replace("jobs." + posting.id, {text_of(posting)});
}

void Store::stop(Posting posting, const std::string& why) {
  posting.stopped = why;
  post(posting);
  close_queue(posting);
}

void Store::remove(const Posting& posting) {
  forget(posting.id);
  engine_.put(removal_subject(posting), "yes");
  engine_.purge(kJobs, "jobs." + posting.id);
  if (!posting.queue.empty()) close_queue(posting);
}

bool Store::was_removed(const Posting& posting) {
  return engine_.get(kKept, removal_subject(posting)).sequence != 0;
}

std::set<std::string> Store::removed_jobs() {
  std::set<std::string> jobs;
  for (const std::string& subject : engine_.list(kKept, "kept.*.removed"))
    jobs.insert(subject.substr(0, subject.rfind('.')).substr(subject.find('.') + 1));
  return jobs;
}

void Store::put_files(const std::string& job, std::span<const File> files,
                      const std::function<std::string(const File&)>& contents) {
  const std::vector<std::string> listed = engine_.list(kKept, fmt::format("kept.{}.file.>", job));
  std::set<std::string> held(listed.begin(), listed.end());
  for (const File& file : files) {
    std::string bytes;
    const std::vector<std::string> parts = parts_of(job, file);
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (!held.insert(parts[part]).second) continue;
      if (bytes.empty()) bytes = contents(file);
      engine_.put(parts[part], std::string_view(bytes).substr(part * kPartBytes, kPartBytes));
    }
  }
}

void Store::put_file(const std::string& job, const File& file, std::string_view bytes) {
  for (std::size_t part = 0; const std::string& subject : parts_of(job, file))
    engine_.put(subject, bytes.substr(part++ * kPartBytes, kPartBytes));
}

std::optional<std::string> Store::find_file(const std::string& job, const File& file,
                                            const std::function<void()>& meanwhile) {
  std::string bytes;
  for (const std::string& part : parts_of(job, file)) {
    meanwhile();
    bytes += engine_.get(kKept, part).text;
  }
  return sha256_of(bytes) == file.sha256 ? std::optional(std::move(bytes)) : std::nullopt;
}

std::string Store::get_file(const std::string& job, const File& file,
                            const std::function<void()>& meanwhile) {
  std::optional<std::string> bytes = find_file(job, file, meanwhile);
  if (!bytes) throw Unavailable("the pool has lost a file of the job");
  return std::move(*bytes);
}

void Store::undo_removal(const Posting& posting) {
  engine_.purge(kKept, note_subject(posting.id, kWantedNote));
  engine_.purge(kKept, removal_subject(posting));
}

void Store::open_queue(const Posting& posting) {
  engine_.add_consumer(kWork, posting.queue, task_subject(posting, "*"), kLease, kLongestUnused);
}

void Store::enqueue(const Posting& posting, std::span<const Task> tasks) {
  for (std::size_t sent = 0; const Task& task : tasks) {
    const bool wait = ++sent % kWindow == 0 || sent == tasks.size();
    (engine_.*(wait ? &Connection::put : &Connection::announce))(
        task_subject(posting, fmt::format("{}-{}", task.item, task.copy)), text_of(task));
  }
}

std::vector<std::uint64_t> Store::items_queued(const Posting& posting) {
  return items_among(kWork, task_subject(posting, "*"));
}

void Store::close_queue(const Posting& posting) {
  engine_.purge(kWork, task_subject(posting, "*"));
  engine_.delete_consumer(kWork, posting.queue);
}

std::optional<Backlog> Store::backlog(const Posting& posting) {
  return engine_.backlog(kWork, posting.queue);
}

Puller Store::tasks_of(const Posting& posting) { return {engine_, kWork, posting.queue}; }

void Store::put_outcome(const std::string& job, const Outcome& outcome) {
  engine_.put(outcome_subject(job, outcome.item), text_of(outcome));
}

void Store::offer_outcome(const std::string& job, const Outcome& outcome) {
  amend(outcome_subject(job, outcome.item),
        [&](const Stored& held) { return is_result(held) ? held.text : text_of(outcome); });
}

bool Store::has_result(const std::string& job, std::uint64_t item) {
  return is_result(engine_.get(kKept, outcome_subject(job, item)));
}

bool Store::has_outcome(const std::string& job, std::uint64_t item) {
  return engine_.get(kKept, outcome_subject(job, item)).sequence != 0;
}

std::vector<std::uint64_t> Store::items_with_outcomes(const std::string& job) {
  return items_among(kKept, outcome_subject(job, "*"));
}

std::vector<std::uint64_t> Store::items_with_notes(const std::string& job, const std::string& kind) {
  return items_among(kKept, note_subject(job, kind + ".*"));
}

std::vector<std::uint64_t> Store::items_among(const StreamShape& stream, const std::string& subjects) {
  std::vector<std::uint64_t> items;
  for (const std::string& subject : engine_.list(stream, subjects))
    items.push_back(std::stoull(subject.substr(subject.rfind('.') + 1)));
  return items;
}

void Store::read_outcomes(const std::string& job, std::span<const std::uint64_t> items,
                          const std::function<void(std::string_view)>& take) {
  // The last few come from the leader, which is never a server that has failed.
  if (constexpr std::size_t kFew = 16; items.size() <= kFew) {
    for (const std::uint64_t item : items) {
      if (const Stored outcome = engine_.get(kKept, outcome_subject(job, item)); outcome.sequence != 0)
        take(outcome.text);
    }
    return;
  }
  for (std::size_t first = 0; first < items.size(); first += kWindow) {
    std::vector<std::string> subjects;
    for (const std::uint64_t item : items.subspan(first, std::min(kWindow, items.size() - first)))
      subjects.push_back(outcome_subject(job, item));
    const std::vector<std::string> texts = engine_.get_some(kKept, subjects);
    if (texts.empty()) return;
    for (const std::string& text : texts) take(text);
  }
}

Subscription Store::new_outcomes(const std::string& job) { return engine_.listen(outcome_subject(job, "*")); }

Subscription Store::new_postings() { return engine_.listen(kJobs.subjects); }

Tries Store::tries(const std::string& job, std::uint64_t item) {
  return parse_as<Tries>(engine_.get(kKept, tries_subject(job, item)).text).value_or(Tries{});
}

void Store::note_try(const std::string& job, std::uint64_t item, const std::string& worker,
                     const std::optional<Try>& latest) {
  amend(tries_subject(job, item), [&](const Stored& held) {
    Tries tries = parse_as<Tries>(held.text).value_or(Tries{});
    std::erase_if(tries, [&](const Try& one) { return one.worker == worker; });
    if (latest) tries.push_back(*latest);
    return text_of(tries);
  });
}

void Store::clear_tries(const std::string& job, std::uint64_t item) {
  engine_.put(tries_subject(job, item), text_of(Tries{}));
}

void Store::amend(const std::string& subject, const Amendment& amended) {
  constexpr int kMostRaces = 10;
  for (int race = 0; race < kMostRaces; ++race) {
    const Stored held = engine_.get(kKept, subject);
    const std::string text = amended(held);
    if (text == held.text || engine_.replace(subject, {text, held.sequence})) return;
  }
  throw Unavailable("the pool's servers keep turning a change down");
}

void Store::amend_note(const std::string& job, const std::string& name, const Amendment& amended) {
  amend(note_subject(job, name), amended);
}

Stored Store::note(const std::string& job, const std::string& name) {
  return engine_.get(kKept, note_subject(job, name));
}

void Store::put_note(const std::string& job, const std::string& name, std::string_view text) {
  engine_.put(note_subject(job, name), text);
}

std::optional<std::uint64_t> Store::replace_note(const std::string& job, const std::string& name,
                                                 const Stored& note) {
  return engine_.replace(note_subject(job, name), note);
}

void Store::forget(const std::string& job, std::uint64_t item) {
  engine_.purge(kKept, fmt::format("kept.{}.*.{}", job, item));
}

void Store::forget(const std::string& job) { engine_.purge(kKept, fmt::format("kept.{}.>", job)); }

}  // namespace kestrel::pool
