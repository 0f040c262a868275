#pragma once

#include <string>

#include "results/group_totals.h"

namespace grove {

// The part of a row that gives its bands, and the one that holds a quantile, in each format.
class BandColumns {
 public:
  // Throws UserError for a quantile if the selection has series, and none of them has bands.
  BandColumns(const Selection& selection, std::optional<Decimal> quantile);

  // Without any, there are no titles, and rows must not be appended to.
  bool any() const { return most_edges_ != 0; }
  std::string csv_titles() const;
  std::string table_titles() const;
  // In the notation of NumPy.
  std::string packed_fields() const;

  void append_json(const GroupTotals& totals, std::string& out) const;
  void append_csv(const RowBands& bands, std::string& out) const;
  void append_table(const RowBands& bands, std::string& out) const;
  void append_packed(const RowBands& bands, std::string& out) const;

 private:
  std::size_t most_edges_ = 0;
  std::optional<Decimal> quantile_;
};

}  // namespace grove
