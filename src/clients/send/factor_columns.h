#pragma once

#include <map>
#include <string>
#include <vector>

#include "clients/send/columns.h"

namespace grove::send {

// Compares the factors that a file states with its sensors' scales. Keeps the references.
class FactorColumns {
 public:
  FactorColumns(const Campus& campus, const Columns& columns) : campus_(campus), columns_(columns) {}

  // Why the file must stop at this value, or "".
  std::string check(Cells row, SensorId sensor, const Columns::Values& values,
                    const Calibration* calibration);

 private:
  std::vector<std::size_t> find_nearest(Cells row, SensorId sensor, const Columns::Values& values) const;

  const Campus& campus_;
  const Columns& columns_;
  // By sensor, and by which of the factors are plain.
  std::map<std::pair<SensorId, std::vector<bool>>, std::vector<std::size_t>> nearest_;
};

}  // namespace grove::send
