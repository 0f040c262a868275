#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

namespace grove {

// A restarted sender's row with values that are error codes now, or once were. An earlier run may have
// counted or left out any of those.
struct CodedRow {
  using Row = std::span<const std::uint64_t>;

  std::vector<std::uint64_t> whole;
  std::vector<std::size_t> codes;         // Their positions in that, in order.
  std::vector<std::size_t> former_codes;  // Likewise.

  // The positions that the earlier run has left out. Nothing if it had another row.
  std::optional<std::vector<std::size_t>> earlier_codes(const std::function<bool(Row)>& was_offered) const;
};

}  // namespace grove
