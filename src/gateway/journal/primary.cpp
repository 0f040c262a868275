#include "gateway/journal/primary.h"

#include "base/assert.h"

namespace grove::journal {
namespace {

constexpr std::size_t max_uncommitted_bytes = std::size_t{4} << 20;
constexpr std::size_t max_unanswered_bytes = std::size_t{1} << 20;
constexpr std::int64_t max_lead_bytes = 1 << 20;
constexpr std::size_t usual_append_bytes = std::size_t{256} << 10;

std::size_t bytes_of(const Record& record) { return sizeof record + record.content.size(); }

}  // namespace

Primary::Primary(HostName self, Copy& copy, OtherHosts& others, bool is_alone)
    : self_(std::move(self)),
      copy_(copy),
      others_(others),
      term_(copy.promised()),
      is_alone_(is_alone),
      uncommitted_(max_uncommitted_bytes) {}

bool Primary::has_room() const {
  const bool has_one_copy = is_alone_ || copy_.roster().members.size() == 1;
  const auto holds_up = [&](const auto& entry) {
    const auto& [host, other] = entry;
    if (!other.status()) return false;
    if (waits_for(host)) return !other.status()->stance.has_room;
    return has_one_copy && lead_bytes_ < 0 && is_far_behind(host) &&
           other.status()->stance.would_be_member() && !passes_over(other);
  };
  return uncommitted_.has_room() && std::ranges::none_of(others_, holds_up);
}

bool Primary::is_far_behind(const HostName& host) const {
  return is_followed_by(host) && feeds_.at(host).next <= copy_.last().index;
}

bool Primary::is_followed_by(const HostName& host) const {
  const auto feed = feeds_.find(host);
  return feed != feeds_.end() && feed->second.next != 0;
}

bool Primary::is_close_behind(const HostName& host) const {
  const auto feed = feeds_.find(host);
  return feed != feeds_.end() && feed->second.synced && feed->second.next > copy_.last().index;
}

Position Primary::append(Bytes content) {
  GROVE_ASSERT(content.size() <= max_record_bytes);
  const Record record{term_, std::move(content)};
  copy_.append(copy_.last().index + 1, record);
  uncommitted_.add(copy_.last().index, bytes_of(record));
  // Only the last record is owed, so that a spare that comes late stops nothing for long.
  lead_bytes_ = std::max<std::int64_t>(lead_bytes_, 0) - static_cast<std::int64_t>(bytes_of(record));
  return copy_.last();
}

void Primary::hear(const HostName& host, const Follow& follow, Micros now) {
  const auto found = feeds_.find(host);
  if (follow.term != term_ || found == feeds_.end()) return;
  Feed& feed = found->second;
  require_format(feed.next == 0 && follow.last_shared <= copy_.last().index, "a host follows out of turn");
  feed.next = follow.last_shared + 1;
  // Even with no records, since only this lets it drop what differs.
  send_next(others_.at(host), feed, now);
}

void Primary::hear(const HostName& host, const Synced& synced) {
  if (synced.term != term_ || !is_followed_by(host)) return;
  Feed& feed = feeds_.at(host);
  require_format(synced.index < feed.next, "a host has synced more than it was sent");
  feed.synced = synced.index;
  const std::size_t before = feed.unanswered.bytes();
  feed.unanswered.release_through(synced.index);
  lead_bytes_ = std::min<std::int64_t>(lead_bytes_ + (before - feed.unanswered.bytes()) / 2, max_lead_bytes);
}

void Primary::lose(const HostName& host) {
  is_spent_ |= is_followed_by(host) && waits_for(host);
  feeds_.erase(host);
}

void Primary::advance(Micros now) {
  invite(now);
  // A record of a term that some member has not promised could later pass for the furthest.
  const bool all_follow = std::ranges::all_of(copy_.roster().members, [&](const Roster::Member& member) {
    return member.host == self_ || is_alone_ || is_followed_by(member.host);
  });
  if (is_spent_) return;
  if (all_follow && copy_.last().term != term_) append({});
  if (all_follow) commit();
  for (auto& [host, feed] : feeds_) {
    if (feed.next == 0) continue;
    OtherHost& other = others_.at(host);
    while (can_take_more(other, feed) || feed.first_kept != copy_.outline().first_index())
      send_next(other, feed, now);
  }
}

void Primary::invite(Micros now) {
  for (auto& [host, other] : others_) {
    const std::optional<Status>& status = other.status();
    if (!other.can_share_copy() || !status->stance.knows_roster || status->roster.revision != term_.roster ||
        status->stance.promised > term_) {
      lose(host);
    } else if (!feeds_.contains(host)) {
      feeds_.emplace(host, Feed{ByteWindow(max_unanswered_bytes)});
      other.send(Invite{term_, copy_.outline(), is_alone_}, now);
    }
  }
}

// Records of earlier terms are committed only along with one of this term.
void Primary::commit() {
  LogIndex index = copy_.synced_index();
  for (const auto& [host, feed] : feeds_) {
    if (waits_for(host)) index = std::min(index, feed.synced.value_or(0));
  }
  if (!copy_.outline().holds({term_, index})) return;
  copy_.note_committed({term_, index});
  uncommitted_.release_through(index);
}

// A current member with a full disk has its reserve. Another host hears only what it may forget.
bool Primary::can_take_more(const OtherHost& other, const Feed& feed) const {
  return feed.next <= copy_.last().index && feed.unanswered.has_room() &&
         (other.status()->stance.has_room || other.status()->stance.is_current) &&
         (!passes_over(other) || copy_.roster().has(other.peer().name));
}

void Primary::send_next(OtherHost& other, Feed& feed, Micros now) {
  const LogIndex first_kept = copy_.outline().first_index();
  feed.next = std::max(feed.next, first_kept);
  Append append{
      .term = term_, .first_index = feed.next, .committed = copy_.committed(), .first_kept = first_kept};
  std::size_t bytes = 0;
  feed.first_kept = first_kept;
  while (can_take_more(other, feed) && bytes < usual_append_bytes)
    bytes += bytes_of(append.records.emplace_back(copy_.read(feed.next++)));
  feed.unanswered.add(feed.next - 1, bytes);
  other.send(Message(std::move(append)), now);
}

}  // namespace grove::journal
