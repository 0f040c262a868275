#include "nodes/samples/batch_reader.h"

namespace grove {
namespace {

// Each pass of a search cuts what is left of a stretch into so many windows.
constexpr std::size_t windows_per_pass = 32;

struct InOrder {
  bool operator()(const std::vector<RoundRange>& one, const std::vector<RoundRange>& other) const {
    const auto ends = [](RoundRange rounds) { return std::pair(rounds.first, rounds.end); };
    return std::ranges::lexicographical_compare(one, other, {}, ends, ends);
  }
};

}  // namespace

void BatchReader::read(ReadPlan::Way way, std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  if (stretches.empty()) return;
  if (way == ReadPlan::Way::latest) return read_latest(stretches, jobs);
  choose(jobs);
  way == ReadPlan::Way::totals ? read_totals(stretches, jobs) : read_each(stretches, jobs);
}

void BatchReader::choose(std::span<const Job> jobs) {
  picks_.clear();
  for (const auto& [pick, samples] : jobs) picks_.push_back(pick);
  table_.choose(picks_);
}

void BatchReader::add(Samples& samples, RoundRange rounds, double value) {
  if (samples.size() == samples.capacity()) {
    const std::size_t more = samples.size() / 2 + 2;
    // They are there twice while they move.
    of_samples_.raise_to(sample_bytes_ + (samples.size() + more) * sizeof(promql::Sample));
    sample_bytes_ += more * sizeof(promql::Sample);
    samples.reserve(samples.size() + more);
  }
  samples.push_back({samples_.time_of(rounds.first), value});
}

void BatchReader::add_rows(std::span<const Job> jobs) {
  const std::span<const RoundRange> rows = table_.rows();
  for (std::size_t job = 0; job < jobs.size(); ++job) {
    for (std::size_t row = 0; row < rows.size(); ++row) {
      if (const double value = table_.at(row, job); promql::has_value(value))
        add(*jobs[job].second, rows[row], value);
    }
  }
}

void BatchReader::read_totals(std::span<const RoundRange> windows, std::span<const Job> jobs) {
  while (!windows.empty()) {
    const std::size_t count = std::clamp<std::size_t>(table_cells / jobs.size(), 1, windows.size());
    table_.read(windows.first(count));
    add_rows(jobs);
    windows = windows.subspan(count);
  }
}

void BatchReader::read_each(std::span<const RoundRange> stretches, std::span<const Job> jobs) {
  const std::size_t most_rows = std::max<std::size_t>(1, table_cells / jobs.size());
  std::vector<RoundRange> windows;
  for (RoundRange rest : stretches) {
    for (rest.end = samples_.single_rounds(rest).first; !rest.empty();) {
      rest.first = windows.emplace_back(samples_.first_sample(rest)).end;
      if (windows.size() == most_rows) read_totals(std::exchange(windows, {}), jobs);
    }
  }
  read_totals(windows, jobs);

  RoundSet rounds;
  std::size_t rows = 0;
  const auto read_rounds = [&] {
    table_.read(std::exchange(rounds, {}));
    rows = 0;
    add_rows(jobs);
  };
  for (const RoundRange stretch : stretches) {
    for (RoundRange rest = samples_.single_rounds(stretch); !rest.empty();) {
      const Round count = std::min<Round>(rest.size(), most_rows - rows);
      rounds.add({rest.first, rest.first + count});
      rest.first += count;
      rows += count;
      if (rows == most_rows) read_rounds();
    }
  }
  if (rows != 0) read_rounds();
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

  std::map<std::vector<RoundRange>, std::vector<Job>, InOrder> left;
  std::vector<RoundRange> own;
  for (std::size_t job = 0; job < jobs.size(); ++job) {
    own.clear();
    for (std::size_t i = 0; i < stretches.size(); ++i) {
      std::size_t row = starts[i + 1];
      double value = promql::no_value;
      while (row > starts[i] && !promql::has_value(value)) value = table_.at(--row, job);
      if (!promql::has_value(value)) {
        if (stretches[i].first < windows[row].first) own.push_back({stretches[i].first, windows[row].first});
      } else if (is_first || samples_.last_sample(windows[row]) == windows[row]) {
        add(*jobs[job].second, windows[row], value);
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
