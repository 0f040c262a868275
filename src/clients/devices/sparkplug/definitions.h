#pragma once

#include <functional>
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
};

// What the birth of a node or a device says of its metrics.
class Definitions {
 public:
  using Visit = std::function<void(const Value&)>;

  Definitions() = default;
  explicit Definitions(const Payload& birth) { define(birth.metrics, ""); }

  bool has_aliases_of(const std::vector<Metric>& metrics) const;
  // An unknown alias N is named #N. A unit that a metric states lasts.
  void for_each_value(const Payload& payload, const Visit& visit);
  void for_each_name(const std::function<void(std::string_view)>& visit) const;

 private:
  struct Definition {
    std::uint32_t data_type = 0;
    std::string unit;
  };

  void define(const std::vector<Metric>& metrics, const std::string& folder);
  std::string name_of(const Metric& metric, const std::string& folder) const;
  void visit_all(const std::vector<Metric>& metrics, const std::string& folder, const Value& outer,
                 const Visit& visit);

  std::unordered_map<std::uint64_t, std::string> by_alias_;
  std::unordered_map<std::string, Definition> by_name_;
};

}  // namespace grove::sparkplug
