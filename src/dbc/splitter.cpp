#include "dbc/splitter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "dbc/pasted.hpp"

namespace kestrel::dbc {
namespace {

using namespace std::string_view_literals;

// These have no semicolon, and end with their line.
constexpr std::array kLineKeywords{"VERSION"sv, "BS_"sv, "BU_"sv, "BO_"sv, "SG_"sv};
// clang-format off
constexpr auto kOtherKeywords = std::to_array<std::string_view>({
    "BA_", "BA_DEF_", "BA_DEF_DEF_", "BA_DEF_DEF_REL_", "BA_DEF_REL_", "BA_DEF_SGTYPE_", "BA_REL_", "BA_SGTYPE_",
    "BO_TX_BU_", "CAT_", "CAT_DEF_", "CM_", "ENVVAR_DATA_", "EV_", "EV_DATA_", "FILTER", "NS_", "NS_DESC_",
    "SGTYPE_", "SGTYPE_VAL_", "SG_MUL_VAL_", "SIGTYPE_VALTYPE_", "SIG_GROUP_", "SIG_TYPE_REF_", "SIG_VALTYPE_",
    "VAL_", "VAL_TABLE_"});
// clang-format on
constexpr auto kBreaks = " \t\f\r\n:,;\"|@()[]\x1A\0"sv;
constexpr auto kNone = std::string_view::npos;

bool is_line_keyword(std::string_view word) { return std::ranges::count(kLineKeywords, word) != 0; }

// Real files leave out semicolons and wrap long lists, so a statement also ends at a keyword that starts a
// line.
class Splitter {
 public:
  Splitter(std::string_view text, std::vector<Remark>& remarks) : text_(text), remarks_(remarks) {}

  std::vector<Statement> split() {
    while (at_ < text_.size()) {
      if (starts_comment(at_)) {
        skip_comment();
      } else if (text_[at_] == '"') {
        read_string();
      } else if (kBreaks.find(text_[at_]) != kNone) {
        closed_ |= text_[at_] == ';';
        after_comma_ |= text_[at_] == ',';
        advance_to(at_ + 1);
      } else if (const std::size_t length = pasted_space_at(text_, at_)) {
        advance_to(at_ + length);
      } else {
        read_word();
      }
    }
    return std::move(statements_);
  }

 private:
  [[nodiscard]] std::string_view rest(std::size_t at) const {
    return text_.substr(std::min(at, text_.size()));
  }
  [[nodiscard]] bool ends_line(std::size_t at) const {
    return at >= text_.size() || text_[at] == '\n' || text_[at] == '\r';
  }
  [[nodiscard]] bool starts_comment(std::size_t at) const {
    return rest(at).starts_with('#') || rest(at).starts_with("//") || rest(at).starts_with("/*");
  }
  [[nodiscard]] std::size_t skip_blanks(std::size_t at) const {
    while (const std::size_t length = pasted_space_at(text_, at = text_.find_first_not_of(" \t", at)))
      at += length;
    return at;
  }
  [[nodiscard]] std::string_view word_at(std::size_t at) const {
    std::size_t end = at;
    while (end < text_.size() && kBreaks.find(text_[end]) == kNone && pasted_space_at(text_, end) == 0) ++end;
    return rest(at).substr(0, end - at);
  }
  [[nodiscard]] std::string_view keyword() const {
    return statements_.empty() ? "" : statements_.back().words[0];
  }

  void advance_to(std::size_t end) {
    for (; at_ < std::min(end, text_.size()); ++at_) {
      if (!ends_line(at_) || rest(at_).starts_with("\r\n")) continue;
      ++line_;
      indented_ = skip_blanks(at_ + 1) != at_ + 1;
    }
  }

  void skip_comment() {
    if (!rest(at_).starts_with("/*")) return advance_to(text_.find_first_of("\r\n", at_));
    const std::size_t end = text_.find("*/", at_ + 2);
    if (end == kNone) throw Mistake{line_, "this comment has no closing */"};
    advance_to(end + 2);
  }

  void read_word() {
    const std::string_view word = word_at(at_);
    if (const auto mark = pasted_mark_in(word))
      throw Mistake{line_, fmt::format("{} holds {}; type it again", shown(word), *mark)};
    // NS_ lists keywords, each alone on its line.
    const bool listed =
        keyword() == "NS_" && !is_line_keyword(word) && ends_line(skip_blanks(at_ + word.size()));
    const bool may_follow = is_line_keyword(keyword()) && word.ends_with('_');  // FILTER can be a name
    if ((closed_ || line_ != last_line_ || may_follow) && is_keyword(word) && !listed) {
      statements_.push_back({line_, {}});
      closed_ = false;
    } else if (keyword() == "BU_" && !closed_ && !continues_line() && may_start_nodes(word)) {
      remarks_.push_back(
          {line_, false,
           fmt::format("{} starts a line that is read as more nodes of BU_; a comment starts with //",
                       shown(word))});
    } else {
      require_open_statement(word);
    }
    add(word, at_ + word.size());
  }

