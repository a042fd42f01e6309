#include "ground/notes.hpp"

#include <sys/socket.h>

#include <cstring>

namespace kestrel::ground {
namespace {

void append(std::vector<std::uint8_t>& out, const void* bytes, std::size_t size) {
  const auto* first = static_cast<const std::uint8_t*>(bytes);
  out.insert(out.end(), first, first + size);
}

}  // namespace

NoteChannel::NoteChannel(link::Channel channel) : channel_(std::move(channel)) {
  channel_.allow(16 * kMostBacklog);
}

void NoteChannel::add(Note note, ByteSpan bytes) {
  note.size = static_cast<std::uint16_t>(bytes.size());
  append(open_, &note, sizeof note);
  append(open_, bytes.data(), bytes.size());
}

void NoteChannel::flush() {
  if (const std::uint64_t length = open_.size(); length != 0) {
    append(sealed_, &length, sizeof length);
    append(sealed_, open_.data(), length);
    open_.clear();
  }
  if (sealed_.empty()) return;
  const ssize_t sent = ::send(channel_.fd(), sealed_.data(), sealed_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent >= 0) {
    sealed_.erase(sealed_.begin(), sealed_.begin() + sent);
  } else if (errno == EPIPE || errno == ECONNRESET) {
    sealed_.clear();  // receive() tells of that, after the peer's last notes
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
