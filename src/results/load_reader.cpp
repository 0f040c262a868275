#include "results/load_reader.h"

#include <utility>

#include "results/meter_summaries.h"

namespace grove {
namespace {

// A table of about so many cells stays in the processor's cache.
constexpr std::size_t usual_cells = 1 << 14;
// A read decodes whole chunks, so it should take about as many rounds as one of them has.
constexpr std::size_t least_rounds_at_once = 512;
constexpr std::size_t least_pieces_at_once = 256;

using Ranges = std::span<const RoundRange>;
using Places = std::span<const std::uint32_t>;

// Gives the loads of pieces of time, within each of which a series counts always or never.
class PieceReader {
 public:
  PieceReader(const MeterRows& rows, bool needs_peak)
      : rows_(rows), view_(rows.view()), levels_(view_.snapshot->levels()), needs_peak_(needs_peak) {
    // Countless small pieces would only push other readers' sums out of it.
    view_.reuse.cache = nullptr;
    for (const Selection::Group* group : rows.groups()) {
      all_.push_back(scales_.size());
      scales_.emplace_back(view_.campus(), group->series);
      std::uint64_t& sensors = most_sensors_.emplace_back();
      for (const SeriesId series : group->series) sensors += rows.layout().most_sensors(series);
    }
  }

  const LoadScale& scale(std::size_t group) const { return scales_[group]; }

  // Replaces `loads`: by piece, and within that by group. The marked pieces are whole slots of level 1 that
  // have been summarized.
  void read(Ranges pieces, const std::vector<bool>& is_summarized, std::vector<Load>& loads) {
    loads.assign(pieces.size() * all_.size(), unknown);
    std::vector<std::uint32_t> chosen;
    for (std::uint32_t piece = 0; piece < pieces.size(); ++piece) {
      if (is_summarized[piece] || !needs_peak_) chosen.push_back(piece);
    }
    take_counts(loads, pieces, chosen);
    std::erase_if(chosen, [&](std::uint32_t piece) {
      return !is_summarized[piece] || std::ranges::none_of(row_of(loads, piece), &Load::lacks_rounds);
    });
    take_summaries(loads, pieces, chosen);

    std::vector<std::vector<std::uint32_t>> unread(all_.size());
    std::vector<std::vector<std::uint32_t>> dropped(all_.size());
    for (std::uint32_t piece = 0; piece < pieces.size(); ++piece) {
      const bool is_dropped = is_summarized[piece] && pieces[piece].first < view_.snapshot->kept_from();
      for (const std::uint32_t group : all_) {
        if (row_of(loads, piece)[group].lacks_rounds) (is_dropped ? dropped : unread)[group].push_back(piece);
      }
    }
    // Most groups lack the same pieces, and are then read together.
    std::map<std::vector<std::uint32_t>, std::vector<std::uint32_t>> groups_by_lack;
    for (const std::uint32_t group : all_) {
      if (!unread[group].empty()) groups_by_lack[std::move(unread[group])].push_back(group);
      if (!dropped[group].empty()) fill(loads, pieces, dropped[group], {&group, 1}, &PieceReader::from_parts);
    }
    for (const auto& [lacked, groups] : groups_by_lack)
      fill(loads, pieces, lacked, groups, &PieceReader::from_rounds);
  }

 private:
  using Method = std::vector<Load> (PieceReader::*)(Ranges, Places);

  static constexpr Load unknown{.lacks_rounds = true, .lacks_peak = true};

  static std::vector<RoundRange> ranges_of(Ranges pieces, Places chosen) {
    std::vector<RoundRange> ranges;
    ranges.reserve(chosen.size());
    for (const std::uint32_t piece : chosen) ranges.push_back(pieces[piece]);
    return ranges;
  }

  std::span<Load> row_of(std::vector<Load>& loads, std::size_t piece) const {
    return std::span(loads).subspan(piece * all_.size(), all_.size());
  }

