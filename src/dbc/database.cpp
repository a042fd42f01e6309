#include "dbc/database.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "dbc/signals.hpp"
#include "dbc/splitter.hpp"

namespace kestrel::dbc {
namespace {

// An attribute that Kestrel uses, and the keyword of what has it.
struct Used {
  std::string_view name;
  std::string_view owner;
};
constexpr auto kUsed = std::to_array<Used>({{kBitrate, ""},
                                            {kDataBitrate, ""},
                                            {kNodeLongName, "BU_"},
                                            {kCycleTime, "BO_"},
                                            {kExactCycleTime, "BO_"},
                                            {kFastCycleTime, "BO_"},
                                            {kDelayTime, "BO_"},
                                            {kSendType, "BO_"},
                                            {kFrameFormat, "BO_"},
                                            {kLongName, "BO_"},
                                            {kSignalCycleTime, "SG_"},
                                            {kSignalSendType, "SG_"},
                                            {kSignalStartValue, "SG_"},
                                            {kSignalLongName, "SG_"}});

const Used* find_used(std::string_view name) {
  const auto* found = std::ranges::find(kUsed, name, &Used::name);
  return found == kUsed.end() ? nullptr : found;
}

// Strict, so that a remark in some other notation cannot pass for a list of nodes.
void add_nodes(std::vector<std::string>& nodes, const Statement& statement, std::size_t first) {
  const auto fits = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter > 127 || letter == '_' || letter == '-' || letter == '.';
  };
  for (std::size_t index = first; index < statement.words.size(); ++index) {
    const std::string name = statement.name(index, "node");
    if (!std::ranges::all_of(name, fits) || name[0] == '-' || name[0] == '.')
      throw Mistake{statement.line,
                    fmt::format("{} cannot name a node; a comment starts with //", shown(name))};
    if (name != kNobody) nodes.push_back(name);
  }
}

class Reader {
 public:
  Database read(std::string_view text) {
    const std::vector<Statement> statements = split_statements(text, database_.remarks);
    if (statements.empty()) throw Mistake{1, "not a DBC file: it has no VERSION, BU_ or BO_ line"};
    // Definitions first, wherever they stand.
    std::vector<const Statement*> details;
    for (const Statement& statement : statements) {
      if (!read_definition(statement)) details.push_back(&statement);
    }
    for (const Statement* statement : details) read_detail(*statement);
    fill_in_defaults();
    list_the_unused();
    return std::move(database_);
  }

 private:
  void remark(int line, std::string text) { database_.remarks.push_back({line, false, std::move(text)}); }

  bool read_definition(const Statement& statement) {
    const auto& words = statement.words;
    if (words[0] == "BU_") {
      add_nodes(database_.nodes, statement, 1);
    } else if (words[0] == "BO_") {
      read_message(statement);
    } else if (words[0] == "SG_") {
      statement.expect(current_.has_value(), "a BO_ line before this signal");
      add_signal(statement);
    } else if (words[0] == "BA_DEF_") {
      const auto kind = std::ranges::find(words, "ENUM");
      if (kind != words.end()) enumerations_[kind[-1]].assign(kind + 1, words.end());
    } else if (words[0] == "VAL_TABLE_" && words.size() > 1) {
      value_tables_[words[1]] = &statement;
    } else if (words[0] == "BS_") {
      // The two register values that follow mean nothing without the controller's clock.
      if (words.size() > 1) database_.bit_timing = {statement.text(1, "bit rate"), statement.line};
    } else {
      return words[0] == "VERSION" || words[0] == "NS_";
    }
    return true;
  }

  void read_message(const Statement& statement) {
    statement.expect(statement.words.size() >= 4, "BO_ IDENTIFIER NAME: BYTES SENDER");
    Message message{.line = statement.line,
                    .id = statement.count(1, "identifier"),
                    .name = statement.name(2, "message"),
                    .bytes = statement.count(3, "length")};
    add_nodes(message.senders, statement, 4);
    current_ = message.name == "VECTOR__INDEPENDENT_SIG_MSG" ? kPseudoMessage : database_.messages.size();
    index_.emplace(message.id, *current_);
    if (current_ != kPseudoMessage) database_.messages.push_back(std::move(message));
  }

