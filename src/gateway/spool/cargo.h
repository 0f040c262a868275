#pragma once

#include <map>

#include "base/fifo.h"
#include "gateway/spool/changes.h"
#include "gateway/spool/row_store.h"

namespace grove::gateway {

// A place in a lease's rows, and one in its additions.
struct CargoMark {
  Round row = 0;
  std::uint64_t addition = 0;

  bool has_reached(const CargoMark& other) const { return row >= other.row && addition >= other.addition; }

  bool operator==(const CargoMark&) const = default;
  GROVE_FIELDS(row, addition)
};

// What a lease has yet to deliver. The journal has each part once, and no snapshot repeats it.
struct Cargo {
  RowStore rows;
  Fifo<Addition> additions;  // The lease's last ones.
};

// Gathers leases' cargo from the journal's changes: for a new primary, and again for a log that has lost
// some.
class CargoReader {
 public:
  struct Wish {
    CargoMark from;
    std::size_t sensor_count = 0;
    Cargo found;
  };

  void want(std::uint64_t token, CargoMark from, std::size_t sensor_count) {
    wishes_[token] = {from, sensor_count};
  }
  // Give it all changes in order, from any that precedes what it wants. Throws MalformedInput.
  void read(ByteView changes);

  std::map<std::uint64_t, Wish>& wishes() { return wishes_; }
  const std::map<std::uint64_t, Wish>& wishes() const { return wishes_; }

 private:
  std::map<std::uint64_t, Wish> wishes_;  // By token.
};

}  // namespace grove::gateway
