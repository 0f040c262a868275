#include "protocol/source/relay_connection.h"

namespace grove {
namespace {

constexpr std::size_t max_frame_bytes = std::size_t{64} << 20;

}  // namespace

void RelayConnection::on_connected(ConnectionId connection) {
  if (dial_ && dial_->connection == connection) dial_->connected = true;
}

void RelayConnection::on_closed(ConnectionId connection, Micros now) {
  if (dial_ && dial_->connection == connection) drop_dial(now);
  if (is_on(connection)) drop_failed_channel(now);
}

void RelayConnection::on_no_route(Micros now) {
  has_route_ = false;
  picker_.on_failed(relay_, now);
}

void RelayConnection::close(Micros now) {
  if (channel_) drop_channel();
  if (dial_) drop_dial(now);
}

void RelayConnection::set_relays(const std::vector<Peer>& relays, Micros now) {
  if (relays == relays_) return;
  close(now);
  relays_ = relays;
  picker_ = RelayPicker(relays_.size());
  relay_ = 0;
}

void RelayConnection::drop_channel() {
  transport_.close(channel_->connection());
  patience_ = channel_->patience();
  channel_.reset();
}

void RelayConnection::drop_failed_channel(Micros now) {
  drop_channel();
  picker_.on_failed(relay_, now);
}

void RelayConnection::drop_dial(Micros now) {
  transport_.close(dial_->connection);
  picker_.on_failed(dial_->relay, now);
  dial_.reset();
}

bool RelayConnection::tend(const Standing& standing, Micros now) {
  due_ = never;
  if (channel_) pace_.observe(*channel_, now);
  if (channel_ && channel_->dead(now)) drop_failed_channel(now);
  const bool in_trouble = !has_route() || channel_->silent(now);
  is_in_trouble_ = in_trouble;
  const bool is_away = standing.home && *standing.home != relay_ && *standing.home < relays_.size();

  if (dial_ && (now >= dial_->deadline || !(in_trouble || is_away))) drop_dial(now);
  if (is_moving() && (in_trouble || standing.is_all_answered)) {
    if (channel_) in_trouble ? drop_failed_channel(now) : drop_channel();
    channel_.emplace(transport_, dial_->connection, pace_.mbps(), max_frame_bytes, now);
    pace_.on_new_channel();
    channel_->patience() = patience_;
    relay_ = std::exchange(dial_, std::nullopt)->relay;
    has_route_ = true;
    return true;
  }
  if (!dial_ && (in_trouble || is_away)) {
    const std::size_t relay =
        in_trouble ? picker_.best(now, channel_ ? relay_ : RelayPicker::none) : *standing.home;
    if (relay != RelayPicker::none) due_ = picker_.rests_until(relay);
    if (now >= due_) dial_ = {transport_.dial(relays_[relay]), relay, now + picker_.dial_timeout(relay)};
  }
  if (dial_) due_ = dial_->deadline;
  return false;
}

}  // namespace grove