  void add_signal(const Statement& statement) {
    if (current_ == kPseudoMessage) {
      unused_.insert("signals of no message");
      return;
    }
    std::vector<Signal>& signals = database_.messages[*current_].signals;
    if (signals.size() == vehicle::kMaxSignals)
      throw Mistake{statement.line, fmt::format("a message has more than {} signals", vehicle::kMaxSignals)};
    std::vector<std::string_view> receivers;
    signals.push_back(read_signal(statement, receivers));
    for (const std::string_view name : receivers) {
      receivers_.emplace(name, &statement);
      database_.messages[*current_].receivers.emplace(name);
    }
  }

  void read_detail(const Statement& statement) {
    const auto& words = statement.words;
    if (words[0] == "BO_TX_BU_") {
      statement.expect(words.size() >= 2, "BO_TX_BU_ IDENTIFIER : SENDERS;");
      if (Message* message = message_at(statement, 1)) add_nodes(message->senders, statement, 2);
    } else if (words[0] == "BA_" || words[0] == "BA_DEF_DEF_") {
      read_attribute(statement);
    } else if (words[0] == "VAL_" || words[0] == "SIG_VALTYPE_" || words[0] == "SG_MUL_VAL_") {
      read_signal_detail(statement);
    } else {
      unused_.insert(words[0] == "CM_" ? "comments" : std::string(words[0]));
    }
  }

  void read_signal_detail(const Statement& statement) {
    const auto& words = statement.words;
    if (words[0] == "VAL_" && words.size() > 1 && !parse_integer(words[1])) {
      unused_.insert("VAL_ of " + shown(words[1]));
      return;
    }
    Signal* signal = signal_at(statement, 1);
    if (signal == nullptr) return;
    if (words[0] == "SIG_VALTYPE_") return read_value_type(statement, *signal);
    if (words[0] == "SG_MUL_VAL_") return read_multiplexing(statement, *signal);
    const auto table = words.size() == 4 ? value_tables_.find(words[3]) : value_tables_.end();
    if (table == value_tables_.end()) return read_labels(statement, 3, *signal, database_.remarks);
    read_labels(*table->second, 2, *signal, database_.remarks);
  }

  // Files keep the details of messages and signals that have been deleted.
  std::nullptr_t ignore(int line, std::string_view missing) {
    if (reported_.emplace(missing).second)
      remark(line, fmt::format("the file has no {}, so what it says of that is ignored", missing));
    return nullptr;
  }

  Message* message_at(const Statement& statement, std::size_t index) {
    const std::uint32_t id = statement.count(index, "identifier");
    const auto found = index_.find(id);
    if (found == index_.end()) return ignore(statement.line, fmt::format("message {}", id));
    return found->second == kPseudoMessage ? nullptr : &database_.messages[found->second];
  }

  Signal* signal_at(const Statement& statement, std::size_t index) {
    statement.expect(statement.words.size() > index + 1, "a message's identifier and a signal's name");
    Message* message = message_at(statement, index);
    if (message == nullptr) return nullptr;
    const std::string name = statement.name(index + 1, "signal");
    for (Signal& signal : message->signals) {
      if (signal.layout.name == name) return &signal;
    }
    return ignore(statement.line, fmt::format("signal {} in {}", name, message->name));
  }

  // Null if what has the attribute does not exist.
  Attributes* owner_of(const Statement& statement, const Used& used) {
    const auto& words = statement.words;
    const auto expect = [&](std::size_t size, std::string_view owner) {
      statement.expect(words.size() == size && (size == 3 || words[2] == used.owner),
                       fmt::format("{} \"{}\" {}VALUE;", words[0], used.name, owner));
    };
    if (words[0] == "BA_DEF_DEF_" || used.owner.empty()) {
      expect(3, "");
      return words[0] == "BA_" ? &database_.attributes : &defaults_[used.owner];
    }
    if (used.owner == "BU_") {
      expect(5, "BU_ NODE ");
      return &database_.node_attributes[statement.name(3, "node")];
    }
    if (used.owner == "BO_") {
      expect(5, "BO_ IDENTIFIER ");
      Message* message = message_at(statement, 3);
      return message == nullptr ? nullptr : &message->attributes;
    }
    expect(6, "SG_ IDENTIFIER SIGNAL ");
    Signal* signal = signal_at(statement, 3);
    return signal == nullptr ? nullptr : &signal->attributes;
  }

