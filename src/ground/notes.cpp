#include "ground/notes.hpp"

#include <sys/socket.h>

#include <cstring>

namespace kestrel::ground {
namespace {

constexpr std::size_t kFullBatch = 4096;  // bytes

void append(std::vector<std::uint8_t>& out, const void* bytes, std::size_t size) {
  const auto* first = static_cast<const std::uint8_t*>(bytes);
  out.insert(out.end(), first, first + size);
}

}  // namespace

NoteChannel::NoteChannel(link::Channel channel) : channel_(std::move(channel)) {}

void NoteChannel::add(Note note, ByteSpan bytes) {
  note.size = static_cast<std::uint16_t>(bytes.size());
  std::deque<Packet>& batches = note.kind == Note::Kind::message ? messages_ : others_;
  if (batches.empty() || batches.back().size() >= kFullBatch) batches.emplace_back();
  append(batches.back(), &note, sizeof note);
  append(batches.back(), bytes.data(), bytes.size());
  backlog_ += sizeof note + bytes.size();
}

void NoteChannel::flush() {
  while (backlog() != 0) {
    if (sealed_.empty()) {
      std::deque<Packet>& batches = others_.empty() ? messages_ : others_;
      const std::uint64_t length = batches.front().size();
      append(sealed_, &length, sizeof length);
      append(sealed_, batches.front().data(), length);
      batches.pop_front();
      backlog_ -= length;
    }
    const ssize_t sent = ::send(channel_.fd(), sealed_.data(), sealed_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    // If the peer has gone, receive() tells of that after its last notes.
    if (sent < 0 && errno != EPIPE && errno != ECONNRESET) return;
    sealed_.erase(sealed_.begin(), sent < 0 ? sealed_.end() : sealed_.begin() + sent);
  }
}

bool NoteChannel::receive(const std::function<void(const Note&, ByteSpan)>& take) {
  const std::optional<link::Message> message = channel_.receive({});
  if (!message) return false;
  for (ByteSpan rest(reinterpret_cast<const std::uint8_t*>(message->data()), message->size());
       !rest.empty();) {
    Note note;
    std::memcpy(&note, rest.data(), std::min(sizeof note, rest.size()));
    if (rest.size() < sizeof note + note.size) throw link::LinkError("its message has too few bytes");
    take(note, rest.subspan(sizeof note, note.size));
    rest = rest.subspan(sizeof note + note.size);
  }
  return true;
}

}  // namespace kestrel::ground
