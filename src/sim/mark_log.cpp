#include "sim/mark_log.hpp"

#include <nlohmann/json.hpp>

namespace kestrel::sim {

bool MarkLog::add(const node::Claim& mark) {
  const std::string name(mark.words());
  if (counts_.size() == kMostNames && !counts_.contains(name)) return false;
  ++counts_[name];
  if (on_mark) on_mark(mark);
  if (path_.empty()) return true;
  if (!file_.is_open()) {
    std::error_code full;  // like any log, it then lacks lines
    create_directories(path_.parent_path(), full);
    file_.open(path_, std::ios::app);
  }
  const nlohmann::ordered_json line{{"ev", "reached"},
                                    {"t", std::chrono::floor<std::chrono::microseconds>(mark.at).count()},
                                    {"node", vehicle_.nodes[mark.node].name},
                                    {"life", mark.life},
                                    {"name", name}};
  file_ << line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
  return true;
}

}  // namespace kestrel::sim
