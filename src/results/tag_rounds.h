#pragma once

#include "results/tag_column.h"
#include "results/visible_series.h"

namespace grove {

// The rounds in which each series had each value of one tag, as far as one reader may know. A value is null
// where there was none, and equal ones have the same address. For one thread. Keeps the references.
class TagRounds {
 public:
  // Replicas must list groups in the same order, so it does not go by address.
  struct InOrder {
    bool operator()(const std::string* one, const std::string* other) const {
      return other != nullptr && (one == nullptr || *one < *other);
    }
  };
  // Together they cover all rounds. They overlap where the sensors of the series differed.
  using ByValue = std::map<const std::string*, RoundSet, InOrder>;

  TagRounds(const Timeline& timeline, const std::string& name, const VisibleSeries& visible);
  TagRounds(const Timeline& timeline, std::shared_ptr<const TagColumn> column, const VisibleSeries& visible)
      : timeline_(timeline), visible_(visible), column_(std::move(column)) {}

  const TagColumn& column() const { return *column_; }
  // Null if the series has had only one value.
  const ByValue* changes_of(SeriesId series) const;
  // Also null if its sensors differed.
  const std::string* value_in(Round round, SeriesId series) const;
  // Whether the reader may know that the series has had this value.
  bool has_had(SeriesId series, const std::string* value) const;
  // The value of one sensor, which is empty if it had none.
  std::string_view label_in(Round round, SensorId sensor) const;

 private:
  // Null if the column has the series' only value.
  const ByValue* past_of(SeriesId series) const;
  ByValue find_past(SeriesId series, const TagColumn::Past& past) const;
  std::span<const SensorId> stand_ins_of(SeriesId series) const;
  std::string_view shown_value(const SensorLabels::Label& label) const;

  const Timeline& timeline_;
  const VisibleSeries& visible_;
  std::shared_ptr<const TagColumn> column_;
  // These are filled as they are needed, so that a query pays only for the series that it picks.
  mutable std::map<SeriesId, ByValue> pasts_;
  mutable std::optional<std::map<SeriesId, std::vector<SensorId>>> stand_ins_;
};

// The rounds that have several values.
RoundSet overlap_of(const TagRounds::ByValue& by_value);

}  // namespace grove
