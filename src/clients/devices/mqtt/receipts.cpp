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
// After so many, a skipped id is no habit of the broker.
constexpr std::size_t telling_steps = 16;

// The bits of a delivery's content that no subscription id touches. RabbitMQ gives a resend the newest one.
Digest look_of(Digest content) { return content & ~(Digest{max_variable_integer} << 32); }

}  // namespace

Digest Receipts::Receipt::look() const { return look_of(digest ^ packet_id); }

void Receipts::begin_connection(Session session) {
  if (session != Session::kept) {
    log_.clear();
    failures_.clear();
    overtaken_.clear();
    newest_id_.reset();
    confirmed_end_ = end_;
    remembered_from_ = 0;
    is_mosquitto_ = false;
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
  lookalikes_ = {};
  for (std::uint64_t position = begin(); position < end_; ++position)
    lookalikes_.add(at(position).look(), position >= confirmed_end_);
  doubted_.clear();
  has_delivery_ = false;
  steps_of_one_ = 0;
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

void Receipts::end_resends() {
  awaits_resends_ = false;
  lookalikes_.end_resends();
}

// RabbitMQ numbers each connection's deliveries from 1, resends too.
void Receipts::note_first_id(PacketId packet_id) {
  have_ids_restarted_ = packet_id == 1 && !log_.empty() && ids_skipped_before(packet_id) > 0;
  are_ids_kept_ = is_mosquitto_ && !have_ids_restarted_;
  are_resends_proven_ = are_resends_proven_ && !have_ids_restarted_;
}

Receipts::Novelty Receipts::take(const Delivery& delivery) {
  GROVE_ASSERT(delivery.packet_id != 0);
  if (!std::exchange(has_delivery_, true)) note_first_id(delivery.packet_id);
  const std::uint64_t position = end_;
  const Novelty novelty = judge(delivery);
  if (novelty != Novelty::resent && end_ == position && !are_ids_kept_) doubted_.push_back(delivery);
  if (doubted_.size() > receive_maximum) doubted_.pop_front();
  return novelty;
}

// One of them may be new. If it came again, it would use up the receipt of an equal one behind it.
void Receipts::add_doubted() {
  for (; !doubted_.empty(); doubted_.pop_front()) {
    add(doubted_.front());
    note_reply(end_ - 1, Reply::refused);
  }
}

Receipts::Novelty Receipts::judge(const Delivery& delivery) {
  const Digest look = look_of(delivery.content);
  const bool looks_alike = !are_ids_kept_ && lookalikes_.take(look, delivery.dup);
  const bool has_same_id = delivery.dup && is_resend(delivery.digest());
  if (has_same_id && are_resends_proven_) {
    are_ids_kept_ = true;
    return Novelty::resent;
  }
  if (has_same_id || looks_alike) {
    // If one resend has another id, the next can have an earlier one's by chance.
    are_resends_proven_ = false;
    follow_repetition(look);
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
  add_doubted();
  if (!delivery.dup) {
    end_resends();
    learn_numbering(delivery.packet_id);
  }
  // Mosquitto numbers a message before it finds the queue full.
  if (numbering_ == Numbering::counts_up && !log_.empty() && !std::exchange(has_gone_back_, false))
    note_skipped_ids(delivery);
  if (steps_of_one_ < telling_steps && !log_.empty())
    steps_of_one_ = ids_skipped_before(delivery.packet_id) == 0 ? steps_of_one_ + 1 : 0;
  add(delivery);
  return Novelty::fresh;
}

void Receipts::note_dropped(std::size_t count) {
  if (is_mosquitto_ || steps_of_one_ == telling_steps) mishaps_.dropped += count;
}

void Receipts::note_skipped_ids(const Delivery& delivery) {
  const std::size_t skipped = ids_skipped_before(delivery.packet_id);
  if (!delivery.may_overtake || skipped >= history) return note_dropped(skipped);
  mishaps_.ids_have_jumped = mishaps_.ids_have_jumped || skipped > 0;
  for (std::size_t back = 1; back <= skipped; ++back)
    overtaken_.insert(static_cast<PacketId>((id_count + delivery.packet_id - 1 - back) % id_count + 1));
}

void Receipts::end_backlog() {
  note_dropped(std::exchange(overtaken_, {}).size());
  if (reuses_ids() || (replay_ != Replay::undecided && !are_ids_kept_)) replay_ = Replay::none;
}

void Receipts::add(const Delivery& delivery) {
  newest_id_.reset();
  // The ids have wrapped around since.
  note_dropped(overtaken_.erase(delivery.packet_id));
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

void Receipts::follow_repetition(Digest look) {
  if (!repeated_end_ || ends_repetition()) {
    std::uint64_t position = end_ - 1;
    while (position > confirmed_end_ && at(position).look() != look) --position;
    repeated_end_ = position;
  }
  const std::uint64_t position = *repeated_end_;
  const bool goes_on = position >= begin() && position < end_ && at(position).look() == look;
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
    // A queue from before the history may seem to lie ahead, since ids wrap around. A short history may have
    // begun in another client's session.
    // But if all deliveries under its subscription id have receipts, messages were only dropped or expired.
    const bool is_in_reach = delivery.is_own_origin && delivery.origin >= replay_keys_from_;
    const bool may_be_older = !is_known && (are_ids_kept_ || !is_in_reach) &&
                              ((log_.size() >= short_history && !is_in_reach) ||
                               (skipped >= history && precedes_log(delivery.packet_id)));
    replay_ = may_be_older ? Replay::of_anything : Replay::of_receipts;
    has_gone_back_ = is_known || may_be_older || skipped >= history;
    mishaps_.ids_have_jumped = is_mosquitto_ || !have_ids_restarted_ || may_be_older;
    // At another broker, that may be only its way of numbering.
    mishaps_.went_back = has_gone_back_ && is_mosquitto_;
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

void Receipts::note_mosquitto() {
  if (numbering_ == Numbering::foreign || std::exchange(is_mosquitto_, true)) return;
  numbering_ = Numbering::counts_up;
  has_changed_ = true;
}

void Receipts::learn_numbering(PacketId fresh) {
  if (is_mosquitto_) return;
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
  // Mosquitto's ids tell a new message from these anyway, so no sync is spent on this.
  has_changed_ = has_changed_ || !is_mosquitto_;
  trim();
}

void Receipts::trim(std::size_t kept) {
  if (end_ - confirmed_end_ > max_unconfirmed) confirmed_end_ = end_ - max_unconfirmed;
  while (log_.size() > kept && begin() < confirmed_end_) drop_oldest();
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
