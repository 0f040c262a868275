#pragma once

#include <map>
#include <set>
#include <span>

#include "base/bytes.h"
#include "base/units.h"
#include "clients/devices/sparkplug/definitions.h"

namespace grove::sparkplug {

// Follows the edge nodes at one broker, over any number of connections and restarts. It does no I/O. Data
// that may have followed an unseen birth waits for the next. The caller stores take_note() together with the
// values, and only then acknowledges their messages.
class Host {
 public:
  // After this, waiting data is read by the last birth, and a node that has stayed silent is dead.
  static constexpr Micros birth_patience = 10 * second;
  // The same wait where there is no last birth.
  static constexpr Micros first_birth_patience = 300 * second;
  static constexpr std::size_t max_waiting_bytes = std::size_t{16} << 20;

  struct Message {
    std::string_view topic;
    std::string_view bytes;
    bool wants_answer = false;  // False at QoS 0.
  };

  struct Origin {
    std::string_view publisher;  // GROUP/NODE or GROUP/NODE/DEVICE
    std::optional<std::uint64_t> sent_unix_ms;
    Micros arrival = 0;
    bool is_birth = false;
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    // Others are neither remembered nor sent commands.
    virtual bool has_sensors_under(std::string_view publisher) = 0;
    virtual void on_value(const Origin& origin, const Value& value) = 0;
    // The message at hand depends on a birth that has not come, so it must not be answered with success.
    virtual void on_doubt() = 0;
    // The metric's last value stopped being true.
    virtual void on_dead(std::string_view publisher, std::string_view metric, Micros unix_time) = 0;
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

  // These two throw MalformedInput.
  void restore(std::span<const Bytes> notes);
  void receive(const Message& message, Now now, Listener& listener);

  // Nodes publish at QoS 0, so whatever they said since the last connection is gone.
  void connect(Micros steady_now);
  // Ends the waits that have run out, and returns the nodes to ask for a rebirth.
  std::vector<std::string> tend(Now now, Listener& listener);
  bool needs_tending() const { return !unsettled_.empty(); }
  bool has_waiting_data() const { return waiting_bytes_ > 0; }

  bool has_note() const { return !changes_.empty() || !moved_.empty(); }
  Note take_note();

 private:
  struct Waiting {
    std::string bytes;
    Micros arrival = 0;
  };

  // A node itself, or one of its devices.
  struct Publisher {
    std::string birth;  // As it came, or empty.
    Definitions definitions;
    std::optional<std::uint64_t> session;  // The birth's bdSeq.
    std::uint64_t epoch = 0;               // The definitions hold while this is its node's.
    std::vector<Waiting> waiting;
    Micros waits_since = 0;
    bool ignores_requests = false;  // Waiting for it again would hold up every round for nothing.
  };

  struct Node {
    std::map<std::string, Publisher> publishers;  // By their whole names.
    std::uint64_t epoch = 1;                      // Rises at each birth and each gap.
    std::optional<std::uint64_t> next_sequence;
    Micros newest_time = 0;  // By the node's own clock.
    bool owes_birth = false;
    Micros silent_since = never;  // Since the connection began.
    Micros next_request = 0;
    Micros request_pause = 0;
  };

  using NodeEntry = std::pair<const std::string, Node>;
  using PublisherEntry = std::pair<const std::string, Publisher>;
  enum class Change : std::uint8_t { position, birth, waiting, settled };

  void check_sequence(NodeEntry& node, const Payload& payload, Listener& listener);
  void on_birth(Node& node, PublisherEntry& publisher, std::string_view bytes, const Payload& payload,
                Now now, Listener& listener);
  void on_data(NodeEntry& node, PublisherEntry& publisher, const Message& message, const Payload& payload,
               Now now, Listener& listener);
  void on_node_death(NodeEntry& node, const Payload& payload, Listener& listener);
  void bury(Node& node, PublisherEntry& publisher, Micros unix_time, Listener& listener);
  void settle(Node& node, PublisherEntry& publisher, Listener& listener);
  void forget_waiting(Publisher& publisher);
  void want_birth(NodeEntry& node);
  bool end_waits(NodeEntry& node, Now now, Listener& listener);
  static void pass_on(Node& node, Definitions& definitions, const Payload& payload, Origin origin,
                      Listener& listener);
  static void set_birth(Publisher& publisher, std::string_view bytes, const Payload& payload);

  void log(Change change, std::string_view name, std::uint64_t number, std::string_view bytes = {});
  void log_position(const NodeEntry& node);
  void log_everything();

  std::map<std::string, Node> nodes_;
  std::set<std::string> unsettled_;  // The nodes that tend() has to look at.
  std::set<std::string> moved_;      // Those whose position is not yet in a note.
  std::size_t waiting_bytes_ = 0;
  Bytes changes_;
  std::size_t whole_note_bytes_ = 0;
  std::size_t later_note_bytes_ = 0;
};

}  // namespace grove::sparkplug
