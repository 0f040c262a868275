#include "nodes/samples/batch_reader.h"

namespace grove {
namespace {

using Way = ReadPlan::Way;

// Each pass of a search cuts what is left of a stretch into so many windows.
constexpr std::size_t windows_per_pass = 32;

struct InOrder {
  bool operator()(const std::vector<RoundRange>& one, const std::vector<RoundRange>& other) const {
    const auto ends = [](RoundRange rounds) { return std::pair(rounds.first, rounds.end); };
    return std::ranges::lexicographical_compare(one, other, {}, ends, ends);
  }
};

}  // namespace

void BatchReader::read(Way way, std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  if (stretches.empty()) return;
  if (way == Way::latest) return read_latest(stretches, jobs);
  choose(jobs);
  if (way == Way::totals) return read_totals(stretches, jobs, way);
  read_minutes_and_hours(stretches, jobs);
  std::vector<RoundRange> rest;
  for (const RoundRange stretch : stretches) {
    if (const RoundRange rounds = samples_.single_rounds(stretch); !rounds.empty()) rest.push_back(rounds);
  }
  way == Way::each_sample ? read_single_rounds(rest, jobs) : read_totals(rest, jobs, way);
}

void BatchReader::choose(std::span<const Job> jobs) {
  picks_.clear();
  for (const auto& [pick, samples] : jobs) picks_.push_back(pick);
  table_.choose(picks_);
}

void BatchReader::make_room(Samples& samples, std::size_t more) {
  if (samples.size() + more <= samples.capacity()) return;
  const std::size_t capacity = samples.size() + std::max(more, samples.size() / 2);
  const std::size_t added_bytes = (capacity - samples.capacity()) * sizeof(promql::Sample);
  // They are there twice while they move.
  of_samples_.raise_to(sample_bytes_ + capacity * sizeof(promql::Sample));
  sample_bytes_ += added_bytes;
  samples.reserve(capacity);
}

void BatchReader::note_times() {
  times_.clear();
  for (const RoundRange row : table_.rows()) times_.push_back(samples_.time_of(row.first));
}

void BatchReader::add_rows(std::span<const Job> jobs, Way way) {
  note_times();
  for (std::size_t job = 0; job < jobs.size(); ++job) {
    const Figure figure = way == Way::sums_of_one_sensor ? Figure::sum : jobs[job].first.figure();
    Samples& samples = *jobs[job].second;
    make_room(samples, times_.size());
    for (std::size_t row = 0; row < times_.size(); ++row) {
      const double value = table_.at(row, job, figure);
      if (!promql::has_value(value)) continue;
      samples.push_back(
          {times_[row], value, way == Way::means_of_one_sensor ? table_.at(row, job, Figure::count) : 1});
    }
  }
}

void BatchReader::read_totals(std::span<const RoundRange> windows, std::span<const Job> jobs, Way way) {
  while (!windows.empty()) {
    const std::size_t count = std::clamp<std::size_t>(table_cells / jobs.size(), 1, windows.size());
    table_.read(windows.first(count));
    add_rows(jobs, way);
    windows = windows.subspan(count);
  }
}

void BatchReader::read_minutes_and_hours(std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  std::vector<RoundRange> windows;
  for (RoundRange rest : stretches) {
    for (rest.end = samples_.single_rounds(rest).first; !rest.empty();) {
      rest.first = windows.emplace_back(samples_.first_sample(rest)).end;
      if (windows.size() == table_cells) read_totals(std::exchange(windows, {}), jobs, Way::each_sample);
    }
  }
  read_totals(windows, jobs, Way::each_sample);
}

void BatchReader::read_single_rounds(std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  const std::size_t most_rows = std::max<std::size_t>(1, table_cells / jobs.size());
  Round unread = 0;
  for (const RoundRange stretch : stretches) unread += stretch.size();
  RoundSet rounds;
  std::size_t rows = 0;
  for (RoundRange rest : stretches) {
    while (!rest.empty()) {
      const Round count = std::min<Round>(rest.size(), most_rows - rows);
      rounds.add({rest.first, rest.first + count});
      rest.first += count;
      rows += count;
      unread -= count;
      if (rows < most_rows && unread != 0) continue;
      const std::size_t before = jobs.front().second->size();
      table_.read(std::exchange(rounds, {}));
      add_rows(jobs, Way::each_sample);
      // A long series that has had a sample in each round takes its room at once, and so never moves.
      if (jobs.size() == 1 && jobs.front().second->size() - before == rows)
        make_room(*jobs.front().second, unread);
      rows = 0;
    }
  }
}

void BatchReader::read_latest(std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  const std::size_t most = std::max<std::size_t>(1, table_cells / jobs.size());
  for (std::size_t first = 0; first < stretches.size(); first += most)
    search(stretches.subspan(first, std::min(most, stretches.size() - first)), jobs, /*is_first=*/true);
  for (const auto& [pick, samples] : jobs) {
    if (!std::ranges::is_sorted(*samples, {}, &promql::Sample::time))
      std::ranges::sort(*samples, {}, &promql::Sample::time);
  }
}

// Most series have a sample at the very end of each stretch, so the first pass looks only there. Each later
// one narrows a stretch down to its last window that has a reading. Series that are left with the same
// stretches go on together.
void BatchReader::search(std::span<const RoundRange> stretches, std::span<const Job> jobs, bool is_first) {
  std::vector<RoundRange> windows;
  std::vector<std::size_t> starts{0};  // Of each stretch's windows.
  for (const RoundRange stretch : stretches) {
    is_first ? windows.push_back(samples_.last_sample(stretch))
             : samples_.divide(stretch, windows_per_pass, windows);
    starts.push_back(windows.size());
  }
  choose(jobs);
  table_.read(windows);
  note_times();

  std::map<std::vector<RoundRange>, std::vector<Job>, InOrder> left;
  std::vector<RoundRange> own;
  for (std::size_t job = 0; job < jobs.size(); ++job) {
    own.clear();
    for (std::size_t i = 0; i < stretches.size(); ++i) {
      std::size_t row = starts[i + 1];
      double value = promql::no_value;
      while (row > starts[i] && !promql::has_value(value))
        value = table_.at(--row, job, jobs[job].first.figure());
      if (!promql::has_value(value)) {
        if (stretches[i].first < windows[row].first) own.push_back({stretches[i].first, windows[row].first});
      } else if (is_first || samples_.last_sample(windows[row]) == windows[row]) {
        make_room(*jobs[job].second, stretches.size() - i);
        jobs[job].second->push_back({times_[row], value});
      } else {
        own.push_back(windows[row]);
      }
    }
    if (!own.empty()) left[own].push_back(jobs[job]);
  }
  for (const auto& [rest, together] : left) search_on(rest, together);
}

// In pieces whose tables are not too large.
void BatchReader::search_on(std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  constexpr std::size_t most = table_cells / windows_per_pass;
  const std::size_t most_stretches = std::min(most, stretches.size());
  const std::size_t most_jobs = most / most_stretches;
  for (std::size_t job = 0; job < jobs.size(); job += most_jobs) {
    for (std::size_t first = 0; first < stretches.size(); first += most_stretches) {
      search(stretches.subspan(first, std::min(most_stretches, stretches.size() - first)),
             jobs.subspan(job, std::min(most_jobs, jobs.size() - job)), /*is_first=*/false);
    }
  }
}

}  // namespace grove
