#include "sim/brake.hpp"

#include <fmt/format.h>

#include <charconv>

#include "vehicle/shell.hpp"

namespace kestrel::sim {

std::string StepRequest::text() const { return fmt::format("{}{}", from_now ? "+" : "", time.count()); }

bool Brake::holds(link::Acceptor& acceptor, Simulation& simulation) {
  const Nanos now = simulation.vehicle_time();
  while (auto client = acceptor.next(link::Role::step, link::Role::step)) take(std::move(*client), now);
  if (now >= stop_at_) return true;
  if (stop_at_ != kNever) simulation.add_visit_in(stop_at_ - now);
  return false;
}

void Brake::take(link::Client client, Nanos now) {
  const std::string_view text = client.hello.text;
  const bool from_now = text.starts_with('+');
  std::int64_t count = -1;
  std::from_chars(text.begin() + (from_now ? 1 : 0), text.end(), count);
  const Nanos target = std::min(std::min(Nanos{count}, kNever) + (from_now ? now : Nanos{0}), kNever);
  if (target < now) {
    return client.answer(
        {.error =
             fmt::format("the run is already at {:.6f} s; to go back, use `kestrel replay` with --stop-at",
                         Seconds(now).count())});
  }
  if (waiting_) waiting_->answer({.error = "another step or continue has taken this one's place"});
  waiting_ = std::move(client);
  stop_at_ = target;
  announced_ = false;
  if (target == kNever) tell(fmt::format("running on from {:.6f} s", Seconds(now).count()));
}

void Brake::announce(Nanos now, const std::filesystem::path& folder) {
  if (std::exchange(announced_, true)) return;
  const std::string text = fmt::format("stopped at {:.6f} s", Seconds(now).count());
  tell(waiting_ ? text
                : fmt::format("{}; go on with `{}` or `{}`", text,
                              vehicle::shell_command({"kestrel", "step", folder}),
                              vehicle::shell_command({"kestrel", "continue", folder})));
}

void Brake::on_end(Nanos now) {
  if (stop_at_ != kNever && !announced_)
    tell(fmt::format("the run ended first, at {:.6f} s", Seconds(now).count()));
}

void Brake::tell(const std::string& text) {
  if (!waiting_) return fmt::print(stderr, "kestrel: {}\n", text);
  waiting_->answer({.text = text});
  waiting_.reset();
}

}  // namespace kestrel::sim
