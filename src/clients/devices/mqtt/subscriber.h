#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/units.h"
#include "clients/devices/mqtt/bookmark.h"
#include "clients/devices/mqtt/drained_ids.h"
#include "clients/devices/mqtt/last_messages.h"
#include "clients/devices/mqtt/marker.h"
#include "clients/devices/mqtt/packets.h"
#include "clients/devices/mqtt/receipts.h"
#include "clients/devices/mqtt/retained_values.h"
#include "clients/devices/mqtt/subscriptions.h"

namespace grove::mqtt {

// Ends a connection, and not the session.
class BrokerError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Another client has connected with our id.
class SessionTakenOver : public BrokerError {
 public:
  using BrokerError::BrokerError;
};

struct SubscriberSettings {
  Login login;
  std::vector<std::string> filters;
  RetainedRepeats retained_repeats = RetainedRepeats::when_due;
  // For topics such as wills', whose retained messages are wanted at each connection. The broker may refuse
  // them.
  std::vector<std::string> state_filters;
};

// An MQTT 5 session that passes each message on once, over any number of connections and restarts. It does
// no I/O. In each turn the caller gives it what arrived, stores the messages together with take_note(), and
// only then sends what acknowledge() writes. Times are those of a steady clock.
class Subscriber {
 public:
  // Larger packets are skipped as they arrive.
  static constexpr std::size_t max_body_bytes = std::size_t{1} << 20;
  // receive() consumes some of any input of this size.
  static constexpr std::size_t max_packet_bytes = max_fixed_header_bytes + max_body_bytes;
  static constexpr Micros max_silence = 15 * second;
  // Messages that have waited for longer on a connection that lasts are a backlog, as after a break.
  static constexpr Micros max_stall = 3 * second;
  // A client that we have displaced is back within this time.
  static constexpr Micros rival_patience = 3 * second;

  // That a message may be a copy of an earlier one.
  struct Doubt {
    std::string_view cause;    // Empty if there is no doubt.
    bool may_be_news = false;  // It need not equal its topic's last message, so a state may have changed.
    bool is_unseen = false;    // If it is a copy, we have no record of the first.
    bool is_others_resend = false;    // It is unseen, and all that followed it follows it again.
    bool ends_repetition = false;     // This connection's messages so far have left every state as it was.
    bool may_be_redelivered = false;  // By the broker, together with the messages around it.
  };

  struct Message {
    std::string_view filter;
    std::string_view topic;
    std::string_view payload;
    bool is_too_large = false;  // Then it has no payload.
    std::size_t number = 0;     // For refuse().
    bool is_at_qos_0 = false;
    Doubt doubt;
    bool may_equal_last = false;  // Of its topic.
    bool is_retained = false;
    bool is_live = false;  // It is known not to have been queued during an absence.
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_message(const Message& message) = 0;
    // If so, the next message waits for another turn.
    virtual bool is_full() const { return false; }
    virtual void on_warning(const std::string& warning) = 0;
    // Messages before the next one are gone, or may be.
    virtual void on_loss(const std::string& how) = 0;
    // The same with no sign of a fault, as when the broker has been started, and so may have crashed.
    virtual void on_possible_loss() = 0;
    // A retained state at QoS 0 has come again, and is passed over. It may have been published anew, in
    // the time for which nobody has listened.
    virtual void on_old_state(std::string_view /*topic*/, std::string_view /*payload*/, Micros /*absence*/) {}
    // All that the broker had for us at set_mark() has come.
    virtual void on_mark() {}
    // The first session of these notes begins, so the broker has kept nothing for it.
    virtual void on_new_session() {}
    // The messages from here on are all that followed this one of the former bookmarks, until a loss is told.
    virtual void on_bookmark(std::size_t /*index*/) {}
  };

  struct Note {
    bool replaces = false;  // Earlier notes are no longer needed.
    Bytes bytes;
  };

  // Throws UserError. `seed` should differ between runs.
  Subscriber(SubscriberSettings settings, std::uint64_t seed);
  // Takes the stored notes, and the receipts of a spool of format 1. Throws MalformedInput.
  void restore(std::span<const Bytes> notes, std::span<const std::uint64_t> format_1_receipts);

  void set_client_id(std::string id) { login_.client_id = std::move(id); }
  // Another session has brought the same messages, so none that waits in one of unknown receipts is new.
  void note_other_session() { had_other_session_ = true; }
  // Those of other notes, for a subscriber that has none. The session may be still where one of them is.
  void set_former_bookmarks(std::vector<Bookmark> bookmarks) { former_bookmarks_ = std::move(bookmarks); }
  // Nothing unless the broker's numbers can prove it, and the broker tells of its starts. Throws
  // MalformedInput.
  static std::optional<Bookmark> bookmark_in(std::span<const Bytes> notes);
  // After restore(). One address may lead each host to a broker of its own, and those may be bridged.
  void set_host(std::string host) { drained_.set_host(std::move(host)); }
  void set_round(Micros period) { retained_.set_round(period); }
  // Unix time less the steady clock's.
  void set_clock_offset(Micros offset) {
    clock_offset_ = offset;
    retained_.set_clock_offset(offset);
  }

