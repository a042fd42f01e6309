#include "report/answers.hpp"

#include <fmt/format.h>

#include "report/lookup.hpp"
#include "report/wording.hpp"
#include "vehicle/input_error.hpp"
#include "verify/checker.hpp"

namespace kestrel::report {
namespace {

using vehicle::InputError;

std::string contents_text(const vehicle::Stream& stream, ByteSpan payload) {
  if (std::string values = signals_text(stream.signals, payload); !values.empty()) return values;
  return payload.empty() ? "no bytes" : fmt::format("the bytes {:02x}", fmt::join(payload, ""));
}

class Answers {
 public:
  Answers(const record::Reader& reader, const verify::Verdict& verdict)
      : reader_(reader), verdict_(verdict) {}

  void add_stream(StreamId stream, std::optional<std::uint64_t> n) {
    const std::string& name = vehicle_.streams[stream].name;
    verify::TimedMessage slowest;
    for (StreamId id = 0; id <= stream; ++id) {
      const verify::TimedMessage& its = verdict_.streams[id].slowest;
      if (vehicle_.counts_as(id, stream) && its.latency >= slowest.latency) slowest = its;
    }
    if (!n && slowest.latency == Nanos{0})
      throw InputError(fmt::format("--why: no message of {} went between correct nodes", name));
    for (const Submit& submit : submits(stream, n, slowest)) {
      add_message(submit);
      if (!n) moments_.back().title = "Slowest of " + name;
    }
  }

  void add_chain(std::size_t index, std::optional<std::uint64_t> n) {
    const vehicle::Chain& chain = vehicle_.chains[index];
    const bool timed = index < verdict_.chains.size() && verdict_.chains[index].count != 0;
    if (!n && !timed) throw InputError(fmt::format("--why: no pass of the chain {} was timed", chain.name));
    for (const Submit& first :
         submits(chain.streams.front(), n, timed ? verdict_.chains[index].slowest : verify::TimedMessage{}))
      add_pass(chain, first);
  }

  void add_position(record::Position position) {
    const std::optional<Arrival> arrival = find_position(reader_, position);
    if (!arrival) throw InputError(fmt::format("--why: the record has no delivery of position {}", position));
    if (arrival->entry.is_view()) {
      Moment& moment =
          moments_.emplace_back(moment_before(fmt::format("View at position {}", position), arrival->at));
      moment.story = {fmt::format("Position {} is a {}. It was first delivered at {}.", position,
                                  view_text(vehicle_, arrival->entry.members()), instant_text(arrival->at))};
    } else if (const std::optional<Submit> submit = find_origin(reader_, position, *arrival)) {
      add_message(*submit);
    } else {
      throw InputError(
          fmt::format("--why: position {} has a message of {}, but the record has no submit of it", position,
                      vehicle_.streams[arrival->entry.stream].name));
    }
  }

  // Only the checker knows which nodes were correct, so it goes through the run again to time the messages.
  std::vector<Moment> finish() && {
    verify::Checker checker(reader_.info());
    Nanos first = kNever;
    Nanos last{};
    for (const Moment& moment : moments_) {
      last = std::max(last, moment.to);
      if (!moment.message) continue;
      checker.watch(moment.message->stream, moment.message->n);
      first = std::min(first, moment.at);
    }
    reader_.replay(checker, {.from = reader_.checkpoint_before(first), .to = last + kLongestWait});
    for (const verify::TimedMessage& timed : checker.finish({}).watched) {
      for (Moment& moment : moments_) {
        if (!moment.message || std::tie(moment.message->stream, moment.message->n, moment.at) !=
                                   std::tie(timed.stream, timed.n, timed.submitted))
          continue;
        Moment delivered = moment_of(moment.title, timed);
        delivered.story = moment.story;
        moment = delivered;
      }
    }
    for (const Pass& pass : passes_) tell_of(pass);
    return std::move(moments_);
  }

 private:
  static constexpr Nanos kLongestWait = std::chrono::seconds(10);

  struct Pass {
    const vehicle::Chain* chain;
    std::size_t place;              // of its moment. Those of its messages follow.
    std::size_t messages = 0;       // fewer than it has streams, if it broke off
    std::vector<Nanos> arrivals{};  // of each at the sender of the next
  };

  [[nodiscard]] std::vector<Submit> submits(StreamId stream, std::optional<std::uint64_t> n,
                                            const verify::TimedMessage& slowest) const {
    std::vector<Submit> found = find_numbered(reader_, n ? stream : slowest.stream, n.value_or(slowest.n));
    if (n && stream > 0 && vehicle_.counts_as(stream - 1, stream))  // each gateway numbers its own
      std::ranges::move(find_numbered(reader_, stream - 1, *n), std::back_inserter(found));
    std::erase_if(found, [&](const Submit& submit) { return !n && submit.event.at != slowest.submitted; });
    if (!found.empty()) return found;
    throw InputError(fmt::format(
        "--why: {} #{} {}", vehicle_.streams[stream].name, n.value_or(slowest.n),
        reader_.gaps().empty() ? "was never submitted" : "is not in what --keep has left of the record"));
  }

