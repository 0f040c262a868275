#pragma once

#include <optional>
#include <string>
#include <vector>

#include "clients/send/batch.h"
#include "clients/send/columns.h"

namespace grove::send {

// Finds a column that is left out, and yet splits one sensor's rows into several quantities.
class MixedQuantities {
 public:
  // Keeps the references.
  MixedQuantities(const Campus& campus, const Columns& columns);

  bool has_suspects() const { return !suspects_.empty(); }
  // Why the file must stop, or "". With `sensor` empty, the row has all sensors of the header.
  std::string check(Cells row, std::optional<SensorId> sensor, Moment moment);

 private:
  struct Suspect {
    std::size_t column = 0;
    bool is_titled_so = false;  // As `metric` or `channel` is.
  };
  struct Row {
    Moment moment = 0;
    std::vector<std::size_t> hashes;  // By suspect. 0 for a cell that tells nothing.
  };
  // The first shows a file that is sorted by quantity, and the latest one that is sorted by time.
  struct Rows {
    Row first;
    Row latest;
  };

  bool is_of_another_metric(std::string_view text, std::optional<SensorId> sensor) const;
  std::string describe(const Suspect& suspect, Cells row, std::optional<SensorId> sensor,
                       std::string_view finding) const;

  const Campus& campus_;
  const Columns& columns_;
  std::vector<Suspect> suspects_;
  std::vector<Rows> rows_;  // By sensor.
  std::vector<std::size_t> hashes_;
};

}  // namespace grove::send
