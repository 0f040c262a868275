#include "clients/send/entry_parser.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/errors.h"
#include "clients/client/leap.h"
#include "clients/send/time_title.h"
#include "io/net/event_loop.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/title.h"
#include "model/readings/recall.h"

namespace grove::send {
namespace {

constexpr std::size_t max_columns_named = 20;
constexpr std::size_t max_unit_bytes = 24;
// From a value to what states a unit for several.
constexpr std::uint32_t distance_of_row = 1;
constexpr std::uint32_t distance_of_head = 2;
constexpr Micros max_clock_lead = 120 * second;  // Of a live logger.
constexpr Micros max_live_age = 1200 * second;   // A quarter-hour's value may be stamped at its start.

const Unit* unit_in_cell(std::string_view text) {
  const Unit* const unit = find_unit(text);
  return unit != nullptr ? unit : sure_unit_in(text);
}

// No reading is from the future.
bool has_come_only_once(const TimeParser::Time& time, Micros now) {
  return time.unix_time <= now + max_time_ahead && time.unix_time + time.repeats_after > now + max_time_ahead;
}

// With a comma between them: 1,234.5, or unless the row has decimal points, 21,5 and 1.234,5.
bool may_be_one_number(std::string_view left, std::string_view right, bool has_decimal_points) {
  const std::size_t digits = std::min(right.find_first_not_of("0123456789"), right.size());
  if (digits == 0 || !NumberText::scan(left)) return false;
  return !has_decimal_points || (digits == 3 && left.find('.') == std::string_view::npos);
}

// Spares short numbers the search.
bool may_have_status(std::string_view text) {
  return text.ends_with('}') || (text.size() >= std::size("0 {} @ 1") && text.find('}') != text.npos);
}

std::string_view spelling_of(const Unit* unit) { return NamedUnit{unit}.spelling(); }

}  // namespace

EntryParser::EntryParser(const Campus& campus, InputFile& input, Dialect dialect, CampusWatch& watch,
                         std::set<std::string> in_service)
    : campus_(campus),
      input_(input),
      dialect_(std::move(dialect)),
      watch_(watch),
      in_service_(std::move(in_service)),
      sensors_(campus),
      parsers_(campus.metrics.begin(), campus.metrics.end()),
      units_in_names_(campus.sensors.size()),
      times_(dialect_.time_parser()),
      started_(EventLoop::unix_time()),
      statuses_(dialect_.good_statuses) {
  open_reader();
}

void EntryParser::open_reader() {
  const auto check_header = [this](Cells row) {
    preamble_.extend(reader_->preamble());
    columns_ = find_columns(row, preamble_, campus_, sensors_, dialect_);
    return columns_.missing;
  };
  preamble_ = {};
  reader_.emplace(input_, check_header, dialect_.row_names);
  reader_->distrust_open_end();
}

// A file is read to its end as it was checked, but a stream may run for months.
void EntryParser::follow_edit() {
  std::optional<Campus> next = watch_.edited();
  if (!next || next->sensors.size() < campus_.sensors.size() || next->metrics.size() < parsers_.size())
    return;
  present_ids_ = successors_in(*next, campus_);
  std::vector<MetricId> present_metrics(parsers_.size());
  for (MetricId id = 0; id < parsers_.size(); ++id) {
    const auto is_alike = [&](MetricId other) {
      return has_same_steps(next->metrics[other], campus_.metrics[id]);
    };
    MetricId& present = present_metrics[id] = next->metrics.size() - 1;
    while (present > id && !is_alike(present)) --present;
    const Metric& last = edited_ ? edited_->metrics[present_metrics_[id]] : campus_.metrics[id];
    if (is_alike(present) && next->metrics[present].error_codes != last.error_codes)
      parsers_[id] = MeasurementParser(next->metrics[present]);
  }
  present_metrics_ = std::move(present_metrics);
  edited_ = std::move(next);
}

// The setting that an edit has overwritten since the present row's time, if there is one.
template <class Value>
const std::pair<const Micros, Value>* EntryParser::of_rows_time(
    const std::map<std::uint32_t, Formers<Value>>& by_id, std::uint32_t id) const {
  if (by_id.empty() || !columns_.timed || dialect_.takes_former_settings == false) return nullptr;
  const auto formers = by_id.find(id);
  if (formers == by_id.end()) return nullptr;
  const auto former = formers->second.upper_bound(moment_);
  return former == formers->second.end() ? nullptr : &*former;
}

inline const Calibration* EntryParser::calibration_of(Batch& batch, SensorId sensor) {
  const bool follows_edit =
      edited_ && !edited_->sensors[present_ids_[sensor]].retired() &&
      (present_ids_[sensor] != sensor || edited_->sensors[sensor].name == campus_.sensors[sensor].name);
  const Campus& newest = follows_edit ? *edited_ : campus_;
  const SensorId id = follows_edit ? present_ids_[sensor] : sensor;
  const auto* const former = of_rows_time(newest.former_calibrations, id);
  if (former == nullptr || columns_.are_calibrated) [[likely]]
    return newest.sensors[id].calibration.get();
  if (!dialect_.takes_former_settings) check_former_calibration(batch, sensor, former->first);
  return former->second == Calibration() ? nullptr : &former->second;
}

// The device may have changed at the edit, or the edit may have been made for this very file.
void EntryParser::check_former_calibration(Batch& batch, SensorId sensor, Micros until) {
  const std::string& name = campus_.sensors[sensor].name;
  const auto describe = [&] {
    return fmt::format("{} is before the calibration of {} was edited, at {}", shown(moment_text_),
                       shown(name), format_time(until));
  };
  if (of_rows_time(campus_.former_calibrations, sensor) != nullptr && !in_service_.contains(name)) {
    if (doubt_.empty()) {
      raise_doubt(
          describe() +
          "; give --calibration newest if the edit holds for such rows too, or else --calibration former");
    }
  } else if (pass_ == Pass::full && !std::exchange(noted_calibration_, true)) {
    batch.notes.push_back(fmt::format(
        "line {}: {}, so it goes by the former one; --calibration newest says that the edit mends a mistake",
        reader_->line(), describe()));
  }
}

// A code that an edit has added is refused in earlier rows too, since it may have been added for those.
bool EntryParser::was_error_code(MetricId metric, const Measurement& measurement) {
  const bool follows_edit =
      edited_ && has_same_steps(edited_->metrics[present_metrics_[metric]], campus_.metrics[metric]);
  const auto* const former = follows_edit
                                 ? of_rows_time(edited_->former_error_codes, present_metrics_[metric])
                                 : of_rows_time(campus_.former_error_codes, metric);
  if (former == nullptr) [[likely]]
    return false;
  auto parser = former_parsers_.find({metric, former->first});
  if (parser == former_parsers_.end()) {
    Metric then = campus_.metrics[metric];
    then.error_codes = former->second;
    parser = former_parsers_.try_emplace({metric, former->first}, then).first;
  }
  return parser->second.parse(measurement).refusal == Verdict::error_code;
}

void EntryParser::rewind() {
  input_.rewind();
  open_reader();
  if (repeated_hours_) repeated_hours_->rewind();
  past_header_ = past_units_ = false;
  moment_text_.clear();
  latest_moment_.reset();
  doubt_.clear();
  vague_doubt_.clear();
  noted_.reset();
  short_rows_ = {};
  units_in_rows_.clear();
}

std::string EntryParser::doubt() const {
  if (!doubt_.empty()) return doubt_;
  if (std::string cut = short_rows_.doubt(); !cut.empty()) return cut;
  return latest_moment_ || first_bad_time_.empty() ? vague_doubt_ : first_bad_time_;
}

bool EntryParser::needs_another_look() const {
  return !doubt_.empty() || !vague_doubt_.empty() || has_narrowed_ ||
         (numbers_ && numbers_->has_second_thoughts()) || (repeated_hours_ && repeated_hours_->met()) ||
         times_.short_dates().has_second_thoughts();
}

void EntryParser::read(Batch& batch, Pass pass) {
  pass_ = pass;
  batch.timed = past_header_ && columns_.timed;
  std::size_t whole_rows = batch.entries.size();
  std::size_t whole_held_rows = held_ ? held_->batch().entries.size() : 0;
  const auto next_row = [&] {
    whole_rows = batch.entries.size();
    whole_held_rows = held_ ? held_->batch().entries.size() : 0;
    return reader_->next_row();
  };
  try {
    if (!reader_->fill()) batch.then = Batch::Then::end;
    if (!input_.can_rewind()) follow_edit();
    while (next_row()) {
      if (past_header_) {
        take_row(batch);
      } else {
        take_header(batch);
      }
      if (held_ && held_->is_over()) release_held_rows(batch);
    }
  } catch (const UserError&) {
    batch.entries.resize(whole_rows);
    if (held_) held_->batch().entries.resize(whole_held_rows);
    if (held_ && !held_->is_full() && !doubts_earlier_rows_) release_held_rows(batch);
    throw;
  }
  if (held_ && batch.then == Batch::Then::end) release_held_rows(batch);
  if (pass_ == Pass::full) note_assumptions(batch);
}

void EntryParser::release_held_rows(Batch& batch) { std::exchange(held_, std::nullopt)->release(batch); }

void EntryParser::note_assumptions(Batch& batch) {
  const bool assumes_utc =
      columns_.timed && time_.zone_is_assumed && !columns_.zone && dialect_.time_zone.empty();
  if (assumes_utc && !preamble_.lines().empty() && !std::exchange(noted_remarks_, true)) {
    batch.notes.push_back(fmt::format(
        "the times are read as UTC; if a line above the header, such as {}, says otherwise, give --time-zone",
        shown(preamble_.lines().front().text)));
  }
  if (times_.short_dates().year() == ShortDates::Year::probably_last && !std::exchange(noted_year_, true)) {
    batch.notes.push_back(fmt::format(
        "dates such as {} are read with the year last; if it comes first, give --dates year-first",
        shown(moment_text_)));
  }
}

void EntryParser::take_header(Batch& batch) {
  past_header_ = true;
  batch.timed = columns_.timed;
  if (!numbers_) numbers_.emplace(reader_->separator(), dialect_.decimal_mark);
  take_zone();
  if (columns_.zone && !dialect_.time_zone.empty())
    batch.notes.emplace_back("the header states the times' zone, so --time-zone is not used");
  quantities_.emplace(campus_, columns_);
  if (columns_.sensor_is_given) other_sensors_.emplace(campus_, columns_, sensors_);
  if (!unknown_columns_) unknown_columns_.emplace(campus_, columns_);
  if (!left_out_times_) left_out_times_.emplace(campus_, columns_, !dialect_.time_columns.empty());
  left_out_times_->rewind();
  if (const auto& ignored = columns_.unused; !ignored.empty()) {
    std::vector<std::string> named(std::min(ignored.size(), max_columns_named));
    std::ranges::transform(std::span(ignored).first(named.size()), named.begin(),
                           [&](std::size_t column) { return shown(columns_.titles[column]); });
    batch.notes.push_back(
        fmt::format("leaving out the columns that name no sensor of the campus and have no other role: {}{}",
                    fmt::join(named, ", "), named.size() < ignored.size() ? ", ..." : ""));
  }
  if (columns_.header_is_data) take_row(batch);
}

void EntryParser::take_zone() {
  if (columns_.zone) times_.set_zone(*columns_.zone);
  // The last place is for rows of many sensors, or of an unknown one.
  if (!repeated_hours_ && columns_.timed &&
      (columns_.zone || !dialect_.time_zone.empty() || !columns_.rest_of_time.empty()))
    repeated_hours_.emplace(campus_.sensors.size() + 1);
}

inline std::string_view EntryParser::cell(std::size_t column) const {
  return column < reader_->cells().size() ? reader_->cells()[column] : std::string_view();
}

inline void EntryParser::take_row(Batch& to) {
  if (reader_->cells().size() > columns_.titles.size()) {
    require_no_surplus_cells(*reader_, columns_.titles.size(),
                             ", and a first column with no title needs --row-names");
  }
  if (!read_moment()) return;
  short_rows_.add(*reader_, columns_);
  if (reader_->cells().size() != fewest_cells_) [[unlikely]]
    check_width();
  if (!columns_.conditions.empty() && !meets_conditions()) return;
  if (!columns_.sensor) {
    Batch& batch = settle_moment(to, campus_.sensors.size());
    if (other_sensors_) check_sensor();
    if (quantities_->has_suspects()) check_quantities(std::nullopt);
    if (left_out_times_->has_suspects()) check_time(std::nullopt);
    if (!columns_.strays.empty()) check_strays();
    for (const Columns::Values& values : columns_.values) {
      if (!cell(values.column).empty()) add_entry(batch, values.sensor, values);
    }
    return;
  }
  const std::string_view name = cell(*columns_.sensor);
  const auto sensor = sensors_.find(name);
  Batch& batch = settle_moment(to, sensor ? *sensor : campus_.sensors.size());
  if (sensor) {
    if (quantities_->has_suspects()) check_quantities(sensor);
    if (left_out_times_->has_suspects()) check_time(sensor);
    if (!columns_.strays.empty()) check_strays();
    add_entry(batch, *sensor, columns_.values[0]);
  } else {
    batch.entries.push_back(
        {moment_, 0, static_cast<SensorId>(batch.unknown_names.size()), Verdict::unknown_sensor});
    batch.unknown_names.emplace_back(name);
    note_first(batch, Verdict::unknown_sensor, name, cell(columns_.values[0].column), "");
  }
}

// A comma in a number that has no quotes pushes a blank last cell past the header. Unlike a separator that
// ends every row, it makes this row wider than others.
void EntryParser::check_width() {
  const Cells cells = reader_->cells();
  if (cells.size() < columns_.titles.size()) return;
  if (cells.size() < fewest_cells_) {
    has_narrowed_ |= fewest_cells_ != SIZE_MAX && fewest_cells_ > columns_.titles.size();
    fewest_cells_ = cells.size();
    return;
  }
  if (cells.size() == columns_.titles.size() || reader_->separator() != ',') return;
  const bool has_decimal_points = std::ranges::any_of(columns_.values, [&](const Columns::Values& values) {
    const std::string_view text = cell(values.column);
    const std::size_t point = text.find('.');
    return point != std::string_view::npos && (text.size() - point != 4 || dialect_.decimal_mark == '.');
  });
  for (std::size_t column = 0; column + 1 < cells.size(); ++column) {
    if (column == columns_.moment || !may_be_one_number(cells[column], cells[column + 1], has_decimal_points))
      continue;
    raise_doubt(
        fmt::format("the row has {} cells, but the header has {}; a value that holds a ',' needs quotes",
                    cells.size(), columns_.titles.size()));
  }
}

bool EntryParser::meets_conditions() const {
  return std::ranges::all_of(columns_.conditions, [&](const Columns::Condition& condition) {
    return same_but_for_case(cell(condition.column), condition.text);
  });
}

void EntryParser::check_quantities(std::optional<SensorId> sensor) {
  if (!time_problem_.empty()) return;
  if (const std::string cause = quantities_->check(reader_->cells(), sensor, moment_); !cause.empty()) {
    doubts_earlier_rows_ = true;
    raise_doubt(cause);
  }
}

void EntryParser::check_sensor() {
  if (const std::string cause = other_sensors_->check(reader_->cells()); !cause.empty()) {
    doubts_earlier_rows_ = true;
    raise_doubt(cause);
  }
}

void EntryParser::check_time(std::optional<SensorId> sensor) {
  if (!time_problem_.empty()) return;
  if (const std::string cause = left_out_times_->check(reader_->cells(), sensor, time_, !input_.can_rewind());
      !cause.empty()) {
    doubts_earlier_rows_ = true;
    raise_doubt(cause);
  }
}

void EntryParser::check_strays() {
  stray_units_.clear();
  for (const Columns::Stray& stray : columns_.strays) {
    const std::string_view text = cell(stray.column);
    const bool is_words = !text.empty() && !absl::ascii_isdigit(text[0]) && text[0] != '-' &&
                          (text.size() > 1 || stray.may_hold_letters_for_units);
    const Unit* const unit = is_words       ? recall<unit_in_cell>(text)
                             : text.empty() ? stray.unit_in_title
                                            : nullptr;
    if (stray.may_hold_units && unit != nullptr) stray_units_.emplace_back(stray.column, unit);
    if (!(stray.status || (stray.may_hold_remarks && is_words)) || !doubt_.empty()) continue;
    const Quality quality =
        stray.status ? statuses_.judge(stray.column, *stray.status, text) : recall<quality_of_remark>(text);
    if (refusal_for(quality) || (quality == Quality::unclear && stray.status != Role::state)) {
      raise_doubt(fmt::format(
          "{} in column {} ({}) may be the status of a value, but the header does not tell of which; give it "
          "a "
          "title such as hall_status, or leave it out with --ignore-column or --status-column none",
          shown(text), stray.column + 1, shown(columns_.titles[stray.column])));
    }
  }
  const std::string cause = unknown_columns_->check(reader_->cells());
  if (cause.empty()) return;
  if (pass_ == Pass::full) reader_->fail(cause);
  if (vague_doubt_.empty()) vague_doubt_ = fmt::format("line {}: {}", reader_->line(), cause);
}

void EntryParser::check_factors(SensorId sensor, const Columns::Values& values,
                                const Calibration* calibration) {
  const std::string cause = factors_.check(reader_->cells(), sensor, values, calibration);
  if (!cause.empty()) raise_doubt(cause);
}

// People and spreadsheets leave a unit out where it is the same as above.
void EntryParser::note_unit_in_row(SensorId sensor, std::string_view text, const Columns::Values& values) {
  std::string_view stated = split_off_unit(text).unit;
  if (stated.empty() && values.unit_column) stated = cell(*values.unit_column);
  if (stated.empty() || (units_in_rows_.empty() && stated == campus_.metric_of(sensor).unit)) return;
  units_in_rows_.resize(campus_.sensors.size());
  units_in_rows_[sensor] = recall<find_unit>(stated);
}

UnitEvidence::Ruling EntryParser::rule_on_unit(const Measurement& measurement, SensorId sensor,
                                               const Columns::Values& values) {
  const MetricId metric = campus_.series[campus_.sensors[sensor].series].metric;
  const Unit* const wanted = parsers_[metric].known_unit();
  const auto fits = [&](std::string_view unit) { return measure_the_same(recall<find_unit>(unit), wanted); };
  UnitEvidence evidence(campus_.metrics[metric].unit, wanted);
  evidence.declare(measurement.calibration);
  evidence.assume(dialect_.unit);
  const std::string& title = columns_.titles[values.column];
  const Name& name = unit_in_name(sensor);
  evidence.name(name, name.is_title ? title : campus_.sensors[sensor].name,
                name.is_title ? 0 : distance_of_head);
  const std::string_view in_row = values.unit_column ? cell(*values.unit_column) : "";
  const std::uint32_t near = in_row.empty() || columns_.sensor ? 0 : distance_of_row;
  if (!in_row.empty()) evidence.state({in_row, columns_.titles[*values.unit_column], near, "the column"});
  // Brackets in a title may also hold a remark, such as "avg".
  if (!values.unit.empty() && dialect_.unit.empty() && (in_row.empty() || fits(values.unit))) {
    evidence.state(values.unit_is_from_remark
                       ? UnitEvidence::Claim{values.unit, "", distance_of_head, "the file's head"}
                       : UnitEvidence::Claim{values.unit, title, near, "the title"});
  }
  for (const std::size_t column : columns_.may_hold_units) {
    // A letter is more often a wing or a phase.
    const std::string_view text = cell(column);
    if (text.size() > 1 && text.size() <= max_unit_bytes && !absl::ascii_isdigit(text[0]) && fits(text))
      evidence.state({text, columns_.titles[column], distance_of_head, "the column"});
  }
  add_mentions(evidence, sensor, values);
  return evidence.rule();
}

void EntryParser::add_mentions(UnitEvidence& evidence, SensorId sensor, const Columns::Values& values) const {
  for (const auto& [column, unit] : stray_units_) {
    const std::string& title = columns_.titles[column];
    const UnitEvidence::Claim claim{spelling_of(unit), title, distance_of_row,
                                    title.empty() ? "a column with no title" : "the column"};
    evidence.mention(claim);
    if (columns_.values.size() == 1 &&
        ends_in_other_unit(cell(column), recall<find_unit>(campus_.metric_of(sensor).unit)))
      evidence.mention_other_quantity(claim);
  }
  if (!units_in_rows_.empty() && units_in_rows_[sensor] != nullptr &&
      (!values.unit_column || cell(*values.unit_column).empty()))
    evidence.mention({spelling_of(units_in_rows_[sensor]), "", distance_of_head, "an earlier row"});
  for (const auto* units : {&columns_.units_mentioned, &values.units_mentioned}) {
    for (const std::string& unit : *units) evidence.mention({unit, "", distance_of_head, "the file's head"});
  }
}

// False if it has refused the newest entry.
bool EntryParser::settle_unit(Batch& batch, Measurement& measurement, SensorId sensor,
                              const Columns::Values& values) {
  using Flaw = UnitEvidence::Ruling::Flaw;
  const UnitEvidence::Ruling ruling = rule_on_unit(measurement, sensor, values);
  measurement.unit = ruling.claim.unit;
  // The value has a unit in its cell, or is none.
  if (ruling.flaw == Flaw::none || !NumberText::scan(measurement.text, measurement.decimal_mark)) return true;
  const std::string cause =
      ruling.cause + R"(; give the sensor its "unit" in the campus file, or give --unit)";
  if (ruling.flaw == Flaw::doubt) raise_doubt(cause + ", or put each unit in its title, as in hall (°F)");
  refuse(batch, Verdict::wrong_unit, cause, values);
  return false;
}

// False for a row that holds no readings.
inline bool EntryParser::read_moment() {
  std::string_view text = cell(columns_.moment);
  if (!columns_.rest_of_time.empty()) {
    joined_time_ = text;
    for (const std::size_t column : columns_.rest_of_time) joined_time_.append(" ").append(cell(column));
    text = trimmed(joined_time_);
  }
  return (text == moment_text_ && !text.empty()) || read_new_moment(text);
}

bool EntryParser::read_new_moment(std::string_view text) {
  // Files that were joined end to end repeat their header.
  if (text.starts_with(columns_.titles[columns_.moment]) &&
      std::ranges::equal(reader_->cells(), columns_.titles))
    return false;
  if (moment_text_.empty()) {
    look_for_zone_in_cells();
    if (!columns_.date_format) columns_.date_format = date_format_in(text);
    if (take_row_of_units(text)) return false;
    if (const auto& format = columns_.date_format;
        format && !dialect_.date_order && text.find(format->mark) <= 2)
      times_.state_order(format->order);
    for (const auto& [format, line] : columns_.doubtful_date_formats) {
      if (columns_.timed && !columns_.date_format && !dialect_.date_order && changes_unseen(format, text))
        reader_->fail(fmt::format("{} may give the order of the dates; say that with --dates", shown(line)));
    }
  }
  moment_text_ = text;
  if (!columns_.timed) {
    moment_ = parse_round(text);
    return true;
  }
  time_ = parse_time(text, columns_.moment);
  moment_ = time_.unix_time;
  time_problem_.clear();
  const bool lacks_time_of_day = time_.flaw == TimeParser::Time::Flaw::none && time_.is_date_alone &&
                                 columns_.time_of_day && cell(*columns_.time_of_day).empty();
  if (lacks_time_of_day) time_.flaw = TimeParser::Time::Flaw::unset_clock;
  if (time_.flaw != TimeParser::Time::Flaw::none) {
    moment_ = no_time;
    time_problem_ = fmt::format(
        "{} {}", shown(text),
        lacks_time_of_day ? "lacks its time of day; if dates are all, name their column with --time-column"
                          : times_.problem());
    if (first_bad_time_.empty()) first_bad_time_ = fmt::format("line {}: {}", reader_->line(), time_problem_);
  }
  return true;
}

// In the first row of readings and those above it.
void EntryParser::look_for_zone_in_cells() {
  if (!columns_.timed || columns_.title_states_zone || !dialect_.time_zone.empty()) return;
  const auto look_in = [&](std::size_t column) {
    const std::string_view text = cell(column).substr(0, max_key_bytes);
    // Another time may have a zone of its own.
    if (!text.empty() && !absl::ascii_isdigit(text[0]) && speaks_of_another_zone(text, columns_.zone))
      columns_.may_name_zone = text;
  };
  for (const Columns::Stray& stray : columns_.strays) {
    look_in(stray.column);
    // As in "+1" under "UTC".
    const std::string_view text = cell(stray.column).substr(0, max_key_bytes);
    if (text.size() < 2 || text.find_first_of("+-") != 0 || !absl::ascii_isdigit(text[1])) continue;
    const std::string titled = fmt::format("{} {}", columns_.titles[stray.column], text);
    if (speaks_of_another_zone(titled, columns_.zone)) columns_.may_name_zone = titled;
  }
  for (const Columns::Values& values : columns_.values) look_in(values.column);
}

void EntryParser::take_zone_under_title(std::string_view remark) {
  if (!columns_.timed) return;
  const auto zone =
      zone_stated_in(remark, Remark::on_times, !dialect_.time_zone.empty(), columns_.may_name_zone);
  if (!zone) return;
  if (columns_.title_states_zone && zone != columns_.zone)
    reader_->fail(fmt::format("{} is not the zone that the title of the times states", shown(remark)));
  if (columns_.zone && zone != columns_.zone) columns_.may_name_zone = remark;
  columns_.zone = zone;
  columns_.title_states_zone = true;
  take_zone();
}

// Loggers put one under the header, and some put further words under that, such as "Avg".
bool EntryParser::take_row_of_units(std::string_view moment) {
  const auto unit_of = [&](const Columns::Values& values) {
    const std::string_view bracketed = split_title(cell(values.column)).unit;
    return cell(values.column).find_first_of("([") == 0 ? bracketed : cell(values.column);
  };
  const auto has_number = [&](const auto& values) {
    return !split_off_unit(unit_of(values)).unit.empty() || NumberText::scan(unit_of(values));
  };
  if (moment.find_first_of("0123456789") != std::string_view::npos ||
      std::ranges::any_of(columns_.values, has_number))
    return false;
  const bool is_first = !past_units_;
  past_units_ = past_units_ || std::ranges::any_of(columns_.values, [&](const auto& values) {
                  return find_unit(unit_of(values)) != nullptr;
                });
  if (!past_units_) return false;
  if (is_first || speaks_of_another_zone(moment.substr(0, max_key_bytes), columns_.zone))
    take_zone_under_title(moment.substr(0, max_key_bytes));
  for (Columns::Values& values : columns_.values) {
    if (is_first) {
      for (Columns::Age& age : values.ages) age.unit = age_unit_of(cell(age.column)).value_or(age.unit);
    }
    const std::string_view unit = unit_of(values).substr(0, max_key_bytes);
    if (!dialect_.unit.empty() || unit.empty()) continue;
    // Min is the minimum.
    if (!is_first && (find_unit(unit) == nullptr || unit == "Min")) continue;
    if (!values.unit_is_from_remark && is_convertible(unit, values.unit) && !same_unit(unit, values.unit)) {
      reader_->fail(fmt::format("the column {} is in {} here, but in {} above; say which with --unit",
                                shown(columns_.titles[values.column]), shown(unit), shown(values.unit)));
    }
    if (!is_first && !values.unit_is_from_remark && find_unit(values.unit) != nullptr) continue;
    values.unit = unit;
    values.unit_is_from_remark = false;
  }
  return true;
}

// Gives the batch for this row's entries.
[[gnu::always_inline]] inline Batch& EntryParser::settle_moment(Batch& batch, std::size_t sensor) {
  if (repeated_hours_ && time_.flaw == TimeParser::Time::Flaw::none) {
    const bool was_held = held_.has_value();
    input_.can_rewind() ? resolve_repeated_hour(sensor) : resolve_hour_of_stream(sensor);
    if (held_ && !was_held) {
      batch.notes.push_back(
          fmt::format("line {}: {} came twice, as the clocks went back, so the rows from here wait until "
                      "that hour has passed",
                      reader_->line(), shown(moment_text_)));
    }
  }
  if (time_problem_.empty()) {
    if (!held_ && latest_moment_ && moment_ < *latest_moment_ && !batch.first_line_out_of_order)
      batch.first_line_out_of_order = reader_->line();
    latest_moment_ = moment_;
  }
  return held_ ? held_->batch() : batch;
}

void EntryParser::resolve_repeated_hour(std::size_t sensor) {
  const std::optional<Micros> resolved = repeated_hours_->resolve(sensor, time_);
  moment_ = resolved.value_or(time_.unix_time);
  time_problem_.clear();
  if (time_.repeats_after == 0) return;
  const bool is_unknown_sensor = columns_.sensor && sensor == campus_.sensors.size();
  if (!resolved && !is_unknown_sensor && !has_come_only_once(time_, started_)) {
    moment_ = no_time;
    time_problem_ = fmt::format("{} {}", shown(moment_text_), RepeatedHours::unclear_cause);
  }
  if (repeated_hours_->rows_are_shuffled())
    raise_doubt(fmt::format("{} {}", shown(moment_text_), RepeatedHours::shuffled_cause));
}

// A live row cannot wait, but the clock can bear out what the rows so far say.
void EntryParser::resolve_hour_of_stream(std::size_t sensor) {
  std::optional<Micros> by_clock;
  const Micros now = EventLoop::unix_time();
  time_problem_.clear();
  if (time_.repeats_after != 0 && !held_) {
    if (!repeated_hours_->has_other_times()) {
      raise_doubt(
          fmt::format("{} came twice, as the clocks went back, and a stream that starts there cannot tell "
                      "which is meant; send a file, or give each time its offset",
                      shown(moment_text_)));
    }
    const Micros second_showing = time_.unix_time + time_.repeats_after;
    const bool has_passed = repeated_hours_->has_passed_first_showing(sensor, time_);
    const bool is_timely = second_showing >= now - max_time_ahead && second_showing <= now + max_clock_lead;
    if (has_come_only_once(time_, now) || (!has_passed && pace_.expects(time_.unix_time, now))) {
      by_clock = time_.unix_time;
    } else if (has_passed && (is_timely || pace_.expects(second_showing, now))) {
      by_clock = second_showing;
    } else if (is_live_) {
      // To wait would hold up every sensor, and the campus's finality, for an hour.
      moment_ = no_time;
      time_problem_ = fmt::format("{} {}", shown(moment_text_), RepeatedHours::unclear_cause);
      return;
    } else {
      held_.emplace(*repeated_hours_);
    }
  }
  if (held_ && held_->is_full())
    raise_doubt(
        "the hour that clocks repeat has too many rows for a stream; send a file, or give each time its "
        "offset");
  if (held_) held_->add_row(sensor, time_, reader_->line());
  const std::optional<Micros> so_far = repeated_hours_->resolve(sensor, time_);
  moment_ = by_clock.value_or(so_far.value_or(time_.unix_time));
  if (!held_) pace_.add(moment_, now);
  is_live_ |= !held_ && std::abs(moment_ - now) <= max_live_age;
}

Moment EntryParser::parse_round(std::string_view text) const {
  Moment round = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), round);
  if (error == std::errc() && end == text.end()) return round;
  // Spreadsheets write 7.0 and 1E+06, but 1.000 could be a thousand.
  const auto number = parse_decimal(text);
  if (!number || number->scale != 0 || text.ends_with(".000") ||
      number->units != static_cast<Moment>(number->units)) {
    reader_->fail(fmt::format("the round {} is not a whole number below 2^63", shown(text)));
  }
  return static_cast<Moment>(number->units);
}

