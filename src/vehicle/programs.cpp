#include "vehicle/programs.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "vehicle/text_file.hpp"
#include "vehicle/toml_table.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

namespace fs = std::filesystem;

bool is_file(const fs::path& path) {
  std::error_code unreadable;
  return fs::is_regular_file(path, unreadable);
}

// The first of the candidates that holds the most programs.
fs::path folder_of_programs(const Vehicle& vehicle, std::initializer_list<fs::path> candidates) {
  return std::ranges::max(candidates, {}, [&](const fs::path& folder) {
    int found = 0;
    for_each_program(vehicle, [&](const auto& words) { found += is_file(folder / words[0]) ? 1 : 0; });
    return found;
  });
}

void follow_origin(PortableVehicle& portable, const TomlTable& origin) {
  origin.allow_only({"working_dir", "vehicle_dir", "vehicle_dir_as_given"});
  const fs::path own = portable.folder;
  const fs::path here = fs::current_path();
  const auto path = [&](std::string_view key) { return origin.text(key).value_or("."); };
  portable.folder = folder_of_programs(
      portable.vehicle, {own / path("vehicle_dir"), here / path("vehicle_dir_as_given"), here, own});
  // A program opens its arguments from the working directory, which need not be the campaign's.
  const fs::path working_dir = own / path("working_dir");
  if (std::error_code gone; fs::equivalent(working_dir, here, gone)) return;
  for_each_program(portable.vehicle, [&](std::vector<std::string>& words) {
    for (std::string& word : std::span(words).subspan(1)) {
      // A plain word, such as "imu", may only happen to be a file's name.
      if (word.find_first_of("./") != std::string::npos && is_file(working_dir / word))
        word = working_dir / word;
    }
  });
}

}  // namespace

Programs programs_in(const Vehicle& vehicle) {
  Programs programs;
  for_each_program(vehicle, [&](const auto& words) { programs.push_back(words); });
  return programs;
}

void set_programs(Vehicle& vehicle, const Programs& programs) {
  for_each_program(vehicle, [&, next = std::size_t{0}](auto& words) mutable { words = programs.at(next++); });
}

Vehicle PortableVehicle::located() const {
  Vehicle result = vehicle;
  for_each_program(result, [&](std::vector<std::string>& words) {
    if (!folder.empty() && (words[0].find('/') != std::string::npos || is_file(folder / words[0])))
      words[0] = folder / words[0];
  });
  return result;
}

PortableVehicle load_portable_vehicle(const fs::path& file) {
  const std::string text = read_text(file);
  PortableVehicle portable{parse_vehicle(text, file.string()), fs::absolute(file).parent_path()};
  if (!portable.vehicle.plant && portable.vehicle.programmed_nodes() == 0) return portable;
  const toml::table document = parse_toml(text, file.string());
  const TomlTable root(document, "a vehicle file");
  if (root.find("origin") != nullptr) follow_origin(portable, root.table("origin"));
  return portable;
}

Vehicle load_vehicle(const fs::path& file) { return load_portable_vehicle(file).located(); }

std::string origin_table(const fs::path& folder, const fs::path& copy_folder) {
  const fs::path here = fs::current_path();
  const auto way = [](const fs::path& to, const fs::path& from) {
    return toml_string(fs::relative(to, from).string());
  };
  std::string table = fmt::format("\n# Where the campaign found the programs.\n[origin]\nworking_dir = {}\n",
                                  way(here, copy_folder));
  if (!folder.empty()) {
    table += fmt::format("vehicle_dir = {}\nvehicle_dir_as_given = {}\n", way(folder, copy_folder),
                         way(folder, here));
  }
  return table;
}

}  // namespace kestrel::vehicle
