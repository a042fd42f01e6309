// What a record of many short resumes costs to read, counted in allocations.
#include <gtest/gtest.h>

#include <atomic>
#include <cstdlib>

#include "record/reader.hpp"
#include "record/writer.hpp"
#include "vehicle/vehicle_file.hpp"

static std::atomic<std::size_t> allocations;

// Stand in for the C++ library's.
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  ++allocations;
  return std::malloc(size);
}
void* operator new(std::size_t size) {
  if (void* block = operator new(size, std::nothrow)) return block;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*size*/) noexcept { std::free(block); }

namespace kestrel::record {
namespace {

constexpr int kParts = 20;

std::size_t allocations_to_read(std::uint32_t identifiers) {
  std::string folder = (std::filesystem::temp_directory_path() / "kestrel-parts-XXXXXX").string();
  EXPECT_NE(mkdtemp(folder.data()), nullptr);
  RunInfo info{vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/six-nodes.toml"), "", "kestrel", 9, ""};
  for (std::uint32_t id = 0; id < identifiers; ++id) info.identifiers.push_back({id, "data", 0, 0, true});
  for (int part = 1; part <= kParts; ++part) {
    info.lineage.push_back(std::to_string(part));
    const Nanos end = part * std::chrono::milliseconds(50);
    Writer(folder, info, part == 1 ? Writer::Mode::create : Writer::Mode::append).on_end({end, end});
  }

  const std::size_t before = allocations;
  const Reader reader(folder);
  EXPECT_EQ(reader.resume_point().at, kParts * std::chrono::milliseconds(50));
  const std::vector<RunInfo> infos = reader.outline().infos();
  const std::size_t made = allocations - before;

  EXPECT_EQ(infos.size(), kParts);
  for (const RunInfo& each : infos)
    EXPECT_TRUE(each.identifiers == info.identifiers && each.vehicle == info.vehicle);
  std::filesystem::remove_all(folder);
  return made;
}

TEST(ManyParts, DoNotEachParseTheIdentifiersThatTheyRepeat) {
  constexpr std::uint32_t kIdentifiers = 2000;
  const std::size_t few = allocations_to_read(1);
  EXPECT_LT(allocations_to_read(kIdentifiers), few + kIdentifiers * kParts / 10);
}

}  // namespace
}  // namespace kestrel::record
