#pragma once

#include "nodes/promql/budget.h"
#include "nodes/promql/matcher.h"
#include "nodes/promql/series.h"

namespace grove::promql {

// What a query takes from the samples of each range. A source may give fewer samples if that stays the same,
// such as one with the sum of an hour.
enum class Need : std::uint8_t { all, latest, mean, sum, min, max, presence };

// The samples that one selector needs. Each range includes both its ends.
struct Read {
  const std::vector<Matcher>* matchers = nullptr;
  Steps ends;
  Millis range = 0;
  Need need = Need::all;
  // If set, the query only adds up the sums of the series that agree in these labels. A source may then give
  // several of those as one, with the labels of any, if the groups keep their order.
  const LabelChoice* summed_by = nullptr;
};

// Takes one series with its samples in order of time. It may change the labels or move from them.
using SampleSink = absl::FunctionRef<void(Labels&, std::span<const Sample>)>;

class SampleSource {
 public:
  virtual ~SampleSource() = default;

  // Gives the series in order of their labels, whose text lasts as long as the source.
  virtual void read(const Read& read, SampleSink sink) = 0;
  // How many of a read's steps to ask for at a time, so that the samples of one series fit in memory.
  virtual std::size_t steps_at_once(const Read& read) { return read.ends.count; }
};

}  // namespace grove::promql
