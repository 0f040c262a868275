#include "clients/devices/mqtt/receipts.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "base/assert.h"

namespace grove::mqtt {

void Receipts::begin_connection(bool session_present) {
  if (!session_present) {
    log_.clear();
    refused_.clear();
    confirmed_end_ = end_;
    numbering_ = Numbering::unknown;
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
  may_be_replayed_ = numbering_ != Numbering::reuses_ids;
  next_replay_.reset();
  last_fresh_id_ = 0;
}

bool Receipts::take(const Delivery& delivery) {
  GROVE_ASSERT(delivery.packet_id != 0);
  const Digest digest = delivery.digest();
  if (delivery.dup && !next_replay_ && is_resend(digest)) return false;
  if (may_be_replayed_ && is_replay(digest, delivery.dup)) return false;
  may_be_replayed_ = false;
  next_replay_.reset();
  if (!delivery.dup) {
    end_resends();
    learn_numbering(delivery.packet_id);
  }
  log_.push_back({delivery.packet_id, delivery.was_backlog, digest});
  ++end_;
  has_changed_ = true;
  trim();
  return true;
}

void Receipts::note_refused(std::uint64_t position) {
  GROVE_ASSERT(position >= std::max(begin(), saved_end_) && position < end_);
  Receipt& receipt = log_[position - begin()];
  if (!std::exchange(receipt.was_refused, true)) refused_.insert(receipt.digest);
}

bool Receipts::is_resend(Digest digest) {
  const auto found = may_be_resent_.find(digest);
  if (found == may_be_resent_.end()) return false;
  may_be_resent_.erase(found);
  // Resends come in their first order.
  if (may_be_resent_.empty() || digest == log_.back().digest) end_resends();
  return true;
}

// A broker that crashed and loaded an old state sends its queue of that time again, before all else. It also
// gives the following ids anew, so an equal message without DUP is old only if it could have been queued.
bool Receipts::is_replay(Digest digest, bool dup) {
  const auto agrees = [&](std::uint64_t position) {
    const Receipt& receipt = at(position);
    if (receipt.digest != digest) return false;
    if (numbering_ == Numbering::counts_up) return dup || receipt.was_backlog;
    return !dup && receipt.was_backlog && (next_replay_ || position < confirmed_end_);
  };
  if (next_replay_) {
    const std::uint64_t position = (*next_replay_)++;
    return position < end_ && agrees(position);
  }
  for (std::uint64_t position = end_; position > end_ - std::min(history, log_.size()); --position) {
    if (!agrees(position - 1)) continue;
    next_replay_ = position;
    return true;
  }
  return false;
}

void Receipts::learn_numbering(PacketId fresh) {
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

void Receipts::trim() {
  if (end_ - confirmed_end_ > max_unconfirmed) confirmed_end_ = end_ - max_unconfirmed;
  while (log_.size() > history && begin() < confirmed_end_) drop_oldest();
}

void Receipts::drop_oldest() {
  if (log_.front().was_refused) refused_.erase(refused_.find(log_.front().digest));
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
    if (log_.back().was_refused) refused_.insert(log_.back().digest);
  }
  for (const std::size_t kept = in.number(log_.size()); log_.size() > kept;) drop_oldest();
  confirmed_end_ = end_ - in.number(log_.size());
  decode(in, numbering_);
  saved_end_ = end_;
}

}  // namespace grove::mqtt
