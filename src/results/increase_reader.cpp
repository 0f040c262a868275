#include "results/increase_reader.h"

#include "results/counter_states.h"
#include "results/meter_summaries.h"
#include "results/series_index.h"
#include "results/sparse_reader.h"

namespace grove {
namespace {

// These bound the memory of a table, and of one counter's readings.
constexpr std::size_t max_cells = 1 << 17;
constexpr std::size_t max_rounds_at_once = 1 << 17;

}  // namespace

class IncreaseReader::Batch {
 public:
  Batch(const MeterRows& rows, IncreaseReader& reader)
      : rows_(rows),
        view_(rows.view()),
        campus_(view_.campus()),
        bookmarks_(reader.bookmarks_),
        stored_end_(summaries_end(view_)),
        increases_(rows.windows().size() * rows.groups().size()) {
    for (const Metric& metric : campus_.metrics) scales_.emplace_back(metric);
    for (std::uint32_t place = 0; place < rows.groups().size(); ++place) {
      const Selection::Group& group = *rows.groups()[place];
      for (const SeriesId series : group.series) {
        if (campus_.metrics[campus_.series[series].metric].kind == MetricKind::counter)
          members_.push_back({rows.layout().counter_of(series), place, series, rows.left_out(group, series)});
      }
    }
    std::ranges::sort(members_, {},
                      [](const Member& one) { return std::tuple(one.counter, one.group, one.series); });
    is_heard_.resize(rows.windows().size() * members_.size());
    for (std::size_t window = 0; window < rows.windows().size(); ++window)
      rows.for_each_run(rows.windows()[window], [&](RoundRange run) { runs_.push_back({run, window}); });
  }

  std::vector<Increase> read() && {
    add_stored();
    if (!runs_.empty() && runs_.back().rounds.end > stored_end_) add_newer();
    count_meters();
    return std::move(increases_);
  }

 private:
  // A series of a group.
  struct Member {
    std::uint32_t counter = 0;
    std::uint32_t group = 0;
    SeriesId series = 0;
    RoundSet left_out;
  };
  struct Run {
    RoundRange rounds;
    std::size_t window = 0;
  };
  // One counter's way through the rounds that have no stored rises.
  struct Replay {
    std::span<const Member> members;
    Bookmark next;
  };

  const MeterScale& scale_of(SeriesId series) const { return scales_[campus_.series[series].metric]; }

  void add(std::size_t window, const Member& member, Decimal amount, std::uint64_t readings) {
    Increase& increase = increases_[window * rows_.groups().size() + member.group];
    increase.amount = exact_sum(increase.amount, amount);
    increase.readings += readings;
    is_heard_[window * members_.size() + (&member - members_.data())] = true;
  }

  void add_stored() {
    std::vector<RoundRange> ranges;
    for (const Run& run : runs_) {
      if (run.rounds.first < stored_end_) ranges.push_back(intersection(run.rounds, {0, stored_end_}));
    }
    if (ranges.empty()) return;
    std::vector<const Member*> owners;  // By column. Those of rises come first.
    MeterRows::ColumnList list;
    const auto add_column = [&](SeriesId stored, const Member& member) {
      list.add(stored, owners.size(), member.left_out);
      owners.push_back(&member);
    };
    for (const Member& member : members_) add_column(MeterLayout::rises_of(member.series), member);
    for (const Member& member : members_) {
      if (rows_.layout().counters()[member.counter].size() > 1)
        add_column(MeterLayout::remainders_of(member.series), member);
    }
    const ChosenColumns columns = std::move(list).finish(owners.size());
    store::Table table;
    for (std::size_t first = 0; first < ranges.size(); first += table.rows.size()) {
      const std::size_t count = std::min(ranges.size() - first, 1 + max_cells / (1 + owners.size()));
      read_windows(view_, columns, std::span(ranges).subspan(first, count), table);
      for (std::size_t cell = 0; cell < table.cells.size(); ++cell) {
        const store::Sums& sums = table.cells.sums[cell];
        if (sums.count == 0) continue;
        const std::size_t window = runs_[first + cell / owners.size()].window;
        const Member& member = *owners[cell % owners.size()];
        const auto units = static_cast<Int128>(sums.sum);
        if (cell % owners.size() < members_.size()) {
          add(window, member, {units, scale_of(member.series).scale}, sums.count);
        } else {
          add(window, member, shortened({units, remainder_scale}, 0), 0);
        }
      }
    }
  }