  [[nodiscard]] bool continues_line() const {
    return line_ == last_line_ || after_comma_ ||
           (keyword() == "BU_" && indented_ && line_ == last_line_ + 1);
  }

  // A sentence under a list that has begun is more likely a remark.
  [[nodiscard]] bool may_start_nodes(std::string_view word) const {
    const std::size_t next = skip_blanks(at_ + word.size());
    const Statement& list = statements_.back();
    return ends_line(next) || starts_comment(next) || list.words.size() == 1 || last_line_ != list.line;
  }

  void require_open_statement(std::string_view word) const {
    if (statements_.empty())
      throw Mistake{line_,
                    fmt::format("not a DBC file: it starts with {}, not VERSION, BU_ or BO_", shown(word))};
    if (!closed_ && (continues_line() || !is_line_keyword(keyword()))) return;
    throw Mistake{line_,
                  fmt::format("{} is no DBC keyword, and no part of the statement on line {}; a comment "
                              "starts with //",
                              shown(word), statements_.back().line)};
  }

  // Comments hold line breaks, bare quotes and trailing backslashes, so only what follows a quote shows
  // whether it closes one.
  [[nodiscard]] bool closes(std::size_t quote) const {
    const bool escaped = text_[quote - 1] == '\\';
    const auto ends_statement = [&](std::size_t at) {
      return ends_line(at) || starts_comment(at) || is_keyword(word_at(at)) || text_[at] == ';';
    };
    const std::size_t next = skip_blanks(quote + 1);
    if (rest(next).starts_with(';') && ends_statement(skip_blanks(next + 1)))
      return !escaped || !is_closed_later(next);
    return !escaped && (keyword() != "CM_" || ends_line(next) || starts_comment(next));
  }

  // Whether a quote that is not escaped comes before the next line that begins as a statement does.
  [[nodiscard]] bool is_closed_later(std::size_t semicolon) const {
    for (std::size_t at = semicolon; at < text_.size(); ++at) {
      if (text_[at] == '"' && text_[at - 1] != '\\') return rest(skip_blanks(at + 1)).starts_with(';');
      if (at != semicolon && !ends_line(at)) continue;
      const std::string_view word = word_at(skip_blanks(at + 1));
      if (word.ends_with('_') && is_keyword(word)) return false;
    }
    return false;
  }

  // The first line before `end` that begins as a statement does.
  [[nodiscard]] std::optional<std::string_view> statement_within(std::size_t end) const {
    for (std::size_t at = at_; at < end; ++at) {
      if (!ends_line(at)) continue;
      const std::string_view word = word_at(skip_blanks(at + 1));
      if (word.ends_with('_') && is_keyword(word)) return word;
    }
    return std::nullopt;
  }

  void read_string() {
    std::size_t end = at_ + 1;
    while (end < text_.size() && (text_[end] != '"' || !closes(end))) ++end;
    const std::string_view content = text_.substr(at_ + 1, end - at_ - 1);
    require_open_statement(content);
    const bool comment = keyword() == "CM_";
    const auto hidden = statement_within(end);
    if (end == text_.size() || (hidden && !comment))
      throw Mistake{line_, fmt::format("this {} has no closing quote", comment ? "comment" : "string")};
    const int first_line = line_;
    add(content, end + 1);
    statements_.back().ends_in_quotes = true;
    closed_ = comment;
    if (!hidden) return;
    remarks_.push_back({first_line, false,
                        fmt::format("this comment runs to line {} and hides a {} line; is a quote missing?",
                                    line_, *hidden)});
  }

  void add(std::string_view word, std::size_t end) {
    statements_.back().words.push_back(word);
    statements_.back().ends_in_quotes = false;
    advance_to(end);
    last_line_ = line_;
    after_comma_ = false;
  }

  std::string_view text_;
  std::vector<Remark>& remarks_;
  std::vector<Statement> statements_;
  std::size_t at_ = 0;
  int line_ = 1;
  bool indented_ = false;
  // Since the last word.
  int last_line_ = 0;
  bool closed_ = false;
  bool after_comma_ = false;
};

}  // namespace

bool is_keyword(std::string_view word) {
  return is_line_keyword(word) || std::ranges::count(kOtherKeywords, word) != 0;
}

std::vector<Statement> split_statements(std::string_view text, std::vector<Remark>& remarks) {
  return Splitter(text, remarks).split();
}

}  // namespace kestrel::dbc
