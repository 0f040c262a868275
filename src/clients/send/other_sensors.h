#pragma once

#include <string>
#include <vector>

#include "clients/send/columns.h"

namespace grove::send {

// Finds the rows of another sensor in a file that --sensor gives to one. Keeps the references.
class OtherSensors {
 public:
  OtherSensors(const Campus& campus, const Columns& columns, SensorNames& sensors);

  // Why the file must stop, or "".
  std::string check(Cells row);

 private:
  struct Suspect {
    std::size_t column = 0;
    bool has_names = false;  // As its title says.
    std::string latest;      // Of its cells that are not blank.
  };

  const Campus& campus_;
  const Columns& columns_;
  SensorNames& sensors_;
  std::vector<Suspect> suspects_;
};

}  // namespace grove::send