  void read_attribute(const Statement& statement) {
    const auto& words = statement.words;
    statement.expect(words.size() >= 2, "an attribute's name");
    const bool is_default = words[0] == "BA_DEF_DEF_";
    if (is_default && words.size() == 2) return;
    const Used* used = find_used(words[1]);
    const bool misplaced = used != nullptr && !is_default && words.size() > 3 && words[2] != used->owner &&
                           words[2].ends_with('_');
    if (used == nullptr || misplaced) {
      // A default of 0 means nothing, except that it turns CAN FD's bit rate switch off.
      if (!is_default || (!words[2].empty() && (words[2] != "0" || words[1] == "CANFD_BRS")))
        unused_.insert(statement.name(1, "attribute") + (misplaced ? " of " + shown(words[2]) : ""));
      return;
    }
    Attributes* owner = owner_of(statement, *used);
    if (owner == nullptr) return;
    const Attribute fresh{value_of(statement), statement.line, is_default};
    const Attribute old = std::exchange(owner->by_name[used->name], fresh);
    if (old.line != 0 && old.value != fresh.value)
      remark(fresh.line, fmt::format("this {} replaces that of line {}", used->name, old.line));
  }

  // An enumeration's default is a label, and any other value an index. Tools mix the two up, which matters
  // only where the labels are numbers.
  std::string value_of(const Statement& statement) {
    const auto& labels = enumerations_[statement.words[1]];
    std::string_view value = statement.words.back();
    const auto index = static_cast<std::size_t>(parse_integer(value).value_or(-1));
    if (index < labels.size() && labels[index] != value) {
      const bool is_label = std::ranges::count(labels, value) != 0;
      const bool is_default = statement.words[0] == "BA_DEF_DEF_";
      const bool could_be_meant = is_label || parse_real(labels[index]);
      if (!could_be_meant || !(statement.ends_in_quotes || (is_default && is_label))) {
        value = labels[index];
      } else if (!is_label || !statement.ends_in_quotes) {
        remark(statement.line, fmt::format("{} is taken as {}, and not as the index of {}",
                                           statement.words[1], value, shown(labels[index])));
      }
    }
    return Statement{statement.line, {value}}.text(0, "value");
  }

  void fill_in_defaults() {
    const auto fill = [&](Attributes& attributes, std::string_view owner) {
      attributes.by_name.insert(defaults_[owner].by_name.begin(), defaults_[owner].by_name.end());
    };
    fill(database_.attributes, "");
    for (Message& message : database_.messages) {
      fill(message.attributes, "BO_");
      for (Signal& signal : message.signals) fill(signal.attributes, "SG_");
    }
  }

  void list_the_unused() {
    std::set<std::string> declared(database_.nodes.begin(), database_.nodes.end());
    for (const auto& [name, statement] : receivers_) {
      if (name != kNobody && !declared.contains(Statement{statement->line, {name}}.text(0, "receiver")))
        remark(statement->line, fmt::format("the receiver {} is not in BU_, and makes no node", shown(name)));
    }
    for (const Message& message : database_.messages)
      declared.insert(message.senders.begin(), message.senders.end());
    for (const auto& [name, attributes] : database_.node_attributes) {
      if (!declared.contains(name)) ignore(attributes.get(kNodeLongName).line, "node " + name);
    }
    if (!unused_.empty()) remark(0, fmt::format("not carried over: {}", fmt::join(unused_, ", ")));
  }

  static constexpr std::size_t kPseudoMessage = SIZE_MAX;

  Database database_;
  std::optional<std::size_t> current_;               // the message that the next signal belongs to
  std::map<std::uint32_t, std::size_t> index_;       // the first message of each identifier
  std::map<std::string_view, Attributes> defaults_;  // by Used::owner
  std::map<std::string_view, std::vector<std::string_view>> enumerations_;
  std::map<std::string_view, const Statement*> value_tables_;
  std::map<std::string_view, const Statement*> receivers_;  // with the first mention of each
  std::set<std::string> unused_;
  std::set<std::string> reported_;
};

}  // namespace

Database parse_database(std::string_view text) { return Reader().read(text); }

}  // namespace kestrel::dbc