  void fill(std::vector<Load>& loads, Ranges pieces, Places chosen, Places groups, Method method) {
    const std::vector<Load> found = (this->*method)(ranges_of(pieces, chosen), groups);
    for (auto next = found.begin(); const std::uint32_t piece : chosen) {
      for (const std::uint32_t group : groups) row_of(loads, piece)[group] = *next++;
    }
  }

  // A column for each definition of each group.
  ChosenColumns columns_of(Places groups) const {
    MeterRows::ColumnList columns;
    std::size_t first = 0;
    for (const std::uint32_t place : groups) {
      const Selection::Group& group = *rows_.groups()[place];
      for (const SeriesId series : group.series) {
        const auto own = std::ranges::find(group.definitions, view_.campus().series[series].metric);
        columns.add(series, first + (own - group.definitions.begin()), rows_.left_out(group, series));
      }
      first += group.definitions.size();
    }
    return std::move(columns).finish(first);
  }

  // Takes the group's columns from the start of `sums`.
  Load take_sum(std::uint32_t group, const store::Sums*& sums) const {
    Load load;
    for (const MetricId metric : rows_.groups()[group]->definitions) {
      if (sums->count != 0) load.units += scales_[group].units(metric, sums->count, sums->sum);
      load.readings += sums++->count;
    }
    return load;
  }

  // False if retention has dropped any of the pieces.
  bool read_table(const ChosenColumns& columns, Ranges pieces, store::Table& table) const try {
    read_windows(needs_peak_ ? rows_.view() : view_, columns, pieces, table);
    return true;
  } catch (const store::RoundsDropped&) {
    return false;
  }

  // The number of readings alone tells the rounds of one sensor, and of sensors that hardly ever skip.
  void take_counts(std::vector<Load>& loads, Ranges pieces, Places chosen) {
    if (chosen.empty() || !read_table(columns_of(all_), ranges_of(pieces, chosen), sums_)) return;
    for (const store::Sums* next = sums_.cells.sums.data(); const std::uint32_t piece : chosen) {
      for (const std::uint32_t group : all_) {
        Load& load = row_of(loads, piece)[group] = take_sum(group, next);
        if (load.readings == 0) continue;
        const Round size = pieces[piece].size();
        const bool is_full = load.readings > Uint128{size - 1} * most_sensors_[group];
        load.rounds = is_full ? size : load.readings;
        load.lacks_rounds = needs_peak_ || !(is_full || most_sensors_[group] == 1 || load.readings == 1);
      }
    }
  }

  // The circuit around a group has all of the group's readings. If it has no more, its summary is the
  // group's.
  void take_summaries(std::vector<Load>& loads, Ranges pieces, Places chosen) const {
    if (chosen.empty()) return;
    MeterRows::ColumnList circuits;
    MeterRows::ColumnList outsiders;
    for (const std::uint32_t place : all_) {
      const Selection::Group& group = *rows_.groups()[place];
      if (const auto summary = rows_.layout().summary_around(group.series)) circuits.add(*summary, place);
      for (const SeriesId series : group.series) {
        if (rows_.layout().circuits_of(series).empty())
          outsiders.add(series, place, rows_.left_out(group, series));
      }
    }
    const std::vector<RoundRange> ranges = ranges_of(pieces, chosen);
    store::Table summaries;
    store::Table outside;
    if (!read_table(std::move(circuits).finish(all_.size()), ranges, summaries) ||
        !read_table(std::move(outsiders).finish(all_.size()), ranges, outside))
      return;
    for (std::size_t row = 0; row < chosen.size(); ++row) {
      for (const std::uint32_t group : all_) {
        Load& load = row_of(loads, chosen[row])[group];
        const LoadSummary summary = LoadSummary::of(summaries.at(row, group));
        if (load.readings != 0 && summary.readings == load.readings && outside.at(row, group).sums.count == 0)
          load = {load.units, load.readings, summary.rounds, summary.peak};
      }
    }
  }

