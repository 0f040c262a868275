#pragma once

#include <functional>
#include <map>
#include <string>
#include <unordered_map>

#include "clients/devices/sparkplug/payload.h"

namespace grove::sparkplug {

// A metric with what its birth and its message add to it.
struct Value {
  std::string_view name;  // With slashes between folders, and between a template's instance and its member.
  std::string text;       // Empty for null.
  std::string_view unit;
  std::string_view quality;
  std::optional<std::uint64_t> unix_ms;
  bool is_historical = false;
  std::string_view problem;  // If it cannot be read, why.
};

// What the birth of a node or a device says of its metrics.
class Definitions {
 public:
  using Visit = std::function<void(const Value&)>;
  using Units = std::map<std::string, std::string>;  // By metric.

  Definitions() = default;
  // A device's instances inherit from the templates of its `node`. Throws MalformedInput.
  explicit Definitions(const Payload& birth, const Definitions* node = nullptr);

  // False if an alias shows that the metrics follow another birth.
  bool fits(const std::vector<Metric>& metrics) const;
  // An unknown alias N is named #N. A unit that a metric states lasts. Returns those that changed.
  Units for_each_value(const Payload& payload, const Visit& visit);
  void for_each_name(const std::function<void(std::string_view)>& visit) const;

  // The units that data has changed since the birth.
  const Units& later_units() const { return later_units_; }
  void change_unit(const std::string& metric, const std::string& unit);

 private:
  struct Definition {
    std::uint32_t data_type = 0;
    std::string unit;
  };

  // Where a list of metrics stands in a birth.
  struct Place {
    std::string folder;
    std::string_view unit;
    std::vector<const Metric*> models;  // The templates that it inherits from, the nearest first.
  };

  void define(const std::vector<Metric>& metrics, const Place& place, const Definitions& node);
  bool has_other_type(const std::string& metric, std::uint32_t data_type) const;
  std::string name_of(const Metric& metric, const std::string& folder) const;
  void visit_all(const std::vector<Metric>& metrics, const std::string& folder, const Value& outer,
                 const Visit& visit, Units& changed);

  std::unordered_map<std::uint64_t, std::string> by_alias_;
  std::unordered_map<std::string, Definition> by_name_;
  std::unordered_map<std::string, Metric> templates_;
  Units later_units_;
  std::size_t text_bytes_ = 0;  // Of the whole names and the units.
};

}  // namespace grove::sparkplug
