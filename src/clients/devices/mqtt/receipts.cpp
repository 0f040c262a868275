#include "clients/devices/mqtt/receipts.h"

#include <algorithm>
#include <bitset>
#include <limits>
#include <ranges>
#include <utility>

#include "base/assert.h"

namespace grove::mqtt {
namespace {

constexpr std::uint64_t no_repetition = std::numeric_limits<std::uint64_t>::max();
constexpr std::size_t id_count = 65'535;

}  // namespace

void Receipts::begin_connection(Session session) {
  if (session != Session::kept) {
    log_.clear();
    failures_.clear();
    overtaken_.clear();
    newest_id_.reset();
    confirmed_end_ = end_;
    remembered_from_ = 0;
    is_reuse_ruled_out_ = false;
    numbering_ = session == Session::lost ? Numbering::unknown : Numbering::foreign;
    has_changed_ = true;
  }
  may_be_resent_.clear();
  std::bitset<65'536> used_later;
  for (std::uint64_t position = end_; position > confirmed_end_;) {
    const Receipt& receipt = at(--position);
    // Such a broker reuses only an id whose PUBACK it has read. One that counts up may just wrap around.
    if (numbering_ == Numbering::reuses_ids && used_later[receipt.packet_id]) continue;
    used_later[receipt.packet_id] = true;
    may_be_resent_.insert(receipt.digest);
  }
  awaits_resends_ = !may_be_resent_.empty();
  // Otherwise an open receipt's id may since have gone to an equal message, whose first attempt was lost.
  are_resends_proven_ = numbering_ == Numbering::counts_up && end_ - confirmed_end_ <= history;
  replay_ = log_.empty() ? Replay::none : Replay::undecided;
  replay_keys_.clear();
  for (std::uint64_t position = end_ - std::min(history, log_.size()); position < end_; ++position)
    replay_keys_.insert(replay_key(at(position).digest, at(position).packet_id));
  replay_keys_from_ = log_.size() > history ? at(end_ - history - 1).next_origin : remembered_from_;
  repeated_end_.reset();
  last_fresh_id_ = 0;
  has_gone_back_ = false;
}

Receipts::Novelty Receipts::take(const Delivery& delivery) {
  GROVE_ASSERT(delivery.packet_id != 0);
  const Digest digest = delivery.digest();
  if (delivery.dup && is_resend(digest)) {
    if (are_resends_proven_) return Novelty::resent;
    follow_repetition(digest);
    return Novelty::doubtful;
  }
  repeated_end_ = no_repetition;
  if (delivery.dup && numbering_ == Numbering::foreign) {
    add(delivery);  // It may come yet again, once the session no longer seems foreign.
    return Novelty::doubtful;
  }
  if (numbering_ == Numbering::foreign) numbering_ = Numbering::unknown;
  // No delivery has had its id, and no return to an old state has shown.
  if (delivery.was_backlog && replay_ <= Replay::none && overtaken_.erase(delivery.packet_id) > 0) {
    const PacketId newest = newest_id_.value_or(log_.back().packet_id);
    add(delivery);
    newest_id_ = newest;
    return Novelty::fresh;
  }
  if (may_be_replay(delivery)) return Novelty::doubtful;
  if (may_be_forgotten(delivery)) return Novelty::forgotten;
  if (!delivery.dup) {
    end_resends();
    learn_numbering(delivery.packet_id);
  }
  // Mosquitto numbers a message before it finds the queue full.
  if (numbering_ == Numbering::counts_up && !log_.empty() && !std::exchange(has_gone_back_, false))
    note_skipped_ids(delivery);
  add(delivery);
  return Novelty::fresh;
}

void Receipts::note_skipped_ids(const Delivery& delivery) {
  const std::size_t skipped = ids_skipped_before(delivery.packet_id);
  if (!delivery.may_overtake || skipped >= history) {
    mishaps_.dropped += skipped;
    return;
  }
  mishaps_.ids_have_jumped = mishaps_.ids_have_jumped || skipped > 0;
  for (std::size_t back = 1; back <= skipped; ++back)
    overtaken_.insert(static_cast<PacketId>((id_count + delivery.packet_id - 1 - back) % id_count + 1));
}

void Receipts::end_overtaking() { mishaps_.dropped += std::exchange(overtaken_, {}).size(); }

void Receipts::add(const Delivery& delivery) {
  newest_id_.reset();
  // The ids have wrapped around since.
  mishaps_.dropped += overtaken_.erase(delivery.packet_id);
  log_.push_back(
      {delivery.packet_id, delivery.was_backlog, delivery.digest(), Reply::success, delivery.next_origin});
  ++end_;
  has_changed_ = true;
  trim();
}

void Receipts::note_reply(std::uint64_t position, Reply reply) {
  GROVE_ASSERT(position >= std::max(begin(), saved_end_) && position < end_);
  Receipt& receipt = log_[position - begin()];
  if (reply == Reply::success || receipt.reply != Reply::success) return;
  receipt.reply = reply;
  failures_.emplace(receipt.digest, reply);
}

Reply Receipts::reply_to(const Delivery& delivery) const {
  for (const Reply reply : {Reply::undecided, Reply::refused}) {
    if (failures_.contains({delivery.digest(), reply})) return reply;
  }
  return Reply::success;
}

bool Receipts::is_resend(Digest digest) {
  const auto found = may_be_resent_.find(digest);
  if (found == may_be_resent_.end()) return false;
  may_be_resent_.erase(found);
  // Resends come in their first order.
  if (may_be_resent_.empty() || digest == log_.back().digest) end_resends();
  return true;
}

void Receipts::follow_repetition(Digest digest) {
  if (!repeated_end_) {
    std::uint64_t position = end_ - 1;
    while (position > confirmed_end_ && at(position).digest != digest) --position;
    repeated_end_ = position;
  }
  const std::uint64_t position = *repeated_end_;
  const bool goes_on = position >= begin() && position < end_ && at(position).digest == digest;
  repeated_end_ = goes_on ? position + 1 : no_repetition;
}

// Reused ids do not show a return to an old state, but the subscription ids of its queue do.
bool Receipts::may_be_forgotten(const Delivery& delivery) const {
  if (!reuses_ids() || !delivery.was_backlog || replay_keys_from_ == 0) return false;
  const bool ids_have_wrapped = replay_keys_from_ > delivery.next_origin;
  return delivery.origin >= delivery.next_origin ||
         (delivery.origin < replay_keys_from_ && !ids_have_wrapped);
}

// A broker that reuses ids gives them as it sends, so a message may have another the second time.
Digest Receipts::replay_key(Digest digest, PacketId packet_id) const {
  return numbering_ == Numbering::reuses_ids ? digest ^ packet_id : digest;
}

// A broker that crashed and loaded an old state sends its queue of that time again, before all else. It also
// gives the following ids anew, so an equal message may be new. One that counts up gives itself away, since
// its ids do not go on from the last.
bool Receipts::may_be_replay(const Delivery& delivery) {
  if (replay_ == Replay::none) return false;
  const bool is_known = replay_keys_.contains(replay_key(delivery.digest(), delivery.packet_id));
  if (replay_ == Replay::undecided && numbering_ != Numbering::reuses_ids) {
    const std::size_t skipped = ids_skipped_before(delivery.packet_id);
    if (skipped == 0) {
      replay_ = Replay::none;
      return false;
    }
    mishaps_.ids_have_jumped = true;
    // A queue from before the history may seem to lie ahead, since ids wrap around. A short history may have
    // begun in another client's session.
    // But if all deliveries under its subscription id have receipts, messages were only dropped or expired.
    const bool is_in_reach = delivery.is_own_origin && delivery.origin >= replay_keys_from_;
    const bool may_be_older = !is_known && ((log_.size() >= short_history && !is_in_reach) ||
                                            (skipped >= history && precedes_log(delivery.packet_id)));
    replay_ = may_be_older ? Replay::of_anything : Replay::of_receipts;
    has_gone_back_ = is_known || may_be_older || skipped >= history;
    mishaps_.went_back = has_gone_back_ && numbering_ == Numbering::counts_up;
  }
  if (!delivery.was_backlog && (!is_known || delivery.origin != no_subscription_id)) replay_ = Replay::none;
  return replay_ == Replay::of_anything || (replay_ != Replay::none && is_known);
}

std::size_t Receipts::ids_skipped_before(PacketId packet_id) const {
  return (id_count + packet_id - newest_id_.value_or(log_.back().packet_id) - 1) % id_count;
}

bool Receipts::precedes_log(PacketId packet_id) const {
  const std::size_t distance = (id_count + log_.front().packet_id - packet_id) % id_count;
  return distance > 0 && distance < history;
}

void Receipts::rule_out_reuse() {
  if (numbering_ == Numbering::foreign || std::exchange(is_reuse_ruled_out_, true)) return;
  numbering_ = Numbering::counts_up;
  has_changed_ = true;
}

void Receipts::learn_numbering(PacketId fresh) {
  if (is_reuse_ruled_out_) return;
  // The lowest free id is never above Receive Maximum.
  if (fresh <= last_fresh_id_ && last_fresh_id_ <= receive_maximum) {
    numbering_ = Numbering::reuses_ids;
  } else if (numbering_ == Numbering::unknown &&
             (fresh > receive_maximum || (last_fresh_id_ != 0 && confirmed_end_ == end_))) {
    numbering_ = Numbering::counts_up;
  }
  last_fresh_id_ = fresh;
}

void Receipts::confirm(std::uint64_t position) {
  GROVE_ASSERT(position <= end_);
  if (position <= confirmed_end_) return;
  confirmed_end_ = position;
  // A broker that counts up cannot give a new message one of these ids soon, so no sync is spent on this.
  has_changed_ = has_changed_ || numbering_ != Numbering::counts_up;
  trim();
}

void Receipts::trim(std::size_t kept) {
  if (end_ - confirmed_end_ > max_unconfirmed) confirmed_end_ = end_ - max_unconfirmed;
  while (log_.size() > kept && begin() < confirmed_end_) drop_oldest();
}

void Receipts::shorten(SubscriptionId next_origin) {
  const auto of_last_ids =
      static_cast<std::size_t>(std::ranges::count(log_, next_origin, &Receipt::next_origin));
  trim(reuses_ids() ? std::min(short_history + of_last_ids, history) : short_history);
}

void Receipts::drop_oldest() {
  remembered_from_ = log_.front().next_origin;
  if (log_.front().reply != Reply::success)
    failures_.erase(failures_.find({log_.front().digest, log_.front().reply}));
  log_.pop_front();
}

void Receipts::save(ByteWriter& out, bool everything) {
  const std::uint64_t first = everything ? begin() : std::max(begin(), saved_end_);
  out.number(end_ - first);
  for (std::uint64_t position = first; position < end_; ++position) encode(out, at(position));
  out.number(log_.size());
  out.number(end_ - confirmed_end_);
  encode(out, numbering_);
  saved_end_ = end_;
  has_changed_ = false;
}

void Receipts::load(ByteReader& in) {
  for (std::size_t left = in.count(); left > 0; --left, ++end_) {
    log_.push_back(decoded<Receipt>(in));
    if (log_.back().reply != Reply::success) failures_.emplace(log_.back().digest, log_.back().reply);
  }
  for (const std::size_t kept = in.number(log_.size()); log_.size() > kept;) drop_oldest();
  confirmed_end_ = end_ - in.number(log_.size());
  decode(in, numbering_);
  saved_end_ = end_;
}

void Receipts::load_reach(ByteReader& in, SubscriptionId next_origin) {
  for (Receipt& receipt : std::views::reverse(log_)) {
    if (receipt.next_origin != 0) break;
    receipt.next_origin = next_origin;
  }
  if (!in.done()) {
    remembered_from_ = in.number<SubscriptionId>(max_variable_integer + 1);
  } else if (!reuses_ids() && log_.size() >= short_history) {
    remembered_from_ = next_origin;  // The log may have been trimmed.
  }
}

}  // namespace grove::mqtt
