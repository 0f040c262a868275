#include "results/complete_cursor.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/crc.hpp>
#include <charconv>

#include "store/column_codec.h"

// The code has three lists: the distinct rounds, and for each run of series its round's index and its length.
namespace grove {
namespace {

using Numbers = std::vector<std::uint64_t>;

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
    store::decode_column(in, size, rest.first(size));
  }
  return numbers;
}

// By their names, since ids would tell of other series.
std::string check_of_first(std::size_t count, const View& view) {
  Bytes names;
  ByteWriter out(names);
  for (const SeriesId id : std::span(*view.visible).first(count)) {
    const Series& series = view.campus().series[id];
    out.text(view.campus().metrics[series.metric].name);
    for (const auto& [tag, value] : series.group) encode_all(out, tag, value);
  }
  boost::crc_32_type check;
  check.process_bytes(names.data(), names.size());
  return fmt::format(".{}-{:x}", count, check());
}

std::string_view without_check(std::string_view text, const View& view) {
  if (!view.visible) return text;
  const std::string_view check = text.substr(text.rfind('.'));
  std::size_t count = 0;
  std::from_chars(check.begin() + 1, check.end(), count);
  if (count > view.visible->size() || check != check_of_first(count, view))
    throw UserError("that event's id is not of the series that this token now reads: start from a round");
  return text.substr(0, text.size() - check.size());
}

}  // namespace

CompleteCursor::CompleteCursor(std::string_view text, std::size_t series_count) try {
  std::string code;
  require_format(absl::WebSafeBase64Unescape(std::string(text.substr(text.find('.') + 1)), &code),
                 "it is not Base64");
  ByteReader in(as_bytes(code));
  const Numbers rounds = decode_numbers(in, series_count);
  const Numbers indexes = decode_numbers(in, series_count);
  const Numbers lengths = decode_numbers(in, series_count);
  require_format(indexes.size() == lengths.size() + 1 && in.remaining() == 0, "its parts do not match");
  require_format(std::ranges::max(indexes) < rounds.size() && std::ranges::max(rounds) <= no_round,
                 "it has a wrong round");
  for (std::size_t run = 0; run < lengths.size(); ++run) {
    require_format(lengths[run] <= series_count - by_series_.size(), "it has more series than the campus");
    by_series_.insert(by_series_.end(), lengths[run], rounds[indexes[run]]);
  }
  rest_ = rounds[indexes.back()];
} catch (const MalformedInput& error) {
  throw UserError(std::string("that is not an event's id: ") + error.what());
}

std::string CompleteCursor::text(Groups groups) const {
  Numbers runs;
  Numbers lengths;  // The last run has no end.
  SeriesId start = 0;
  for (const Selection::Group& group : groups) {
    if (!runs.empty() && runs.back() == of(group)) continue;
    if (!runs.empty()) lengths.push_back(group.series.front() - std::exchange(start, group.series.front()));
    runs.push_back(of(group));
  }
  if (runs.size() <= 1) return std::to_string(runs.empty() ? rest_ : runs.front());
  Numbers rounds = runs;
  std::ranges::sort(rounds);
  rounds.erase(std::ranges::unique(rounds).begin(), rounds.end());
  for (std::uint64_t& run : runs) run = std::ranges::lower_bound(rounds, run) - rounds.begin();
  Bytes code;
  for (const Numbers* numbers : {&rounds, &runs, &lengths}) encode_numbers(*numbers, code);
  return std::to_string(rounds.back()) + '.' + absl::WebSafeBase64Escape(std::string(as_text(code)));
}

CompleteCursor::CompleteCursor(std::string_view text, const View& view)
    : CompleteCursor(without_check(text, view),
                     view.visible ? view.visible->size() : view.campus().series.size()) {
  if (!view.visible || by_series_.empty()) return;
  const std::vector<Round> by_rank = std::exchange(by_series_, std::vector(view.visible->back() + 1, rest_));
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) by_series_[(*view.visible)[rank]] = by_rank[rank];
}

std::string CompleteCursor::text(Groups groups, const View& view) const {
  if (!view.visible) return text(groups);
  CompleteCursor ranked(rest_);
  ranked.by_series_.resize(view.visible->size());
  std::vector<SeriesId> ranks(groups.size());
  std::vector<Selection::Group> renumbered;
  for (SeriesId& rank : ranks) {
    const Selection::Group& group = groups[renumbered.size()];
    rank = std::ranges::lower_bound(*view.visible, group.series.front()) - view.visible->begin();
    ranked.by_series_.at(rank) = of(group);
    renumbered.push_back({.series = {&rank, 1}});
  }
  const std::string code = ranked.text(renumbered);
  return code.find('.') == std::string::npos ? code : code + check_of_first(view.visible->size(), view);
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

void CompleteCursor::advance(Groups groups, std::span<const std::uint32_t> places, Round round) {
  for (const std::uint32_t place : places) {
    const SeriesId series = groups[place].series.front();
    if (series >= by_series_.size()) by_series_.resize(series + 1, rest_);
    by_series_[series] = round;
  }
}

}  // namespace grove
