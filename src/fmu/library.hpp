// The FMI Library, loaded by the process that runs an FMU. Linked in, every node's process would load it too.
#pragma once

#include <dlfcn.h>
#include <fmilib.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "fmu/model.hpp"

namespace kestrel::fmu {

void* library_symbol(const char* name);

// FMI(fmi2_import_terminate) is that function of the library.
#define FMI(function)                                                                              \
  [] {                                                                                             \
    static const auto kFound = reinterpret_cast<decltype(&(function))>(library_symbol(#function)); \
    return kFound;                                                                                 \
  }()

// Throws with `what`, and the first complaint of the library or the FMU since the last call.
void require(bool condition, std::string_view what);
// For what an FMU logs. It goes to standard error.
void hear(std::string_view message, bool is_complaint);
// Loads what the FMUs of that tool expect their host to have.
void provide_for(std::string_view tool);

// `get` and `set` take a pointer to one `Value`, and say whether they worked.
template <class Value>
void wire_up(Variable& variable, const std::string& name, auto get, auto set) {
  variable.get = [get, what = "it could not give " + name] {
    Value value{};
    require(get(&value), what);
    return static_cast<double>(value);
  };
  variable.set = [set, what = "it did not take a value for " + name](long double wide) {
    using Limits = std::numeric_limits<Value>;
    if (std::is_integral_v<Value> && !std::is_same_v<Value, bool>)
      wide =
          std::isnan(wide) ? 0 : std::clamp<long double>(std::round(wide), Limits::lowest(), Limits::max());
    const auto value = static_cast<Value>(wide);
    require(set(&value), what);
  };
}

std::unique_ptr<Model> load_fmi2(fmi_import_context_t* context, const std::filesystem::path& folder);
std::unique_ptr<Model> load_fmi3(fmi_import_context_t* context, const std::filesystem::path& folder);

}  // namespace kestrel::fmu
