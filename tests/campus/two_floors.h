#pragma once

#include <string>
#include <string_view>

namespace grove {

inline const std::string two_floors = R"({
  "name": "two-floors",
  "metrics": [{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01},
              {"name": "humidity", "unit": "%RH", "min": 0, "max": 100, "resolution": 0.01}],
  "group_by": ["floor"],
  "collector": "hub",
  "relays": ["f1", "f2"],
  "links": [{"a": "f1", "b": "hub", "mbps": 100}, {"a": "f1", "b": "f2", "mbps": 0.5}],
  "segments": [
    {"name": "bus1", "relays": ["f1", "f2"], "mbps": 10, "tags": {"floor": "1"},
     "sensors": [{"name": "t", "metric": "temperature", "count": 3},
                 {"name": "lobby", "metric": "humidity", "tags": {"floor": "0", "zone": "z"}}]},
    {"name": "bus2", "relays": ["f2"], "mbps": 10, "tags": {"floor": 2},
     "sensors": [{"name": "roof", "metric": "temperature"}]}]
})";

// Throws if `from` is missing.
inline std::string replaced(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

}  // namespace grove
