#include "clients/client/coded_row.h"

#include <algorithm>
#include <map>

#include "model/moments/source_sensor.h"

namespace grove {
namespace {

// Every choice among them is tried.
constexpr std::size_t max_groups = 10;

}  // namespace

std::optional<std::vector<std::size_t>> CodedRow::earlier_codes(
    const std::function<bool(Row)>& was_offered) const {
  if (was_offered(whole)) return std::vector<std::size_t>();
  std::map<std::uint64_t, std::vector<std::size_t>> groups;
  std::vector<std::size_t> suspects = codes;
  suspects.insert(suspects.end(), former_codes.begin(), former_codes.end());
  for (const std::size_t position : suspects) {
    const std::uint64_t key = suspects.size() <= max_groups ? position : whole[position];
    (groups.size() < max_groups || groups.contains(key) ? groups[key] : groups.begin()->second)
        .push_back(position);
  }
  for (unsigned choice = (1U << groups.size()) - 1; choice > 0; --choice) {
    std::vector<std::size_t> left_out;
    for (unsigned bit = 0; const auto& [key, positions] : groups) {
      if ((choice >> bit++ & 1) != 0) left_out.insert(left_out.end(), positions.begin(), positions.end());
    }
    std::vector<std::uint64_t> row = whole;
    for (const std::size_t position : left_out) row[position] = no_reading;
    std::ranges::sort(left_out);
    if (was_offered(row)) return left_out;
  }
  return std::nullopt;
}

}  // namespace grove
