// What a computer's firmware needs for a cross-link. It is only linked, to show that this takes no heap.
#include "firmware/runner.hpp"
#include "plan.hpp"  // from `kestrel plan`
#include "protocol/core/crosslink/linked_computer.hpp"

namespace kestrel::port {

extern "C" bool fly_linked(firmware::LinkedBoard* board, const firmware::Boot* boot,
                           node::Application* application, const vehicle::Vehicle* vehicle, std::byte* memory,
                           std::size_t size) {
  return firmware::fly<protocol::core::LinkedComputer>(*board, *boot, *application, plan::kPlan, *vehicle,
                                                       {memory, size});
}

}  // namespace kestrel::port