  // It stands as undelivered until the checker has timed it.
  void add_message(const Submit& submit) {
    const record::Event& event = submit.event;
    const vehicle::Stream& stream = vehicle_.streams[event.stream];
    std::string title = fmt::format("{} #{}", stream.name, event.n);
    if (event.life > 1) title += fmt::format(" of life {}", event.life);
    const Nanos waited = submit.outcome ? submit.outcome->at - event.at : vehicle_.deadline(stream);
    Moment& moment = moments_.emplace_back(moment_of(title, {event.at, waited, event.n, event.stream}));
    std::string& story = moment.story.emplace_back(
        fmt::format("{} submitted it at {}, with {}.", vehicle_.nodes[event.node].name,
                    instant_text(event.at), contents_text(stream, submit.payload)));
    moment.undelivered = "no outcome";
    if (!submit.outcome) return;
    moment.undelivered = record::name_of(submit.outcome->kind, record::kEventNames);
    if (submit.outcome->kind == record::EventKind::refuse)
      moment.undelivered += fmt::format(" ({})", record::name_of(submit.outcome->reason, kRefusalNames));
    if (submit.outcome->kind == record::EventKind::accept)
      story += fmt::format(" It was accepted at position {}.", submit.outcome->position);
  }

  void add_pass(const vehicle::Chain& chain, const Submit& first) {
    Pass& pass = passes_.emplace_back(Pass{&chain, moments_.size()});
    moments_.emplace_back();
    for (std::optional<Submit> submit = first; submit;) {
      add_message(*submit);
      if (++pass.messages == chain.streams.size()) return;
      const StreamId next = chain.streams[pass.messages];
      const std::optional<Arrival> arrival = find_arrival(reader_, *submit, vehicle_.streams[next].sender);
      if (!arrival) return;
      pass.arrivals.push_back(arrival->at);
      submit = find_next(reader_, next, arrival->at);
    }
  }

  void tell_of(const Pass& pass) {
    const vehicle::Chain& chain = *pass.chain;
    const std::span<const Moment> steps = std::span(moments_).subspan(pass.place + 1, pass.messages);
    const Nanos took =
        steps.back().at + steps.back().message.value_or(verify::TimedMessage{}).latency - steps.front().at;
    const bool whole = steps.size() == chain.streams.size() && steps.back().undelivered.empty();
    Moment& moment = moments_[pass.place] =
        moment_of("Pass of the chain " + chain.name, {steps.front().at, took});
    moment.message.reset();
    moment.story = {fmt::format("The chain {}, from {} at {}, {}. Its deadline is {} ms.", chain.name,
                                steps.front().title, instant_text(steps.front().at),
                                whole ? "took " + span_text(took) : "broke off",
                                chain.deadline.count() / 1e6)};
    for (std::size_t step = 0; step < std::min(steps.size(), chain.streams.size() - 1); ++step) {
      const std::string& node = vehicle_.nodes[vehicle_.streams[chain.streams[step + 1]].sender].name;
      if (step == pass.arrivals.size()) {
        moment.story.push_back(fmt::format("{} never reached {}.", steps[step].title, node));
        return;
      }
      const Nanos arrived = pass.arrivals[step];
      moment.story.push_back(fmt::format(
          "{} took {} to reach {}, which {}.", steps[step].title, span_text(arrived - steps[step].at), node,
          step + 1 == steps.size() ? "never answered"
                                   : fmt::format("submitted {} after another {}", steps[step + 1].title,
                                                 span_text(steps[step + 1].at - arrived))));
    }
  }

  const record::Reader& reader_;
  const verify::Verdict& verdict_;
  const vehicle::Vehicle& vehicle_ = reader_.info().vehicle;
  std::vector<Moment> moments_;
  std::vector<Pass> passes_;
};

}  // namespace

std::vector<Moment> answer(std::span<const Question> questions, const record::Reader& reader,
                           const verify::Verdict& verdict) {
  if (questions.empty()) return {};
  Answers answers(reader, verdict);
  for (const auto& [about, index, number] : questions) {
    if (about == Question::About::stream) answers.add_stream(static_cast<StreamId>(index), number);
    if (about == Question::About::chain) answers.add_chain(index, number);
    if (about == Question::About::position) answers.add_position(number.value_or(0));
  }
  return std::move(answers).finish();
}

}  // namespace kestrel::report
