#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "clients/devices/sparkplug/host.h"
#include "gateway/payloads/batch.h"

namespace grove::gateway {

// Turns the Sparkplug B messages of one broker into readings. See docs/sparkplug.md.
class SparkplugReader final : sparkplug::Host::Listener {
 public:
  // `table` is the batch's.
  struct Target {
    const std::shared_ptr<const SensorTable>& table;
    Batch& batch;
    Micros steady_now = 0;
  };

  void read(const sparkplug::Host::Message& message, const Target& target);
  void pass_over(const sparkplug::Host::Message& message, const Target& target);
  // The broker has lost messages.
  void note_loss(const Target& target);
  // It may have, and the next births are to show that.
  void note_possible_loss(const Target& target);
  void ask_all(const Target& target);
  // For a connection that begins: the sensor has this held value, which was last known to be true then.
  void note_held(const std::string& sensor, std::uint64_t steps, Micros stamp, Micros unix_time) {
    before_absence_.try_emplace(sensor, Held{steps, stamp, unix_time});
    has_held_values_ = true;
  }
  void forget_absence() { before_absence_.clear(); }
  bool has_held_values() const { return has_held_values_; }
  // Returns the nodes to ask for a rebirth.
  std::vector<std::string> tend(const Target& target);

  sparkplug::Host host;

 private:
  struct Stamp {
    Micros time = 0;
    Micros stated = 0;  // Before it was moved behind an earlier change.
    bool is_bad = false;
  };

  struct Held {
    std::uint64_t steps = 0;
    Micros stamp = 0;
    Micros unix_time = 0;
  };

  bool has_sensors_under(std::string_view publisher) override;
  void on_value(const sparkplug::Host::Origin& origin, const sparkplug::Value& value) override;
  void on_dead(std::string_view publisher, std::string_view metric, std::optional<Micros> unix_time) override;
  void on_gap(std::string_view publisher, std::string_view metric, Micros unix_time) override;
  void on_stranger_dead(std::string_view publisher, std::optional<Micros> unix_time) override;
  bool on_unread(std::string_view publisher, std::optional<Micros> unix_time) override;
  void on_unheard(std::string_view publisher, std::string_view metric) override;
  void on_refused(std::string_view publisher, std::string_view cause) override;
  void on_warning(const std::string& warning) override;

  sparkplug::Host::Now aim_at(const Target& target);
  void name_metric(std::string_view publisher, std::string_view metric);
  std::optional<Slot> find_sensor();
  bool may_be_unchanged(const sparkplug::Host::Origin& origin, const sparkplug::Value& value,
                        Slot sensor) const;
  void keep_in_order(const sparkplug::Host::Origin& origin);
  void check_absence(const sparkplug::Host::Origin& origin, std::size_t first_end, std::size_t first_offer);

  std::shared_ptr<const SensorTable> table_;
  absl::flat_hash_set<std::string> name_stems_;  // Of the table: each name, and each part before a dot.
  absl::flat_hash_map<std::string, Held> before_absence_;  // By sensor, until its next value.
  absl::flat_hash_map<std::string, Stamp> last_stamps_;    // Of held sensors' present values.
  bool has_held_values_ = false;                           // Since the start.
  Batch* batch_ = nullptr;
  // Of the metric at hand.
  std::string publisher_;
  const Mapping* mapping_ = nullptr;
  std::string device_;
  std::string field_;
  Message message_;
};

}  // namespace grove::gateway