  // If a successor `may_have_session`, it leaves the subscriptions alone until a message shows whose they
  // are. If they are another's, receive() throws SessionTakenOver, and the message stays the broker's.
  void connect(Micros now, Bytes& out, bool may_have_session = false);
  // Returns how many bytes it consumed. Without room it stops at the first message, which stays the
  // broker's. Throws BrokerError; what was passed on until then must still be stored.
  std::size_t receive(ByteView input, bool has_room, Micros now, Listener& listener);
  // Writes a DISCONNECT. From then on receive() passes on only messages at QoS 0, which nobody else has.
  void disconnect(Bytes& out) {
    link_.is_leaving = true;
    if (has_emptied_queue() && link_.fences.empty() && link_.stalled_since == never)
      link_.left_at = link_.read_at;
    write_disconnect(out);
  }
  // The broker has then hung up, and all that it sent has been received.
  void note_clean_leave() { listened_until_ = std::max(listened_until_, link_.left_at); }
  // Marks the present end of the broker's queue. Requires !awaits_mark(). A new connection forgets the mark.
  void set_mark();
  // The same just after connect(). The connection's own subscriptions then serve as the mark.
  void mark_start() { link_.mark = Mark{false}; }
  bool awaits_mark() const { return link_.mark.has_value(); }
  // Whether the mark's marker has stayed away for long, as at a broker that forbids its topic.
  bool lacks_marker(Micros now) const;
  // Gives a message of this turn a PUBACK of failure, also if it comes again. Call it before take_note().
  void refuse(std::size_t number, Reply reply);
  bool has_note() const;
  std::optional<Note> take_note();
  // Call it at least every second. Throws BrokerError if the broker is silent.
  void acknowledge(Micros now, Bytes& out);

  // Whether on_possible_loss() tells of the broker's starts, also of those while we were away.
  bool is_told_of_starts() const { return is_told_of_starts_ || is_assumed_told_; }
  bool accepted() const { return link_.accepted; }
  bool subscribed() const;
  // The Unix time of the last ping that found no backlog. All that was published before it has come.
  Micros listened_until() const { return listened_until_; }
  // Since when this connection's next message may have waited, because we were frozen or had no room, or the
  // broker was silent. It is a Unix time, or never.
  Micros stalled_since() const {
    return link_.stalled_since == never ? never : std::max(link_.stalled_since, listened_until_);
  }
  // Whether this connection has brought all that was queued before it.
  bool has_read_backlog() const { return link_.has_read_backlog; }
  // The same, by a weaker sign at a broker without subscription ids, where the other never comes under load.
  bool has_emptied_queue() const { return link_.has_read_backlog || link_.had_room_to_spare; }
  // Mosquitto 2.0.11 charges a backlog at QoS 0 to our Receive Maximum, and never gives that back. Once it is
  // used up, some or all messages at QoS 1 stay unsent until the next connection.
  bool needs_new_connection() const { return may_hold_back() && link_.is_past_backlog; }
  bool awaits_room() const { return link_.awaits_room; }
  // When the oldest unanswered ping was sent, or never.
  Micros waits_since() const { return link_.fences.empty() ? never : link_.fences.front().sent_at; }
  // How many deliveries were provably copies, and so were left out.
  std::uint64_t repeat_count() const { return repeat_count_; }
  // How many messages the broker is known to have dropped.
  std::uint64_t drop_count() const { return drop_count_; }

 private:
  // A PINGREQ. Its answer proves that the broker has read the PUBACKs before it.
  struct Fence {
    std::uint64_t receipts = 0;
    std::uint64_t delivery_count = 0;
    bool followed_silence = false;
    Micros sent_at = 0;
    bool follows_mark = false;
    std::uint64_t count_at_qos_1 = 0;
    Micros unix_time = 0;
  };

  // It is passed with a message under a later subscription id, or with a later ping that finds the queue
  // empty. Under load only the first comes, and at rest only the second. Only Mosquitto is known to keep both
  // behind its queue, so at other brokers nothing but a marker passes it.
  struct Mark {
    bool owes_renewal = true;
    SubscriptionId first_id = no_subscription_id;  // Of that renewal.
    Micros set_at = never;                         // Unix time.
  };

  // A delivery of this turn.
  struct Answer {
    PacketId packet_id = 0;  // 0 at QoS 0, which is not answered.
    std::optional<std::uint64_t> receipt;
    Reply reply = Reply::success;
  };

