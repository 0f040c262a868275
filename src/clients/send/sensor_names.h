#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "model/campus/lookup.h"

namespace grove::send {

// Finds a sensor by its exact name or else, if only one fits, by a name that is equal once folded().
class SensorNames {
 public:
  explicit SensorNames(const Campus& campus);

  // Files list their sensors in the same order each round, so the one that followed last time is tried first.
  std::optional<SensorId> find(std::string_view name) {
    SensorId& successor = successors_[previous_];
    const Sensor& guess = campus_.sensors[successor];
    if (guess.name != name || guess.retired()) {
      const auto found = search(name);
      if (!found) return std::nullopt;
      successor = *found;
    }
    return previous_ = successor;
  }

 private:
  std::optional<SensorId> search(std::string_view name);

  const Campus& campus_;
  SensorIndex exact_;
  std::unordered_map<std::string, std::optional<SensorId>> by_folded_name_;  // Filled on first need.
  std::vector<SensorId> successors_;
  SensorId previous_ = 0;
};

}  // namespace grove::send
