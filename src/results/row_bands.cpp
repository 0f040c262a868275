#include "results/row_bands.h"

#include <algorithm>
#include <numeric>

#include "model/campus/exact_sums.h"

namespace grove {

RowBands::Band RowBands::band(std::size_t index) const {
  return {index == 0 ? std::nullopt : std::optional(edges[index - 1]),
          index == edges.size() ? std::nullopt : std::optional(edges[index])};
}

void RowBands::merge(const RowBands& other) {
  RowBands both;
  std::ranges::copy_if(edges, std::back_inserter(both.edges),
                       [&](Decimal edge) { return std::ranges::count(other.edges, edge) != 0; });
  const auto add = [&](const RowBands& part) {
    both.counts.resize(both.edges.size() + 1);
    for (std::size_t from = 0, to = 0; from < part.counts.size(); ++from) {
      both.counts[to] += part.counts[from];
      if (to < both.edges.size() && part.edges[from] == both.edges[to]) ++to;
    }
  };
  if (!both.edges.empty()) {
    add(*this);
    add(other);
  }
  *this = std::move(both);
}

std::optional<RowBands::Band> RowBands::holding(Decimal quantile) const {
  const BigInteger wanted = BigInteger(quantile.units) * std::reduce(counts.begin(), counts.end());
  std::uint64_t passed = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    passed += counts[index];
    if (passed != 0 && BigInteger(passed) * power_of_ten(quantile.scale) >= wanted) return band(index);
  }
  return std::nullopt;
}

}  // namespace grove
