#include "protocol/consensus/follower_feed.h"

namespace grove {
namespace {

constexpr std::size_t batch_bytes = std::size_t{512} << 10;
// News of a commit waits this long for an entry to travel with.
constexpr Micros commit_news_delay = 3 * millisecond;

}  // namespace

void FollowerFeed::on_stored(const replica_message::Stored& stored) {
  matched_ = true;
  stored_index_ = std::max(stored_index_, stored.index);
}

void FollowerFeed::on_mismatch(const replica_message::Mismatch& mismatch) {
  const bool answers_an_earlier_try = !matched_ && mismatch.previous != after_.index;
  if (answers_an_earlier_try) return;
  after_ = {.index = mismatch.try_after};
  matched_ = false;
  request_heartbeat();
}

bool FollowerFeed::anchor(ReplicaLink& link, LogStorage& storage, Micros now) {
  const LogPosition base = storage.base();
  if (after_.index < base.index) {
    if (!link.has_credit()) return false;
    auto checkpoint = storage.load_checkpoint(base.index);
    if (!checkpoint) return false;
    after_ = checkpoint->position;
    matched_ = false;
    link.send(std::move(*checkpoint), now);
  } else if (after_.index == base.index) {
    after_ = base;
  } else if (after_.index >= storage.last().index) {
    after_ = storage.last();
  } else if (after_.term == 0) {
    const auto entries = storage.read(after_.index, 1);
    if (entries.empty()) return false;
    after_.term = entries.front().term;
  }
  return true;
}

Micros FollowerFeed::pump(ReplicaLink& link, LogStorage& storage, LogIndex commit_index, Micros now) {
  if (!link.connected()) return never;
  const LogIndex last_index = storage.last().index;
  const auto can_send_entries = [&] { return matched_ && after_.index < last_index && link.has_credit(); };
  if (commit_index > announced_commit_) heartbeat_at_ = std::min(heartbeat_at_, now + commit_news_delay);
  if (!can_send_entries() && now < heartbeat_at_) return heartbeat_at_;
  if (!anchor(link, storage, now)) return never;

  replica_message::Append append{
      .previous = after_, .leader_commit = commit_index, .leader_last = last_index};
  if (can_send_entries()) append.entries = storage.read(after_.index + 1, batch_bytes);
  const bool has_entries = !append.entries.empty();
  if (!has_entries && now < heartbeat_at_) return heartbeat_at_;
  if (has_entries) after_ = {append.entries.back().term, after_.index + append.entries.size()};
  link.send(std::move(append), now);
  announced_commit_ = commit_index;
  heartbeat_at_ = never;
  return has_entries && can_send_entries() ? now : never;
}

}  // namespace grove
