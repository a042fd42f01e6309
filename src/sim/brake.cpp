#include "sim/brake.hpp"

#include <fmt/format.h>

#include "link/step_request.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/shell.hpp"

namespace kestrel::sim {

bool Brake::holds(link::Acceptor& acceptor, Simulation& simulation) {
  const Nanos now = simulation.vehicle_time();
  while (auto client = acceptor.next(link::Role::step, link::Role::step))
    take(std::move(*client), simulation);
  if (lookout_) look_out(now);
  if (now >= stop_at_) return true;
  const Nanos next = std::min(stop_at_, lookout_ ? lookout_->next_look() : kNever);
  if (next != kNever) simulation.add_visit_in(next - now);
  return false;
}

void Brake::look_out(Nanos now) {
  sighted_ = lookout_->look(now >= stop_at_);
  if (!sighted_.empty()) stop_at_ = now;
  if (now >= stop_at_) std::exchange(lookout_, nullptr)->dismiss();
}

void Brake::take(link::Client client, Simulation& simulation) {
  const Nanos now = simulation.vehicle_time();
  const auto [time, from_now, until, node] = link::StepRequest::from(client.hello.text);
  const Nanos target = std::min(time + (from_now ? now : Nanos{0}), kNever);
  if (target < now) {
    return client.answer(
        {.error =
             fmt::format("the run is already at {:.6f} s; to go back, use `kestrel replay` with --stop-at",
                         Seconds(now).count())});
  }
  try {
    auto next = until.empty() ? nullptr : std::make_unique<Lookout>(simulation, until, node);
    if (const auto last = std::exchange(lookout_, std::move(next))) last->dismiss();
  } catch (const vehicle::InputError& error) {
    return client.answer({.error = error.what()});
  }
  if (waiting_) waiting_->answer({.error = "another step or continue has taken this one's place"});
  waiting_ = std::move(client);
  stop_at_ = target;
  announced_ = false;
  if (target == kNever && !lookout_) tell(fmt::format("running on from {:.6f} s", Seconds(now).count()));
}

void Brake::announce(Nanos now, const std::filesystem::path& folder) {
  if (std::exchange(announced_, true)) return;
  const std::string text =
      fmt::format("{}stopped at {:.6f} s", std::exchange(sighted_, {}), Seconds(now).count());
  tell(waiting_ ? text
                : fmt::format("{}; go on with `{}` or `{}`", text,
                              vehicle::shell_command({"kestrel", "step", folder}),
                              vehicle::shell_command({"kestrel", "continue", folder})));
}

void Brake::on_end(Nanos now) {
  if (lookout_) sighted_ = lookout_->look(true);
  if ((stop_at_ != kNever || lookout_) && !announced_)
    tell(fmt::format("{}the run ended first, at {:.6f} s", sighted_, Seconds(now).count()));
}

void Brake::tell(const std::string& text) {
  if (!waiting_) return fmt::print(stderr, "kestrel: {}\n", text);
  waiting_->answer({.text = text});
  waiting_.reset();
}

}  // namespace kestrel::sim
