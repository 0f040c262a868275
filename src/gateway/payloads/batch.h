#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/payloads/reading_context.h"
#include "gateway/payloads/sensor_table.h"
#include "gateway/payloads/value_place.h"
#include "model/readings/hold_timeline.h"

namespace grove::gateway {

// One value with nothing to describe it but its time.
struct Sample {
  std::string_view device;
  std::string_view field;
  std::string_view value;
  std::optional<Micros> unix_time;
};

// The messages of one request or one burst, matched to sensors and turned into steps.
// Inputs build theirs side by side.
class Batch {
 public:
  // Past this, refusals are counted and not described.
  static constexpr std::size_t max_described = 10'000;
  static constexpr std::size_t max_name_bytes = 256;

  struct Offer {
    Slot sensor = 0;
    ParsedValue value;  // By the table's id. It is a refusal only if one of its former values is none.
    Micros unix_time = 0;
    // Of the number as it was sent. An edit of the scale may give its retry another value.
    std::uint64_t text_digest = 0;
    std::uint32_t formers_end = 0;  // For former_values().
    std::uint32_t places_end = 0;   // For place_of().

    void note_text(std::string_view text) {
      for (const unsigned char letter : text) text_digest = text_digest * 257 + letter;
    }
  };

  // The sensor's earlier values are no longer held.
  struct HoldEnd {
    using Kind = HoldTimeline::End::Kind;

    Slot sensor = 0;
    Micros unix_time = 0;
    std::size_t earlier_offers = 0;
    Kind kind = Kind::stamped;
    Micros arrival = never;
    // Of an unstamped one, for order_hold_ends_by_time.
    std::optional<Micros> stated_time;  // When its message says that it was so.
    bool keeps_place = false;           // Its message has a time that says nothing.
    bool is_for_lost_session = false;   // It spares a value that has come another way.
    bool is_backdated = false;          // To the start of an absence, since it has no time of its own.
    StatusReach reach;
    bool is_revocable = false;  // A birth with the same value may take it back.
    Micros revokes = never;     // Of such a birth: the arrival of that end.
  };

  // What a message has said of a held sensor of another segment.
  struct Stray {
    Slot sensor = 0;
    std::optional<Offer> offer;  // If it was a good value.
  };

  struct Refusal {
    std::string name;  // The sensor's, or else the name or the line as it came.
    std::string_view verdict;
    std::string cause;                // Where the verdict does not say it all.
    std::optional<Micros> unix_time;  // If the sensor and the time are known.
  };

  // One of `offers` that may have been taken before.
  struct Copy {
    std::size_t offer = 0;
    bool ends_hold = false;
  };

  // How an offer came from its field.
  struct Derivation {
    const Message::Field* field = nullptr;
    Slot sensor = 0;
    const MetricReader* metric = nullptr;
    Measurement measurement;
  };

  // What is known of messages from the way that they came.
  struct Provenance {
    std::string_view segment;  // If it is set, they say nothing of other segments' sensors.
    std::string_view doubt;    // If they may be copies, why. Then only values with their own times count.
    // If it is set, they may have waited since then, and other gateways may have read them for their sensors.
    const Served* served = nullptr;
    // If it is set, they may be of that time, and `segment` then reaches the sensors that it had.
    const Served* before_edit = nullptr;
    // If it is set, another broker may have brought them for the sensors of these names.
    const std::set<std::string>* detours = nullptr;
  };

  // Keeps the reference. Values without a time of their own get `arrival`.
  Batch(const SensorTable& table, Micros arrival) : table_(table), arrival_(arrival) {}

  void add(const Message& message, const Mapping& mapping);
  void add(const Sample& sample);
  // For an input that knows its sensors.
  void add_measured(const SensorTable::Name& sensor, Measurement measurement, Micros unix_time);
  void add_refused(Slot sensor, Objection objection, Micros unix_time);
  // The sensor is dead or bad. It gives no verdict, and does nothing to a sensor without a hold.
  void end_hold(Slot sensor, Micros unix_time);
  // The same for the sensors DEVICE and DEVICE.FIELD. False if none of them has a hold.
  bool end_holds_of(std::string_view device, Micros unix_time);
  // The same for the message that was added last, which says that its device is offline.
  void end_holds_by_message(std::string_view device, const Mapping& mapping);
  // For the message that was added last. A bad status ends a hold even if the sensor's value is left out.
  void end_holds_by_status(const Message& message, const Mapping& mapping);
  // The sensor's next value is its state, even if its clock has gone back.
  void restart_hold(Slot sensor);
  // Says what one of `offers` is to its sensor's hold. The kind is one that only announces.
  void announce(std::size_t offer, HoldEnd::Kind kind, Micros unix_time);
  // For messages that arrived together, whose order is that of their times. Call it after adding them all,
  // with the numbers of offers and ends that came before them.
  void order_hold_ends_by_time(std::size_t first_offer = 0, std::size_t first_end = 0);
  // `where` names the device or the line.
  void add_malformed(std::string_view where, std::string_view cause);
  // For a whole message that may be a copy.
  void add_doubtful(std::string_view where, std::string_view doubt) {
    refuse(where, {Verdict::duplicate, std::string(doubt)});
  }

  // What an offer is by each of its sensor's former ids. Empty if it is from after the edits.
  std::span<const ParsedValue> former_values(const Offer& offer) const;
  bool has_former_values() const { return !former_values_.empty(); }

