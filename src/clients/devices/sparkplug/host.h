#pragma once

#include <map>
#include <set>
#include <span>

#include "base/bytes.h"
#include "base/units.h"
#include "clients/devices/sparkplug/definitions.h"
#include "clients/devices/sparkplug/peers.h"

namespace grove::sparkplug {

// Follows the edge nodes at one broker, over any number of connections and restarts. It does no I/O.
//
// Data has no meaning without its birth, and any birth may number its aliases anew. So a birth describes data
// only while every message of its node since then is known to have been seen. All other data is refused, and
// the node is asked for a rebirth. The caller stores take_note() together with the values, and only then
// acknowledges their messages.
class Host {
 public:
  // A node that has stayed silent for this long after a connection began is dead.
  static constexpr Micros birth_patience = 10 * second;

  struct Message {
    std::string_view topic;
    std::string_view bytes;
    bool is_at_qos_0 = false;
    bool is_too_large = false;  // Then it has no bytes.
    bool is_live = false;       // It is known not to have been queued during an absence.
  };

  // A possible loss has ended a publisher's holds, and nothing since has shown that a message was lost.
  struct Suspension {
    Micros noted_at = 0;     // In Unix time.
    Micros heard_until = 0;  // By the node's clock.
    Micros age = 0;          // Of the last sign of a possible loss, at the birth.
  };

  struct Origin {
    std::string_view publisher;  // GROUP/NODE or GROUP/NODE/DEVICE
    std::optional<std::uint64_t> sent_unix_ms;
    bool is_birth = false;
    std::optional<std::uint64_t> born_unix_ms;  // When the birth that describes it was sent.
    bool follows_deafness = false;  // It is a birth, and changes in the last absence may have been lost.
    std::optional<Suspension> suspension;  // Of a birth, which ends it.
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    // Others are neither remembered nor sent commands.
    virtual bool has_sensors_under(std::string_view publisher) = 0;
    virtual void on_value(const Origin& origin, const Value& value) = 0;
    // The metric's last value stopped being true, at this time if it is known.
    virtual void on_dead(std::string_view publisher, std::string_view metric,
                         std::optional<Micros> unix_time) = 0;
    // Before on_dead(): a change may have been lost at any time after this, or after the metric's last.
    virtual void on_gap(std::string_view /*publisher*/, std::string_view /*metric*/, Micros /*unix_time*/) {}
    // As on_dead(), for all under a publisher whose birth is not known. Its values can outlast that
    // knowledge.
    virtual void on_stranger_dead(std::string_view publisher, std::optional<Micros> unix_time) = 0;
    // Data could not be read, so any value under the publisher may have changed. True if one is held.
    virtual bool on_unread(std::string_view publisher, std::optional<Micros> unix_time) = 0;
    // No birth has shown what became of the metric in the last absence.
    virtual void on_unheard(std::string_view publisher, std::string_view metric) = 0;
    // Data that 0.3.0 stored for a later birth is given up.
    virtual void on_refused(std::string_view publisher, std::string_view cause) = 0;
    virtual void on_warning(const std::string& warning) = 0;
  };

  struct Now {
    Micros steady = 0;
    Micros unix_time = 0;
  };

  struct Note {
    bool replaces = false;  // Earlier notes are no longer needed.
    Bytes bytes;
  };

  // Call it before restore().
  void set_peers(Peers peers) { peers_ = std::move(peers); }
  // Throws MalformedInput.
  void restore(std::span<const Bytes> notes);
  // Takes another host's notes for its own, before a connection's first message. That must be known to follow
  // the last at QoS 1 which they describe, at a broker that tells of losses. Throws MalformedInput.
  void inherit(std::span<const Bytes> notes);
  // Throws MalformedInput if none of the message can be read.
  void receive(const Message& message, Now now, Listener& listener);
  // For the messages that the broker resends after another client had them. From a node's birth on, they can
  // be received like new ones, provided that their values count only by their own times.
  bool can_follow(std::string_view topic);
  // When this topic's node sent its last message. A gap before that would have ended its births.
  std::optional<Micros> last_heard(std::string_view topic) const;
  // For a message that may be a copy, and may be news. Throws MalformedInput.
  void pass_over(const Message& message, Now now, Listener& listener);

  // Unless note_loss() will be called for any loss at QoS 1 during the absence, no birth outlasts it.
  void connect(Micros steady_now, bool are_losses_told);
  // The connection has ended with no message lost on its way.
  void note_clean_leave();
  // The broker has lost messages, and any of them may have been a birth.
  void note_loss(Listener& listener);
  // The same with no sign that any is lost, so the session's next birth may confirm what this ends.
  void note_possible_loss(Now now, Listener& listener);
  // The steady time of the earliest such call whose births are still awaited, or never.
  Micros suspended_since(Micros steady_now) const;
  // Sensors have come from another gateway, and any node that has been heard may have them.
  void ask_all(Listener& listener);
  // All that it has heard, of those with sensors.
  std::vector<std::string> nodes() const;
  // Returns the nodes to ask for a rebirth.
  std::vector<std::string> tend(Now now, Listener& listener);
  bool needs_tending() const { return !unsettled_.empty() || peers_.is_asked(); }
  // Whether a birth may yet show that a value changed in the last absence.
  bool awaits_births() const;

  // The publishers whose life or aliases have come into doubt in the last hour, and still are.
  std::vector<std::string> doubted(Micros steady_now);

