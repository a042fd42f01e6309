#include "fleet/pooled/flight.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "fleet/own_directory.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet::pooled {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

Flight::Flight(const Member& member, const fs::path& earlier, fs::path place, bool bears_disturbance,
               int output)
    : folder(std::move(place)) {
  std::array<int, 2> ends{};
  os::checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  escort_.emplace(os::Fd(ends[0]), pool::kLongestMessage);
  link::Channel far_end(os::Fd(ends[1]), pool::kLongestMessage);
  process_ = os::Child("vehicle", [&] {
    if (output >= 0) {
      for (const int own : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(output, own);
    }
    Escort escort(far_end, member.job, progress, bears_disturbance, member.compared);
    sim::RunOptions options = member.options;
    options.folder = folder;
    options.resume = !earlier.empty();
    if (options.resume) fs::copy(earlier, folder, fs::copy_options::recursive);
    options.progress = &progress;
    options.escort = {std::bind_front(&Escort::tap, &escort), std::bind_front(&Escort::note, &escort),
                      std::bind_front(&Escort::visit, &escort),
                      std::bind_front(&Escort::has_cut_it_short, &escort)};
    options.on_verdict = std::bind_front(&Escort::conclude, &escort);
    return run_in_own_directory(member.job, options, output < 0 ? lack_note() : "");
  });
}

Flight::~Flight() {
  process_ = {};
  ::munmap(&progress, sizeof progress);
  std::error_code left;  // until the job's end
  fs::remove_all(folder, left);
  fs::remove(lack_note(), left);
  fs::remove_all(own_directory_of(folder), left);
}

std::string Flight::lack() const { return exists(lack_note()) ? vehicle::read_text(lack_note()) : ""; }

void Flight::send(const Orders& orders) try {
  if (escort_) escort_->send(pool::text_of(orders));
} catch (const link::LinkError&) {
  return;  // it has ended, and its last news is still to be read
}

std::optional<News> Flight::receive() try {
  const std::optional<link::Message> message = escort_ ? escort_->receive(0ms) : std::nullopt;
  return message ? std::optional(pool::json_in(*message).get<News>()) : std::nullopt;
} catch (const link::LinkError&) {
  escort_.reset();
  return std::nullopt;
}

TracingFlight::TracingFlight(Member member, fs::path earlier, Journal journal, fs::path scratch)
    : member_(std::move(member)),
      earlier_(std::move(earlier)),
      journal_(std::move(journal)),
      scratch_(std::move(scratch)),
      output_(os::checked(::memfd_create("output", MFD_CLOEXEC), "memfd_create")) {
  // It must fly on although it differs, to show how.
  for (Injection& injection : journal_) injection.digest = 0;
}

std::optional<pool::Trace> TracingFlight::poll() {
  constexpr int kTries = 3;
  constexpr std::size_t kLastWords = 500;
  if (trace_) return trace_;
  if (!flight_) {
    // What befalls it every time, it does to itself.
    flight_.emplace(member_, earlier_, scratch_ / pool::unique_name(), ++tries_ == kTries, output_.get());
    flight_->send({.horizon = {.at_ns = INT64_MAX}, .request = {journal_}});
  }
  bool spoilt = flight_->has_ended();
  while (const std::optional<News> news = flight_->receive()) {
    spoilt |= news->setback != News::Setback::none;
    if (news->traced && news->setback == News::Setback::none) trace_ = news->trace;
  }
  if (!trace_ && spoilt && tries_ == kTries) {
    std::string said;
    std::getline(std::ifstream(fmt::format("/proc/self/fd/{}", output_.get())), said, '\0');
    throw vehicle::InputError("a vehicle cannot be flown on this machine, to compare it:\n" +
                              said.substr(said.size() - std::min(said.size(), kLastWords)));
  }
  if (trace_ || spoilt) flight_.reset();
  return trace_;
}

pool::Trace TracingFlight::wait() {
  for (;; std::this_thread::sleep_for(20ms)) {
    if (const std::optional<pool::Trace> trace = poll()) return *trace;
  }
}

}  // namespace kestrel::fleet::pooled
