// An application that submits when a script says so, and tells the listing what it gets.
#pragma once

#include <fmt/format.h>

#include "listing.hpp"
#include "node/application.hpp"

namespace kestrel::recoveries {

// What one life of a node has to do, and has seen.
struct Strings {
  std::vector<std::pair<StreamId, std::vector<std::uint8_t>>> to_submit;
  std::map<StreamId, std::vector<std::uint8_t>> latest;  // delivered
  NodeSet view = 0;                                      // empty unless it is a member
  int awaiting_outcome = 0;
  std::map<StreamId, std::string> outcome;  // the latest
};

class Puppet final : public node::Application {
 public:
  Puppet(Strings& strings, Listing& listing, const bool& lists_outcomes)
      : strings_(strings = {}), listing_(listing), lists_outcomes_(lists_outcomes) {}

  void on_start(node::Host& host) override { host_ = &host; }
  // The one callback that the simulator makes on request.
  void on_surge(int /*class_index*/, double /*factor*/) override {
    for (const auto& [stream, data] : std::exchange(strings_.to_submit, {})) {
      host_->submit(stream, data);
      ++strings_.awaiting_outcome;
    }
  }
  void on_deliver(node::Position position, const node::Entry& message) override {
    strings_.latest[message.stream].assign(message.bytes().begin(), message.bytes().end());
    listing_.add_delivery(host_->self(), position, name(message.stream), message.late);
  }
  void on_view(node::Position position, NodeSet members) override {
    strings_.view = members;
    listing_.add_delivery(host_->self(), position, fmt::format("view ({})", listing_.names(members)), false);
  }
  void on_excluded() override {
    strings_.view = 0;
    listing_.add_notice(host_->self(), "is excluded");
  }
  void on_accept(StreamId stream, node::Serial /*n*/, node::Position /*position*/, bool late) override {
    on_outcome(stream, late ? "accepted, late" : "accepted");
  }
  void on_refuse(StreamId stream, node::Serial /*n*/, node::Refusal reason) override {
    on_outcome(stream, fmt::format("refused: {}", record::name_of(reason, kRefusalNames)));
  }
  void on_unknown(StreamId stream, node::Serial /*n*/) override { on_outcome(stream, "unknown"); }

 private:
  [[nodiscard]] const std::string& name(StreamId stream) const {
    return host_->vehicle().streams[stream].name;
  }
  void on_outcome(StreamId stream, std::string_view outcome) {
    --strings_.awaiting_outcome;
    strings_.outcome[stream] = outcome;
    if (lists_outcomes_)
      listing_.add_notice(host_->self(), fmt::format("is told: {} {}", name(stream), outcome));
  }

  Strings& strings_;
  Listing& listing_;
  const bool& lists_outcomes_;
  node::Host* host_ = nullptr;
};

}  // namespace kestrel::recoveries
