// Misreadings that pass every check, and the vehicles that they are aimed at.
#pragma once

#include <map>

#include "campaign/stock_vehicles.hpp"
#include "deploy/core_layout.hpp"
#include "protocol/core/codec/data.hpp"
#include "rehearsal.hpp"

namespace kestrel::campaign {

// The breaches that no misreading may cause.
inline constexpr const char* kWrongOrLost = "^(agreement|durability)/|late-flag|refused-delivered";

inline int setting(const char* name, int otherwise) {
  const char* number = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return number != nullptr ? std::stoi(number) : otherwise;
}

inline sim::Job draw_job(std::string name, vehicle::Random& random) {
  using namespace std::chrono_literals;
  const bool stock = random.chance(0.25);
  Recipe recipe = stock ? stock_recipe(random) : random_recipe(random);
  if (!stock) {
    recipe.hardware.tx_mailboxes = random.pick(std::array{1, 1, 2, 3, 3, 8});
    recipe.hardware.reaction =
        random.pick(std::array{5us, 20us, 20us, 20us, 70us, 100us, 200us, 500us, 1200us});
    recipe.hardware.reaction_spread = random.chance(0.2) ? recipe.hardware.reaction / 2 : 0us;
  }
  sim::Job job;
  job.vehicle = generate_vehicle(recipe, std::move(name), random);
  if (stock) fit_to_stock_adapters(job.vehicle);
  if (!stock && recipe.nodes <= 8 && random.chance(0.3)) job.vehicle.bound.removal /= random.between(2, 4);
  job.vehicle.may_consent = false;
  job.scenario.seed = random.below(1000);
  job.scenario.duration = (stock ? 150'000 : 50'000) * job.vehicle.bit_time();
  job.scenario.payload = random.chance(0.2) ? vehicle::Payload::zeros : vehicle::Payload::random;
  return job;
}

struct Target {
  record::Attempt sent;
  Misreading flips;
  NodeId taken_for = kNoNode;  // the sender of the stream that it is read as
};

// A frame that passes the same checks, with other bytes or another claim.
inline can::AnyFrame varied(const protocol::core::Plan& plan, StreamId id, can::AnyFrame frame,
                            vehicle::Random& random) {
  namespace core = protocol::core;
  const core::StreamPlan& stream = plan.streams[id];
  const can::Frame head =
      stream.fd() ? core::folded(frame.view().head(), frame.data.data()) : frame.view().head();
  core::Part part;
  while (part.count < core::kCounts && !read_part(stream, head, part)) ++part.count;
  if (part.is_long && random.chance(0.3)) {
    part.stamp = static_cast<std::uint16_t>(random.below(1U << core::stamp_bits(stream)));
  } else if (plan.consents() && random.chance(0.4)) {
    return frame;  // perhaps a true consent, at the wrong time
  } else if ((stream.check_size == 0 || plan.consents()) && !stream.fd()) {
    part.word = core::low_bits(random.next(), 8 * stream.part_size);
  }
  const can::Frame other = part.is_long ? long_frame(stream, part) : short_frame(stream, part);
  if (!stream.fd()) return can::AnyFrame(other);
  std::vector<std::uint8_t> bytes(frame.size() - core::kSealBytes);
  read_payload(stream, part, frame.view().payload(), bytes);
  if (!bytes.empty()) bytes[0] = static_cast<std::uint8_t>(random.next());
  frame.id = with_payload(stream, part, other, bytes, std::span(frame.data).first(frame.size())).id;
  return frame;
}

// The frames of a run, which a misreading can be aimed at.
class Aims {
 public:
  Aims(const sim::Job& job, Nanos from) : layout_(job.vehicle), frames_(Played(job).attempts) {
    std::erase_if(frames_, [&](const record::Attempt& one) { return one.bus != 0 || one.start <= from; });
  }

  // Any frame, and flips that give it other bytes or another claim, or make it the next of another stream.
  std::optional<Target> draw(vehicle::Random& random) const {
    if (frames_.empty()) return std::nullopt;
    return draw_at(frames_[random.below(1 + random.below(frames_.size()))].start, random);
  }

  // Likewise for the frame that starts then.
  std::optional<Target> draw_at(Nanos start, vehicle::Random& random) const {
    const std::span later(std::ranges::find(frames_, start, &record::Attempt::start), frames_.end());
    std::map<StreamId, can::AnyFrame> next;
    for (const record::Attempt& one : later) {
      if (one.purpose == can::Purpose::data) next.emplace(one.stream, one.view());
    }
    if (next.empty()) return std::nullopt;
    const record::Attempt& sent = later.front();
    const bool is_data = sent.purpose == can::Purpose::data;
    if (is_data && random.chance(0.5)) {
      std::erase_if(next, [&](const auto& one) {
        return !contains(sent.senders, layout_.plan().streams[one.first].sender);
      });
    }
    const auto [id, frame] =
        is_data && random.chance(0.3)
            ? *next.find(sent.stream)
            : *std::next(next.begin(), random.between(0, static_cast<int>(next.size()) - 1));
    for (int tries = 0; tries < 30; ++tries) {
      const can::AnyFrame read = varied(layout_.plan(), id, frame, random);
      if (auto flips = flips_between(sent.view(), read); flips && !flips->empty())
        return Target{sent, *flips, layout_.plan().streams[id].sender};
    }
    return std::nullopt;
  }

 private:
  deploy::CoreLayout layout_;
  std::vector<record::Attempt> frames_;
};

inline NodeSet draw_misreaders(const vehicle::Vehicle& vehicle, NodeSet senders, vehicle::Random& random) {
  const NodeSet computers = vehicle.computers();
  const NodeSet majority = random.pick_nodes(computers & ~senders, std::popcount(computers) / 2 + 1);
  return majority |
         (random.pick(std::array{NodeSet{0}, computers, random.next(), ~NodeSet{0}}) & vehicle.all_nodes());
}

inline std::vector<record::Attempt> frames_of_kind(const Played& run, std::string_view kind) {
  std::vector<record::Attempt> frames = run.attempts;
  std::erase_if(frames, [&](const record::Attempt& one) { return one.kind.data() != kind; });
  return frames;
}

}  // namespace kestrel::campaign
