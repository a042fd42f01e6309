// Writes a run's record. It stays readable, less its last moments, after a kill or a power loss.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "record/observer.hpp"
#include "record/outline.hpp"

namespace kestrel::record {

// How a record is cut into volumes, and which of them may go.
struct Keeping {
  Nanos span = kNever;                              // older ones may
  std::function<void(Checkpoint&)> fill;            // adds what the record does not know itself
  std::function<bool(Nanos from, Nanos to)> needs;  // whether that stretch must stay all the same
};

// The bus time that each volume covers.
Nanos volume_length(Nanos kept_span);

class Writer final : public Observer {
 public:
  enum class Mode : std::uint8_t {
    create,  // a new record, in an existing folder
    // After the folder's record, less a torn tail. See Reader::resume_point. The vehicle comes from
    // vehicle::carry_over.
    append,
  };

  Writer(const std::filesystem::path& directory, const RunInfo& info, Mode mode = Mode::create);
  ~Writer() override;

  // Without this, all goes into one volume.
  void keep(Keeping keeping);
  [[nodiscard]] const std::vector<Gap>& gaps() const;
  // Of the same vehicle.
  void amend(const RunInfo& info);
  // Before they begin, so that a kill cannot make a later part use their numbers again.
  void reserve(const Lives& lives);
  // Every breach that the run has reported so far, as verify::Checker saves them. This replaces the last such
  // note, and may follow the end.
  void note_findings(ByteSpan findings);
  // Lets readers have all that has been passed on so far.
  void flush();
  // Call when the stretch begins, with kNever, and again when it ends.
  void note_scarce(Nanos from, Nanos until);

  void on_life(Nanos at, NodeId node, std::uint32_t life) override;
  void on_body(ByteSpan body) override;
  void on_event(const Event& event) override;
  void on_delivery(const Delivery& delivery) override;
  void on_fault(const Fault& fault) override;
  void on_holding(const Holding& holding) override;
  void on_segment(const SegmentLine& line) override;
  void on_attempts(std::span<const Attempt> attempts) override;
  void on_boot(std::span<const Attempt> attempts) override;
  void on_progress(Nanos at) override;
  void on_end(const RunEnd& end) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace kestrel::record
