// Writes DIR/record.kr. It stays readable, less its last moments, after a kill or a power loss.
#pragma once

#include <filesystem>
#include <memory>

#include "record/observer.hpp"

namespace kestrel::record {

class Writer final : public Observer {
 public:
  // Starts a new record in an existing folder.
  Writer(const std::filesystem::path& directory, const RunInfo& info);
  // Appends to the folder's record, dropping a torn tail. See Reader::resume_point.
  // From there on it is of this vehicle, if one is given, which comes from vehicle::carry_over.
  explicit Writer(const std::filesystem::path& directory,
                  const std::optional<vehicle::Vehicle>& vehicle = {});
  ~Writer() override;

  void on_life(Nanos at, NodeId node, std::uint32_t life) override;
  void on_body(ByteSpan body) override;
  void on_event(const Event& event) override;
  void on_delivery(const Delivery& delivery) override;
  void on_fault(const Fault& fault) override;
  void on_attempts(std::span<const Attempt> attempts) override;
  void on_progress(Nanos at) override;
  void on_end(const RunEnd& end) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace kestrel::record
