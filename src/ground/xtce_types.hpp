// XTCE's names, and its types for signals and for bytes.
#pragma once

#include <pugixml.hpp>
#include <set>

#include "vehicle/signal.hpp"

namespace kestrel::ground {

using Attributes = std::initializer_list<std::pair<const char*, std::string>>;
// In XTCE's namespace.
pugi::xml_node add_element(pugi::xml_node parent, std::string_view name, Attributes attributes = {});

// Of one kind of thing. They all differ.
class XtceNames {
 public:
  // As near to that as XTCE allows.
  std::string take(std::string_view wanted);
  // A remark on each that has got a number, since another had its name.
  [[nodiscard]] const std::vector<std::string>& remarks() const { return remarks_; }

 private:
  std::set<std::string> taken_;
  std::vector<std::string> remarks_;
};

enum class Use : std::uint8_t { parameter, argument };

// Its labels name states. Any other signal is a number, since no type of XTCE is both.
bool is_enumeration(const vehicle::Signal& signal, Use use);

// Each adds a type to a ParameterTypeSet or an ArgumentTypeSet.
void add_number_type(pugi::xml_node set, Use use, const std::string& name, const vehicle::Signal& signal);
void add_enumerated_type(pugi::xml_node set, Use use, const std::string& name, const vehicle::Signal& signal);
void add_binary_type(pugi::xml_node set, Use use, const std::string& name, int bytes);

}  // namespace kestrel::ground