  std::vector<Load> from_rounds(Ranges pieces, Places groups) {
    const ChosenColumns columns = columns_of(groups);
    const std::size_t most = std::max(least_rounds_at_once, usual_cells / columns.count());
    std::vector<Load> loads(pieces.size() * groups.size());
    std::vector<long double> peaks(loads.size(), -INFINITY);
    RoundSet rest;
    for (const RoundRange piece : pieces) rest.add(piece);
    store::Table table;
    for (std::size_t piece = 0; !rest.empty();) {
      const RoundSet rounds = take_busy_rounds(rest, most);
      try {
        read_rounds(view_, columns, rounds, table);
      } catch (const store::RoundsDropped&) {
        return std::vector<Load>(loads.size(), unknown);
      }
      for (std::size_t row = 0; row < table.rows.size(); ++row) {
        while (pieces[piece].end <= table.rows[row].first) ++piece;
        const store::Sums* next = table.sums(row).data();
        for (std::size_t place = piece * groups.size(); const std::uint32_t group : groups) {
          if (const Load sum = take_sum(group, next); sum.readings != 0) {
            loads[place].units += sum.units;
            loads[place].readings += sum.readings;
            ++loads[place].rounds;
            peaks[place] = std::max(peaks[place], sum.units);
          }
          ++place;
        }
      }
    }
    for (std::size_t i = 0; i < loads.size(); ++i)
      loads[i].peak = scales_[groups[i % groups.size()]].value(peaks[i]);
    return loads;
  }

  // Takes at most so many from the start of `rest`. It passes over long stretches without a reading.
  RoundSet take_busy_rounds(RoundSet& rest, std::size_t most) const {
    RoundSet taken;
    Round end = 0;
    for (RoundRange run : rest.ranges()) {
      if (run.size() > most && run.first >= view_.snapshot->kept_from())
        run.first = first_occupied(view_, run).value_or(run.end);
      end = std::min(run.end, run.first + most);
      taken.add({run.first, end});
      most -= end - run.first;
      if (most == 0) break;
    }
    rest.drop_before(end);
    return taken;
  }

  // A part of a group: those of its series that have the same narrowest circuit, or one that has none.
  struct Part {
    std::optional<SeriesId> summary;
    std::uint64_t sensors = 0;
  };

  // For one group in dropped rounds. Its parts' summaries often leave only one answer.
  std::vector<Load> from_parts(Ranges pieces, Places groups) {
    const Selection::Group& group = *rows_.groups()[groups.front()];
    const MeterLayout& layout = rows_.layout();
    std::vector<Part> parts;
    std::map<SeriesId, std::size_t> places;
    MeterRows::ColumnList counts;
    MeterRows::ColumnList circuits;
    for (const SeriesId series : group.series) {
      std::optional<SeriesId> summary;
      if (const Places own = layout.circuits_of(series); !own.empty())
        summary = layout.circuits()[own.front()].summary;
      const auto [found, is_new] = places.try_emplace(summary.value_or(series), parts.size());
      if (is_new) parts.push_back({summary});
      if (is_new && summary) circuits.add(*summary, found->second);
      parts[found->second].sensors += layout.most_sensors(series);
      counts.add(series, found->second, rows_.left_out(group, series));
    }
    if (const auto around = layout.summary_around(group.series)) circuits.add(*around, parts.size());
    const std::array columns{columns_of(groups), std::move(counts).finish(parts.size()),
                             std::move(circuits).finish(parts.size() + 1)};

    std::vector<Load> loads;
    std::array<store::Table, 3> tables;
    for (Ranges some; !pieces.empty(); pieces = pieces.subspan(some.size())) {
      some = pieces.first(std::min(pieces.size(), 1 + usual_cells / parts.size()));
      if (!read_table(columns[0], some, tables[0]) || !read_table(columns[1], some, tables[1]) ||
          !read_table(columns[2], some, tables[2])) {
        loads.resize(loads.size() + some.size(), unknown);
        continue;
      }
      for (std::size_t row = 0; row < some.size(); ++row) {
        const store::Sums* sums = tables[0].sums(row).data();
        Load& load = loads.emplace_back(take_sum(groups.front(), sums));
        if (load.readings != 0) infer(load, parts, tables[1], tables[2], row);
        if (load.lacks_rounds || load.lacks_peak) look_closer(load, some[row], groups);
      }
    }
    return loads;
  }

