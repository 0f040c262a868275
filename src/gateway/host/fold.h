#pragma once

#include "gateway/host/passages.h"
#include "gateway/host/snapshots.h"

namespace grove::gateway {

// Reads a spool from a copy, a little at a time: first its state, and then its cargo. Throws MalformedInput.
struct Fold {
  explicit Fold(const journal::Copy& copy) : reader(last_snapshot_index(copy)) {}

  void read(const journal::Copy& copy, std::size_t bytes = JournalLimits().bytes_per_read);
  void begin_reading_cargo(const Spool& spool, const journal::Copy& copy);

  std::optional<Spool> folded{std::in_place};  // Until it is taken.
  Snapshots snapshots;
  std::optional<PassageReader> reader;
  std::optional<CargoReader> cargo;  // Once the state is read.
};

}  // namespace grove::gateway