  // Null for a sensor without a hold.
  const ValuePlace* place_of(const Offer& offer) const {
    return offer.places_end == 0 ? nullptr : &places_[offer.places_end - 1];
  }
  // The offers from this number on came in one known line.
  void note_line_of_offers(std::size_t first_offer, std::string_view measurement);
  // The offers from this number on came in one list, whose elements have several names.
  void trust_labels(std::size_t first_offer);

  bool has_age(std::size_t offer) const { return std::ranges::binary_search(offers_with_ages_, offer); }
  // The places of the offers whose times follow from their arrival.
  std::vector<std::size_t> untimed_offers() const;
  // Refuses these offers, which are in order, as duplicates. The later ones move up.
  void withdraw(std::span<const Copy> copies, std::string_view doubt);

  // Those of the message that was added last, while it lives. Empty if any of it was refused.
  std::span<const Derivation> derivations() const {
    return has_refused_in_message_ ? std::span<const Derivation>() : derivations_;
  }
  // Whether they would hold for that message with other numbers in those fields, and at another time.
  bool can_reuse_derivations() const;

  // Whether a held sensor has no offer from this number on.
  bool has_no_offer_from(Slot sensor, std::size_t first) const;

  // What the message explains of a later refusal of one of `offers`, or "".
  std::string cause_of(const Offer& offer, Verdict refusal) const;

  const SensorTable& table() const { return table_; }
  const Mappings& mappings() const { return table_.mappings(); }
  Micros arrival() const { return arrival_; }
  // The order of arrival, whatever the clock does. A batch that waits for a seat is admitted out of order.
  std::uint64_t serial() const { return serial_; }

  bool can_be_resent = false;  // Its sender tries again if it is turned away.
  bool is_polled = false;
  std::string_view session;  // Its name, if the batch is from a broker.
  Provenance provenance;     // Of the messages that are added next.
  // If it is set, another gateway may have read those messages for these sensors, which are sorted.
  const std::vector<Slot>* newcomers = nullptr;
  const std::vector<Slot>* takeovers = nullptr;  // The same, even under a topic that names their segment.
  std::vector<Offer> offers;
  std::vector<HoldEnd> hold_ends;
  std::vector<Refusal> refusals;
  std::vector<Stray> out_of_reach;
  std::array<std::uint64_t, verdict_kinds> refused_counts{};
  std::uint64_t malformed_count = 0;
  // The messages of which nothing could be used, and what was wrong with the first.
  std::uint64_t loss_count = 0;
  std::string first_loss;

 private:
  bool is_in_reach(Slot sensor) const;
  bool may_have_counted_elsewhere(Slot sensor) const;
  void end_hold_by_objection(const ReadingContext& reading, Verdict verdict, Micros unix_time);
  SensorTable::Name as_of(const ReadingContext& reading, const SensorTable::Name& name) const;
  bool precedes_edits(const ReadingContext& reading) const;
  std::uint32_t add_former_values(const ReadingContext& reading, const Mapping::Rule* rule);
  void add_reading(const ReadingContext& reading, const Mapping::Rule* rule);
  void refuse(std::string_view name, Objection objection, std::optional<Micros> time = std::nullopt);
  void refuse_unknown(const Message& message, std::string_view field);
  bool repeats_a_sensor(const Message::Field& field, Slot sensor);
  bool is_of_other_point(const Message::Field& field, std::string_view name, const Message& message) const;
  StatusReach::Kind reach_of(const Annotation& status, const Message& message);
  // Takes those whose holds it ends out of `absent`.
  void end_absent_holds(const Message& message, const Mapping& mapping,
                        std::span<const StatusReach::Kind> reaches, StatusReach::Kind least,
                        std::vector<std::pair<Slot, std::string_view>>& absent);
  void refuse_passed_over(const Message& message, const Mapping& mapping, std::size_t first_offer);
  void note_unused(const Message& message, const Mapping& mapping, bool names_a_sensor);
  std::string_view name_for(const Message& message, std::string_view field);
  const std::vector<NamedUnit>& units_of_measurement(const Message& message, const Mapping& mapping);

  static inline std::atomic<std::uint64_t> last_serial = 0;

  const SensorTable& table_;
  Micros arrival_;
  std::uint64_t serial_ = ++last_serial;
  std::vector<std::size_t> offers_in_assumed_zones_;
  std::vector<std::size_t> offers_with_ages_;
  std::vector<ParsedValue> former_values_;
  std::vector<ValuePlace> places_;
  std::vector<Slot> held_in_message_;
  mutable std::map<Slot, std::size_t> last_offers_;  // Of held sensors, among the first `indexed_offers_`.
  mutable std::size_t indexed_offers_ = 0;
  Annotations annotations_;
  std::vector<Derivation> derivations_;
  Message sample_;
  std::string name_;
  std::string last_measurement_;
  std::vector<NamedUnit> last_measurement_units_;
  std::vector<std::pair<const Message::Field*, std::string_view>>
      unmatched_;                                          // With their names as readings.
  std::set<std::pair<std::uint32_t, Slot>> read_sensors_;  // By object, in a message with many annotations.
  Refusal telling_refusal_;                                // Of the present message, for first_loss.
  bool has_refused_in_message_ = false;
};

inline constexpr std::string_view malformed_verdict = "refused:malformed";

}  // namespace grove::gateway