  // The group has a reading in at least as many rounds as any part, and in no more than all of them together.
  void infer(Load& load, std::span<const Part> parts, const store::Table& counts,
             const store::Table& circuits, std::size_t row) const {
    const LoadSummary around = LoadSummary::of(circuits.at(row, parts.size()));
    std::uint64_t most = 0;
    std::optional<double> only_peak;
    bool is_all_summarized = true;
    bool is_all_around = true;
    for (std::size_t part = 0; part < parts.size(); ++part) {
      const std::uint64_t count = counts.at(row, part).sums.count;
      if (count == 0) continue;
      const LoadSummary own = LoadSummary::of(circuits.at(row, part));
      const bool is_own = own.readings == count;
      is_all_summarized &= is_own;
      is_all_around &= parts[part].summary.has_value();
      load.rounds = std::max(load.rounds, is_own ? own.rounds : 1 + (count - 1) / parts[part].sensors);
      most += is_own ? own.rounds : count;
      if (is_own && count == load.readings) only_peak = own.peak;
    }
    if (is_all_around && around.readings == load.readings) {
      load.rounds = most = around.rounds;
      only_peak = around.peak;
    }
    most = std::min({most, counts.rows[row].size(), is_all_summarized ? around.rounds : most});
    load.lacks_rounds = load.rounds != most;
    load.lacks_peak = needs_peak_ && !only_peak;
    load.peak = only_peak.value_or(-INFINITY);
  }

  // Tries the slots of the next finer level, and at last the rounds, which retention keeps around an edit.
  void look_closer(Load& load, RoundRange piece, Places groups) {
    std::vector<RoundRange> slots;
    for (std::size_t level = levels_.count() - 1; level > 0 && slots.size() < 2; --level) {
      slots.clear();
      for (Round first = piece.first; first < piece.end; first = slots.back().end)
        slots.push_back(
            {first, std::min(piece.end, levels_.first_round(level, levels_.slot_of(level, first) + 1))});
    }
    Load closer;
    // The first is read alone: if that is in vain, so are the others.
    for (const Ranges some : {Ranges(slots).first(1), Ranges(slots).subspan(1)}) {
      if (some.empty() || closer.lacks_rounds || (closer.lacks_peak && !load.lacks_rounds)) break;
      for (const Load& part : slots.size() == 1 ? from_rounds(some, groups) : from_parts(some, groups))
        closer += part;
    }
    if (load.lacks_rounds)
      std::tie(load.rounds, load.lacks_rounds) = std::tie(closer.rounds, closer.lacks_rounds);
    if (load.lacks_peak) std::tie(load.peak, load.lacks_peak) = std::tie(closer.peak, closer.lacks_peak);
    load.lacks_peak |= load.lacks_rounds;
  }

  const MeterRows& rows_;
  View view_;
  const store::Levels& levels_;
  bool needs_peak_;
  std::vector<LoadScale> scales_;            // By group.
  std::vector<std::uint64_t> most_sensors_;  // Likewise: with a reading in one round.
  store::Table sums_;
  std::vector<std::uint32_t> all_;  // The places of all groups.
};

// Cuts windows into pieces, has them read in batches, and adds those up by window and by interval.
class WindowReader {
 public:
  WindowReader(const MeterRows& rows, const Demand& demand)
      : rows_(rows),
        view_(rows.view()),
        demand_(demand),
        has_intervals_(demand.length > view_.timeline->period),
        reader_(rows, !has_intervals_),
        summarized_{0, view_.snapshot->manifest().summaries ? summaries_end(view_) : 0},
        loads_(rows.windows().size() * rows.groups().size()),
        interval_(rows.groups().size()) {}

