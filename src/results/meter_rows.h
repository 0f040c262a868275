#pragma once

#include <absl/functional/function_ref.h>

#include "results/cell_reader.h"
#include "results/meter_layout.h"
#include "results/selection.h"

namespace grove {

// Some rows of some groups whose meters are to be read, and which rounds of each series count in them.
class MeterRows {
 public:
  // Keeps the references. The windows are in order.
  MeterRows(const View& view, const Selection& selection, std::span<const Selection::Group* const> groups,
            std::span<const RoundRange> windows);

  // It has no limit, as the columns leave out what the reader may not read.
  const View& view() const { return view_; }
  const MeterLayout& layout() const { return layout_; }
  std::span<const Selection::Group* const> groups() const { return groups_; }
  std::span<const RoundRange> windows() const { return windows_; }

  // Visits the runs of these rounds that count for any series. Within one, a series counts always or never.
  void for_each_run(RoundRange rounds, absl::FunctionRef<void(RoundRange)> visit) const;
  // The rounds of those runs in which the series does not count for the group.
  RoundSet left_out(const Selection::Group& group, SeriesId series) const;

  // Gathers the columns of a table.
  class ColumnList {
   public:
    // `stored` is the series itself, or one of its summaries.
    void add(SeriesId stored, std::size_t column, RoundSet left_out = {});
    ChosenColumns finish(std::size_t count) &&;

   private:
    std::vector<store::Columns::Member> members_;
    ChosenColumns::LeftOut left_out_;
  };

 private:
  View view_;
  const MeterLayout& layout_;
  std::shared_ptr<const LocalHours> hours_;
  std::span<const Selection::Group* const> groups_;
  std::span<const RoundRange> windows_;
  RoundRange span_;
  RoundSet counted_;
  std::map<std::size_t, RoundSet> off_hours_;  // By zone: those of counted_ that count only elsewhere.
  std::set<Round> edges_;
};

}  // namespace grove
