#include "results/block_exchange.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/cancellation.h"
#include "io/net/event_loop.h"

namespace grove {

BlockExchange::BlockExchange(store::Store& store, PeerLine line, std::function<void()> on_change)
    : store_(store),
      line_(std::move(line)),
      on_change_(std::move(on_change)),
      taker_(store, *this, line_.peer_count, std::uint64_t{std::random_device()()} << 31),
      taking_("copy results from another replica", second, std::bind_front(&BlockExchange::take, this)),
      giving_("give results to another replica", second, std::bind_front(&BlockExchange::give, this)) {}

void BlockExchange::on_message(store::PeerId peer, ByteView bytes) try {
  ByteReader in(bytes);
  auto message = decoded<store::PeerMessage>(in);
  if (!message.is_request()) return answers_.post(std::move(message));
  requests_.post({peer, std::move(message)});
  giving_.wake();
} catch (const MalformedInput& error) {
  spdlog::warn("a message of replica {} cannot be read: {}", peer, error.what());
}

void BlockExchange::set_standing(PeerStanding standing) {
  const std::lock_guard lock(mutex_);
  if (standing != standing_) taking_.wake();
  standing_ = std::move(standing);
}

PeerStanding BlockExchange::standing() const {
  const std::lock_guard lock(mutex_);
  return standing_;
}

void BlockExchange::fetch_through(LogIndex index) {
  needed_ = index;
  taking_.wake();
}

void BlockExchange::send(store::PeerId peer, const store::PeerMessage& message) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, message);
  line_.send(peer, std::move(bytes));
}

std::optional<store::PeerMessage> BlockExchange::receive(Micros timeout) {
  std::optional<store::PeerMessage> message = answers_.take(taking_stop_, timeout);
  throw_if_cancelled(taking_stop_);
  return message;
}

void BlockExchange::take(const std::stop_token& stop) {
  if (is_whole() && store_.damaged().empty()) return;
  taking_stop_ = stop;
  const PeerStanding peers = standing();
  taker_.set_givers_in_reach(peers.connected.size());
  if (peers.peer_count != 0) taker_.set_peer_count(peers.peer_count);
  taker_.set_expiry(peers.hours_expiry, EventLoop::unix_time());
  for (const store::PeerId giver : peers.connected) {
    const bool mends = is_whole();
    if (mends && !peers.is_in_step) return;
    const bool is_done = mends ? taker_.mend(giver) : taker_.catch_up(giver, needed_, peers.has_leader);
    on_change_();
    if (is_done) return spdlog::info("{} its results from replica {}", mends ? "mended" : "copied", giver);
  }
}

void BlockExchange::give(const std::stop_token& stop) {
  giver_.forget_idle(EventLoop::now());
  while (const auto mail = requests_.take(stop)) {
    const auto& [taker, request] = *mail;
    if (const auto answer = giver_.answer(taker, request, standing().is_in_step, EventLoop::now()))
      send(taker, *answer);
  }
}

std::string BlockExchange::trouble() const {
  if (std::string failure = taking_.trouble(); !failure.empty()) return failure;
  if (!is_whole()) {
    if (const std::uint64_t left = taker_.bytes_left(); left > 0)
      return fmt::format("copying results from another replica: {} MB to go", left / 1'000'000 + 1);
    if (taker_.holds_more()) {
      return fmt::format(
          "waiting for a replica whose results go as far back as its own. To give the older ones up, stop it "
          "and "
          "move its folder {} away",
          store::folder_name);
    }
    return fmt::format(
        "waiting for a replica that has the results up to entry {}. If none is left, restore a backup",
        needed_.load());
  }
  const std::vector<store::BlockInfo> damaged = store_.damaged();
  if (damaged.empty()) return {};
  return fmt::format(
      "{}/{} is damaged{}, copy that file from a backup and restart the replica", store::folder_name,
      damaged.front().name(),
      line_.peer_count == 0 ? ". To read its rounds" : ". Unless another replica soon mends it");
}

}  // namespace grove
