#include "results/round_reader.h"

#include <algorithm>
#include <map>
#include <set>

#include "results/partial_totals.h"

namespace grove {
namespace {

// A table of a few series spans no more chapters than are read ahead, and a short page decodes little.
constexpr std::size_t max_cells_passed = 16 * RoundReader::max_table_cells;

// A round in so many chapters is scattered: reading table after table would decode them again and again.
constexpr std::size_t min_scattered_chapters = 6;
// So many of the largest chapters fit the cache.
constexpr std::size_t min_scattered_ahead = ChapterCache::max_bytes / ChapterCache::max_chapter_bytes;
constexpr Round min_sheet_rounds = 256;
// So that the first rows of a campus with few series do not wait for hours of its log.
constexpr std::size_t max_table_chapters = 64;

Sheet::Shape shape_of(const View& view) { return Sheet::Shape::of(view.campus()); }

RoundRange first_rounds(RoundRange rounds, std::size_t max_cells, std::size_t width) {
  const Round most = std::max<Round>(1, max_cells / std::max<std::size_t>(1, width));
  return {rounds.first, std::min(rounds.end, rounds.first + most)};
}

Record record_at(const Partial& partial, std::size_t index, Round round) {
  const RecordShape shape = partial.cover->shapes[index];
  return load_record<Uint128>(
      &partial.records[partial.start_of(shape) + (round - partial.rounds.first) * shape.bytes], shape);
}

void add_columns(const Partial& partial, std::span<const SeriesId> series, RoundTable& table) {
  const RoundRange rounds = overlap(partial.rounds, table.rounds);
  const std::vector<CoverSeries>& parts = partial.cover->series;
  const auto cell = [&](Round round, std::size_t column) -> Sums& {
    return table.cells[(round - table.rounds.first) * table.series_count + column];
  };
  for (std::size_t column = 0; column < series.size(); ++column) {
    const auto part = std::ranges::lower_bound(parts, series[column], {}, &CoverSeries::series);
    if (part == parts.end() || part->series != series[column]) continue;
    for (Round round = rounds.first; round < rounds.end; ++round) {
      const Sums sums = sums_of(record_at(partial, part - parts.begin(), round));
      partial.is_withdrawn ? cell(round, column) -= sums : cell(round, column) += sums;
    }
  }
  for (Round round = rounds.first; round < rounds.end; ++round) {
    std::uint64_t& any_count = cell(round, series.size()).count;
    for (std::size_t index = 0; any_count == 0 && index < parts.size(); ++index)
      any_count = record_at(partial, index, round).count;
  }
}

void copy_columns(const RoundTable& whole, std::span<const SeriesId> series, RoundTable& table) {
  table.reset(whole.rounds, series.size() + 1);
  auto cell = table.cells.begin();
  for (Round round = whole.rounds.first; round < whole.rounds.end; ++round) {
    for (const SeriesId id : series) *cell++ = whole.row(round)[id];
    (cell++)->count = has_reading(whole.row(round)) ? 1 : 0;
  }
}

// Counts, by sensor, whether the partial covers it in this round without naming it as skipping.
void add_unskipped(const Partial& partial, Round round, std::vector<std::uint8_t>& unskipped) {
  const Round offset = round - partial.rounds.first;
  partial.cover->sensors.for_each(
      [&](SensorId sensor) { unskipped[sensor] += partial.is_withdrawn ? -1 : 1; });
  for_each_skip(partial, [&](const Skip& skip) {
    unskipped[skip.sensor] -= skip.first <= offset && offset < skip.end ? 1 : 0;
  });
}

}  // namespace

void RoundReader::for_each_entry(const Chapter& chapter, RoundRange rounds, LogIndex first_entry,
                                 const ChapterCache::Visit& visit) const {
  if (!chapter.touches(rounds)) return;
  const View newest = catalog_.view();
  cache_.for_each_entry(chapter, rounds, first_entry, &newest.campus(), visit);
}

void RoundReader::read_ahead_of(const Chapter& chapter) const {
  const std::size_t count = cache_.note_visit(chapter);
  if (count == 0) return;
  const std::vector<Chapter> next = catalog_.chapters_from(chapter.end, count);
  cache_.decode_soon(next, catalog_.view().timeline->campus);
}

RoundReader::Source RoundReader::chapters_of(RoundRange rounds, LogIndex first_entry) const {
  if (rounds.empty()) return {.rounds = rounds};
  return {.rounds = rounds, .chapters = catalog_.chapters_of(rounds, first_entry)};
}

RoundReader::Source RoundReader::best_source(const View& view, RoundRange rounds) const {
  view.step();
  if (rounds.empty()) return {.rounds = rounds};
  const RoundRange table = first_rounds(rounds, max_table_cells, view.campus().series.size());
  const auto from = [&](const std::shared_ptr<Sheet>& sheet) {
    return Source{.rounds = overlap(table, sheet->rounds()), .sheet = sheet};
  };
  if (const auto sheet = sheets_.find(table, shape_of(view))) return from(sheet);

  Source source = chapters_of(rounds);
  std::vector<Round> extents;
  bool is_oversized = false;
  for (const Chapter& chapter : source.chapters) {
    if (!chapter.touches({rounds.first, rounds.first + 1})) continue;
    extents.push_back(chapter.spans.back().end - chapter.spans.front().first);
    is_oversized |= cache_.is_oversized(chapter);
  }
  if (extents.size() >= min_scattered_chapters || is_oversized) {
    // At twice the usual chapter's extent, most chapters are decoded for one sheet, and the rest for two.
    std::ranges::sort(extents);
    const Round length = std::max(2 * extents[extents.size() / 2], min_sheet_rounds);
    if (const auto sheet = sheets_.find_or_add(table, shape_of(view), length)) return from(sheet);
  }
  if (source.chapters.size() > max_table_chapters) {
    const Round cut = source.chapters[max_table_chapters].spans.front().first;
    if (cut > rounds.first && extents.size() < min_scattered_chapters)
      source.rounds.end = std::min(cut, rounds.end);
  }
  return source;
}

template <class Visit>
void RoundReader::for_each_entry(const View& view, const Source& source, LogIndex first_entry,
                                 Visit visit) const {
  view.step();
  for (const Chapter& chapter : source.chapters) {
    if (chapter.first > view.applied) break;
    if (!chapter.touches(source.rounds)) continue;
    if (source.is_scattered) {
      const std::span<const Chapter> next(&chapter + 1, std::to_address(source.chapters.end()));
      const std::size_t count = std::max(cache_.note_visit(chapter), min_scattered_ahead);
      cache_.decode_soon(next.first(std::min(next.size(), count)), catalog_.view().timeline->campus);
    } else {
      read_ahead_of(chapter);
    }
    for_each_entry(chapter, source.rounds, first_entry, [&](const DecodedEntry& entry) {
      if (entry.index > view.applied) return false;
      visit(entry);
      view.step();
      return true;
    });
    view.step();
  }
}

template <class Visit>
void RoundReader::for_each_partial(const View& view, const Source& source, LogIndex first_entry,
                                   Visit visit) const {
  for_each_entry(view, source, first_entry, [&](const DecodedEntry& entry) {
    for (const Partial& partial : entry.partials) {
      if (!overlap(partial.rounds, source.rounds).empty()) visit(partial);
    }
  });
}

void RoundReader::read_chapters(const View& view, const Source& source, LogIndex first_entry,
                                RoundTable& table) const {
  shape_of(view).start_table(source.rounds, table);
  add_chapters(view, source, first_entry, table);
}

bool RoundReader::read_fold(const View& view, RoundRange rounds, RoundTable& table) const {
  view.step();
  const std::optional<LogIndex> next_entry = folds_.read_some(view, rounds, table);
  if (!next_entry) return false;
  const Source rest = chapters_of(table.rounds, *next_entry);
  if (rest.chapters.size() >= min_scattered_chapters) return false;
  add_chapters(view, rest, *next_entry, table);
  return true;
}

void RoundReader::add_chapters(const View& view, const Source& source, LogIndex first_entry,
                               RoundTable& table) const {
  const RoundRange rounds = source.rounds;
  const auto row_of = [&, cells = table.cells.data(), width = table.series_count](Round round) {
    return cells + (round - rounds.first) * width;
  };
  for_each_partial(view, source, first_entry, [&](const Partial& partial) {
    add_sums(partial, rounds, row_of);
    add_extremes(partial, rounds, [&](Round round, SeriesId series) -> Extremes& {
      return table.extremes[table.start_of(round) + series];
    });
  });
}

void RoundReader::bring_up_to_date(const View& view, Sheet& sheet) const {
  for (LogIndex next = 0; (next = sheet.next_entry()) <= view.applied;) {
    const Round first_kept = catalog_.view().first_round;
    try {
      Source source = chapters_of(overlap(sheet.rounds(), {first_kept, no_round}), next);
      source.is_scattered = true;
      for_each_entry(view, source, next, [&](const DecodedEntry& entry) { sheet.add(entry); });
      sheet.note_complete_before(view.applied + 1);
    } catch (const RoundsGone&) {
      if (catalog_.view().first_round == first_kept) throw;  // Or else the reader's own rounds may be left.
    }
  }
}

bool RoundReader::rewind(const View& view, LogIndex end_entry, RoundTable& table) const {
  const RoundRange open = overlap(table.rounds, {view.final_below, no_round});
  if (open.empty() || end_entry <= view.applied + 1) return true;
  View later = view;
  later.applied = end_entry - 1;
  RoundTable excess;
  read_chapters(later, chapters_of(open, view.applied + 1), view.applied + 1, excess);
  const std::size_t start = table.start_of(open.first);
  for (std::size_t i = 0; i < excess.extremes.size(); ++i) {
    if (table.extremes[start + i].may_come_from(excess.extremes[i])) return false;
  }
  for (std::size_t i = 0; i < excess.cells.size(); ++i) table.cells[start + i] -= excess.cells[i];
  return true;
}

void RoundReader::read_sheet(const View& view, const Source& source, RoundTable& table) const {
  bring_up_to_date(view, *source.sheet);
  shape_of(view).start_table(source.rounds, table);
  const LogIndex end_entry = source.sheet->copy_to(table);
  if (!rewind(view, end_entry, table)) read_chapters(view, chapters_of(source.rounds), 0, table);
  catalog_.require_kept(source.rounds);  // A sheet lacks what retention dropped while it was filled.
}

void RoundReader::read_some(const View& view, RoundRange rounds, RoundTable& table) const {
  if (read_fold(view, rounds, table)) return;
  const Source source = best_source(view, first_rounds(rounds, max_table_cells, view.campus().series.size()));
  source.sheet ? read_sheet(view, source, table) : read_chapters(view, source, 0, table);
}

void RoundReader::read_some(const View& view, RoundRange rounds, std::span<const SeriesId> series,
                            RoundTable& table) const {
  RoundTable whole;
  if (read_fold(view, rounds, whole)) return copy_columns(whole, series, table);
  rounds = first_rounds(rounds, max_cells_passed, view.campus().series.size());
  const Source source = best_source(view, first_rounds(rounds, max_table_cells, series.size() + 1));
  if (source.sheet) {
    read_sheet(view, source, whole);
    return copy_columns(whole, series, table);
  }
  table.reset(source.rounds, series.size() + 1);
  for_each_partial(view, source, 0, [&](const Partial& partial) { add_columns(partial, series, table); });
}

void RoundReader::add_up(const View& view, RoundRange rounds, std::vector<Totals>& totals,
                         LogIndex first_entry) const {
  RoundTable table;
  for (Source source; !rounds.empty(); rounds.first = source.rounds.end) {
    if (first_entry == 0 && read_fold(view, rounds, table)) {
      source.rounds = table.rounds;
      table.add_rows_to(totals);
      continue;
    }
    source = first_entry == 0 ? best_source(view, rounds) : chapters_of(rounds, first_entry);
    if (source.sheet) {
      read_sheet(view, source, table);
      table.add_rows_to(totals);
    } else {
      const auto row_of = [cells = totals.data()](Round) { return cells; };
      for_each_partial(view, source, first_entry,
                       [&](const Partial& partial) { add_partial(partial, source.rounds, row_of); });
    }
  }
}

std::optional<Round> RoundReader::last_with_reading(const View& view, RoundRange rounds) const {
  // Each step looks twice as far back, so a long run of empty rounds takes few steps.
  for (Round reach = 1; !rounds.empty(); reach *= 2) {
    const RoundRange step{rounds.end - std::min(reach, rounds.size()), rounds.end};
    if (const std::optional<Round> last = bisect_for_last(view, step)) return last;
    rounds.end = step.first;
  }
  return std::nullopt;
}

std::optional<Round> RoundReader::bisect_for_last(const View& view, RoundRange rounds) const {
  rounds.first = catalog_.next_occupied(rounds);
  if (rounds.size() > 1 && rounds.size() * view.campus().series.size() > max_table_cells) {
    const Round middle = rounds.first + rounds.size() / 2;
    const std::optional<Round> last = bisect_for_last(view, {middle, rounds.end});
    return last ? last : bisect_for_last(view, {rounds.first, middle});
  }
  RoundTable table;
  std::optional<Round> last;
  for (; !rounds.empty(); rounds.first = table.rounds.end) {
    read_some(view, rounds, table);
    for (Round end = table.rounds.end; end > rounds.first && last < end; --end) {
      if (has_reading(table.row(end - 1))) last = end - 1;
    }
  }
  return last;
}

std::optional<Round> RoundReader::newest(const View& view) const {
  return last_with_reading(view, {view.first_round, std::min(view.reached, view.present_end)});
}

Round RoundReader::newest_end(const View& view) const {
  const std::optional<Round> last =
      last_with_reading(view, overlap(view.open_rounds(), {0, view.present_end}));
  return last ? *last + 1 : view.final_below;
}

Missing RoundReader::missing(const View& view, Round round) const {
  const std::vector<Sensor>& sensors = view.campus().sensors;
  // A supplement covers a sensor again, after the partial in which it skipped.
  std::vector<std::uint8_t> unskipped(sensors.size());
  std::vector<Totals> totals(view.campus().series.size());
  std::map<Round, std::set<SeriesId>> late_series;  // By shift.
  for_each_partial(view, chapters_of({round, round + 1}), 0, [&](const Partial& partial) {
    add_partial(partial, {round, round + 1}, [&](Round) { return totals.data(); });
    if (partial.shift != 0) {
      for_each_record(partial, {round, round + 1}, [&](std::size_t index, std::uint32_t, const Record& late) {
        if (late.count > 0) late_series[partial.shift].insert(partial.cover->series[index].series);
      });
      return;
    }
    add_unskipped(partial, round, unskipped);
  });
  const Timeline& timeline = *view.timeline;
  const std::uint32_t version = timeline.version_of(round);
  // A wave does not say whose readings it has, but the row that carries it names none of them as skipping.
  for (const auto& [shift, series] : late_series) {
    const Round row = round + shift;
    std::vector<std::uint8_t> may_be_late(sensors.size());
    for_each_partial(view, chapters_of({row, row + 1}), 0, [&](const Partial& partial) {
      if (partial.shift == 0 && !partial.is_withdrawn) add_unskipped(partial, row, may_be_late);
    });
    for (SensorId sensor = 0; sensor < sensors.size(); ++sensor) {
      if (may_be_late[sensor] == 0 || !series.contains(sensors[sensor].series)) continue;
      // After a move to another segment, its new id carries its late readings.
      bool existed = sensors[sensor].added_in <= version;
      timeline.namesakes->for_each(sensor, [&](SensorId other) {
        existed |= sensors[other].series == sensors[sensor].series && timeline.expects(other, round);
      });
      if (existed) unskipped[sensor] = 1;
    }
  }
  Missing missing{.unnamed = std::vector<std::uint64_t>(totals.size())};
  for (SensorId sensor = 0; sensor < sensors.size(); ++sensor) {
    const bool is_expected = timeline.expects(sensor, round);
    // A sensor is absent once at most, and not at all if it may have spoken under another id.
    bool other_may_count = false;
    bool other_goes_first = false;
    timeline.namesakes->for_each(sensor, [&](SensorId other) {
      other_may_count |= unskipped[other] != 0;
      other_goes_first |= unskipped[other] != 0 && timeline.expects(other, round);
    });
    if (unskipped[sensor] != 0 && !other_goes_first) ++missing.unnamed[sensors[sensor].series];
    if (unskipped[sensor] == 0 && is_expected && !other_may_count) missing.named.push_back(sensor);
  }
  for (SeriesId series = 0; series < totals.size(); ++series)
    missing.unnamed[series] -= std::min(missing.unnamed[series], totals[series].count);
  return missing;
}

std::vector<RoundRange> RoundReader::changed_since(const View& view, LogIndex index) const {
  const RoundRange open = view.open_rounds();
  std::vector<RoundRange> changed;
  for_each_partial(view, chapters_of(open, index + 1), index + 1, [&](const Partial& partial) {
    if (has_reading(partial)) unite(changed, overlap(partial.rounds, open));
  });
  return changed;
}

}  // namespace grove