TimeParser::Time EntryParser::parse_time(std::string_view text, std::size_t column) {
  const auto time = times_.parse(text);
  if (!time)
    reader_->fail(
        fmt::format("{} in column {} {}", shown(text), shown(columns_.titles[column]), times_.problem()));
  if (time->zone_is_assumed && !columns_.may_name_zone.empty()) {
    reader_->fail(
        fmt::format("the file says {}, which leaves the zone of its times unclear; say which they are in "
                    "with --time-zone",
                    shown(columns_.may_name_zone)));
  }
  if (time->may_be_interval) {
    raise_doubt(
        fmt::format("{} could be an interval or have an offset; keep only one end, or write the seconds too",
                    shown(text)));
  }
  if (time->in_doubt) {
    const bool is_about_year = times_.short_dates().year() == ShortDates::Year::unknown;
    raise_doubt(fmt::format("{} {}; say which with {}--dates day-first or --dates month-first", shown(text),
                            times_.problem(), is_about_year ? "--dates year-first, " : ""));
  }
  if (!input_.can_rewind()) check_date_of_stream(text);
  return *time;
}

// A stream gets no second look, so it may not rest on a guess that later rows could overturn.
void EntryParser::check_date_of_stream(std::string_view text) {
  doubts_earlier_rows_ = times_.short_dates().has_second_thoughts();
  if (!doubts_earlier_rows_ && times_.short_dates().year() != ShortDates::Year::probably_last) return;
  raise_doubt(
      fmt::format("a stream cannot settle where {}{} has its year; say so with --dates year-first, --dates "
                  "day-first or --dates month-first",
                  shown(text), doubts_earlier_rows_ ? ", or a date before it," : ""));
}

