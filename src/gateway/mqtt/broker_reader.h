#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>

#include "gateway/admission/admission.h"
#include "gateway/mqtt/broker_connection.h"
#include "gateway/mqtt/detours.h"
#include "gateway/mqtt/doubted_holds.h"
#include "gateway/mqtt/kept_messages.h"
#include "gateway/mqtt/kept_session.h"
#include "gateway/mqtt/newcomers.h"
#include "gateway/mqtt/returns.h"
#include "gateway/mqtt/sparkplug_reader.h"
#include "gateway/mqtt/strays.h"
#include "gateway/mqtt/takeovers.h"
#include "gateway/mqtt/wills.h"
#include "protocol/wire/trouble.h"

namespace grove::gateway {

struct TopicNames {
  std::string device;
  std::string_view segment;  // Empty if the topic names none.
};

struct MqttSettings {
  BrokerSettings broker;
  std::string verdict_topic;
  bool topics_name_segments = false;  // As in grove/SEGMENT/DEVICE, whichever filter matched.
  sparkplug::Peers peers;

  // The topic must match the filter.
  TopicNames names_in(std::string_view filter, std::string_view topic) const;
};

// Turns the bytes of one broker's session into batches, and into the notes that must be stored with them. It
// does no I/O. In each turn the caller fills a burst, stores it if it needs that, and only then acknowledges.
class BrokerReader {
 public:
  // The messages that share one sync.
  class Burst final : public mqtt::Subscriber::Listener {
   public:
    Burst(BrokerReader& reader, std::shared_ptr<const SensorTable> sensors, Instant now);

    // As Subscriber::receive(). If it throws, the burst must still be stored.
    std::size_t receive(ByteView input, bool has_room);
    // For a burst of its own, at the message's time of arrival. See keep_only_news().
    void read_again(KeptMessages::Message message, const SensorTable& earlier, std::set<Slot>& placed);
    // Buries Sparkplug nodes that stay silent, and asks for the rebirths that are due.
    void tend(Bytes& out);

    bool needs_storing() const;
    // Call it once the batch has been admitted.
    std::vector<InputNote> take_notes(const Refusals& refusals);

    const std::shared_ptr<const SensorTable> table;
    Batch batch;
    std::string loss;  // How the broker has lost messages, if it has.

   private:
    struct Parsed {
      std::size_t number = 0;
      std::size_t end_offer = 0;
      mqtt::Reply reply = mqtt::Reply::success;
    };

    void on_message(const mqtt::Subscriber::Message& message) override;
    // One batch describes only so many refusals.
    bool is_full() const override {
      return has_buried_offer_ || batch.refusals.size() >= Batch::max_described / 2;
    }
    void on_warning(const std::string& warning) override;
    void on_loss(const std::string& how) override;
    void on_possible_loss() override;
    void on_mark() override;
    void on_new_session() override;
    void on_bookmark(std::size_t index) override;
    void on_old_state(std::string_view topic, std::string_view payload, Micros absence) override;

    std::uint64_t faults() const;
    bool has_new_sensors() const;
    const std::set<std::string>* detours_for(const mqtt::Subscriber::Message& message) const;
    bool ends_detours() const;
    Micros unnoted_watch() const;
    void parse(const mqtt::Subscriber::Message& message, bool is_of_backlog);
    bool is_in_backlog(const mqtt::Subscriber::Message& message) const;
    // True if some of it awaits an edit.
    bool keep(const mqtt::Subscriber::Message& message, std::size_t first_refusal, bool has_offers);
    void mark_as_repeats(const mqtt::Subscriber::Message& message, std::size_t first_end,
                         std::size_t first_offer);
    void follow_returns(const mqtt::Subscriber::Message& message, bool is_faulty, std::size_t first_end,
                        std::size_t first_offer);
    bool may_have_waited(const mqtt::Subscriber::Message& message) const;
    std::optional<Micros> waited_since(const mqtt::Subscriber::Message& message) const;
    void note_signs_of_life(std::size_t first_offer, bool has_waited);
    void date_queued_ends(const mqtt::Subscriber::Message& message, std::size_t first_end, Micros since);
    void doubt_ends_from(std::size_t first_end);
    void note_strays(std::string_view segment, std::size_t first_offer);
    void end_holds_of_doubted(std::size_t first_refusal);
    bool may_hold_readings(std::string_view topic) const;
    void tell_refusals(const Refusals& refusals);

