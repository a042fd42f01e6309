// A co-simulation FMU, whichever version of FMI it has. Every call throws vehicle::InputError if it fails.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

namespace kestrel::fmu {

struct Variable {
  enum class Use : std::uint8_t {
    input,
    tunable,     // a parameter that may change during a run
    initial,     // a parameter or start value that can be set only before it
    structural,  // a parameter of FMI 3 that needs its Configuration Mode
    computed,    // it can only be read
  };
  Use use = Use::computed;
  // Both are empty unless it is one number or Boolean. A whole number is rounded, and held to its range.
  std::function<double()> get{};
  std::function<void(long double)> set{};
};

class Model {
 public:
  virtual ~Model() = default;

  virtual std::optional<Variable> find(const std::string& name) = 0;
  [[nodiscard]] virtual bool takes_any_step() const = 0;

  // In this order. Times are in seconds. Parameters can be set once there is an instance, and inputs once its
  // initialization has begun.
  virtual void load_binary() = 0;
  virtual void instantiate() = 0;
  virtual void begin_initialization(double time) = 0;
  virtual void end_initialization() = 0;
  virtual void step(double time, double span) = 0;
  virtual void terminate() = 0;
};

// Of one that has been unpacked in that folder.
std::unique_ptr<Model> load(const std::filesystem::path& folder, int version);

}  // namespace kestrel::fmu
