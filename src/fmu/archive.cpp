#include "fmu/archive.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <zip.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <map>
#include <vector>

#include "vehicle/input_error.hpp"

namespace kestrel::fmu {
namespace {

namespace fs = std::filesystem;

bool is_link(zip_t* archive, zip_uint64_t index) {
  zip_uint8_t system = 0;
  zip_uint32_t attributes = 0;
  ::zip_file_get_external_attributes(archive, index, 0, &system, &attributes);
  return system == ZIP_OPSYS_UNIX && S_ISLNK(attributes >> 16);
}

// Until now each is a file that names its target, so that no member could be written through one.
void make_links(const std::vector<fs::path>& links) {
  std::map<fs::path, std::string> targets;
  for (const fs::path& link : links) std::getline(std::ifstream(link), targets[link]);
  for (const auto& [link, target] : targets) {
    fs::remove(link);
    fs::create_symlink(target, link);
  }
}

fs::path unpack_member(zip_t* archive, zip_uint64_t index, const fs::path& folder) {
  const char* stored = ::zip_get_name(archive, index, ZIP_FL_ENC_RAW);
  if (stored == nullptr) throw vehicle::InputError(fmt::format("it is damaged: {}", ::zip_strerror(archive)));
  const auto refuse = [&](std::string_view why) {
    throw vehicle::InputError(fmt::format("its member {:?} {}", std::string_view(stored), why));
  };
  std::string name = stored;
  std::ranges::replace(name, '\\', '/');  // as some tools for Windows write it
  const fs::path place = fs::path(name).lexically_normal();
  if (place.empty() || place.is_absolute() || *place.begin() == "..") refuse("lies outside it");
  fs::path path = folder / place;
  fs::create_directories(path.parent_path());
  if (name.ends_with('/')) return path;

  const std::unique_ptr<zip_file_t, decltype(&::zip_fclose)> member(::zip_fopen_index(archive, index, 0),
                                                                    ::zip_fclose);
  if (!member) refuse(fmt::format("cannot be read: {}", ::zip_strerror(archive)));
  std::ofstream out(path, std::ios::binary);
  std::array<char, 1 << 16> bytes{};
  while (const zip_int64_t count = out ? ::zip_fread(member.get(), bytes.data(), bytes.size()) : 0) {
    if (count < 0) refuse(fmt::format("is damaged: {}", ::zip_file_strerror(member.get())));
    out.write(bytes.data(), count);
  }
  if (out) out.close();
  if (!out)
    refuse(fmt::format("cannot be unpacked in {}: {}", folder.parent_path().string(), std::strerror(errno)));
  // An FMU may start programs of its own, and many tools record no modes.
  fs::permissions(path, fs::perms::owner_exec, fs::perm_options::add);
  return path;
}

}  // namespace

void unpack(const fs::path& file, const fs::path& folder) {
  const std::unique_ptr<zip_t, decltype(&::zip_discard)> archive(
      ::zip_open(file.c_str(), ZIP_RDONLY, nullptr), ::zip_discard);
  if (!archive) throw vehicle::InputError("it is not an FMU of FMI 2 or 3: it is no whole zip archive");
  std::vector<fs::path> links;
  for (zip_int64_t index = 0; index < ::zip_get_num_entries(archive.get(), 0); ++index) {
    const fs::path path = unpack_member(archive.get(), index, folder);
    if (is_link(archive.get(), index)) links.push_back(path);
  }
  make_links(links);
}

}  // namespace kestrel::fmu
