#include "results/repeat_sums.h"

#include <queue>

#include "model/moments/bands.h"

namespace grove {
namespace {

// The first of the repeats that have not ended, by value and then by sensor.
template <class Order>
class Foremost {
 public:
  void add(const Repeat& repeat) {
    const bool never_leads =
        !heap_.empty() && Follows()(&repeat, heap_.top()) && repeat.rounds.end <= heap_.top()->rounds.end;
    if (!never_leads) heap_.push(&repeat);
  }
  // Rounds come in order, and each has a repeat.
  const Repeat& at(Round round) {
    while (heap_.top()->rounds.end <= round) heap_.pop();
    return *heap_.top();
  }

 private:
  struct Follows {
    bool operator()(const Repeat* one, const Repeat* other) const {
      return one->steps == other->steps ? one->sensor > other->sensor : Order()(other->steps, one->steps);
    }
  };

  std::priority_queue<const Repeat*, std::vector<const Repeat*>, Follows> heap_;
};

// The cell of the repeats that have begun and not ended. One round's squares need no carry.
class RunningCell {
 public:
  explicit RunningCell(const Metric& metric) : metric_(metric), bands_(band_count(metric.band_edges)) {}

  void begin(const Repeat& repeat) {
    count(repeat.steps, 1);
    if (!metric_.has_extremes) return;
    lowest_.add(repeat);
    highest_.add(repeat);
  }
  void end(const Repeat& repeat) { count(repeat.steps, -1); }

  bool empty() const { return sums_.count == 0; }
  store::Cell at(Round round) {
    if (!metric_.has_extremes) return {sums_, {}, bands_};
    const Repeat& low = lowest_.at(round);
    const Repeat& high = highest_.at(round);
    return {sums_, {low.steps, high.steps, low.sensor, high.sensor}, bands_};
  }

 private:
  void count(std::uint64_t steps, int sign) {
    sums_.count += sign;
    sums_.sum += Uint128{steps} * sign;
    sums_.sum_squares += Uint128{steps} * steps * sign;
    if (!bands_.empty()) bands_[band_of(metric_.band_edges, steps)] += sign;
  }

  const Metric& metric_;
  store::Sums sums_;
  std::vector<std::uint64_t> bands_;
  Foremost<std::less<>> lowest_;
  Foremost<std::greater<>> highest_;
};

std::vector<const Repeat*> sorted_by(std::span<const Repeat> repeats, Round RoundRange::* edge) {
  std::vector<const Repeat*> sorted;
  sorted.reserve(repeats.size());
  for (const Repeat& repeat : repeats) sorted.push_back(&repeat);
  const auto key = [&](const Repeat* repeat) { return repeat->rounds.*edge; };
  if (!std::ranges::is_sorted(sorted, {}, key)) std::ranges::sort(sorted, {}, key);
  return sorted;
}

}  // namespace

void for_each_stretch(std::span<const Repeat> repeats, const Metric& metric,
                      absl::FunctionRef<void(RoundRange, const store::Cell&)> visit) {
  const std::vector<const Repeat*> by_start = sorted_by(repeats, &RoundRange::first);
  const std::vector<const Repeat*> by_end = sorted_by(repeats, &RoundRange::end);
  RunningCell cell(metric);
  Round round = 0;
  auto starting = by_start.begin();
  for (auto ending = by_end.begin(); ending != by_end.end();) {
    const bool starts = starting != by_start.end() && (*starting)->rounds.first < (*ending)->rounds.end;
    const Round next = starts ? (*starting)->rounds.first : (*ending)->rounds.end;
    if (next > round && !cell.empty()) visit({round, next}, cell.at(round));
    round = next;
    starts ? cell.begin(**starting++) : cell.end(**ending++);
  }
}

void add_times(store::Cells& cells, std::size_t index, const store::Cell& cell, std::uint64_t times) {
  if (times == 1) return cells.add(index, cell);
  std::vector<std::uint64_t> bands(cell.bands.begin(), cell.bands.end());
  for (std::uint64_t& count : bands) count *= times;
  // By doubling, since a sum keeps its carry.
  store::Sums total;
  for (store::Sums power = cell.sums; times != 0; times /= 2, power += store::Sums(power)) {
    if (times % 2 != 0) total += power;
  }
  cells.add(index, {total, cell.extremes, bands});
}

}  // namespace grove
