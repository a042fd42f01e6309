// Joins what two interfaces show, as a node's gates do. Either may lose frames, and their timestamps may be
// coarse or from two clocks. So frames are paired by their order, and times decide only where that cannot.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "trace/capture.hpp"

namespace kestrel::trace {

class Merger {
 public:
  // It gets each frame once, timed by the first interface's clock.
  explicit Merger(const std::function<void(const Captured&)>& visit) : visit_(visit) {}

  void on_frame(BusId bus, const Captured& seen);
  void finish();

 private:
  // A frame on the other interface that may be the copy of one interface's oldest.
  struct Twin {
    bool timely = false;
    std::size_t run = 0;  // of equal frames that starts with the two
    Nanos nearness{};     // 0 at best
    auto operator<=>(const Twin&) const = default;
  };

  void pass_one();
  void measure_skew(std::size_t index);
  [[nodiscard]] Nanos drift(std::size_t first) const;
  void pass_pair();
  void pass_single(BusId bus);
  void pass(const Captured& seen);
  [[nodiscard]] std::optional<std::size_t> landmark(BusId bus, std::size_t most) const;
  [[nodiscard]] bool are_copies(std::size_t first, std::size_t second, std::size_t mark) const;
  [[nodiscard]] std::size_t run_of(std::size_t first, std::size_t second, std::size_t most) const;
  [[nodiscard]] bool lines_contradict_times() const;
  [[nodiscard]] Nanos time_of(BusId bus, const Captured& seen) const;
  [[nodiscard]] Nanos apart(std::size_t first, std::size_t second) const;
  [[nodiscard]] BusId earlier() const;
  [[nodiscard]] Twin rate(std::size_t first, std::size_t second) const;
  [[nodiscard]] std::optional<Twin> later_twin(BusId bus) const;

  const std::function<void(const Captured&)>& visit_;
  std::array<std::deque<Captured>, kBusCount> waiting_;
  std::deque<Captured> passed_;
  std::optional<Nanos> skew_;  // by which the second interface was later, with the last sure pair
  Nanos jitter_{};             // by which that has lately varied
  Nanos largest_change_{};     // ever
  Nanos measured_at_{};
  Nanos last_stamp_{};
  BusId last_single_ = 0;
  bool anchored_ = false;  // the skew has been measured at a frame that does not recur, and is no guess
  bool sorted_ = true;     // by timestamp, so that the order of the lines tells nothing
};

}  // namespace kestrel::trace
