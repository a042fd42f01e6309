#include <fmt/format.h>

#include <pwd.h>
#include <unistd.h>

#include <utility>

#include "fmu/library.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::fmu {
namespace {

// A process runs one FMU.
std::string& complaint() {
  static std::string first;
  return first;
}

// Where the build was told that it is, where scripts/setup puts it for this user, and where the loader looks.
void* open_library() {
  constexpr const char* kName = "libfmilib_shared.so";
  std::vector<std::filesystem::path> prefixes{KESTREL_FMI_PREFIX};
  const passwd* user = ::getpwuid(::geteuid());
  for (const char* home : {std::getenv("HOME"), user == nullptr ? nullptr : user->pw_dir}) {
    if (home != nullptr) prefixes.push_back(std::filesystem::path(home) / KESTREL_FMI_IN_HOME);
  }
  for (const std::filesystem::path& prefix : prefixes) {
    const std::filesystem::path file = prefix / "lib" / kName;
    if (std::error_code closed; prefix.is_absolute() && exists(file, closed))
      return ::dlopen(file.c_str(), RTLD_NOW);
  }
  return ::dlopen(kName, RTLD_NOW);
}

}  // namespace

void* library_symbol(const char* name) {
  static void* const kLibrary = open_library();
  if (void* symbol = kLibrary == nullptr ? nullptr : ::dlsym(kLibrary, name)) return symbol;
  throw vehicle::InputError(
      fmt::format("the FMI Library is missing, which scripts/setup installs in ~/{}: {}", KESTREL_FMI_IN_HOME,
                  ::dlerror()));
}

void require(bool condition, std::string_view what) {
  const std::string cause = std::exchange(complaint(), {});
  if (!condition) throw vehicle::InputError(fmt::format("{}{}{}", what, cause.empty() ? "" : ": ", cause));
}

void hear(std::string_view message, bool is_complaint) {
  fmt::print(stderr, "{}\n", message);
  if (is_complaint && complaint().empty()) complaint() = message;
}

void provide_for(std::string_view tool) {
  if (!tool.starts_with("PythonFMU")) return;
  require(::dlopen(KESTREL_PYTHON_LIBRARY, RTLD_NOW | RTLD_GLOBAL) != nullptr,
          "it needs " KESTREL_PYTHON_LIBRARY);
}

std::unique_ptr<Model> load(const std::filesystem::path& folder, int version) {
  jm_callbacks* callbacks = FMI(jm_get_default_callbacks)();
  callbacks->log_level = jm_log_level_error;
  callbacks->logger = [](jm_callbacks*, jm_string /*module*/, jm_log_level_enu_t, jm_string message) {
    if (complaint().empty()) complaint() = message;
  };
  static fmi_import_context_t* const kContext = FMI(fmi_import_allocate_context)(callbacks);
  require(version != 0, "it is not an FMU of FMI 2 or 3");
  return version == 2 ? load_fmi2(kContext, folder) : load_fmi3(kContext, folder);
}

}  // namespace kestrel::fmu
