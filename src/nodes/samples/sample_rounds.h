#pragma once

#include "nodes/promql/sample_source.h"
#include "results/view.h"

namespace grove {

// Which rounds make one sample, and its time. A sample is one round, or where retention has left only minutes
// or hours, one of those. Its time is the start of its first round. All ranges here are of whole samples.
class SampleRounds {
 public:
  // Keeps the reference.
  explicit SampleRounds(const View& view);

  promql::Millis time_of(Round first) const { return view_.timeline->start_of(first) / millisecond; }
  // Those of the samples from one time to another, both included, as far as any are stored.
  RoundRange between(promql::Millis first, promql::Millis last) const;
  RoundRange of_step(const promql::Read& read, std::size_t step) const {
    return between(read.ends.at(step) - read.range, read.ends.at(step));
  }
  RoundRange of_all_steps(const promql::Read& read) const {
    return between(read.ends.first - read.range, read.ends.last());
  }

  RoundRange first_sample(RoundRange rounds) const;
  RoundRange last_sample(RoundRange rounds) const;
  // Those that are a sample each.
  RoundRange single_rounds(RoundRange rounds) const;
  // About how many samples they make.
  Round sample_count(RoundRange rounds) const;
  // Appends at most that many ranges of similar length, and at least two if there are two samples.
  void divide(RoundRange rounds, std::size_t count, std::vector<RoundRange>& out) const;

 private:
  const View& view_;
  RoundRange stored_;
  Round minutes_from_;
};

}  // namespace grove
