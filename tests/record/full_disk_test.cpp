#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "record/chunk_file.hpp"
#include "vehicle/random.hpp"

namespace kestrel::record {
namespace {

// While it lasts, no file can grow past that size.
class Quota {
 public:
  explicit Quota(rlim_t bytes) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    ::getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  ~Quota() {
    ::setrlimit(RLIMIT_FSIZE, &before_);
    std::signal(SIGXFSZ, handler_);
  }

 private:
  rlimit before_{};
  void (*handler_)(int);
};

TEST(FullDisk, LeavesARecordThatCanBeReadEvenIfRoomComesBackBeforeItIsClosed) {
  const std::filesystem::path file = testing::TempDir() + "full-" + std::to_string(::getpid()) + ".kr";
  vehicle::Random random(1);
  std::vector<std::uint8_t> body(500);
  for (std::uint8_t& byte : body) byte = static_cast<std::uint8_t>(random.next());
  for (const rlim_t room : {20, 300}) {
    {
      ChunkWriter writer(file, 0);
      writer.write(ChunkKind::info, {}, {}, {body});
      writer.flush();
      const Quota quota(file_size(file) + room);
      writer.write(ChunkKind::history, {}, {}, {body});
      EXPECT_THROW(writer.flush(), std::system_error);
    }
    ChunkReader reader(file);
    int chunks = 0;
    for (; reader.next(); ++chunks) EXPECT_TRUE(std::ranges::equal(reader.columns()[0], body));
    EXPECT_EQ(chunks, 1);
  }
  remove(file);
}

}  // namespace
}  // namespace kestrel::record
