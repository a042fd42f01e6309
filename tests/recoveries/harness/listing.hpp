// What happened during one block of a script, without times: each bus's frames, then what applications got.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "deploy/deployment.hpp"
#include "record/events.hpp"

namespace kestrel::recoveries {

class Listing {
 public:
  Listing(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment)
      : vehicle_(vehicle), deployment_(deployment) {}

  // Frames of other kinds are left out. An `outline` has each kind's first frame only, and no senders.
  void show(const std::set<std::string>& kinds, bool outline);
  // For frames that jitter decides: a run of them is one line, with no senders.
  void blur(const std::set<std::string>& kinds) { blurred_ = kinds; }
  // Other nodes' applications are left out.
  void watch(NodeSet nodes) { watched_ = nodes; }
  void add_frame(const record::Attempt& attempt, NodeSet alive);
  void add_delivery(NodeId node, record::Position position, const std::string& what, bool late);
  void add_notice(NodeId node, const std::string& what) {
    if (contains(watched_, node)) notices_[node].push_back(what);
  }
  // Returns it, and starts the next.
  std::string take();

  [[nodiscard]] std::string names(NodeSet nodes) const;

 private:
  struct Receivers {
    NodeSet all = 0;
    NodeSet late = 0;
  };

  [[nodiscard]] std::string fate(const record::Attempt& attempt, NodeSet alive) const;

  const vehicle::Vehicle& vehicle_;
  const deploy::Deployment& deployment_;
  std::set<std::string> kinds_{"data",   "ask",  "answer",  "recall", "accept",
                               "commit", "vote", "promise", "open"};
  std::set<std::string> blurred_;
  NodeSet watched_ = vehicle_.all_nodes();
  bool outline_ = false;
  std::array<std::vector<std::string>, kBusCount> frames_;
  std::map<std::pair<record::Position, std::string>, Receivers> deliveries_;
  std::map<NodeId, std::vector<std::string>> notices_;
};

}  // namespace kestrel::recoveries
