#include "fmu/plant.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstring>
#include <utility>

#include "fmu/archive.hpp"
#include "fmu/description.hpp"
#include "os/child.hpp"
#include "os/output.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::fmu {

using vehicle::InputError;

namespace {

// Each would undo the other.
[[noreturn]] void refuse_twice(std::string_view what, std::string_view one, std::string_view other) {
  throw InputError(
      fmt::format("the {} {:?} and {:?} set the same variable; leave one out", what, one, other));
}

}  // namespace

Workspace::Workspace(const std::filesystem::path& under)
    : path_(std::filesystem::absolute(under) / "kestrel-fmu-XXXXXX") {
  os::checked(::mkdtemp(path_.data()) != nullptr ? 0 : -1, path_.c_str());
}

Workspace::~Workspace() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

Plant::Plant(const vehicle::Plant& declared, const std::filesystem::path& unpacked)
    : declared_(declared), inputs_(declared.inputs) {
  using enum Variable::Use;
  Description description = read_description(unpacked);
  model_ = load(unpacked, description.version);
  const vehicle::Fmu& fmu = declared.fmu.value();
  for (const std::string& name : fmu.variables) {
    variables_.push_back(variables_.size() < declared.inputs
                             ? find(name, tunable, "is no input or tunable parameter")
                             : find(name, computed, {}));
  }
  if (!declared.fixed_step && !model_->takes_any_step()) throw InputError("it needs fixed_step = true");
  model_->load_binary();
  model_->instantiate();
  std::map<Identity, const vehicle::Parameter*> given;
  for (const vehicle::Parameter& parameter : fmu.parameters) {
    find(parameter.name, initial, "is no parameter, and has no start value").set(parameter.value);
    const Identity& identity = description.identities.at(parameter.name);
    const vehicle::Parameter& first = *given.emplace(identity, &parameter).first->second;
    if (first.value != parameter.value) refuse_twice("parameters", first.name, parameter.name);
    description.starts[identity] = parameter.value;
  }
  std::map<Identity, std::size_t> mapped;
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    const Identity& identity = description.identities.at(fmu.variables[index]);
    if (const std::size_t first = mapped.emplace(identity, index).first->second; first != index)
      refuse_twice("inputs", declared.values[first], declared.values[index]);
    own_values_.push_back(variables_[index].use == tunable ? description.starts[identity] : 0);
    inputs_[index] = static_cast<double>(own_values_.back());
  }
}

Variable Plant::find(const std::string& name, Variable::Use least_settable, std::string_view otherwise) {
  const std::optional<Variable> variable = model_->find(name);
  if (!variable) throw InputError(fmt::format("it has no variable {:?}", name));
  if (!variable->get) throw InputError(fmt::format("its variable {:?} is not one number or Boolean", name));
  if (variable->use > least_settable && variable->use == Variable::Use::structural)
    otherwise = "is a structural parameter, which Kestrel cannot set";
  if (variable->use > least_settable) throw InputError(fmt::format("its variable {:?} {}", name, otherwise));
  return *variable;
}

void Plant::on_start(node::PlantHost& host) {
  host_ = &host;
  // A model may read its parameters as initialization begins, and need not take an input until then.
  for (std::size_t input = 0; input < inputs_.size(); ++input) {
    if (variables_[input].use == Variable::Use::tunable) pass_on(input);
  }
  model_->begin_initialization(Seconds(host.now() - host.age()).count());
  for (std::size_t input = 0; input < inputs_.size(); ++input) {
    if (variables_[input].use == Variable::Use::input)
      variables_[input].set(inputs_[input] = host.read(declared_.values[input]));
  }
  model_->end_initialization();
  write_outputs();
}

void Plant::pass_on(std::size_t input) {
  const double number = host_->read(declared_.values[input]);
  if (std::exchange(inputs_[input], number) == number) return;
  const long double own = own_values_[input];
  variables_[input].set(number == static_cast<double>(own) ? own : number);
}

void Plant::on_step(Nanos span) {
  for (std::size_t input = 0; input < inputs_.size(); ++input) pass_on(input);
  model_->step(Seconds(host_->now() - host_->age() - span).count(), Seconds(span).count());
  write_outputs();
}

void Plant::write_outputs() {
  for (std::size_t output = inputs_.size(); output < variables_.size(); ++output)
    host_->write(declared_.values[output], variables_[output].get());
}

void Plant::finish() {
  if (host_ != nullptr) model_->terminate();
}

void require_usable(const vehicle::Plant& declared) {
  constexpr int kPatienceMs = 120'000;  // it may have an interpreter and libraries to load
  const auto refuse = [&](std::string_view cause) {
    throw InputError(fmt::format("plant: {}: {}", declared.program[0], cause));
  };
  if (::access(declared.program[0].c_str(), R_OK) != 0) refuse(std::strerror(errno));
  const Workspace workspace;
  const os::Fd answer(os::checked(::memfd_create("fmu", MFD_CLOEXEC), "memfd_create"));
  os::Child child("fmu", [&] {
    // What it prints belongs in the log of the run.
    const os::Fd nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
    for (const int output : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(nowhere.get(), output);
    os::unwrap_output();
    try {
      unpack(declared.program[0], workspace.path());
      const Plant tried(declared, workspace.path());
      std::_Exit(0);
    } catch (const std::exception& error) {
      ::dprintf(answer.get(), "%s", error.what());
    }
    return 1;
  });
  pollfd ended{child.descriptor(), POLLIN, 0};
  if (::poll(&ended, 1, kPatienceMs) == 0) refuse("it hangs as it is loaded");
  const int status = child.wait();
  std::array<char, 4000> cause{};
  if (::pread(answer.get(), cause.data(), cause.size() - 1, 0) > 0) refuse(cause.data());
  if (WIFSIGNALED(status))
    refuse(fmt::format("it crashes as it is loaded: {}", ::strsignal(WTERMSIG(status))));
  if (status != 0) refuse(fmt::format("it exits with status {} as it is loaded", WEXITSTATUS(status)));
}

}  // namespace kestrel::fmu
