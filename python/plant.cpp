#include "plant.hpp"

#include <kestrel.hpp>

#include "callback.hpp"
#include "heap.hpp"

namespace py = pybind11;

namespace kestrel::python {
namespace {

// Python may keep this past the end of the run, when the host is gone.
struct World {
  node::PlantHost* attached = nullptr;

  [[nodiscard]] node::PlantHost& host() const {
    if (attached == nullptr) throw std::runtime_error("the run has ended");
    return *attached;
  }
};

class PlantForwarder final : public node::Plant {
 public:
  explicit PlantForwarder(py::object target) : target_(std::move(target)) {}
  ~PlantForwarder() override { world_->attached = nullptr; }

  void on_start(node::PlantHost& host) override {
    world_->attached = &host;
    target_.attr("host") = world_;
    require_that_it_ran("on_start", target_.attr("on_start")());
  }
  void on_step(Nanos span) override { require_that_it_ran("on_step", target_.attr("on_step")(span.count())); }

 private:
  py::object target_;
  std::shared_ptr<World> world_ = std::make_shared<World>();
};

}  // namespace

void define_plant(py::module_& module) {
  py::class_<World, std::shared_ptr<World>>(module, "PlantHost")
      .def_property_readonly("seed", [](const World& world) { return world.host().seed(); })
      .def_property_readonly("now_ns", [](const World& world) { return world.host().now().count(); })
      .def(
          "read", [](const World& world, std::string_view input) { return world.host().read(input); },
          py::arg("input"))
      .def(
          "write",
          [](const World& world, std::string_view output, double value) {
            world.host().write(output, value);
          },
          py::arg("output"), py::arg("value"))
      .def(
          "check",
          [](const World& world, const py::object& condition, std::string_view what) {
            world.host().check(py::bool_(condition), what);
          },
          py::arg("condition"), py::arg("what"));
  module.def("run_plant", [](py::object plant) {
    PlantForwarder forwarder(std::move(plant));
    settle_addresses();
    return run(forwarder);
  });
}

}  // namespace kestrel::python