[[gnu::always_inline]] inline void EntryParser::add_entry(Batch& batch, SensorId sensor,
                                                          const Columns::Values& values) {
  if (edited_ && !dialect_.hold && !edited_->sensors[present_ids_[sensor]].retired() &&
      edited_->sensors[present_ids_[sensor]].hold != campus_.sensors[sensor].hold) [[unlikely]] {
    reader_->fail(fmt::format("an edit has changed the hold_s of {}, so start the command again",
                              shown(campus_.sensors[sensor].name)));
  }
  Entry& entry = batch.entries.emplace_back();
  entry.moment = moment_;
  entry.sensor = sensor;
  if ((!time_problem_.empty() || !values.statuses.empty() || !values.ages.empty() || columns_.last_seen) &&
      refuse_by_row(batch, values))
    return;
  std::string_view text = cell(values.column);
  if (may_have_status(text) && refuse_by_own_status(batch, values, text)) [[unlikely]]
    return;
  const NumberStyle::Plain number = numbers_->read(text);
  // A stream gets no second look, at which a later number could have shown this one to have thousands.
  if (number.in_doubt || (number.is_assumed && !input_.can_rewind())) [[unlikely]]
    raise_doubt(NumberStyle::describe_doubt(cell(values.column)));
  const Calibration* const calibration = calibration_of(batch, sensor);
  if (!columns_.factors.empty()) [[unlikely]]
    check_factors(sensor, values, calibration);
  const NamedUnit& named = unit_in_name(sensor);
  // Only a number with a unit or with thousands is copied.
  if (values.unit_column || number.text.data() != text.data()) note_unit_in_row(sensor, number.text, values);
  const bool has_unit_cell = values.unit_column && !cell(*values.unit_column).empty();
  const bool has_mentions =
      !stray_units_.empty() ||
      (!has_unit_cell &&
       (!units_in_rows_.empty() || !columns_.units_mentioned.empty() || !values.units_mentioned.empty()));
  if (pass_ == Pass::survey && named.unit == nullptr && !has_mentions) return;
  // Copying the view whole would stall on the two stores that have just made it.
  Measurement measurement{{number.text.data(), number.text.size()}, values.unit, number.decimal_mark};
  if (has_unit_cell) measurement.unit = cell(*values.unit_column);
  const MetricId metric = campus_.series[campus_.sensors[sensor].series].metric;
  if (!columns_.are_calibrated) {
    measurement.calibration = calibration;
    const bool has_rivals = has_mentions || named.unit != nullptr || (has_unit_cell && !values.unit.empty());
    if (has_rivals && !settle_unit(batch, measurement, sensor, values)) return;
  } else {
    measurement.unit = without_formula_guard(measurement.unit);
  }
  if (pass_ == Pass::survey) return;
  MeasurementParser& parser = parsers_[metric];
  ParsedValue parsed = parser.parse(measurement);
  if (!parsed.refusal && was_error_code(metric, measurement)) parsed.refusal = Verdict::error_code;
  entry.steps = parsed.steps;
  if (parsed.refusal) [[unlikely]]
    refuse_value(batch, *parsed.refusal, parser, measurement, values);
}

