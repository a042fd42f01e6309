#include "shard/ledger.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "vehicle/input_error.hpp"

namespace kestrel::shard {
namespace {

using testing::ElementsAre;
using vehicle::InputError;

struct LedgerTest : testing::Test {
  void TearDown() override { std::filesystem::remove_all(folder); }
  [[nodiscard]] Merged merged() const { return merge({&folder, 1}); }

  std::filesystem::path folder = testing::TempDir() + "kestrel-ledger-" + std::to_string(getpid());
  Job job{"campaign", 7, {{"seed", 1}}};
};

TEST_F(LedgerTest, ResumesAfterATornLine) {
  Ledger(folder, job, {1, 3}).record(3, "three");
  std::ofstream(folder / "shard-1-of-3.jsonl", std::ios::app) << R"({"item":6,"result":1})";
  Ledger resumed(folder, job, {1, 3});
  EXPECT_THAT(resumed.pending(), ElementsAre(0, 6));
  resumed.record(6, "six");
  EXPECT_EQ(merged().results, (std::map<std::uint64_t, Json>{{3, "three"}, {6, "six"}}));
}

TEST_F(LedgerTest, ABlankOrDamagedLineCostsNoOtherAndTheLastNeedsNoNewline) {
  const std::filesystem::path path = folder / "shard-1-of-3.jsonl";
  Ledger(folder, job, {1, 3}).record(0, "zero");
  std::ofstream(path, std::ios::app) << "\r\n{\"item\":3,\"res\n{\"item\":6,\"result\":\"six\"}";
  EXPECT_EQ(merged().results, (std::map<std::uint64_t, Json>{{0, "zero"}, {6, "six"}}));
  EXPECT_THAT(merged().damaged, ElementsAre(path.string() + ":4"));
  std::ofstream(path, std::ios::app) << '\n';
  EXPECT_THAT(Ledger(folder, job, {1, 3}).pending(), ElementsAre(3));
}

TEST_F(LedgerTest, MergeNamesAbsentAndUnfinishedShards) {
  Ledger(folder, job, {1, 3}).record(0, 0);
  Ledger second(folder, job, {2, 3});
  for (const auto item : second.pending()) second.record(item, item);
  EXPECT_THAT(merged().missing, ElementsAre("1/3", "3/3"));
}

TEST_F(LedgerTest, RefusesAnotherJobASecondHolderAndForeignFolders) {
  const Ledger held(folder, job, {1, 3});
  EXPECT_THROW(Ledger(folder, job, {1, 3}), InputError);
  EXPECT_THROW(Ledger(folder, job, {2, 4}), InputError);
  job.plan["seed"] = 2;
  EXPECT_THROW(Ledger(folder, job, {2, 3}), InputError);
  std::filesystem::create_directories(folder / "mine/notes");
  EXPECT_THROW(claim_folder(folder / "mine"), InputError);
}

TEST(Shard, CountsFromZeroOrOne) {
  EXPECT_EQ(parse_shard("0/4").name(), "4/4");
  for (const char* bad : {"", "1", "1/", "/2", "5/4", "1/0", "-1/2", "1/2x"}) {
    EXPECT_THROW(parse_shard(bad), InputError) << bad;
  }
}

}  // namespace
}  // namespace kestrel::shard
