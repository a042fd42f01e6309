#include "script.hpp"

#include <fstream>
#include <iterator>
#include <sstream>

namespace kestrel::recoveries {

std::vector<Block> read_script(const std::filesystem::path& file) {
  std::vector<Block> blocks(1);
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    Block& block = blocks.back();
    if (line.empty()) {
      blocks.emplace_back().lines.emplace_back();
    } else if (line == "----") {
      block.listed = true;
    } else if (block.listed) {
      block.listing += line + "\n";
    } else {
      block.lines.push_back(line);
    }
  }
  return blocks;
}

std::string to_text(const std::vector<Block>& blocks) {
  std::string text;
  for (const Block& block : blocks) {
    for (const std::string& line : block.lines) text += line + "\n";
    if (block.listed) text += "----\n" + block.listing;
  }
  return text;
}

Command::Command(const std::string& line) {
  std::istringstream in(line.substr(0, line.find('#')));
  words_.assign(std::istream_iterator<std::string>(in), {});
}

std::vector<std::string> Command::option(const std::string& key) const {
  std::vector<std::string> items;
  for (const std::string& word : words_) {
    if (!word.starts_with(key + "=")) continue;
    std::istringstream in(word.substr(key.size() + 1));
    for (std::string item; std::getline(in, item, ',');) items.push_back(item);
  }
  return items;
}

int Command::times() const {
  const auto given = option("times");
  return given.empty() ? 1 : std::stoi(given.front());
}

}  // namespace kestrel::recoveries
