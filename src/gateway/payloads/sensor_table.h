#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "gateway/payloads/mapping.h"
#include "gateway/payloads/metric_reader.h"
#include "gateway/payloads/text.h"
#include "gateway/payloads/unused_fields.h"
#include "model/campus/campus.h"
#include "model/readings/named_unit.h"

namespace grove::gateway {

// A sensor's place in the gateway's list.
using Slot = std::uint32_t;

struct GatewaySensor {
  std::string name;
  std::string metric;
  SensorId id = 0;
  Micros hold = 0;  // 0 if its values are not held.
  std::shared_ptr<const Calibration> calibration;
  std::string segment;
  // One for each other way in which earlier versions of the campus have read its values.
  std::vector<SensorId> former_ids;
};

// Whether a value gives the same steps under both ids.
bool read_alike(const Campus& campus, SensorId one, SensorId other);

// What a gateway serves.
struct Served {
  std::uint32_t campus_version = 0;
  std::vector<std::string> segments;  // Sorted.

  bool operator==(const Served&) const = default;
  GROVE_FIELDS(campus_version, segments)
};

// A gateway's sensors, by the names that devices use.
class SensorTable {
 public:
  // `aliases` gives the sensor for each other name. `departed` has the ids of the seats that it still has for
  // other sensors, one for each.
  SensorTable(const Campus& campus, std::span<const SensorId> sensors,
              const std::map<std::string, std::string>& aliases = {}, Mappings mappings = {},
              std::span<const SensorId> departed = {});

  // The given ones, and then the departed ones, of which it takes only late readings.
  const std::vector<GatewaySensor>& sensors() const { return sensors_; }
  bool has_departed(Slot sensor) const { return sensor >= present_count_; }

  // A reading from before this time may be of a round in which its sensor had a former id, or had not
  // departed. Only the seats say when that was, so the admission sets it. Former settings end by then too.
  Micros edited_until() const {
    return std::max(edited_until_.load(std::memory_order_relaxed), settings_until_);
  }
  void set_edited_until(Micros unix_time) const { edited_until_ = unix_time; }

  // The same as in sensors(), but packed, for what is done to each reading.
  SensorId id_of(Slot sensor) const { return briefs_[sensor].id; }
  bool is_held(Slot sensor) const { return briefs_[sensor].is_held; }

  const Served& served() const { return served_; }
  // Whether the sensor has since been in a segment that others may have served at that time.
  bool was_elsewhere(Slot sensor, const Served& since) const;
  // Likewise, and it has moved on from there.
  bool has_moved_in(Slot sensor, const Served& since) const;
  // Whether it has since moved out of this segment, which others did not serve.
  bool has_left(Slot sensor, std::string_view segment, const Served& since) const;
  // Whether that is so for any sensor.
  bool has_own_moves(const Served& since) const;

  const Mappings& mappings() const { return mappings_; }

  // Each edit of the campus starts it afresh.
  UnusedFields& unused_fields() const { return unused_fields_; }

  // A sensor's own name, or an alias.
  struct Name {
    Slot sensor = 0;
    const MetricReader* metric = nullptr;
    NamedUnit unit_in_name;
    const Calibration* calibration = nullptr;
    const std::vector<Name>* formers = nullptr;  // As the sensor's former ids read it, if it has any.
    const Formers<Name>* earlier = nullptr;      // Likewise, as this id's former settings do.

    // If so, that may be what converts the unit of its name.
    bool has_own_factor() const {
      return calibration != nullptr &&
             (calibration->scale != Decimal{1, 0} || calibration->offset.units != 0);
    }
  };

  struct Match : Name {
    bool is_by_field = false;  // The name ends in the field's, as opposed to the device's.
    bool is_outdated = false;  // The field is named after a metric that the sensor no longer has.
  };

  // In any Unicode form. Null if there is none.
  const Name* find_name(std::string_view name) const;
  // The sensor of an alias, if that is none of this table's.
  const std::string* find_alias_of_other(std::string_view name) const;
  void for_each_name(const auto& visit) const {
    for (const auto& [spelling, name] : names_) visit(spelling);
  }
  // The sensor DEVICE, if the field is `value` or that sensor's metric, and otherwise DEVICE.FIELD. A field
  // that ends in .value is also tried without that. `as_device` is find_name(device).
  std::optional<Match> match(const Name* as_device, std::string_view device, std::string_view field,
                             std::string& storage) const;
  // Likewise, for what only an earlier version of the campus would have matched.
  std::optional<Match> match_former(std::string_view device, std::string_view field,
                                    std::string& storage) const;

  // The sensor with a hold whose own name this is.
  std::optional<Slot> held_sensor(const std::string& name) const;
  // The sensors with a hold that are named DEVICE or DEVICE.FIELD.
  std::vector<Slot> held_sensors_of(std::string_view device) const;
  // The same, each with the field that would have its value.
  std::vector<std::pair<Slot, std::string_view>> held_fields_of(std::string_view device) const;

  // May view `storage`.
  static std::string_view full_name(std::string_view device, std::string_view field, std::string& storage);

 private:
  struct Brief {
    SensorId id = 0;
    bool is_held = false;
  };

  struct FormerHome {
    std::string segment;
    std::uint32_t left_in = 0;  // The campus version that gave the sensor its next id.
  };

  bool was_others(const std::string& segment, const Served& then) const;
  using Names = absl::flat_hash_map<absl::string_view, const Name*>;

  void add_sensor(const Campus& campus, SensorId id, std::span<const SensorId> retired_ids);
  Name name_by(const Campus& campus, SensorId id, Slot sensor, const std::string& spelling);
  Formers<Name> former_settings_of(const Campus& campus, SensorId id, const Name& present);
  void add_name(const Campus& campus, Slot sensor, const std::string& spelling);
  static const Name* find_in(const Names& names, std::string_view name);
  std::optional<Match> match_in(const Names& names, const Name* as_device, std::string_view device,
                                std::string_view field, std::string& storage) const;

  std::vector<GatewaySensor> sensors_;
  std::vector<Brief> briefs_;
  std::size_t present_count_;
  mutable std::atomic<Micros> edited_until_ = -never;
  Micros settings_until_ = -never;
  Served served_;
  absl::flat_hash_map<std::string, std::uint32_t> filled_in_;  // The version of each segment's first sensor.
  std::multimap<Slot, FormerHome> former_homes_;
  std::map<MetricId, MetricReader> metrics_;
  std::map<MetricId, Formers<MetricReader>> former_metrics_;
  std::deque<Formers<Name>> earlier_names_;
  std::deque<std::vector<Name>> former_names_;
  std::vector<std::shared_ptr<const Calibration>> former_calibrations_;
  // The hash table holds little, so that it stays in the processor's cache.
  std::deque<std::pair<std::string, Name>> names_;
  Names by_name_;
  Names departed_by_name_;
  absl::flat_hash_map<std::string, std::string> aliases_of_others_;
  std::map<std::string, Slot> held_by_name_;
  absl::flat_hash_map<std::string, Slot> held_by_own_name_;
  Mappings mappings_;
  std::size_t max_name_bytes_ = 0;  // In any Unicode form.
  mutable UnusedFields unused_fields_;
};

}  // namespace grove::gateway