  bool has_note() const { return !changes_.empty() || !moved_.empty(); }
  // If `is_whole`, it replaces all others.
  Note take_note(bool is_whole = false);

 private:
  // Of a birth. At QoS 1 the broker keeps later births for us. 0.3.0 did not note it.
  enum class Qos : std::uint8_t { zero, one, unknown };

  // A node itself, or one of its devices.
  struct Publisher {
    std::string birth;  // As it came, or empty.
    Definitions definitions;
    std::optional<std::uint64_t> session;  // The birth's bdSeq.
    std::optional<std::uint64_t> born_unix_ms;
    std::uint64_t epoch = 0;  // The definitions hold while this is its node's.
    Qos qos = Qos::zero;
    bool was_unheard = false;  // Its birth has ended with an absence, and no other has come.
    std::size_t waiting_count =
        0;  // Messages that 0.3.0 kept for a later birth, and that are owed a verdict.
  };

  struct Node {
    std::map<std::string, Publisher> publishers;  // By their whole names.
    std::uint64_t epoch = 1;                      // Rises whenever its births cease to hold.
    std::optional<std::uint64_t> next_sequence;
    std::uint64_t unread_count = 0;  // Unreadable messages since the last, which may each have had a number.
    bool was_unwatched = false;      // It has not been heard since the connection began.
    bool was_left_cleanly = false;   // At the end of the last connection, and no other has begun.
    bool may_resume = false;         // The same, of the connection before the present one.
    Micros sent_at = 0;              // Of its last message, by its own clock. 0 if that had no time.
    Micros arrived_at = 0;
    bool owes_birth = false;
    Micros silent_since = never;          // Since the connection began.
    std::optional<Micros> unheard_since;  // While a publisher that was unheard has time to be born.
    Micros next_request = 0;
    Micros request_pause = 0;
  };

  struct Suspended {
    Now since;
    Micros heard_until = 0;
  };

  using NodeEntry = std::pair<const std::string, Node>;
  using PublisherEntry = std::pair<const std::string, Publisher>;
  // `waiting` is data that 0.3.0 kept for a later birth. The publisher's next `epoch` ends the wait.
  enum class Change : std::uint8_t { position, birth, waiting, epoch, unit };

  void on_unreadable(const Topic& topic, Listener& listener);
  void end_births(NodeEntry& node, const Topic& topic, std::optional<Micros> unix_time, Listener& listener);
  bool was_queued(const Node& node, Micros sent_at, Now now) const;
  void check_absence(NodeEntry& node, bool is_at_qos_0, bool is_from_queue, Listener& listener);
  void note_unheard(NodeEntry& node, Publisher& publisher);
  void give_up_absence(NodeEntry& node, bool is_silent, Listener& listener);
  static std::optional<Micros> just_after_last_message(const Node& node);
  void check_sequence(NodeEntry& node, const Payload& payload, std::optional<Micros> gap_from,
                      Listener& listener);
  void on_birth(NodeEntry& node, PublisherEntry& publisher, const Message& message, const Payload& payload,
                Now now, Listener& listener);
  void on_data(NodeEntry& node, PublisherEntry& publisher, const Payload& payload, Now now,
               Listener& listener);
  void on_node_death(NodeEntry& node, std::optional<std::uint64_t> session, Listener& listener);
  // These end births, and the holds of their metrics.
  void bury_after_gap(NodeEntry& node, std::optional<Micros> gap_from, Listener& listener);
  void bury_all(NodeEntry& node, std::optional<Micros> unix_time, Listener& listener);
  void bury(PublisherEntry& publisher, std::optional<Micros> unix_time, Listener& listener);
  void end_holds(const PublisherEntry& publisher, std::optional<Micros> unix_time, Listener& listener) const;
  void give_up_suspensions(const NodeEntry& node);
  void want_birth(NodeEntry& node);
  void end_living_holds(const NodeEntry& node, Listener& listener);
  void note_doubt(const std::string& publisher) { doubted_[publisher] = never; }
  void doubt_living(const NodeEntry& node);
  void end_doubts(const NodeEntry& node);
  void pass_on(NodeEntry& node, PublisherEntry& publisher, const Payload& payload, bool is_birth, Now now,
               Listener& listener);
  static void set_birth(NodeEntry& node, PublisherEntry& publisher, std::string_view bytes,
                        const Payload& payload);
  static const Publisher* own_of(const NodeEntry& node);
  static std::string node_of(const std::string& publisher);

  void log(Change change, std::string_view name, std::uint64_t number, std::string_view bytes = {});
  void log_position(const NodeEntry& node);
  void log_everything();

  Peers peers_;
  std::map<std::string, Node> nodes_;
  std::set<std::string> unsettled_;        // The nodes that tend() has to look at.
  std::set<std::string> followed_;         // Those with a birth among another client's resends.
  std::set<std::string> strangers_;        // Those that were heard, and had no sensor here.
  std::set<std::string> moved_;            // Those whose position is not yet in a note.
  std::map<std::string, Micros> doubted_;  // Each with the time at which doubted() first saw that.
  // By publisher. It is not stored, so after a restart the holds stay ended.
  std::map<std::string, Suspended> suspended_;
  Micros possible_loss_at_ = 0;  // The last, by the steady clock.
  bool are_losses_told_ = false;
  Micros connected_at_ = 0;
  Bytes changes_;
  std::size_t whole_note_bytes_ = 0;
  std::size_t later_note_bytes_ = 0;
};

}  // namespace grove::sparkplug
