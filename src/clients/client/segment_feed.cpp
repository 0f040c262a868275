#include "clients/client/segment_feed.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "clients/client/coded_steps.h"

namespace grove {
namespace {

constexpr Micros route_look_gap = 2 * second;
// For a program that is just acknowledging a reading, perhaps from a clock that is a little ahead.
constexpr Micros edit_notice = 5 * second;

}  // namespace

static_assert(Feed::skip == no_reading);

SegmentFeed::SegmentFeed(EventLoop& loop, std::string name, RouteFinder& routes, RouteFinder::Route route,
                         SourceConfig config, std::vector<std::size_t> places, const OnVerdicts& report,
                         const std::filesystem::path& sent_rows_folder)
    : limits_(limits_of(config)),
      report_(report),
      row_(places.size()),
      awaited_(std::move(places)),
      sent_rows_(sent_rows_folder, config),
      is_restart_(config.token_was_granted),
      name_(std::move(name)),
      routes_(routes),
      route_(std::move(route)),
      transport_(loop, route_.network),
      source_(std::move(config), transport_, [this](const VerdictRun& run) { this->report(run); }) {
  const std::span<const std::size_t> own = awaited_.places();
  if (std::ranges::equal(own, std::views::iota(own.front(), own.front() + own.size())))
    first_place_ = own.front();
  transport_.on_note([this](std::string_view line) { last_problem_ = line; });
  transport_.drive(*this);
}

Micros SegmentFeed::poll(Micros now) {
  if (turn_ && !turn_->has_come()) return never;
  if (on_refusal_ && source_.stopped() && !has_ended() && source_.passed_before() == nullptr)
    std::exchange(on_refusal_, {})();
  if (source_.attached() || source_.stopped()) turn_.reset();
  if (source_.has_former_lease()) sent_rows_.adopt_former_file();
  sent_rows_.write(source_.first_unanswered());
  coded_rows_.erase(coded_rows_.begin(), coded_rows_.lower_bound(source_.first_unanswered()));
  if (source_.is_outdated() && outdated_from_ == no_round)
    outdated_from_ = clock_round() + static_cast<Round>(edit_notice / source_.clock()->period) + 2;
  if (now >= next_look_ && !source_.is_served()) look_for_new_route(now);
  const Micros wake = source_.poll(now);
  next_look_ = source_.is_served() || source_.stopped() ? never : std::min(next_look_, now + route_look_gap);
  return std::min(wake, next_look_);
}

void SegmentFeed::look_for_new_route(Micros now) try {
  next_look_ = now + route_look_gap;
  std::optional<RouteFinder::Route> route = routes_.changed_route(name_, route_);
  if (!route) return;
  transport_.reconfigure(route->network);
  source_.set_relays(route->relays, now);
  route_ = std::move(*route);
} catch (const std::runtime_error& error) {
  last_problem_ = error.what();
}

// By this machine's clock or the collector's, whichever is ahead.
Round SegmentFeed::clock_round() const {
  return source_.clock()->round_at(
      std::max(EventLoop::unix_time(), source_.collector_time(EventLoop::now())));
}

// A program acknowledges nothing once first_open_round() has closed. So a live round that is well past that
// moment was not acknowledged, and all that were have come before it. A round ahead of the clock proves
// nothing.
void SegmentFeed::leave_if_outdated(Round round) {
  if (outdated_from_ == no_round || round < outdated_from_ || round > clock_round() + 1) return;
  leaves_for_edit_ = true;
  say_goodbye();
}

std::optional<Verdict> SegmentFeed::stop_reason() const {
  const std::optional<Verdict> reason = source_.stop_reason();
  const bool is_edit = leaves_for_edit_ || (has_retired_ids_ && reason == Verdict::not_allowed);
  return is_edit && source_.stopped() ? Verdict::retired : reason;
}

std::vector<SegmentFeed::Limit> SegmentFeed::limits_of(const SourceConfig& config) {
  std::vector<Limit> limits;
  for (std::size_t sensor = 0; sensor < config.sensors.size(); ++sensor) {
    if (limits.empty() || limits.back().highest != config.sensors[sensor].steps)
      limits.push_back({.highest = config.sensors[sensor].steps});
    limits.back().end_sensor = sensor + 1;
  }
  return limits;
}

bool SegmentFeed::submit(Round round, std::span<const std::uint64_t> feed_row) {
  record_coded_rounds(round);
  coded_rounds_.drop_before(round + 1);
  std::span<const std::uint64_t> row = own_part(feed_row);
  const bool full = is_full(row);
  if (!full) row = without_bad_values(round, row);
  const std::optional<CodedRow> coded_row = take_codes(round, row, full);
  const std::span<const std::uint64_t> offered = coded_row ? coded_row->whole : row;
  const auto await_verdicts = [&] {
    full ? awaited_.add_full(round) : awaited_.add(round, offered);
    if (coded_row) coded_rows_.emplace(round, *coded_row);
  };
  if (source_.knows_verdict(round)) {
    await_verdicts();
    sent_rows_.offer_again(round, row);
    source_.repeat_verdict(round);
    return true;
  }
  leave_if_outdated(round);
  if (sent_rows_.was_refused_earlier(round)) {
    const bool is_open = round >= source_.next_round();
    source_.skip_to(round + 1);
    if (is_open) decline(round);
    refuse(round, offered, Verdict::late);
    return is_open;
  }
  const auto if_full = is_repeat(round) ? Source::IfFull::take : Source::IfFull::refuse;
  if (const std::optional<Verdict> refusal =
          leaves_for_edit_ ? Verdict::retired : source_.submit(round, row, if_full)) {
    if (refusal == Verdict::overloaded) {
      note_refusal(round);
      overloaded_.assign(offered.begin(), offered.end());
      transport_.wake();
    } else {
      refuse(round, offered, *refusal);
    }
    return false;
  }
  sent_rows_.offer(round, row);
  await_verdicts();
  transport_.wake();
  return true;
}

// The earlier run's row may be on its way, or have counted ahead of its backlog. That run's buffer bounds
// such rows, but only once the grant tells them from all that are settled.
bool SegmentFeed::is_repeat(Round round) const {
  const RoundSet* const passed = source_.passed_before();
  return passed != nullptr &&
         (sent_rows_.is_known_earlier(round) || (is_restart_ && passed->overlaps({round, round + 1})));
}

bool SegmentFeed::may_be_repeat(Round round) const {
  return is_restart_ && (source_.passed_before() == nullptr || lacks_record() || is_repeat(round) ||
                         source_.knows_verdict(round));
}

void SegmentFeed::tell_refusal(Round round) {
  refuse(round, std::exchange(overloaded_, {}), lacks_record() ? Verdict::expired : Verdict::overloaded);
}

void SegmentFeed::refuse_part(Round round, std::span<const std::uint64_t> feed_row, Verdict verdict) {
  refuse(round, without_bad_values(round, own_part(feed_row)), verdict);
}

std::span<const std::uint64_t> SegmentFeed::own_part(std::span<const std::uint64_t> feed_row) {
  if (first_place_) return feed_row.subspan(*first_place_, row_.size());
  std::ranges::transform(places(), row_.begin(), [&](std::size_t place) { return feed_row[place]; });
  return row_;
}

// Whether each value is a reading in range. It has no branch, so that the compiler can vectorize it.
bool SegmentFeed::is_full(std::span<const std::uint64_t> row) const {
  std::uint64_t any_negative = 0;
  std::size_t sensor = 0;
  for (const Limit limit : limits_) {
    for (; sensor < limit.end_sensor; ++sensor) any_negative |= (limit.highest - row[sensor]) | row[sensor];
  }
  return any_negative >> 63 == 0;
}

std::span<const std::uint64_t> SegmentFeed::without_bad_values(Round round,
                                                               std::span<const std::uint64_t> row) {
  std::size_t sensor = 0;
  for (const Limit limit : limits_) {
    for (; sensor < limit.end_sensor; ++sensor) {
      // Adding 1 turns no_reading into 0.
      const bool is_bad = row[sensor] + 1 > limit.highest + 1;
      row_[sensor] = row[sensor];
      if (!is_bad || (is_coded(row[sensor]) && may_be_repeat(round))) [[likely]]
        continue;
      const bool is_code = is_coded(std::exchange(row_[sensor], no_reading));
      report_(round, places().subspan(sensor, 1), is_code ? Verdict::error_code : Verdict::out_of_range);
    }
  }
  return row_;
}

// A row that is not full is the one that without_bad_values() has returned, and loses its codes.
std::optional<CodedRow> SegmentFeed::take_codes(Round round, std::span<const std::uint64_t> row,
                                                bool is_full) {
  if (!is_restart_) return std::nullopt;
  CodedRow found;
  if (!former_codes_.empty() && may_be_repeat(round)) {
    for (const auto& [position, steps] : former_codes_) {
      if (row[position] == steps) found.former_codes.push_back(position);
    }
  }
  if (found.former_codes.empty() && (is_full || std::ranges::none_of(row, is_coded))) return std::nullopt;
  found.whole.assign(row.begin(), row.end());
  for (std::size_t sensor = 0; sensor < row.size(); ++sensor) {
    if (!is_coded(row[sensor])) continue;
    found.whole[sensor] = std::exchange(row_[sensor], no_reading) - coded;
    found.codes.push_back(sensor);
  }
  return found;
}

void SegmentFeed::refuse(Round round, std::span<const std::uint64_t> row, Verdict verdict) {
  std::vector<std::size_t> refused;
  for (std::size_t sensor = 0; sensor < row.size(); ++sensor) {
    if (row[sensor] != no_reading) refused.push_back(places()[sensor]);
  }
  if (!refused.empty()) report_(round, refused, verdict);
}

void SegmentFeed::note_code(Round round) {
  if (round >= source_.next_round() && round < no_round) coded_rounds_.add({round, round + 1});
}

// They are passed with no row, which a restart could not tell from a record that is lost.
void SegmentFeed::record_coded_rounds(Round below) {
  if (coded_rounds_.empty()) return;
  for (const RoundRange rounds : coded_rounds_.ranges()) {
    for (Round round = rounds.first; round < std::min(rounds.end, below); ++round)
      sent_rows_.offer_empty(round, row_.size());
  }
  coded_rounds_.drop_before(below);
}

void SegmentFeed::skip_to(Round round) {
  record_coded_rounds(round);
  source_.skip_to(round);
  leave_if_outdated(round);
  transport_.wake();
}

void SegmentFeed::leap_to(Round round) {
  record_coded_rounds(round);
  source_.leap_to(round);
  transport_.wake();
}

void SegmentFeed::decline(Round round) {
  source_.decline(round);
  note_refusal(round);
  transport_.wake();
}

// Unless an earlier run may have saved the round.
void SegmentFeed::note_refusal(Round round) {
  const RoundSet* const passed = source_.passed_before();
  if (passed != nullptr ? !passed->overlaps({round, round + 1}) && !lacks_record() : !is_restart_)
    sent_rows_.note_refusal(round);
}

void SegmentFeed::vouch() {
  source_.vouch();
  transport_.wake();
}

void SegmentFeed::say_goodbye() {
  turn_.reset();
  source_.say_goodbye();
  transport_.wake();
}

bool SegmentFeed::tell_troubles(const std::vector<Trouble>& troubles) {
  transport_.wake();
  return source_.tell_troubles(troubles);
}

void SegmentFeed::report(const VerdictRun& run) {
  if (source_.has_former_lease()) sent_rows_.adopt_former_file();
  awaited_.answer(
      run.rounds, run.first_sensor, run.end_sensor,
      [&](Round round, std::span<const std::size_t> answered) { report(round, answered, run.verdict); });
}

void SegmentFeed::report(Round round, std::span<const std::size_t> answered, Verdict verdict) {
  const auto coded_row = coded_rows_.find(round);
  const bool has_codes = coded_row != coded_rows_.end();
  std::optional codes = has_codes ? coded_row->second.codes : std::vector<std::size_t>();
  if (const std::optional<RunId> other = source_.other_run_in(round);
      other && verdict == Verdict::saved && !sent_rows_.was_offered_by(*other, round)) {
    const auto was_offered = [&](CodedRow::Row row) { return sent_rows_.was_offered_by(*other, round, row); };
    codes = has_codes ? coded_row->second.earlier_codes(was_offered) : std::nullopt;
  }
  if (!codes || codes->empty()) return report_(round, answered, codes ? verdict : Verdict::expired);
  for (std::size_t& code : *codes) code = places()[code];
  std::ranges::sort(*codes);
  for (const std::size_t& place : answered) {
    const bool is_code = std::ranges::binary_search(*codes, place);
    report_(round, {&place, 1}, is_code ? Verdict::error_code : verdict);
  }
}

}  // namespace grove