  std::vector<Replay> start_replays() {
    const Round first = std::max(stored_end_, runs_.front().rounds.first);
    std::vector<CounterState> stored;
    std::vector<Replay> replays;
    for (auto member = members_.begin(), end = member; member != members_.end(); member = end) {
      end = std::ranges::upper_bound(member, members_.end(), member->counter, {}, &Member::counter);
      std::optional<Bookmark> start;
      for (const Bookmark& mark : bookmarks_[member->counter]) {
        if (mark.round > (start ? start->round : stored_end_) && mark.round <= first) start = mark;
      }
      if (!start && stored.empty()) stored = stored_counter_states(view_, rows_.layout());
      replays.push_back({{member, end}, start ? *start : Bookmark{stored_end_, stored[member->counter]}});
    }
    return replays;
  }

  void add_newer() {
    std::vector<Replay> replays = start_replays();
    RoundRange rest{runs_.back().rounds.end, runs_.back().rounds.end};
    for (const Replay& replay : replays) rest.first = std::min(rest.first, replay.next.round);
    std::vector<SparseReader::Cell> cells;
    for (RoundRange some; !rest.empty(); rest.first = some.end) {
      some = first_busy_rounds(view_, rest, max_rounds_at_once);
      SparseReader reader(view_, some);
      for (Replay& replay : replays) {
        if (replay.next.round >= some.end) continue;
        reader.read(rows_.layout().counters()[replay.members.front().counter], {replay.next.round, some.end},
                    cells);
        go_through(replay, cells, some.end);
      }
    }
  }

  void go_through(Replay& replay, std::span<const SparseReader::Cell> cells, Round end) {
    const std::uint32_t counter = replay.members.front().counter;
    Round complete = no_round;
    for (const SeriesId series : rows_.layout().counters()[counter])
      complete = std::min(complete, view_.complete_end(series));
    // The next rows mostly begin where these end, but the last of these may come again.
    const std::array stops{view_.final_below,
                           std::max(view_.final_below, std::min(complete, runs_.back().rounds.first)), end};
    Bookmarks& bookmarks = bookmarks_[counter];
    for (std::size_t i = 0; i < stops.size(); ++i) {
      const Round stop = std::min(stops[i], end);
      if (stop < replay.next.round) continue;
      const std::size_t count =
          std::ranges::lower_bound(cells, stop, {}, &SparseReader::Cell::round) - cells.begin();
      take(replay, cells.first(count));
      cells = cells.subspan(count);
      replay.next.round = stop;
      if (i < bookmarks.size()) bookmarks[i] = replay.next;
    }
  }

  void take(Replay& replay, std::span<const SparseReader::Cell> cells) {
    if (cells.empty()) return;
    auto run = std::ranges::upper_bound(runs_, cells.front().round, {},
                                        [](const Run& one) { return one.rounds.end; });
    for (const SparseReader::Cell& cell : cells) {
      if (cell.count != 1) continue;
      const Decimal rise = take_reading(replay.next.state, rows_.layout(), cell.series,
                                        scale_of(cell.series).reading(cell.sum));
      while (run->rounds.end <= cell.round) ++run;
      if (cell.round < run->rounds.first) continue;
      for (const Member& member : replay.members) {
        if (member.series == cell.series &&
            (member.left_out.empty() || !member.left_out.contains(cell.round)))
          add(run->window, member, rise, 1);
      }
    }
  }

  void count_meters() {
    const Timeline& timeline = *view_.timeline;
    for (std::size_t window = 0; window < rows_.windows().size(); ++window) {
      const Round last = rows_.windows()[window].end - 1;
      const auto sensors = timeline.index->sensor_counts(campus_, timeline.version_of(last));
      for (std::size_t next = 0; next < members_.size();) {
        const Member& first = members_[next];
        bool is_heard = false;
        bool is_in_service = false;
        for (; next < members_.size() && members_[next].counter == first.counter &&
               members_[next].group == first.group;
             ++next) {
          const SeriesId series = members_[next].series;
          is_heard |= is_heard_[window * members_.size() + next];
          is_in_service |=
              (*sensors)[series] != 0 && !rows_.groups()[first.group]->left_out_of(series).contains(last);
        }
        Increase& increase = increases_[window * rows_.groups().size() + first.group];
        increase.heard_meters += is_heard ? 1 : 0;
        increase.silent_meters += !is_heard && is_in_service ? 1 : 0;
      }
    }
  }

  const MeterRows& rows_;
  const View& view_;
  const Campus& campus_;
  absl::flat_hash_map<std::uint32_t, Bookmarks>& bookmarks_;
  Round stored_end_;
  std::vector<MeterScale> scales_;  // By metric.
  std::vector<Member> members_;     // In order of counter, and then of group.
  std::vector<Run> runs_;           // In order.
  std::vector<bool> is_heard_;      // By window and member.
  std::vector<Increase> increases_;
};

std::vector<Increase> IncreaseReader::read(const MeterRows& rows) { return Batch(rows, *this).read(); }

}  // namespace grove
