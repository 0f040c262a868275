#include "clients/send/survey.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.h"

namespace grove::send {
namespace {

constexpr std::size_t max_kept_times = std::size_t{1} << 22;

void sort_distinct(std::vector<Micros>& times) {
  if (!std::ranges::is_sorted(times)) std::ranges::sort(times);
  times.erase(std::unique(times.begin(), times.end()), times.end());
}

Survey survey_once(const Campus& campus, EntryParser& parser, Moment future) {
  Survey survey(campus, future);
  for (Batch batch; batch.then != Batch::Then::end; batch.entries.clear(), batch.unknown_names.clear()) {
    parser.read(batch, EntryParser::Pass::survey);
    survey.add(batch);
  }
  return survey;
}

}  // namespace

void Survey::Extent::add(Moment moment) {
  first_ = std::min(first_, moment);
  last_ = std::max(last_, moment);
  Moment gap = std::abs(moment - std::exchange(previous_, moment).value_or(moment));
  if (gap == 0) return;
  ++gaps_;
  if (gap > longest_) std::swap(gap, longest_);
  if (gap > second_longest_) std::swap(gap, second_longest_);
  sum_of_others_ += static_cast<double>(gap);
}

std::optional<double> Survey::Extent::usual_gap() const {
  if (gaps_ <= 2) return std::nullopt;
  // Only the first holds for rows that are in no order.
  return std::min(static_cast<double>(last_ - first_) / static_cast<double>(gaps_),
                  sum_of_others_ / static_cast<double>(gaps_ - 2));
}

void Survey::add(const Batch& batch) {
  timed = batch.timed;
  sorted = sorted && !batch.first_line_out_of_order;
  entries += batch.entries.size();
  for (const Entry& entry : batch.entries) {
    if (!entry.known()) continue;
    std::optional<Moment>& own_latest = latest_of_[entry.sensor];
    if (!own_latest) sensors.push_back(entry.sensor);
    own_latest = std::max(own_latest.value_or(0), entry.moment);
    if (entry.moment < 0 || (timed && entry.moment > future_)) continue;
    extents_[entry.sensor].add(entry.moment);
    if (entry.moment == previous_) continue;
    interval = std::gcd(interval, entry.moment - previous_.value_or(entry.moment));
    earliest = std::min(earliest.value_or(entry.moment), entry.moment);
    latest = std::max(latest.value_or(entry.moment), entry.moment);
    previous_ = entry.moment;
    if (timed && has_all_times_) keep_time(entry.moment);
  }
}

void Survey::keep_time(Micros time) {
  times_.push_back(time);
  if (times_.size() < max_kept_times) return;
  sort_distinct(times_);
  has_all_times_ = times_.size() < max_kept_times / 2;
}

std::vector<Micros> Survey::times() const {
  std::vector<Micros> times = times_;
  if (earliest) times.insert(times.begin(), *earliest);
  sort_distinct(times);
  return times;
}

Survey survey_file(const Campus& campus, EntryParser& parser, Moment future) {
  Survey survey = survey_once(campus, parser, future);
  const auto look_again = [&] {
    parser.rewind();
    survey = survey_once(campus, parser, future);
  };
  if (parser.needs_another_look()) look_again();
  if (parser.needs_third_look()) look_again();
  if (!parser.doubt().empty()) throw UserError(parser.doubt());
  parser.rewind();
  return survey;
}

}  // namespace grove::send