    BrokerReader& reader_;
    Micros steady_now_;
    std::vector<Parsed> messages_;
    bool has_room_ = false;
    bool clears_orphans_ = false;
    bool has_sparkplug_offers_ = false;
    // Values without times share the burst's, so one after that end would pass for a retry.
    bool has_buried_offer_ = false;
    std::optional<std::size_t>
        first_doubted_end_;  // Among the batch's, in the present run of doubted messages.
  };

  // Throws UserError if a topic is not valid. `seed` should differ between runs.
  BrokerReader(MqttSettings settings, const Mappings& mappings, std::uint64_t seed);
  // Reads the notes, which hold for the admission's term. Throws MalformedInput.
  void restore(const Admission& admission);

  // Call it before each connect().
  void prepare(const Admission& admission);
  // As Subscriber::connect().
  void connect(Micros now, Bytes& out, bool may_be_retired = false);
  // Marks the queue when a sensor has come or moved. Call it between each two bursts.
  void follow_seats(const Admission& admission);
  // As Subscriber::acknowledge().
  void acknowledge(Micros now, Bytes& out) { subscriber_.acknowledge(now, out); }
  // For a gateway that leaves no host behind, just before disconnect(). The births then wait at the head of
  // the queue for whoever reads it next.
  void ask_for_births(Micros unix_time, Bytes& out) const;
  // As Subscriber::disconnect().
  void disconnect(Bytes& out) { subscriber_.disconnect(out); }
  // The broker has hung up after that, and all that it sent has been received.
  void note_clean_leave() {
    subscriber_.note_clean_leave();
    sparkplug_.host.note_clean_leave();
  }
  bool needs_tending() const { return sparkplug_.host.needs_tending(); }
  // Keeps the repeats of an absence open while a birth may take them back. Call it between each two bursts.
  void follow_absences(Admission& admission, Instant now);
  // The part of that which must precede a burst with revocable ends.
  void await_births(Admission& admission, Instant now) const;

  // The devices that it is in doubt about. Call it between two bursts.
  std::vector<Trouble> doubts(const Admission& admission, Micros now);

  // Whether kept messages must be read by this table before it reads any other. Each burst that does so is
  // given to `admit`.
  bool must_read_again(const std::shared_ptr<const SensorTable>& table) const {
    return kept_.has_unknown() && kept_.table() != table;
  }
  void read_again(const std::shared_ptr<const SensorTable>& table, const std::function<void(Burst&)>& admit);
  KeptMessages& kept() { return kept_; }

  std::uint64_t term() const { return term_; }
  const mqtt::Subscriber& subscriber() const { return subscriber_; }
  const MqttSettings& settings() const { return settings_; }
  const std::string& address() const { return address_; }

 private:
  // Behind which the queue has nothing from before the edit that the present table has brought.
  enum class EditMark : std::uint8_t { owed, set, passed };

  void consider(std::span<const SparkplugSession> former_sessions);
  bool needs_mark(const Admission& admission);

  MqttSettings settings_;
  std::string address_;
  std::string note_key_;
  mqtt::Subscriber subscriber_;
  SparkplugReader sparkplug_;
  std::vector<std::vector<Bytes>> former_births_;  // For each of the subscriber's former bookmarks.
  Wills wills_;
  Wills orphans_;  // Held sensors whose queue this gateway does not read.
  Strays strays_;
  KeptMessages kept_;
  Returns returns_;
  absl::flat_hash_map<std::string, Micros> held_at_connection_;  // With the times of their values.
  // The sensors whose holds a message of this connection has ended, though it may be a copy.
  absl::flat_hash_set<std::string> suspended_in_connection_;
  // No end of a held value that is yet to come from this broker was published before that time.
  absl::flat_hash_map<std::string, Micros> well_until_;
  DoubtedHolds ended_in_doubt_;
  std::weak_ptr<const SensorTable> table_;  // Of the last burst.
  AbsentSessions absent_;
  Detours detours_;
  std::optional<Served> served_;  // When the broker last had no backlog for this session.
  EditMark mark_ = EditMark::passed;
  Newcomers newcomers_;
  std::vector<std::string> noted_newcomers_;
  Takeovers takeovers_{note_key_};
  Micros births_watched_until_ = 0;  // As stored. No Sparkplug change before this was lost.
  bool has_connected_ = false;
  bool starts_with_mark_ = false;   // Of the next connection.
  bool has_noted_absence_ = false;  // Of any broker.
  std::uint64_t term_ = 0;
};

}  // namespace grove::gateway
