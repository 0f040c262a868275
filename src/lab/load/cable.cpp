#include "lab/load/cable.h"

#include <utility>

namespace grove::load {

void Cable::plug_in(Machine& machine, Micros now) {
  if (!std::exchange(is_unplugged_, false)) return;
  for (const ConnectionId connection : std::exchange(abandoned_, {})) network_.close(connection);
  // The machine may close or dial others as it hears of one.
  for (const ConnectionId connection : std::set(open_)) {
    if (!open_.contains(connection)) continue;
    close(connection);
    machine.on_closed(connection, now);
  }
}

ConnectionId Cable::dial(const Peer& peer) {
  return *open_.insert(is_unplugged_ ? next_unanswered_++ : network_.dial(peer)).first;
}

void Cable::send(ConnectionId connection, ByteView bytes) {
  if (!is_unplugged_) network_.send(connection, bytes);
}

void Cable::close(ConnectionId connection) {
  forget(connection);
  if (connection >= first_unanswered) return;
  if (is_unplugged_) {
    abandoned_.insert(connection);
  } else {
    network_.close(connection);
  }
}

}  // namespace grove::load
