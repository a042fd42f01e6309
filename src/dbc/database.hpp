// What Kestrel uses of a DBC file: nodes, messages, signals and some of their attributes.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "dbc/statement.hpp"
#include "vehicle/signal.hpp"

namespace kestrel::dbc {

inline constexpr std::uint32_t kExtendedFlag = 1U << 31;
inline constexpr std::string_view kNobody = "Vector__XXX";

inline constexpr std::string_view kBitrate = "Baudrate";
inline constexpr std::string_view kDataBitrate = "BaudrateCANFD";
inline constexpr std::string_view kNodeLongName = "SystemNodeLongSymbol";
inline constexpr std::string_view kCycleTime = "GenMsgCycleTime";
inline constexpr std::string_view kExactCycleTime = "KestrelCycleTime";  // with a fraction of a ms
inline constexpr std::string_view kFastCycleTime = "GenMsgCycleTimeFast";
inline constexpr std::string_view kDelayTime = "GenMsgDelayTime";
inline constexpr std::string_view kSendType = "GenMsgSendType";
inline constexpr std::string_view kFrameFormat = "VFrameFormat";
inline constexpr std::string_view kLongName = "SystemMessageLongSymbol";
inline constexpr std::string_view kSignalCycleTime = "GenSigCycleTime";
inline constexpr std::string_view kSignalSendType = "GenSigSendType";
inline constexpr std::string_view kSignalStartValue = "GenSigStartValue";
inline constexpr std::string_view kSignalLongName = "SystemSignalLongSymbol";

struct Attribute {
  std::string value;  // an enumeration's value is its label
  int line = 0;
  bool is_default = false;
};

// Those of one node, message or signal, or of the file, with the file's defaults filled in.
struct Attributes {
  std::map<std::string_view, Attribute> by_name;

  // Empty if it is not set.
  [[nodiscard]] Attribute get(std::string_view name) const;
  // Zero if it is not set. Throws Mistake unless it is from 0 to 10^9.
  [[nodiscard]] double quantity(std::string_view name) const;
  // The long name in that attribute, if there is one.
  [[nodiscard]] std::string name_or(std::string_view name, const std::string& short_name) const;
};

struct Signal {
  int line = 0;
  vehicle::Signal layout;  // with short names, and with no multiplexer unless the file names one
  bool is_multiplexer = false;
  std::optional<std::string> flaw{};  // why it could not be read
  Attributes attributes{};
};

struct Message {
  int line = 0;
  std::uint32_t id = 0;  // as written, with kExtendedFlag
  std::string name;
  std::uint32_t bytes = 0;
  std::vector<std::string> senders{};  // without kNobody
  std::vector<Signal> signals{};
  Attributes attributes{};
  std::set<std::string> receivers{};  // of any of its signals
};

struct Database {
  std::vector<std::string> nodes;
  std::map<std::string, Attributes> node_attributes;
  std::vector<Message> messages;  // without the pseudo-message that holds unassigned signals
  Attributes attributes;
  Attribute bit_timing;         // the bit rate of the BS_ line
  std::vector<Remark> remarks;  // between them they name all that the file has and the rest of this has not
};

// Throws Mistake.
Database parse_database(std::string_view text);

}  // namespace kestrel::dbc
