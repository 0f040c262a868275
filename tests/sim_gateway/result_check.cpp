#include "sim_gateway/result_check.h"

#include <fmt/ranges.h>

#include <span>

#include "sim_gateway/cell_rules.h"

namespace grove::sim {
namespace {

using Totals = Auditor::Totals;

struct Member {
  const SensorDiary* diary = nullptr;
  std::vector<SensorId> ids;
  Allowance allowance;  // In the round at hand.
};

// The sensors of one metric. Any of them may have moved between its series.
class Family {
 public:
  Family(const Stage& stage, const Diary& diary) : stage_(stage), campus_(*stage.campus), diary_(diary) {}

  void add(SensorId id, const SensorDiary& sensor);
  std::uint64_t check();

 private:
  void check_round(Round round);
  void log_said(const SensorDiary& sensor, Round round) const;
  void check_untimed();
  bool can_explain(std::span<const Member> members);
  bool can_explain_with(SensorId id, int value, std::span<const Member> members);

  const Stage& stage_;
  const Campus& campus_;
  const Diary& diary_;
  std::vector<Member> members_;
  std::map<SeriesId, std::pair<Totals, Totals>> totals_;  // Of the result, and of the explanation so far.
};

void Family::add(SensorId id, const SensorDiary& sensor) {
  const auto known = std::ranges::find(members_, &sensor, &Member::diary);
  (known == members_.end() ? members_.emplace_back(&sensor) : *known).ids.push_back(id);
  totals_.try_emplace(campus_.sensors[id].series);
}

std::uint64_t Family::check() {
  const bool has_times = members_.front().diary->has_times;
  if (!has_times) check_untimed();
  std::uint64_t count = 0;
  for (Round round = 0; round < stage_.auditor.results_end(); ++round) {
    for (auto& [series, totals] : totals_) {
      totals = {stage_.auditor.result(round, series), {}};
      count += totals.first.count;
    }
    if (has_times) check_round(round);
  }
  return count;
}

void Family::check_round(Round round) {
  for (Member& member : members_) member.allowance = allowance_of(diary_, *member.diary, round);
  if (can_explain(members_)) return;
  for (const auto& [name, sensor] : diary_.sensors) log_said(sensor, round);
  for (Member& member : members_) {
    stage_.log(member.diary->name, fmt::format("may count as {}{}", member.allowance.values,
                                               member.allowance.may_be_empty ? ", or not at all" : ""));
    member.allowance.may_be_empty = true;
  }
  for (const auto& [series, totals] : totals_) {
    const Totals& result = totals.first;
    stage_.log("the result",
               fmt::format("has {} values, which add up to {}", result.count,
                           static_cast<Int128>(result.sum) + Int128{least_value} * result.count));
  }
  const bool is_held = members_.front().diary->hold > 0;
  throw Violation(fmt::format("{} (round {}, {})",
                              !can_explain(members_)
                                  ? is_held ? "a wrong value is held" : "a result has a reading too many"
                              : is_held ? "a held value is in no result"
                                        : "a reading is in no result",
                              round, campus_.metric_of(members_.front().ids.front()).name));
}

void Family::log_said(const SensorDiary& sensor, Round round) const {
  const auto seconds = [](Micros time) {
    return time == never ? -1 : static_cast<double>(time - true_clock_offset) / second;
  };
  for (const Upset& upset : sensor.upsets)
    stage_.log(sensor.name,
               fmt::format("was upset from round {} until {}", upset.first_round, seconds(upset.until)));
  for (const Utterance& said : sensor.utterances) {
    if (said.time < diary_.start_of(round) - sensor.hold || said.time >= diary_.start_of(round + 1)) continue;
    stage_.log(sensor.name,
               fmt::format("said {} in round {}, sent at {}, answered at {}, with success at {}",
                           said.kind == Utterance::Kind::death ? "offline" : std::to_string(said.value),
                           diary_.clock.round_at(said.time), seconds(said.first_sent_at),
                           seconds(said.first_answered_at), seconds(said.first_success.at)));
  }
}

bool Family::can_explain(std::span<const Member> members) {
  std::uint64_t lacking = 0;
  for (const auto& [series, totals] : totals_) {
    const auto& [result, explained] = totals;
    const std::uint64_t count = result.count - explained.count;
    const Uint128 sum = result.sum - explained.sum;
    const Uint128 squares = result.sum_squares - explained.sum_squares;
    // No numbers have such sums, which ends most branches of the search early.
    if (explained.sum_squares > result.sum_squares || squares > sum * sum || sum * sum > squares * count)
      return false;
    lacking += count;
  }
  if (lacking > members.size()) return false;
  if (members.empty())
    return std::ranges::all_of(totals_,
                               [](const auto& each) { return each.second.first == each.second.second; });
  const Member& member = members.front();
  for (const int value : member.allowance.values) {
    if (std::ranges::any_of(member.ids, [&](SensorId id) { return can_explain_with(id, value, members); }))
      return true;
  }
  return member.allowance.may_be_empty && can_explain(members.subspan(1));
}

bool Family::can_explain_with(SensorId id, int value, std::span<const Member> members) {
  auto& [result, explained] = totals_.at(campus_.sensors[id].series);
  const auto steps = static_cast<std::uint64_t>(value - least_value);
  if (explained.count == result.count || explained.sum + steps > result.sum) return false;
  const Totals before = explained;
  explained = {before.count + 1, before.sum + steps, before.sum_squares + Uint128{steps} * steps,
               before.extremes};
  if (campus_.metric_of(id).has_extremes) explained.extremes.merge(Extremes::of(steps, id));
  const bool fits = can_explain(members.subspan(1));
  explained = before;
  return fits;
}

// Its rounds cannot be foretold, so it has a metric to itself, whose results show its values.
void Family::check_untimed() {
  const SensorDiary& sensor = *members_.front().diary;
  const auto fail = [&](std::string_view what, int value) {
    log_said(sensor,
             diary_.clock.round_at(std::ranges::find(sensor.utterances, value, &Utterance::value)->time));
    throw Violation(fmt::format("{} ({} of {})", what, value, sensor.name));
  };
  std::set<int> counted;
  for (Round round = 0; round < stage_.auditor.results_end(); ++round) {
    std::uint64_t count = 0;
    for (const auto& [series, totals] : totals_) {
      const Totals result = stage_.auditor.result(round, series);
      const int value = static_cast<int>(result.sum) + least_value;
      count += result.count;
      if (result.count > 0 && (count > 1 || !counted.insert(value).second))
        fail("a reading without a time counts twice", value);
    }
  }
  for (const Utterance& said : sensor.utterances) {
    if (counted.erase(said.value) == 0 && must_count(diary_, sensor, said))
      fail("a reading is in no result", said.value);
  }
  if (!counted.empty()) throw Violation("a result has a reading too many");
}

}  // namespace

std::uint64_t check_results(const Stage& stage, const Diary& diary) {
  const Campus& campus = *stage.campus;
  std::map<std::string, Family> families;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (const auto sensor = diary.sensors.find(campus.sensors[id].name); sensor != diary.sensors.end())
      families.try_emplace(campus.metric_of(id).name, stage, diary).first->second.add(id, sensor->second);
  }
  std::uint64_t count = 0;
  for (auto& [metric, family] : families) count += family.check();
  return count;
}

}  // namespace grove::sim
