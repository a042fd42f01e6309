// One vehicle's part of `kestrel link`. It answers each datagram with exactly one outcome.
#pragma once

#include <filesystem>
#include <map>

#include "ground/notes.hpp"
#include "ground/senders.hpp"
#include "link/messages.hpp"

namespace kestrel::ground {

struct Counts {
  std::array<std::uint64_t, kVerdictNames.size()> outcomes{};
  std::uint64_t messages = 0;  // that the node delivered
  std::uint64_t dropped = 0;   // of those and the outcomes, before they reached the network
  bool is_cut_short = false;   // the bus has gone without its last note, so more may be missing
};

class Relay {
 public:
  enum class State : std::uint8_t { absent, greeting, linked, over };

  Relay(os::EventLoop& loop, std::filesystem::path folder, os::Fd commands, const Endpoint& ground,
        Senders& senders);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;

  // Greets its bus, if that has started.
  void seek(const link::Hello& hello);
  // In place of that, for a bus that has answered.
  void adopt(link::Channel bus, const link::Welcome& welcome);
  // Does a share of what has come. True if more is left. Throws vehicle::InputError if the bus turns it away.
  bool work();
  // Commands are refused from now on.
  void wind_down() { winding_down_ = true; }
  // The outcome of those that are still open is unknown.
  void close();

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool awaits_outcomes() const { return !open_.empty(); }
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::string address() const { return Endpoint(commands_).text(); }

 private:
  void watch_bus(link::Channel bus);
  void watch_commands();
  void begin(const link::Welcome& welcome);
  void hear_bus();
  void take_note(const Note& note, ByteSpan bytes);
  void hear_commands();
  void take_command(ByteSpan datagram, const Endpoint& from);
  void answer(Label command, Outcome outcome, Stamp stamp);
  void answer_open(Outcome outcome);
  void end();
  void flush();

  os::EventLoop& loop_;
  std::filesystem::path folder_;
  os::Fd commands_;
  Downlink downlink_;
  Senders& senders_;
  State state_ = State::absent;
  std::optional<NoteChannel> bus_;
  os::EventLoop::Watch commands_watch_;
  os::EventLoop::Watch bus_watch_;
  bool commands_ready_ = false;
  bool bus_ready_ = false;
  bool winding_down_ = false;
  bool has_heard_the_end_ = false;
  vehicle::Vehicle vehicle_;
  Apids apids_{vehicle_};
  std::map<std::uint32_t, Label> open_;  // by their numbers
  std::uint32_t next_number_ = 0;
  std::uint32_t answers_ = 0;
  Nanos time_{};  // the latest that the bus has told
  Counts counts_;
};

}  // namespace kestrel::ground
