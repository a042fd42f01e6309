#include "provenance/provenance.hpp"

#include <fmt/format.h>
#include <nettle/sha2.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "vehicle/programs.hpp"

namespace kestrel::provenance {
namespace {

namespace fs = std::filesystem;

bool is_file(const fs::path& path) {
  std::error_code unreadable;
  return is_regular_file(path, unreadable);
}

std::string sha256_of(const fs::path& file) {
  sha256_ctx hash{};
  sha256_init(&hash);
  std::ifstream bytes(file, std::ios::binary);
  for (std::array<char, 1 << 16> block{}; bytes.read(block.data(), block.size()).gcount() > 0;)
    sha256_update(&hash, bytes.gcount(), reinterpret_cast<const std::uint8_t*>(block.data()));
  std::array<std::uint8_t, SHA256_DIGEST_SIZE> digest{};
  sha256_digest(&hash, digest.size(), digest.data());
  return bytes.eof() ? fmt::format("{:02x}", fmt::join(digest, "")) : "";
}

bool is_python(const fs::path& file) {
  if (!is_file(file)) return false;
  std::array<char, 256> first{};
  std::ifstream(file).getline(first.data(), first.size());
  const std::string_view line = first.data();
  return file.extension() == ".py" || (line.starts_with("#!") && line.find("python") != std::string::npos);
}

// With the modules and packages in that folder which its imports name, since those are part of the program.
void add_script(std::set<std::string>& files, const fs::path& script, const fs::path& folder) {
  if (!files.insert(script).second || !is_python(script)) return;
  std::ifstream text(script);
  for (std::string line; std::getline(text, line);) {
    if (line.find("import") == std::string::npos) continue;
    std::ranges::replace_if(
        line, [](unsigned char letter) { return letter != '_' && std::ispunct(letter) != 0; }, ' ');
    std::istringstream words(line);
    fs::path within = folder;  // or in a package that has no __init__.py
    for (std::string name; words >> name;) {
      for (const fs::path& place : {folder, within}) add_script(files, place / (name + ".py"), folder);
      if (std::error_code unreadable; is_directory(within / name, unreadable)) within /= name;
      if (!is_file(folder / name / "__init__.py")) continue;
      for (const fs::path& file :
           fs::recursive_directory_iterator(folder / name, fs::directory_options::skip_permission_denied)) {
        if (file.extension() == ".py") add_script(files, file, folder);
      }
    }
  }
}

}  // namespace

std::string version() { return KESTREL_VERSION; }

std::string on_path(const std::string& name) {
  const char* path = std::getenv("PATH");
  if (name.find('/') != std::string::npos || path == nullptr) return name;
  std::istringstream folders(path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path file = fs::path(folder) / name;
    if (is_file(file) && access(file.c_str(), X_OK) == 0) return file;
  }
  return name;
}

bool can_run(const std::string& program) {
  const std::string file = on_path(program);
  // Without a PATH, execvp has folders of its own.
  if (file.find('/') == std::string::npos && std::getenv("PATH") == nullptr) return true;
  return is_file(file) && access(file.c_str(), X_OK) == 0;
}

bool is_code(const fs::path& file) {
  return access(file.c_str(), X_OK) == 0 || file.extension() == ".py" || file.extension() == ".fmu";
}

record::Input input(std::string role, const fs::path& file) {
  return {std::move(role), file, is_file(file) ? sha256_of(file) : ""};
}

std::vector<record::Input> programs_of(const vehicle::Vehicle& vehicle) {
  std::set<std::string> files;
  for_each_program(vehicle, [&](std::vector<std::string> program) {
    program.front() = on_path(program.front());
    for (const fs::path file : program)
      add_script(files, file, (is_file(file) && is_symlink(file) ? canonical(file) : file).parent_path());
  });
  std::vector<record::Input> programs;
  for (const std::string& file : files) {
    if (is_file(file)) programs.push_back(input("program", file));
  }
  return programs;
}

record::Provenance of_run(const fs::path& vehicle_file, const vehicle::Vehicle& vehicle,
                          const fs::path& scenario_file) {
  record::Provenance made{version(), {input("vehicle", vehicle_file)}};
  if (!scenario_file.empty()) made.inputs.push_back(input("scenario", scenario_file));
  std::ranges::move(programs_of(vehicle), std::back_inserter(made.inputs));
  return made;
}

}  // namespace kestrel::provenance
