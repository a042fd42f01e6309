#include "pool/expiry.hpp"

namespace kestrel::pool {

void Expiry::sweep() {
  const Clock::time_point now = Clock::now();
  if (now < due_) return;
  std::map<std::string, Clock::time_point> over;
  const auto has_expired = [&](const std::string& key) {
    return now - (over[key] = over_since_.contains(key) ? over_since_[key] : now) > kLongestUnused;
  };
  std::set<std::string> removed = store_.removed_jobs();
  for (const Posting& posting : store_.postings()) {
    removed.erase(posting.id);
    if (!posting.stopped.empty() && has_expired(posting.id + posting.queue)) store_.remove(posting);
  }
  for (const std::string& job : removed) {
    if (has_expired(job)) store_.forget(job);
  }
  over_since_ = std::move(over);
  due_ = now + std::chrono::hours(1);
}

}  // namespace kestrel::pool