  std::vector<Load> read() && {
    for (std::size_t window = 0; window < rows_.windows().size(); ++window) {
      for (RoundRange rest = rows_.windows()[window]; !rest.empty();) {
        if (has_intervals_ && pieces_.empty()) rest.first = start_of_busy_interval(rest);
        const RoundRange interval = interval_of(rest);
        rows_.for_each_run(interval, [&](RoundRange run) { add_run(run, {window, interval.first}); });
        rest.first = interval.end;
      }
    }
    read_pieces();
    close_interval();
    return std::move(loads_);
  }

 private:
  struct Owner {
    std::size_t window = 0;
    Round interval = no_round;

    bool operator==(const Owner&) const = default;
  };

  RoundRange interval_of(RoundRange rest) const {
    if (!has_intervals_ || rest.empty()) return rest;
    return {rest.first,
            std::min(rest.end, demand_.calendar.window_of(*view_.timeline, rest.first, demand_.length).end)};
  }

  Round start_of_busy_interval(RoundRange rest) const {
    const std::optional<Round> busy = first_occupied(view_, rest);
    if (!busy) return rest.end;
    return std::max(rest.first, demand_.calendar.window_of(*view_.timeline, *busy, demand_.length).first);
  }

  void add_run(RoundRange run, Owner owner) {
    const store::Levels& levels = view_.snapshot->levels();
    const store::SlotRange slots = levels.whole_slots(1, intersection(run, summarized_));
    const RoundRange whole = slots.empty() ? RoundRange{run.end, run.end} : levels.rounds_of(1, slots);
    const Round kept = std::clamp(view_.snapshot->kept_from(), whole.first, whole.end);
    add_piece({run.first, whole.first}, false, owner);
    add_piece({whole.first, kept}, true, owner);
    add_piece({kept, whole.end}, true, owner);
    add_piece({whole.end, run.end}, false, owner);
    if (pieces_.size() >= least_pieces_at_once && pieces_.size() * interval_.size() >= usual_cells)
      read_pieces();
  }

  void add_piece(RoundRange rounds, bool is_summarized, Owner owner) {
    if (rounds.empty()) return;
    pieces_.push_back(rounds);
    is_summarized_.push_back(is_summarized);
    owners_.push_back(owner);
  }

  void read_pieces() {
    reader_.read(pieces_, is_summarized_, piece_loads_);
    auto next = piece_loads_.begin();
    for (const Owner owner : owners_) {
      if (owner != open_) close_interval();
      open_ = owner;
      for (Load& load : interval_) load += *next++;
    }
    pieces_.clear();
    is_summarized_.clear();
    owners_.clear();
  }

  void close_interval() {
    for (std::size_t group = 0; group < interval_.size(); ++group) {
      Load& load = interval_[group];
      if (has_intervals_) {
        load.peak = load.rounds == 0 ? -INFINITY : reader_.scale(group).mean(load.units, load.rounds);
        load.lacks_peak = load.lacks_rounds;
      }
      loads_[open_.window * interval_.size() + group] += load;
      load = {};
    }
  }

  const MeterRows& rows_;
  const View& view_;
  const Demand& demand_;
  bool has_intervals_;  // An interval that is no longer than a round has at most one.
  PieceReader reader_;
  RoundRange summarized_;
  std::vector<Load> loads_;
  // The batch at hand.
  std::vector<RoundRange> pieces_;
  std::vector<bool> is_summarized_;
  std::vector<Owner> owners_;
  std::vector<Load> piece_loads_;
  Owner open_;
  std::vector<Load> interval_;  // By group: the pieces of open_ so far.
};

}  // namespace

Load& Load::operator+=(const Load& other) {
  units += other.units;
  readings += other.readings;
  rounds += other.rounds;
  peak = std::max(peak, other.peak);
  lacks_rounds |= other.lacks_rounds;
  lacks_peak |= other.lacks_peak;
  return *this;
}

std::vector<Load> read_loads(const MeterRows& rows, const Demand& demand) {
  return WindowReader(rows, demand).read();
}

}  // namespace grove
