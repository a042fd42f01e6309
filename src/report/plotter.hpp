// Gathers the curves of signals and plant values, for the report and for the live page.
#pragma once

#include <filesystem>

#include "record/bodies.hpp"
#include "record/observer.hpp"
#include "report/curve.hpp"
#include "report/first_deliveries.hpp"
#include "report/quantities.hpp"

namespace kestrel::report {

// A signal takes its value when the message is first delivered, so a refused message leaves no point.
class Plotter final : public record::Observer {
 public:
  // Reads the plant's values from the run's folder at once. The signals come with the history.
  Plotter(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle,
          std::vector<Quantity> quantities, const Grid& grid);

  void on_body(ByteSpan body) override;
  void on_delivery(const record::Delivery& delivery) override;
  void on_progress(Nanos /*at*/) override { bodies_.clear(); }

  [[nodiscard]] bool needs_history() const { return !of_signal_.empty(); }
  // In the form that plots.js takes.
  [[nodiscard]] Json curves() const;

 private:
  const vehicle::Vehicle& vehicle_;
  std::vector<Quantity> quantities_;
  Grid grid_;
  std::vector<Curve> curves_;
  std::unordered_map<const vehicle::Signal*, std::size_t> of_signal_;  // places in `curves_`
  std::vector<bool> plotted_;                                          // by stream
  FirstDeliveries news_;
  record::Bodies bodies_;
};

}  // namespace kestrel::report
