#include "watch/subject.hpp"

#include <thread>

#include "record/reader.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "watch/inspection.hpp"

namespace kestrel::watch {

std::vector<fleet::Line> Subject::call_roll() {
  if (fleet::pooled::is_on_pool(folder_)) return call_pool();
  if (const std::scoped_lock lock(mutex_); pool_) {
    pool_.reset();
    remote_folders_.clear();
  }
  if (!is_directory(folder_)) throw vehicle::InputError(folder_.string() + ": no such folder");
  if (is_fleet()) return fleet::call_roll(folder_);
  if (!store::is_folder_of(folder_, "run"))
    throw vehicle::InputError(folder_.string() + ": not the folder of a run or a fleet: it has no record.kr");
  return {line_of_run()};
}

fleet::Line Subject::line_of_run() {
  if (!request_.valid()) {
    std::packaged_task<std::string()> ask([folder = folder_] { return status_of(folder); });
    request_ = ask.get_future();
    std::thread(std::move(ask)).detach();
  }
  try {
    if (request_.wait_for(std::chrono::milliseconds(500)) == std::future_status::ready) {
      status_ = shard::Json::parse(request_.get());
      heard_at_ = link::WallClock::now();
    }
  } catch (const link::LinkError& error) {
    status_ = {};
    if (!means_no_bus(error)) return {.state = fleet::State::starting, .troubles = {error.what()}};
    const record::ChunkReader must_be_readable(folder_ / record::kRecordFile);
    return fleet::line_from_folder(0, folder_);
  }
  if (status_.is_null())
    return {.state = fleet::State::starting, .troubles = {"its bus has not answered yet"}};
  return fleet::line_from_status(status_, link::WallClock::now() - heard_at_);
}

std::vector<fleet::Line> Subject::call_pool() {
  const auto control = pool_ ? pool_ : std::make_shared<fleet::pooled::Control>(folder_);
  std::vector<fleet::Line> lines = control->call_roll();
  std::map<std::uint64_t, pool::RemoteFolder> folders;
  for (const fleet::Line& line : lines) {
    if (const auto folder = control->folder_of(line.item)) folders[line.item] = *folder;
  }
  const std::scoped_lock lock(mutex_);
  pool_ = control;
  remote_folders_ = std::move(folders);
  return lines;
}

std::string Subject::inspect(std::uint64_t item, const std::string& question) {
  std::unique_lock lock(mutex_);
  const auto control = pool_;
  const auto found = remote_folders_.find(item);
  const auto remote = found == remote_folders_.end() ? std::nullopt : std::optional(found->second);
  lock.unlock();
  if (remote) return control->inspect(*remote, question);
  return watch::inspect(is_fleet() ? folder_ / fleet::folder_name(item) : folder_, question);
}

}  // namespace kestrel::watch
