// Keeps pages of words out of memory, in a temporary file that has no name.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace kestrel::verify {

class Shelf {
  class File;

 public:
  using Words = std::vector<std::uint64_t>;
  static constexpr std::size_t kPageWords = 4096;

  // Its room in the file is used again once it is destroyed.
  class Page {
   public:
    Page(std::shared_ptr<File> file, std::size_t words);
    Page(const Page&) = delete;
    Page& operator=(const Page&) = delete;
    ~Page();
    // Throws std::system_error.
    [[nodiscard]] Words read() const;

   private:
    friend Shelf;
    std::shared_ptr<File> file_;
    std::int64_t offset_;
    std::size_t words_;
  };

  // Takes the words, of which there are at most a page. If the file cannot, they stay and the result is null.
  std::shared_ptr<const Page> put(Words& words);

 private:
  std::shared_ptr<File> file_;  // from the first page on
};

}  // namespace kestrel::verify
