// A vehicle as a C program sees it, with its streams numbered as in the program's generated header.
#pragma once

#include "kestrel.h"
#include "vehicle/vehicle.hpp"

namespace kestrel::api {

class CVehicle {
 public:
  // `planned` is as in kestrel_options. Throws std::runtime_error if the vehicle does not fit it.
  CVehicle(vehicle::Vehicle vehicle, const char* const* planned);
  CVehicle(const CVehicle&) = delete;
  CVehicle& operator=(const CVehicle&) = delete;

  [[nodiscard]] const kestrel_vehicle& table() const { return table_; }
  [[nodiscard]] int number_of(StreamId stream) const { return numbers_.at(stream); }
  // Each throws std::invalid_argument if there is no such thing.
  [[nodiscard]] StreamId id_of(int stream) const;
  [[nodiscard]] int find_stream(std::string_view name) const;
  [[nodiscard]] int find_node(std::string_view name) const;

 private:
  void add(StreamId id);

  vehicle::Vehicle vehicle_;  // owns the names
  std::vector<kestrel_class> classes_;
  std::vector<kestrel_node> nodes_;
  std::vector<kestrel_stream> streams_;
  std::vector<StreamId> ids_;  // by the program's numbers
  std::vector<int> numbers_;   // and the reverse
  std::map<std::string_view, StreamId> named_;
  kestrel_vehicle table_{};
};

}  // namespace kestrel::api