  // What lasts for one connection.
  struct Link {
    Micros heard_at = 0;
    Micros pinged_at = 0;
    Micros ping_period = 5 * second;
    Micros read_at = never;        // The Unix time of the last turn that left no message waiting.
    Micros stalled_since = never;  // Likewise a Unix time.
    Micros stalled_until = 0;      // Only a later ping can show the end of that backlog.
    Micros left_at = 0;            // The Unix time of a DISCONNECT with no backlog.
    bool accepted = false;
    bool is_leaving = false;
    bool awaits_room = false;
    std::size_t bytes_to_skip = 0;
    std::deque<Subscriptions::Request> requests;
    bool request_is_sent = false;
    std::vector<Answer> answers;
    std::uint64_t delivery_count = 0;
    std::uint64_t fenced_count = 0;
    std::deque<Fence> fences;
    bool can_probe = false;
    bool owes_probe = true;  // No probe has followed the last message.
    Micros next_probe = 0;
    bool has_subscription_ids = false;
    Micros next_renewal = never;      // Set by the first message after the last.
    std::uint64_t renewed_count = 0;  // The delivery count at the last renewal.
    Micros wary_until = 0;
    SubscriptionId fetching_below = 0;  // Later subscriptions bring no retained states.
    SubscriptionId first_id = 0;
    std::set<std::pair<Digest, SubscriptionId>> fetched_topics;
    // Of states among the readings' topics. They are renewed at once, and a live reading has its own copy.
    std::set<SubscriptionId> fetching_ids;
    bool has_lost_messages = false;
    std::vector<std::string> unbroken_filters;  // The broker has queued all that they match.
    bool owes_survey = false;
    std::uint64_t old_queue_end = 0;  // The delivery count up to which a backlog may be an old state's.
    bool has_surveyed = false;        // All of the backlog, at a broker that marks its starts.
    bool has_read_backlog = false;
    bool had_room_to_spare = false;
    bool is_past_backlog = false;  // But for what the broker holds back.
    bool had_backlog_at_qos_0 = false;
    std::uint64_t backlog_count = 0;
    std::uint64_t count_at_qos_1 = 0;  // Of deliveries. Only those can wait at the broker for our PUBACKs.
    std::uint64_t most_in_flight = 1;  // Of those, when the broker answered a ping. It has room for 1.
    std::optional<Mark> mark;
    PacketId due_id = 0;  // Past a former bookmark, until the receipts know that the broker skips none.
  };

  void watch_for_stall(Micros now);
  std::size_t receive_packet(ByteView input, bool has_room, Micros now, Listener& listener);
  void on_connack(const Connack& connack, Listener& listener);
  void on_request_answered(const Reason& reason, Listener& listener);
  void on_pingresp(Listener& listener);
  void pass_mark(Listener& listener);
  void note_backlog_read();
  bool may_hold_back() const { return link_.had_backlog_at_qos_0 && link_.backlog_count >= receive_maximum; }
  void on_publish(bool is_too_large, Micros now, Listener& listener);
  void follow_bookmarks(Listener& listener);
  // Nothing if it is provably a copy, and otherwise any doubt.
  std::optional<Doubt> judge(Digest topic, Digest content, Micros now, Listener& listener);
  Doubt doubt_of(Receipts::Novelty novelty, Digest topic, Digest content) const;
  bool survey_backlog(ByteView input);
  bool is_state_fetched_again(Digest topic, Digest content);
  bool is_known_state(Digest topic, Digest content);
  void take_fetched_state(Digest topic, Digest content, Micros now, Listener& listener);
  void tell_old_state(Micros now, Listener& listener) const;
  bool shares_topics_with_readings(const std::string& filter) const;
  Digest as_retained(Digest content) const;
  bool is_for_states(const std::string& filter) const;
  bool wants_retained(const Subscriptions::Request& request) const;
  void tell_mishaps(Listener& listener);
  void on_version(bool is_new, Listener& listener);
  void probe(Micros now);
  void send_marker(Micros now, Bytes& out);
  void on_marker(Listener& listener);
  void renew_ids(Micros now);
  Note write_note(bool replaces);
  bool is_resent_after_upgrade();
  void ping(Micros now, Bytes& out);

  Login login_;
  std::vector<std::string> filters_;
  std::vector<std::string> state_filters_;
  Subscriptions subscriptions_;
  Receipts receipts_;
  DrainedIds drained_;
  Marker marker_;
  RetainedValues retained_;
  LastMessages last_messages_;
  std::unordered_set<Digest> format_1_receipts_;
  std::vector<Bookmark> former_bookmarks_;  // Until the first delivery.
  bool had_session_ = false;
  bool is_told_of_starts_ = false;
  bool is_assumed_told_ = false;         // For the absence of an upgrade, since earlier notes do not say.
  bool may_have_missed_states_ = false;  // The broker has lost messages since they were last fetched.
  bool had_other_session_ = false;
  bool has_others_backlog_ = false;  // Some of what was queued for another client may be yet to come.
  bool watches_bridges_ = true;
  Micros clock_offset_ = 0;
  Micros listened_until_ = 0;  // Unix time, with all subscriptions in place.
  Micros noted_until_ = 0;
  int hang_ups_at_sys_ = 0;  // Connections in a row that ended with a request for $SYS out.
  std::size_t whole_note_bytes_ = 0;
  std::size_t later_note_bytes_ = 0;
  std::uint64_t repeat_count_ = 0;
  std::uint64_t drop_count_ = 0;
  Link link_;
  Publish publish_;
};

}  // namespace grove::mqtt