inline const EntryParser::Name& EntryParser::unit_in_name(SensorId sensor) {
  std::optional<Name>& named = units_in_names_[sensor];
  if (!named) [[unlikely]]
    named = find_unit_in_name(sensor);
  return *named;
}

// A column is like a message's field, and a name in a cell is like its device's.
EntryParser::Name EntryParser::find_unit_in_name(SensorId sensor) const {
  const Unit* const wanted = recall<find_unit>(campus_.metric_of(sensor).unit);
  const std::string& name = campus_.sensors[sensor].name;
  NamedUnit named = unit_for(wanted, units_in_name(name));
  if (columns_.sensor && name.find('.') == std::string::npos) named = as_name_of_device(named);
  if (columns_.values.size() > 1) return {named};
  const NamedUnit titled =
      unit_for(wanted, recall<units_in_name>(columns_.titles[columns_.values[0].column]));
  if (titled.has_factor) return {titled, true};
  const Columns::Values& values = columns_.values[0];
  if (!values.unit.empty() && (!values.unit_is_from_remark || titled.unit == recall<find_unit>(values.unit)))
    return {named};
  if (titled.unit == nullptr || (named.is_sure() && titled.unit == named.unit)) return {named};
  // A title in doubt stops the file only if it has another unit than the metric's.
  if (named.is_sure() && !titled.is_sure() && titled.unit == wanted && values.unit.empty()) {
    named.certainty = NamedUnit::Certainty::doubtful;
    return {named};
  }
  return {{.unit = titled.unit,
           .certainty = named.is_sure() ? NamedUnit::Certainty::doubtful : titled.certainty,
           .may_be_rating = titled.may_be_rating},
          true};
}

