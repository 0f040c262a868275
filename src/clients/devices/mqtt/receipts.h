#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <unordered_set>
#include <utility>

#include "base/codec.h"
#include "clients/devices/mqtt/digest.h"
#include "clients/devices/mqtt/lookalikes.h"
#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// The deliveries at QoS 1 that were taken in one session, in order, so that none is taken twice. A receipt is
// confirmed once the broker is known to have read its PUBACK. Packet ids prove something only where the
// broker has shown that they do. Elsewhere a delivery that looks like an earlier one is in doubt.
class Receipts {
 public:
  // How far back a broker that returns to an old state is recognized. Half of all packet ids: within that
  // reach, an id that comes again has not simply wrapped around.
  static constexpr std::size_t history = 32'768;
  // A log of this length may have been cut short, by a release up to 0.7.0.
  static constexpr std::size_t short_history = 1024;
  // Far above Receive Maximum, which some brokers ignore.
  static constexpr std::size_t max_unconfirmed = std::size_t{1} << 20;

  struct Delivery {
    PacketId packet_id = 0;
    Digest content = 0;
    bool dup = false;
    bool was_backlog = false;  // Known to have been queued before this connection subscribed.
    SubscriptionId origin = no_subscription_id;  // Without one, that cannot be known.
    SubscriptionId next_origin = 0;              // The session's ids so far are below this.
    bool is_own_origin = false;                  // We gave that id, to one of the present filters.
    bool may_overtake = false;                   // The broker may be holding earlier ones back.

    Digest digest() const { return content ^ packet_id; }
  };

  enum class Novelty : std::uint8_t {
    fresh,
    resent,     // Provably a delivery that was taken before.
    doubtful,   // It may be one, or a new message that looks the same.
    forgotten,  // It may be one whose receipt is gone, or any new message.
  };

  // What the packet ids have given away.
  struct Mishaps {
    std::uint64_t dropped = 0;
    bool ids_have_jumped = false;  // Between connections. It may be only that the broker reuses them.
    bool went_back = false;        // The broker has returned to an old state.
  };

  enum class Session : std::uint8_t {
    lost,
    kept,
    foreign,  // It was kept, but its receipts were not.
  };

  void begin_connection(Session session);
  // One that no earlier receipt can stand for gets its own.
  Novelty take(const Delivery& delivery);
  // Whether the last delivery ended a run of doubtful ones that equal the newest receipts, in their order.
  // Copies or not, they then leave every state as it was.
  bool ends_repetition() const { return repeated_end_ == end_; }
  // Whether the session is another client's, and has brought nothing yet that is known to be new.
  bool is_foreign() const { return numbering_ == Numbering::foreign; }
  bool have_ids_restarted() const { return have_ids_restarted_; }
  bool reuses_ids() const { return numbering_ == Numbering::reuses_ids; }
  // The broker has said that it is one. It counts up as it queues, and keeps a message's id.
  void note_mosquitto();
  bool is_mosquitto() const { return is_mosquitto_; }
  // Of the last delivery, unless that was of a backlog, whose ids may have wrapped around.
  std::optional<PacketId> last_live_id() const {
    return log_.empty() || log_.back().was_backlog ? std::nullopt : std::optional(log_.back().packet_id);
  }
  // The broker holds nothing back. What was overtaken and has not come was dropped, and no old queue follows.
  void end_backlog();
  Mishaps take_mishaps() { return std::exchange(mishaps_, {}); }
  // The position that the next delivery gets, if it is new.
  std::uint64_t end() const { return end_; }
  // Of a delivery that was taken since the last save(), so that it gets the same reply if it comes again.
  void note_reply(std::uint64_t position, Reply reply);
  Reply reply_to(const Delivery& delivery) const;
  // The broker has had its time: what it has not resent by now, it never will.
  void end_resends();

  // What to confirm once the broker has read the PUBACKs of all deliveries so far.
  std::uint64_t position() const { return awaits_resends_ ? confirmed_end_ : end_; }
  void confirm(std::uint64_t position);
  // Forgets confirmed receipts, down to this many in all.
  void trim(std::size_t kept = history);

  bool has_changed() const { return has_changed_; }
  // Writes the changes since the last call, or everything.
  void save(ByteWriter& out, bool everything);
  void load(ByteReader& in);
  // What a note of format 2 lacks. The loaded receipts are of ids below `next_origin`.
  void save_reach(ByteWriter& out) const { out.number(remembered_from_); }
  void load_reach(ByteReader& in, SubscriptionId next_origin);

 private:
  enum class Numbering : std::uint8_t { unknown, counts_up, reuses_ids, foreign, last = foreign };

  // What a connection's first deliveries can be, besides resends and new messages.
  enum class Replay : std::uint8_t { undecided, none, of_receipts, of_anything };

  struct Receipt {
    PacketId packet_id = 0;
    bool was_backlog = false;
    Digest digest = 0;  // Of the packet id too.
    Reply reply = Reply::success;
    SubscriptionId next_origin = 0;
    GROVE_FIELDS(packet_id, was_backlog, digest, reply)

    Digest look() const;
  };

  std::uint64_t begin() const { return end_ - log_.size(); }
  const Receipt& at(std::uint64_t position) const { return log_[position - begin()]; }
  void note_first_id(PacketId packet_id);
  Novelty judge(const Delivery& delivery);
  void add_doubted();
  void add(const Delivery& delivery);
  bool is_resend(Digest digest);
  Digest replay_key(Digest digest, PacketId packet_id) const;
  void follow_repetition(Digest look);
  bool may_be_forgotten(const Delivery& delivery) const;
  bool may_be_replay(const Delivery& delivery);
  std::size_t ids_skipped_before(PacketId packet_id) const;
  void note_skipped_ids(const Delivery& delivery);
  void note_dropped(std::size_t count);
  bool precedes_log(PacketId packet_id) const;
  void learn_numbering(PacketId fresh);
  void drop_oldest();

  std::deque<Receipt> log_;
  std::multiset<std::pair<Digest, Reply>> failures_;  // The log's replies other than success.
  std::uint64_t end_ = 0;
  std::uint64_t confirmed_end_ = 0;
  Numbering numbering_ = Numbering::unknown;
  bool is_mosquitto_ = false;
  SubscriptionId remembered_from_ = 0;  // Every delivery under this subscription id or a later is in the log.
  std::uint64_t saved_end_ = 0;
  bool has_changed_ = false;
  std::set<PacketId> overtaken_;
  std::optional<PacketId> newest_id_;  // If the log ends with one that was overtaken.

  // Of this connection.
  std::unordered_multiset<Digest> may_be_resent_;
  Lookalikes lookalikes_;
  std::deque<Delivery> doubted_;  // Since the last fresh one. They have no receipts yet.
  bool has_delivery_ = false;
  bool have_ids_restarted_ = false;
  bool are_ids_kept_ = false;     // A resend is known to have its first id.
  std::size_t steps_of_one_ = 0;  // Between the ids of fresh deliveries.
  bool awaits_resends_ = false;
  bool are_resends_proven_ = false;
  Replay replay_ = Replay::none;
  std::unordered_set<Digest> replay_keys_;
  SubscriptionId replay_keys_from_ = 0;
  std::optional<std::uint64_t> repeated_end_;  // Where the present run of doubtful resends has got to.
  bool has_gone_back_ = false;                 // And no fresh delivery has come since.
  Mishaps mishaps_;
  PacketId last_fresh_id_ = 0;
};

}  // namespace grove::mqtt
