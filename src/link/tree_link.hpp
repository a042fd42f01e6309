// How a user's program is joined to a run that can branch (branch/tree.hpp), and the program's side of that.
//
// It inherits a socket. After a Hello and a Welcome, a node takes its turns on the board, and a plant gets
// its steps as Letters. A computer's disk is in its own memory, and travels as each life begins and ends.
// Whatever else befalls a program shows only as its end, and the run is then flown in the ordinary way.
#pragma once

#include "disk/medium.hpp"
#include "link/messages.hpp"
#include "node/plant_model.hpp"

namespace kestrel::link {

inline constexpr const char* kTreeVariable = "KESTREL_TREE";  // the number of its socket
inline constexpr std::size_t kLongestLetter = std::size_t{1} << 32;
// In place of a turn's `until`: a Letter is waiting.
inline constexpr Nanos kReadLetter = Nanos::min();

struct Letter {
  enum class Kind : std::uint8_t {
    // To a program.
    step,  // until `number`, with InputChanges
    // With a socket for the copy, and a node's with a bell. It has the two folders of copy_self(), parted by
    // a
    // zero. The program answers on that socket, and does nothing more until the copy has ended.
    copy,
    // From a program.
    outputs,       // a plant's, and then its inputs' resting values
    failed_check,  // a plant's first, at `number`
    copied,        // `number` is the copy's process. Any text is the obstacle.
    ended,         // the copy has, with `number` as its status
    late_states,   // a Hello that has them
    // Either way.
    segment,  // `number` of a disk
    end,      // of a disk, or of a plant's steps
  };
  Kind kind;
  std::int64_t number = 0;
  Message body{};

  [[nodiscard]] std::string_view text() const {
    return {reinterpret_cast<const char*>(body.data()), body.size()};
  }
  template <class Item>
  [[nodiscard]] std::span<const Item> items() const {
    return {reinterpret_cast<const Item*>(body.data()), body.size() / sizeof(Item)};
  }
  void send(Channel& channel, std::span<const int> attached = {}) const;
  // Its body is valid until the next. Throws Stalled if none comes in time.
  static Letter receive(Channel& channel, std::chrono::milliseconds patience = Channel::kForever);
};

// The two ends of a new socket, for Letters or other long messages.
std::array<Channel, 2> channel_pair();

void send_disk(Channel& channel, disk::Medium& disk);
// In place of all that it holds.
void receive_disk(Channel& channel, disk::Medium& disk, std::chrono::milliseconds patience);

bool is_in_tree();
// As serve_program().
void serve_in_tree(node::Application& application);
// Once the plant has had its Welcome.
void serve_in_tree(Channel& channel, const vehicle::Plant& declared, node::LocalPlant& plant);

}  // namespace kestrel::link