// Takes a good status off `text`.
bool EntryParser::refuse_by_own_status(Batch& batch, const Columns::Values& values, std::string_view& text) {
  const auto [value, status] = split_off_status(text);
  const Quality quality = statuses_.judge(values.column, Role::status, status);
  if (quality == Quality::good) {
    text = value;
    return false;
  }
  refuse(batch, refusal_for(quality).value_or(Verdict::bad_quality), "", values);
  return true;
}

void EntryParser::refuse_value(Batch& batch, Verdict refusal, const MeasurementParser& parser,
                               const Measurement& measurement, const Columns::Values& values) {
  std::string cause;
  if (refusal == Verdict::wrong_unit && !noted_[static_cast<std::size_t>(refusal)]) {
    cause = parser.describe_wrong_unit(measurement);
    const bool is_in_row = values.unit_column && !cell(*values.unit_column).empty() &&
                           split_off_unit(measurement.text).unit.empty();
    cause += fmt::format(" (from the column {})",
                         shown(columns_.titles[is_in_row ? *values.unit_column : values.column]));
    if (measurement.unit == values.unit && !values.unit.empty()) cause += "; --unit overrides a title";
  }
  refuse(batch, refusal, cause, values);
}

// Refuses the newest entry if the rest of its row speaks against it.
bool EntryParser::refuse_by_row(Batch& batch, const Columns::Values& values) {
  const auto refuse_for = [&](Verdict refusal, std::size_t column) {
    const bool first = !noted_[static_cast<std::size_t>(refusal)];
    refuse(batch, refusal,
           first ? fmt::format("its {} is {}", shown(columns_.titles[column]), shown(cell(column))) : "",
           values);
    return true;
  };
  if (!time_problem_.empty()) {
    refuse(batch, Verdict::bad_time, time_problem_, values);
    return true;
  }
  for (const auto [column, unit] : values.ages) {
    if (cell(column).empty()) continue;
    const NumberStyle::Plain plain = numbers_->read(cell(column));
    const std::optional<double> age = age_of(plain.text, unit, plain.decimal_mark);
    if (!age) {
      reader_->fail(
          fmt::format("{0} in column {1} is no age, such as 90 or 2 h; mend it, or give --ignore-column {1}",
                      shown(cell(column)), shown(columns_.titles[column])));
    }
    if (*age > max_silence) return refuse_for(Verdict::stale, column);
  }
  for (const auto [column, role] : values.statuses) {
    const Quality quality = statuses_.judge(column, role, cell(column));
    if (quality == Quality::unclear)
      reader_->fail(Statuses::describe_unclear(columns_.titles[column], cell(column)));
    if (const auto refusal = refusal_for(quality)) return refuse_for(*refusal, column);
  }
  const auto column = columns_.last_seen;
  return column && !cell(*column).empty() &&
         moment_ - parse_time(cell(*column), *column).unix_time > max_silence &&
         refuse_for(Verdict::stale, *column);
}

void EntryParser::refuse(Batch& batch, Verdict refusal, std::string_view cause,
                         const Columns::Values& values) {
  Entry& entry = batch.entries.back();
  entry.refusal = refusal;
  note_first(batch, refusal, campus_.sensors[entry.sensor].name, cell(values.column), cause);
}

void EntryParser::note_first(Batch& batch, Verdict refusal, std::string_view sensor, std::string_view value,
                             std::string_view cause) {
  if (noted_[static_cast<std::size_t>(refusal)]) return;
  noted_.set(static_cast<std::size_t>(refusal));
  batch.notes.push_back(fmt::format("line {} has the first {}: sensor {}, value {}{}{}", reader_->line(),
                                    to_string(refusal), shown(sensor), shown(value),
                                    cause.empty() ? "" : ": ", cause));
}

void EntryParser::raise_doubt(const std::string& cause) {
  if (pass_ == Pass::full) reader_->fail(cause);
  if (doubt_.empty()) doubt_ = fmt::format("line {}: {}", reader_->line(), cause);
}

}  // namespace grove::send
