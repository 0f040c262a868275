#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "model/moments/partial.h"
#include "store/cells.h"

namespace grove::upgrade {

// Old logs withdrew repeats of held values, and blocks give nothing back. So a first pass over the log notes
// where it withdraws, and the second keeps those cells back until their last withdrawal.
class NetCells {
 public:
  using Write = absl::FunctionRef<void(SeriesId, Round, const store::Cell&)>;

  // The first pass.
  void expect_withdrawal(LogIndex entry, const Partial& partial);
  // For a repeat that is not yet in the extremes when the log ends. It stays revocable.
  void leave_out(LogIndex last_entry, SeriesId series, Round round, std::uint64_t steps);

  // The second.
  void add(LogIndex entry, const Partial& partial, Write write);
  void withdraw(const Partial& partial);
  void end_entry(LogIndex entry, Write write);

 private:
  using Place = std::pair<SeriesId, Round>;

  // A note for each cell would take too much memory.
  static Place stretch_of(Place cell) { return {cell.first, cell.second / 4096}; }

  absl::flat_hash_map<Place, LogIndex> last_withdrawals_;  // By stretch.
  absl::flat_hash_map<Place, store::Sums> left_out_;
  std::map<LogIndex, std::map<Place, store::Cell>> kept_until_;
};

}  // namespace grove::upgrade
