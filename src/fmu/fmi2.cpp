#include <array>
#include <cstdarg>
#include <cstdio>

#include "fmu/library.hpp"

namespace kestrel::fmu {
namespace {

bool works(fmi2_status_t status) { return status <= fmi2_status_warning; }

// NOLINTNEXTLINE(cert-dcl50-cpp): the standard gives it this signature
void log_fmi2(fmi2_component_environment_t /*environment*/, fmi2_string_t /*instance*/, fmi2_status_t status,
              fmi2_string_t /*category*/, fmi2_string_t format, ...) {
  std::array<char, 4000> text{};
  std::va_list values;
  va_start(values, format);
  std::vsnprintf(text.data(), text.size(), format, values);
  va_end(values);
  hear(text.data(), !works(status));
}

class Fmi2 final : public Model {
 public:
  explicit Fmi2(fmi2_import_t* fmu) : fmu_(fmu) {
    require(fmu_ != nullptr, "its description cannot be read");
    require((FMI(fmi2_import_get_fmu_kind)(fmu_) & fmi2_fmu_kind_cs) != 0, "it is not for co-simulation");
  }

  std::optional<Variable> find(const std::string& name) override {
    fmi2_import_variable_t* found = FMI(fmi2_import_get_variable_by_name)(fmu_, name.c_str());
    if (found == nullptr) return std::nullopt;
    Variable variable{use_of(found)};
    const auto bound = [fmu = fmu_, reference = FMI(fmi2_import_get_variable_vr)(found)](auto call) {
      return [=](auto* value) { return works(call(fmu, &reference, 1, value)); };
    };
    const fmi2_base_type_enu_t type = FMI(fmi2_import_get_variable_base_type)(found);
    if (type == fmi2_base_type_real) {
      wire_up<fmi2_real_t>(variable, name, bound(FMI(fmi2_import_get_real)),
                           bound(FMI(fmi2_import_set_real)));
    } else if (type == fmi2_base_type_int || type == fmi2_base_type_enum) {
      wire_up<fmi2_integer_t>(variable, name, bound(FMI(fmi2_import_get_integer)),
                              bound(FMI(fmi2_import_set_integer)));
    } else if (type == fmi2_base_type_bool) {
      wire_up<fmi2_boolean_t>(variable, name, bound(FMI(fmi2_import_get_boolean)),
                              bound(FMI(fmi2_import_set_boolean)));
      variable.set = [set = variable.set](double number) { set(number != 0 ? fmi2_true : fmi2_false); };
    }
    return variable;
  }

  [[nodiscard]] bool takes_any_step() const override {
    return FMI(fmi2_import_get_capability)(fmu_, fmi2_cs_canHandleVariableCommunicationStepSize) != 0;
  }

  void load_binary() override {
    provide_for(FMI(fmi2_import_get_generation_tool)(fmu_));
    const fmi2_callback_functions_t callbacks{log_fmi2, std::calloc, std::free, nullptr, nullptr};
    require(FMI(fmi2_import_create_dllfmu)(fmu_, fmi2_fmu_kind_cs, &callbacks) != jm_status_error,
            "its binary for this machine cannot be loaded");
  }

  void instantiate() override {
    require(FMI(fmi2_import_instantiate)(fmu_, "plant", fmi2_cosimulation, nullptr, fmi2_false) !=
                jm_status_error,
            "it cannot be instantiated");
  }

  void begin_initialization(double time) override {
    require(works(FMI(fmi2_import_setup_experiment)(fmu_, fmi2_false, 0, time, fmi2_false, 0)) &&
                works(FMI(fmi2_import_enter_initialization_mode)(fmu_)),
            "the FMU's initialization failed");
  }

  void end_initialization() override {
    require(works(FMI(fmi2_import_exit_initialization_mode)(fmu_)), "the FMU's initialization failed");
  }

  void step(double time, double span) override {
    require(works(FMI(fmi2_import_do_step)(fmu_, time, span, fmi2_true)), "the FMU's step failed");
  }

  void terminate() override {
    require(works(FMI(fmi2_import_terminate)(fmu_)), "the FMU's termination failed");
    FMI(fmi2_import_free_instance)(fmu_);
  }

 private:
  static Variable::Use use_of(fmi2_import_variable_t* variable) {
    const fmi2_causality_enu_t causality = FMI(fmi2_import_get_causality)(variable);
    const fmi2_variability_enu_t variability = FMI(fmi2_import_get_variability)(variable);
    if (causality == fmi2_causality_enu_input) return Variable::Use::input;
    if (causality == fmi2_causality_enu_parameter && variability == fmi2_variability_enu_tunable)
      return Variable::Use::tunable;
    const bool has_start = FMI(fmi2_import_get_variable_has_start)(variable) != 0;
    return has_start && variability != fmi2_variability_enu_constant ? Variable::Use::initial
                                                                     : Variable::Use::computed;
  }

  fmi2_import_t* fmu_;  // never freed, since many FMUs crash when their binary is unloaded
};

}  // namespace

std::unique_ptr<Model> load_fmi2(fmi_import_context_t* context, const std::filesystem::path& folder) {
  return std::make_unique<Fmi2>(FMI(fmi2_import_parse_xml)(context, folder.c_str(), nullptr));
}

}  // namespace kestrel::fmu
