#include "gateway/process/undelivered_file.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>

#include "gateway/spool/filled_cells.h"
#include "io/storage/file.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/time_parser.h"
#include "io/tabular/title.h"
#include "model/campus/value_parser.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;

fs::path draft_in(const fs::path& folder) { return folder / "undelivered.csv.new"; }

// The sensors and times that have a row, as compressed bitmaps, since the file may be far larger than the
// memory. It leaves out the sensors that no new reading has.
class ListedCells {
 public:
  ListedCells(const UndeliveredReadings& readings, const Campus& campus) : period_(campus.round_period) {
    readings.for_each([&](const Undelivered& reading) {
      if (const auto [own, is_new] = by_id_.try_emplace(reading.sensor); is_new)
        own->second = by_cell_.try_emplace(csv_cell(campus.sensors[reading.sensor].name), by_cell_.size())
                          .first->second;
    });
  }

  // Notes a row that the file has already. A file with no times goes by rounds.
  void note_row(std::string_view row, bool has_times) {
    const std::size_t comma = row.find(',');
    const auto sensor = by_cell_.find(first_cell_of(row.substr(comma + 1)));
    if (sensor == by_cell_.end()) return;
    if (Round round = 0; !has_times && absl::SimpleAtoi(std::string(row.substr(0, comma)), &round))
      fill(sensor->second, 0, round);
    if (const auto time = has_times ? time_in(row.substr(row.rfind(',') + 1)) : std::nullopt)
      fill(sensor->second, *time % period_, *time / period_);
  }

  // False if it has a row already.
  bool add(const Undelivered& reading, bool has_times) {
    const std::uint32_t sensor = by_id_.at(reading.sensor);
    return has_times ? fill(sensor, reading.unix_time % period_, reading.unix_time / period_)
                     : fill(sensor, 0, reading.round);
  }

 private:
  // With its quotes.
  static std::string_view first_cell_of(std::string_view cells) {
    bool is_quoted = false;
    const auto ends_cell = [&](char letter) { return !(is_quoted ^= letter == '"') && letter == ','; };
    return {cells.begin(), std::ranges::find_if(cells, ends_cell)};
  }

  // Neighbouring rows mostly have the same one.
  std::optional<Micros> time_in(std::string_view cell) {
    if (cell == last_time_cell_) return last_time_;
    last_time_cell_ = cell;
    absl::Time time;
    const bool is_time = absl::ParseTime(absl::RFC3339_full, last_time_cell_, &time, nullptr);
    return last_time_ = is_time ? std::optional(absl::ToUnixMicros(time)) : std::nullopt;
  }

  bool fill(std::uint32_t sensor, Micros phase, Round slot) {
    return by_phase_.try_emplace(phase, by_cell_.size()).first->second.fill(slot, sensor);
  }

  Micros period_;
  // Both give a sensor's position in the bitmaps. All of its ids share one.
  std::map<std::string, std::uint32_t, std::less<>> by_cell_;
  std::unordered_map<SensorId, std::uint32_t> by_id_;
  // Rounds begin at another moment of the period only after a bootstrap.
  std::map<Micros, FilledCells> by_phase_;
  std::string last_time_cell_;
  std::optional<Micros> last_time_;
};

// Writes in pieces, for the same reason.
class Draft {
 public:
  explicit Draft(const fs::path& path) : file_(path, storage::File::Mode::create_or_update) {
    file_.resize(0);
  }

  void add_line(std::string_view line) {
    (text_ += line) += '\n';
    if (text_.size() >= piece_bytes) flush();
  }
  void sync() {
    flush();
    file_.sync();
  }

 private:
  static constexpr std::size_t piece_bytes = std::size_t{1} << 20;

  void flush() { file_.write_at(file_.size(), as_bytes(std::exchange(text_, {}))); }

  storage::File file_;
  std::string text_;
};

// Copies the file's title and rows, if there is one. Returns whether rows have times, which a file of an
// earlier release goes on without.
bool copy_rows(const fs::path& file, Draft& draft, ListedCells& listed) {
  // The fourth title keeps `grove send` from calibrating again. A file of an earlier release lacks it.
  const std::string title = fmt::format("round,sensor,value,{}", calibrated_unit_title);
  std::ifstream earlier(file);
  std::string line;
  if (!std::getline(earlier, line)) line = title + ",time";
  draft.add_line(line == "round,sensor,value" ? title : line);
  const bool has_times = line.starts_with(title + ",time");
  while (std::getline(earlier, line)) {
    draft.add_line(line);
    listed.note_row(line, has_times);
  }
  if (exists(file) && !earlier.eof()) throw UserError(fmt::format("cannot read {}", file.string()));
  return has_times;
}

}  // namespace

fs::path undelivered_file(const fs::path& spool_folder) { return spool_folder / "undelivered.csv"; }

std::uint64_t bytes_to_add_undelivered(const fs::path& spool_folder, const UndeliveredReadings& readings,
                                       const Campus& campus) {
  constexpr std::size_t numbers_bytes = 72;  // A round, a value and a time.
  remove(draft_in(spool_folder));            // What a crash has left must not count as used space.
  const fs::path file = undelivered_file(spool_folder);
  std::uint64_t bytes = exists(file) ? file_size(file) : 0;
  readings.for_each([&](const Undelivered& reading) {
    bytes += campus.sensors[reading.sensor].name.size() + campus.metric_of(reading.sensor).unit.size() +
             numbers_bytes;
  });
  return bytes;
}

std::size_t add_undelivered(const fs::path& spool_folder, const UndeliveredReadings& readings,
                            const Campus& campus) {
  Draft draft(draft_in(spool_folder));
  ListedCells listed(readings, campus);
  const bool has_times = copy_rows(undelivered_file(spool_folder), draft, listed);
  std::size_t added = 0;
  readings.for_each([&](const Undelivered& reading) {
    if (!listed.add(reading, has_times)) return;
    ++added;
    const Metric& metric = campus.metric_of(reading.sensor);
    draft.add_line(fmt::format("{},{},{},{}{}{}", reading.round,
                               csv_cell(campus.sensors[reading.sensor].name),
                               to_string(value_of(metric, reading.steps)), csv_cell(metric.unit),
                               has_times ? "," : "", has_times ? format_time(reading.unix_time) : ""));
  });
  draft.sync();
  rename(draft_in(spool_folder), undelivered_file(spool_folder));
  storage::sync_folder(spool_folder);
  return added;
}

}  // namespace grove::gateway
