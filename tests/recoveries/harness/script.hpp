// A script's text: blocks of commands between blank lines. A block may end in "----" and its listing.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace kestrel::recoveries {

struct Block {
  std::vector<std::string> lines;  // commands, comments and blank lines
  bool listed = false;
  std::string listing;
};

std::vector<Block> read_script(const std::filesystem::path& file);
std::string to_text(const std::vector<Block>& blocks);

// One line of a block: "miss accept by=imu,valve".
class Command {
 public:
  explicit Command(const std::string& line);

  [[nodiscard]] const std::vector<std::string>& words() const { return words_; }
  [[nodiscard]] const std::string& word(std::size_t index) const { return words_.at(index); }
  // The items of "key=a,b", or none.
  [[nodiscard]] std::vector<std::string> option(const std::string& key) const;
  [[nodiscard]] int times() const;

 private:
  std::vector<std::string> words_;
};

}  // namespace kestrel::recoveries
