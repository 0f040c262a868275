#include "results/complete_cursor.h"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <charconv>

#include "results/id_code.h"
#include "store/column_codec.h"

// The code has three lists: the distinct rounds, and for each run of series its round's index and its length.
namespace grove {
namespace {

using Numbers = std::vector<std::uint64_t>;

// It bounds the memory that a short id can claim.
constexpr std::size_t max_undone_runs = 1 << 15;

void encode_numbers(std::span<const std::uint64_t> numbers, Bytes& out) {
  ByteWriter(out).number(numbers.size());
  for (std::size_t size = 0; !numbers.empty(); numbers = numbers.subspan(size)) {
    size = std::min(numbers.size(), store::max_column_size);
    store::encode_column(numbers.first(size), out);
  }
}

Numbers decode_numbers(ByteReader& in, std::size_t most) {
  Numbers numbers(in.number(most));
  std::size_t size = 0;
  for (std::span rest(numbers); !rest.empty(); rest = rest.subspan(size)) {
    size = std::min(rest.size(), store::max_column_size);
    store::decode_column(in, {size}, rest.first(size));
  }
  return numbers;
}

// Earlier releases ended a limited reader's id with one check of all its series.
std::string_view without_check(std::string_view text, const RankedSeries& series) {
  if (!series.visible) return text;
  const std::size_t dot = text.rfind('.');
  const std::string_view check = text.substr(dot + 1);
  std::size_t count = 0;
  std::from_chars(check.begin(), check.end(), count);
  if (count > series.size() || check != fmt::format("{}-{:x}", count, (*series.checks)[count]))
    throw id_of_other_series();
  return text.substr(0, dot);
}

}  // namespace

CompleteCursor::CompleteCursor(Round start, RankedSeries series)
    : start_(start), series_(std::move(series)), known_(series_) {}

CompleteCursor::CompleteCursor(std::string_view text, RankedSeries series) try
    : CompleteCursor(Round{0}, std::move(series)) {
  Round furthest = 0;
  std::from_chars(text.begin(), text.end(), furthest);
  text.remove_prefix(text.find('.') + 1);
  if (!text.starts_with('~')) {
    // An earlier release's id has no start.
    read_runs(without_check(text, series_));
    start_ = unplaced_.back().round;
  } else {
    text.remove_prefix(1);
    const std::size_t tilde = text.find('~');
    require_format(tilde != std::string_view::npos, "it is too short");
    const std::string code = from_id_code(text.substr(tilde + 1));
    ByteReader in(as_bytes(code));
    start_ = in.number(no_round);
    known_ = KnownSeries(in);
    decode(in, grouping_);
    require_format(in.remaining() == 0, "it is too long");
    unplaced_ = {{0, furthest}};
    if (tilde != 0) read_runs(text.substr(0, tilde));
  }
  follow(series_);
} catch (const MalformedInput& error) {
  throw no_id(error);
}

void CompleteCursor::read_runs(std::string_view text) {
  const std::string code = from_id_code(text);
  ByteReader in(as_bytes(code));
  const std::size_t most = std::min(known_.size(), series_.size() + max_undone_runs);
  const Numbers rounds = decode_numbers(in, most);
  const Numbers indexes = decode_numbers(in, most);
  const Numbers lengths = decode_numbers(in, most);
  require_format(!rounds.empty() && indexes.size() == lengths.size() + 1 && in.remaining() == 0,
                 "its parts do not match");
  require_format(std::ranges::max(indexes) < rounds.size() && std::ranges::max(rounds) <= no_round,
                 "it has a wrong round");
  unplaced_ = {{0, rounds[indexes.front()]}};
  for (std::size_t run = 0; run < lengths.size(); ++run) {
    const std::size_t first = unplaced_.back().first;
    require_format(lengths[run] <= known_.size() - first, "it has more series than the campus");
    unplaced_.push_back({first + lengths[run], rounds[indexes[run + 1]]});
  }
}

void CompleteCursor::follow(RankedSeries series) {
  series_ = std::move(series);
  if (!unplaced_.empty()) place_runs();
  if (unplaced_.empty()) known_ = KnownSeries(series_);
}

std::uint32_t CompleteCursor::check_of(Groups groups, std::size_t series) const {
  Bytes pairs;
  ByteWriter out(pairs);
  out.number((*series_.checks)[series]);
  for (const Selection::Group& group : groups) {
    for (const SeriesId id : group.series) {
      if (series_.rank_of(id) < series)
        encode_all(out, series_.rank_of(id), series_.rank_of(group.series.front()));
    }
  }
  boost::crc_32_type check;
  check.process_bytes(pairs.data(), pairs.size());
  return check.checksum();
}

void CompleteCursor::require_same_groups(Groups groups) {
  // A restore may have undone some of the series.
  if (grouping_ && grouping_->series <= series_.size() &&
      grouping_->check != check_of(groups, grouping_->series))
    throw UserError(
        "an edit of tags has moved a series to another group of this stream: start again from a round");
  grouping_ = Grouping{series_.size(), check_of(groups, series_.size())};
}

void CompleteCursor::place_runs() {
  const std::size_t shared = known_.shared_with(series_);
  auto run = unplaced_.begin();
  for (std::size_t rank = run->first; rank <= shared; ++rank) {
    while (run + 1 != unplaced_.end() && run[1].first <= rank) ++run;
    if (rank < shared) set(series_.id_at(rank), run->round);
  }
  run->first = std::max(run->first, shared);
  const bool may_return = shared == series_.size() && shared < known_.size();
  unplaced_ = std::vector(may_return ? run : unplaced_.end(), unplaced_.end());
}

std::vector<CompleteCursor::Run> CompleteCursor::runs_of(Groups groups) const {
  std::vector<Run> runs;
  const auto is_new = [&](Round round) { return runs.empty() || runs.back().round != round; };
  for (const Selection::Group& group : groups) {
    if (is_new(of(group))) runs.push_back({series_.rank_of(group.series.front()), of(group)});
  }
  for (const Run& run : unplaced_) {
    if (is_new(run.round)) runs.push_back(run);
  }
  if (runs.empty()) return {{0, start_}};
  runs.front().first = 0;
  return runs;
}

std::string CompleteCursor::text(Groups groups) const {
  const std::vector<Run> runs = runs_of(groups);
  Numbers rounds(runs.size());
  std::ranges::transform(runs, rounds.begin(), &Run::round);
  std::ranges::sort(rounds);
  rounds.erase(std::ranges::unique(rounds).begin(), rounds.end());
  Numbers indexes;
  Numbers lengths;  // The last run has no end.
  for (std::size_t run = 0; run < runs.size(); ++run) {
    indexes.push_back(std::ranges::lower_bound(rounds, runs[run].round) - rounds.begin());
    if (run != 0) lengths.push_back(runs[run].first - runs[run - 1].first);
  }
  Bytes code;
  if (runs.size() > 1) {
    for (const Numbers* numbers : {&rounds, &indexes, &lengths}) encode_numbers(*numbers, code);
  }
  Bytes known;
  ByteWriter out(known);
  out.number(start_);
  known_.save(out);
  encode(out, grouping_);
  return fmt::format("{}.~{}~{}", rounds.back(), to_id_code(code), to_id_code(known));
}

std::optional<CompleteCursor::Batch> CompleteCursor::next(Groups groups,
                                                          std::span<const Round> complete_below) const {
  Batch batch{.rounds = {no_round, no_round}};
  for (std::uint32_t place = 0; place < groups.size(); ++place) {
    if (const Round first = of(groups[place]); first < complete_below[place])
      batch.rounds.first = std::min(batch.rounds.first, first);
  }
  for (std::uint32_t place = 0; place < groups.size(); ++place) {
    const RoundRange due{of(groups[place]), complete_below[place]};
    if (due.empty()) continue;
    if (due.first == batch.rounds.first) batch.places.push_back(place);
    batch.rounds.end = std::min(batch.rounds.end, due.first == batch.rounds.first ? due.end : due.first);
  }
  return batch.places.empty() ? std::nullopt : std::optional(std::move(batch));
}

std::vector<CompleteCursor::Batch> CompleteCursor::sent(Groups groups) const {
  std::map<Round, std::vector<std::uint32_t>> by_round;
  for (std::uint32_t place = 0; place < groups.size(); ++place) by_round[of(groups[place])].push_back(place);
  std::vector<Batch> batches;
  batches.reserve(by_round.size() + 1);
  for (auto& [round, places] : by_round) batches.push_back({std::move(places), {0, round}});
  if (!unplaced_.empty()) batches.push_back({{}, {0, std::ranges::max(unplaced_, {}, &Run::round).round}});
  return batches;
}

void CompleteCursor::advance(Groups groups, std::span<const std::uint32_t> places, Round round) {
  for (const std::uint32_t place : places) set(groups[place].series.front(), round);
}

void CompleteCursor::set(SeriesId series, Round round) {
  if (series >= by_series_.size()) by_series_.resize(series + 1, start_);
  by_series_[series] = round;
}

}  // namespace grove
