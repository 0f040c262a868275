// Compares ways to repeat a held value, in simulated time: see journal/held-values.md.
#include <fmt/format.h>

#include <functional>
#include <map>
#include <random>

#include "gateway/admission/hold_delay.h"
#include "model/readings/hold_timeline.h"

namespace grove {
namespace {

constexpr Micros period = 25 * millisecond;
constexpr Micros hold = 3 * second;
constexpr Micros lateness = 300 * second;
constexpr Micros length = 1800 * second;

struct Design {
  const char* name;
  bool amends;
  bool learns;
  Micros fixed_delay;
};

// The device reads once a second. Each flush brings all that it has, after a gap between these two.
struct Sender {
  const char* name;
  Micros least_gap;
  Micros most_gap;
};

class Cells final : public HoldTimeline::Cells {
 public:
  bool add(Round round, std::uint64_t steps, bool /*is_repeat*/) override {
    if (!values.emplace(round, steps).second) return false;
    waits += static_cast<double>(now - static_cast<Micros>(round + 1) * period) / second;
    return true;
  }
  bool can_amend(Round /*round*/) override { return true; }
  void amend(Round round, std::uint64_t /*former*/, std::uint64_t steps, bool /*is_repeat*/) override {
    values[round] = steps;
    ++amendments;
  }
  void lose(Round /*round*/) override {}

  std::map<Round, std::uint64_t> values;
  Micros now = 0;
  double waits = 0;
  double amendments = 0;
};

void run(const Sender& sender, const Design& design) {
  std::mt19937_64 random(1);
  std::uniform_int_distribution<Micros> gap(sender.least_gap, sender.most_gap);
  HoldTimeline timeline;
  HeldValue value;
  gateway::HoldDelay learned;
  Cells cells;
  Micros next_reading = 0;
  Micros next_flush = gap(random);
  for (Micros& now = cells.now; now < length + 2 * lateness; now += period) {
    for (; now >= next_flush && next_reading <= now; next_reading += second) {
      const auto round = static_cast<Round>(next_reading / period);
      const HeldValue::Report report = HeldValue::report({round, 0}, round, hold, period);
      learned.note(now - next_reading, cells.values.contains(round), now);
      if (design.amends) {
        timeline.add({report.at, report.steps, report.end});
      } else if (value.add(report) == HeldValue::Outcome::outdated) {
        cells.add(round, report.steps, false);
      }
    }
    if (now >= next_flush) next_flush += gap(random);
    const Micros delay = design.fixed_delay + (design.learns ? learned.delay(now) : 0);
    const auto ended = static_cast<Round>(now / period);
    const Micros newest = design.fixed_delay > 0 ? 0 : next_reading - second + period;
    const Round end =
        std::min(ended, static_cast<Round>(std::max({Micros{0}, now - delay, newest}) / period));
    timeline.repeat(std::min(end, timeline.count_reports(ended, cells)), cells);
    value.take({0, end}, std::bind_front(&Cells::add, &cells), [](const HeldValue::Report&) {});
  }
  constexpr Round rounds = length / period;
  constexpr Round each = second / period;
  double lost = 0;
  double wrong = 0;
  for (Round round = 0; round < rounds; ++round) {
    const auto cell = cells.values.find(round);
    if (cell != cells.values.end() && cell->second == round / each * each) continue;
    ++wrong;
    lost += round % each == 0 ? 1 : 0;
  }
  const auto filled = static_cast<double>(cells.values.size());
  fmt::print("| {} | {} | {:.1f} | {:.1f} | {:.1f} | {:.1f} |\n", sender.name, design.name,
             100 * lost * each / rounds, 100 * wrong / rounds, 100 * cells.amendments / filled,
             cells.waits / filled);
}

}  // namespace
}  // namespace grove

int main() {
  using grove::second;
  fmt::print(
      "| sender | design | readings not in their round, % | wrong cells, % | amended, % | mean wait, s |\n");
  for (const grove::Sender sender : {grove::Sender{"prompt", second, second},
                                     {"every 10 s", 10 * second, 10 * second},
                                     {"every 1 to 30 s", second, 30 * second}}) {
    for (const grove::Design design : {grove::Design{"by the clock", false, false, 0},
                                       {"learned delay", false, true, 0},
                                       {"after the lateness", true, false, grove::lateness},
                                       {"amend", true, false, 0},
                                       {"amend, and learned delay", true, true, 0}})
      grove::run(sender, design);
  }
}
