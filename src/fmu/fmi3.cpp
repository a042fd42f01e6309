#include "fmu/library.hpp"

namespace kestrel::fmu {
namespace {

bool works(fmi3_status_t status) { return status <= fmi3_status_warning; }

void log_fmi3(fmi3_instance_environment_t /*environment*/, fmi3_status_t status, fmi3_string_t /*category*/,
              fmi3_string_t message) {
  hear(message, !works(status));
}

class Fmi3 final : public Model {
 public:
  Fmi3(fmi3_import_t* fmu, const std::filesystem::path& folder)
      : fmu_(fmu), resources_(folder / "resources/") {
    require(fmu_ != nullptr, "its description cannot be read");
    require((FMI(fmi3_import_get_fmu_kind)(fmu_) & fmi3_fmu_kind_cs) != 0, "it is not for co-simulation");
  }

  std::optional<Variable> find(const std::string& name) override {
    fmi3_import_variable_t* found = FMI(fmi3_import_get_variable_by_name)(fmu_, name.c_str());
    if (found == nullptr) return std::nullopt;
    Variable variable{use_of(found)};
    if (FMI(fmi3_import_variable_is_array)(found) != 0) return variable;
    const auto bound = [fmu = fmu_, reference = FMI(fmi3_import_get_variable_vr)(found)](auto call) {
      return [=](auto* value) { return works(call(fmu, &reference, 1, value, 1)); };
    };
    const fmi3_base_type_enu_t own_type = FMI(fmi3_import_get_variable_base_type)(found);
    const auto offer = [&]<class Value>(fmi3_base_type_enu_t type, Getter<Value> get, auto set) {
      if (type == own_type) wire_up<Value>(variable, name, bound(get), bound(set));
    };
    offer(fmi3_base_type_float64, FMI(fmi3_import_get_float64), FMI(fmi3_import_set_float64));
    offer(fmi3_base_type_float32, FMI(fmi3_import_get_float32), FMI(fmi3_import_set_float32));
    offer(fmi3_base_type_int64, FMI(fmi3_import_get_int64), FMI(fmi3_import_set_int64));
    offer(fmi3_base_type_int32, FMI(fmi3_import_get_int32), FMI(fmi3_import_set_int32));
    offer(fmi3_base_type_int16, FMI(fmi3_import_get_int16), FMI(fmi3_import_set_int16));
    offer(fmi3_base_type_int8, FMI(fmi3_import_get_int8), FMI(fmi3_import_set_int8));
    offer(fmi3_base_type_uint64, FMI(fmi3_import_get_uint64), FMI(fmi3_import_set_uint64));
    offer(fmi3_base_type_uint32, FMI(fmi3_import_get_uint32), FMI(fmi3_import_set_uint32));
    offer(fmi3_base_type_uint16, FMI(fmi3_import_get_uint16), FMI(fmi3_import_set_uint16));
    offer(fmi3_base_type_uint8, FMI(fmi3_import_get_uint8), FMI(fmi3_import_set_uint8));
    offer(fmi3_base_type_bool, FMI(fmi3_import_get_boolean), FMI(fmi3_import_set_boolean));
    offer(fmi3_base_type_enum, FMI(fmi3_import_get_int64), FMI(fmi3_import_set_int64));
    return variable;
  }

  [[nodiscard]] bool takes_any_step() const override {
    return FMI(fmi3_import_get_capability)(fmu_, fmi3_cs_canHandleVariableCommunicationStepSize) != 0;
  }

  void load_binary() override {
    provide_for(FMI(fmi3_import_get_generation_tool)(fmu_));
    require(FMI(fmi3_import_create_dllfmu)(fmu_, fmi3_fmu_kind_cs, this, log_fmi3) != jm_status_error,
            "its binary for this machine cannot be loaded");
  }

  // With no event mode or early return, the FMU deals with its own events inside a step.
  void instantiate() override {
    require(FMI(fmi3_import_instantiate_co_simulation)(fmu_, "plant", resources_.c_str(), false,
                                                       /*loggingOn=*/true, false, false, nullptr, 0,
                                                       nullptr) != jm_status_error,
            "it cannot be instantiated");
  }

  void begin_initialization(double time) override {
    require(works(FMI(fmi3_import_enter_initialization_mode)(fmu_, false, 0, time, false, 0)),
            "the FMU's initialization failed");
  }

  void end_initialization() override {
    require(works(FMI(fmi3_import_exit_initialization_mode)(fmu_)), "the FMU's initialization failed");
  }

  void step(double time, double span) override {
    bool has_event = false;
    bool ends = false;
    bool early = false;
    double reached = 0;
    require(works(FMI(fmi3_import_do_step)(fmu_, time, span, true, &has_event, &ends, &early, &reached)),
            "the FMU's step failed");
    require(!ends, "the FMU asked to end the simulation");
  }

  void terminate() override {
    require(works(FMI(fmi3_import_terminate)(fmu_)), "the FMU's termination failed");
    FMI(fmi3_import_free_instance)(fmu_);
  }

 private:
  template <class Value>
  using Getter = fmi3_status_t (*)(fmi3_import_t*, const fmi3_value_reference_t*, std::size_t, Value*,
                                   std::size_t);

  static Variable::Use use_of(fmi3_import_variable_t* variable) {
    const fmi3_causality_enu_t causality = FMI(fmi3_import_get_variable_causality)(variable);
    const fmi3_variability_enu_t variability = FMI(fmi3_import_get_variable_variability)(variable);
    if (causality == fmi3_causality_enu_structural_parameter) return Variable::Use::structural;
    if (causality == fmi3_causality_enu_input) return Variable::Use::input;
    if (causality == fmi3_causality_enu_parameter && variability == fmi3_variability_enu_tunable)
      return Variable::Use::tunable;
    const bool has_start = FMI(fmi3_import_get_variable_has_start)(variable) != 0;
    return has_start && variability != fmi3_variability_enu_constant ? Variable::Use::initial
                                                                     : Variable::Use::computed;
  }

  fmi3_import_t* fmu_;  // never freed, since many FMUs crash when their binary is unloaded
  std::string resources_;
};

}  // namespace

std::unique_ptr<Model> load_fmi3(fmi_import_context_t* context, const std::filesystem::path& folder) {
  return std::make_unique<Fmi3>(FMI(fmi3_import_parse_xml)(context, folder.c_str(), nullptr), folder);
}

}  // namespace kestrel::fmu
