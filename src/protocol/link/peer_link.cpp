#include "protocol/link/peer_link.h"

#include <boost/endian/conversion.hpp>

namespace grove {
namespace {

constexpr std::size_t length_bytes = 4;

}  // namespace

void PeerLink::on_connected(ConnectionId connection, Micros now) {
  if (connection_ != 0 && connection_ != connection) transport_.close(connection_);
  connection_ = connection;
  connected_ = true;
  inbox_ = {};
  heard_at_ = now;
}

void PeerLink::on_closed(Micros now) {
  connection_ = 0;
  connected_ = false;
  inbox_ = {};
  dial_at_ = now + limits_.redial_delay;
}

void PeerLink::close(Micros now) {
  if (connection_ != 0) transport_.close(connection_);
  on_closed(now);
}

void PeerLink::receive(ByteView bytes, Micros now, const std::function<void(ByteView)>& take_frame) {
  heard_at_ = now;
  inbox_.insert(inbox_.end(), bytes.begin(), bytes.end());
  ByteView rest = inbox_;
  try {
    while (rest.size() >= length_bytes) {
      const std::size_t length = boost::endian::load_little_u32(rest.data());
      require_format(length <= limits_.max_frame_bytes, "a frame is too long");
      if (rest.size() < length_bytes + length) break;
      take_frame(rest.subspan(length_bytes, length));
      rest = rest.subspan(length_bytes + length);
    }
  } catch (const MalformedInput& error) {
    transport_.note_protocol_error(connection_, error.what());
    return close(now);
  }
  inbox_.erase(inbox_.begin(), inbox_.end() - std::ssize(rest));
}

void PeerLink::send(Micros now, const std::function<void(Bytes&)>& write_frame) {
  frame_.resize(length_bytes);
  write_frame(frame_);
  boost::endian::store_little_u32(frame_.data(), frame_.size() - length_bytes);
  transport_.send(connection_, frame_);
  sent_at_ = now;
}

void PeerLink::maintain(Micros now) {
  if (connection_ != 0 && now - heard_at_ >= limits_.max_silence) close(now);
  if (connection_ == 0 && dials_ && now >= dial_at_) {
    connection_ = transport_.dial(peer_);
    heard_at_ = now;
  }
}

}  // namespace grove
