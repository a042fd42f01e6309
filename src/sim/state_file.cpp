#include "sim/state_file.hpp"

#include <iomanip>

namespace kestrel::sim {
namespace {

void write_state(std::ostream& out, const GivenState& state) {
  out << state.at.count() << ' ' << +state.node << ' ' << state.life << ' ' << state.position << ' '
      << state.digest << ' ' << std::quoted(state.name) << '\n';
}

}  // namespace

std::vector<GivenState> StateFile::read() const {
  std::vector<GivenState> states;
  std::ifstream in(file_);
  GivenState state;
  Nanos::rep at = 0;
  unsigned node = 0;
  while (in >> at >> node >> state.life >> state.position >> state.digest >> std::quoted(state.name) &&
         node < kMaxNodes) {
    state.at = Nanos{at};
    state.node = static_cast<NodeId>(node);
    states.push_back(state);
  }
  return states;
}

void StateFile::replace(std::span<const GivenState> states) {
  lines_ = states.size();
  if (!exists(file_)) return;
  const std::filesystem::path draft = file_.string() + ".new";
  std::ofstream out(draft);
  for (const GivenState& state : states) write_state(out, state);
  if (!out.flush()) return;  // the old file has them all
  std::filesystem::rename(draft, file_);
  end_ = std::move(out);
}

void StateFile::append(const GivenState& state) {
  if (!end_.is_open()) {
    std::filesystem::create_directories(file_.parent_path());
    end_.open(file_, std::ios::app);
  }
  write_state(end_, state);
  end_.flush();
  ++lines_;
}

}  // namespace kestrel::sim
