#include "clients/send/entry_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "io/tabular/cell_text.h"

namespace grove::send {
namespace {

constexpr std::size_t max_columns_named = 20;

}  // namespace

EntryParser::EntryParser(const Campus& campus, InputFile& input, Dialect dialect)
    : campus_(campus),
      input_(input),
      dialect_(std::move(dialect)),
      sensors_(campus),
      parsers_(campus.metrics.begin(), campus.metrics.end()),
      times_(dialect_.time_zone, dialect_.date_order) {
  open_reader();
}

void EntryParser::open_reader() {
  const auto is_header = [this](Cells row) {
    columns_ = find_columns(row, sensors_, dialect_.time_column);
    return columns_.has_value();
  };
  reader_.emplace(input_, is_header, wanted_columns(dialect_.time_column));
}

void EntryParser::rewind() {
  input_.rewind();
  open_reader();
  past_header_ = false;
  moment_.reset();
  doubt_.clear();
  noted_.reset();
}

void EntryParser::read(Batch& batch, Pass pass) {
  pass_ = pass;
  batch.timed = past_header_ && columns_->timed;
  if (!reader_->fill()) batch.then = Batch::Then::end;
  while (reader_->next_row()) {
    if (past_header_) {
      take_row(batch);
    } else {
      take_header(batch);
    }
  }
}

void EntryParser::take_header(Batch& batch) {
  past_header_ = true;
  batch.timed = columns_->timed;
  if (!numbers_) numbers_.emplace(reader_->separator(), dialect_.decimal_mark);
  if (const auto& ignored = columns_->ignored; !ignored.empty()) {
    std::vector<std::string> named(std::min(ignored.size(), max_columns_named));
    std::ranges::transform(std::span(ignored).first(named.size()), named.begin(), shown);
    batch.notes.push_back(fmt::format("leaving out the columns that name no sensor of the campus: {}{}",
                                      fmt::join(named, ", "), named.size() < ignored.size() ? ", ..." : ""));
  }
  if (columns_->header_is_data) take_row(batch);
}

inline std::string_view EntryParser::cell(std::size_t column) const {
  return column < reader_->cells().size() ? reader_->cells()[column] : std::string_view();
}

inline void EntryParser::take_row(Batch& batch) {
  if (reader_->cells().size() > columns_->titles.size())
    require_no_surplus_cells(*reader_, columns_->titles.size());
  if (!take_moment(batch)) return;
  for (const auto [column, sensor] : columns_->wide) {
    if (!cell(column).empty()) add_entry(batch, sensor, cell(column));
  }
  if (!columns_->wide.empty()) return;
  const std::string_view name = cell(columns_->sensor);
  if (const auto sensor = sensors_.find(name)) {
    add_entry(batch, *sensor, cell(columns_->value));
  } else {
    batch.entries.push_back(
        {*moment_, 0, static_cast<SensorId>(batch.unknown_names.size()), Verdict::unknown_sensor});
    batch.unknown_names.emplace_back(name);
    note_first(batch, Verdict::unknown_sensor, name, cell(columns_->value));
  }
}

// False for a row that holds no readings.
inline bool EntryParser::take_moment(Batch& batch) {
  std::string_view text = cell(columns_->moment);
  std::string joined;
  if (columns_->time_of_day) text = joined = fmt::format("{} {}", text, cell(*columns_->time_of_day));
  return (moment_ && text == moment_text_) || take_new_moment(batch, text);
}

bool EntryParser::take_new_moment(Batch& batch, std::string_view text) {
  // Files that were joined end to end repeat their header.
  if (text.starts_with(columns_->titles[columns_->moment]) &&
      std::ranges::equal(reader_->cells(), columns_->titles))
    return false;
  const Moment moment = columns_->timed ? parse_time(text) : parse_round(text);
  if (moment_ && moment < *moment_ && !batch.first_line_out_of_order)
    batch.first_line_out_of_order = reader_->line();
  moment_ = moment;
  moment_text_ = text;
  return true;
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

Moment EntryParser::parse_time(std::string_view text) {
  const auto time = times_.parse(text);
  if (!time) {
    reader_->fail(
        fmt::format("{} in column {} is not a time such as 2024-01-31 17:30:00, or seconds since 1970",
                    shown(text), shown(columns_->titles[columns_->moment])));
  }
  if (time->in_doubt) {
    raise_doubt(fmt::format(
        "{} could have the day or the month first; say which with --dates day-first or --dates month-first",
        shown(text)));
  }
  return time->unix_time;
}

inline void EntryParser::add_entry(Batch& batch, SensorId sensor, std::string_view value) {
  const NumberStyle::Plain number = numbers_->read(value);
  if (number.in_doubt) raise_doubt(NumberStyle::describe_doubt(value));
  Entry& entry = batch.entries.emplace_back();
  entry.moment = *moment_;
  entry.sensor = sensor;
  if (pass_ == Pass::survey) return;
  const ValueParser& parser = parsers_[campus_.series[campus_.sensors[sensor].series].metric];
  const ParsedValue parsed = parser.parse(number.text, number.decimal_mark);
  entry.steps = parsed.steps;
  if (!parsed.refusal) return;
  entry.refusal = parsed.refusal;
  note_first(batch, *parsed.refusal, campus_.sensors[sensor].name, value);
}

void EntryParser::note_first(Batch& batch, Verdict refusal, std::string_view sensor, std::string_view value) {
  if (noted_[static_cast<std::size_t>(refusal)]) return;
  noted_.set(static_cast<std::size_t>(refusal));
  batch.notes.push_back(fmt::format("line {} has the first {}: sensor {}, value {}", reader_->line(),
                                    to_string(refusal), shown(sensor), shown(value)));
}

void EntryParser::raise_doubt(const std::string& cause) {
  if (pass_ == Pass::full) reader_->fail(cause);
  if (doubt_.empty()) doubt_ = fmt::format("line {}: {}", reader_->line(), cause);
}

}  // namespace grove::send
