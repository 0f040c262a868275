#include "results/row_writer.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <absl/types/span.h>
#include <fmt/chrono.h>
#include <fmt/compile.h>

#include <cmath>
#include <map>
#include <utility>

#include "io/tabular/cell_text.h"
#include "model/campus/json_value.h"
#include "results/extremes_columns.h"
#include "results/meter_columns.h"
#include "results/packed_row.h"

namespace grove {
namespace {

constexpr std::size_t rows_per_step = 2048;
constexpr const char* table_opening = "{:>12}  {:<{}}  {:<11}  ";
constexpr const char* table_missing = "  {:>9}";
constexpr const char* table_numbers = "{:>9}  {:>9}  {:>12}  {:>12}";

// What comes before each number of a row.
struct Punctuation {
  std::string_view expected, sum, sum_squares, mean, variance, sample_variance, nothing;
};

constexpr Punctuation json_punctuation = {R"(, "expected": )",
                                          R"(, "sum": ")",
                                          R"(", "sum_squares": ")",
                                          R"(", "mean": )",
                                          R"(, "variance": )",
                                          R"(, "sample_variance": )",
                                          "null"};
constexpr Punctuation csv_punctuation = {",", ",", ",", ",", ",", ",", ""};

// A few numbers and their marks. Appending each to a string would take as long as formatting it.
class ShortText {
 public:
  template <class Number>
  void add_number(Number number) {
    end_ = fmt::format_to(end_, FMT_COMPILE("{}"), number);
  }
  void add(std::string_view mark) {
    if (mark.size() == 1) {
      *end_++ = mark.front();
    } else {
      end_ = std::ranges::copy(mark, end_).out;
    }
  }
  void move_to(std::string& out) {
    out.append(text_.data(), std::exchange(end_, text_.data()) - text_.data());
  }

 private:
  std::array<char, 256> text_;
  char* end_ = text_.data();
};

// These need no quotes, escapes or guards in any format.
bool is_plain(std::string_view text) {
  return std::ranges::all_of(
      text, [](unsigned char letter) { return absl::ascii_isalnum(letter) || letter == '_'; });
}

void append_json_label(const Campus& campus, const Selection::Group& group, std::string& out) {
  const auto add = [&](std::string_view before, const std::string& text) {
    out += before;
    is_plain(text) ? ((out += '"') += text) += '"' : out += json_string(text);
  };
  const Metric& metric = campus.metrics[group.metric];
  add(R"("metric": )", metric.name);
  add(R"(, "unit": )", metric.unit);
  out += R"(, "group": {)";
  for (std::string_view separator; const auto& [name, value] : *group.tags) {
    add(std::exchange(separator, ", "), name);
    add(": ", value);
  }
  out += '}';
}

void append_time(Micros unix_time, absl::TimeZone zone, std::string& out) {
  namespace chrono = std::chrono;
  constexpr Micros year_9999 = 253'370'764'800 * second;
  const bool is_utc = zone == absl::UTCTimeZone();
  if (unix_time < 0 || unix_time >= year_9999) {
    out += is_utc ? fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_time / second),
                                unix_time % second / millisecond)
                  : absl::FormatTime("%Y-%m-%d%ET%H:%M:%E3S%Ez", absl::FromUnixMicros(unix_time), zone);
    return;
  }
  // Those take longer than all the rest of a row.
  const chrono::seconds offset(is_utc ? 0 : zone.At(absl::FromUnixMicros(unix_time)).offset);
  const auto time = chrono::sys_days() + chrono::milliseconds(unix_time / millisecond) + offset;
  const chrono::year_month_day date(chrono::floor<chrono::days>(time));
  const chrono::hh_mm_ss clock(time - chrono::floor<chrono::days>(time));
  auto text = std::to_array("0000-00-00T00:00:00.000+00:00");
  const auto put = [&](std::size_t end, std::uint64_t number) {
    for (; number != 0; number /= 10) text[--end] = static_cast<char>('0' + number % 10);
  };
  put(4, static_cast<int>(date.year()));
  put(7, static_cast<unsigned>(date.month()));
  put(10, static_cast<unsigned>(date.day()));
  put(13, clock.hours().count());
  put(16, clock.minutes().count());
  put(19, clock.seconds().count());
  put(23, clock.subseconds().count());
  const std::int64_t minutes = offset / chrono::minutes(1);
  text[23] = is_utc ? 'Z' : minutes < 0 ? '-' : '+';
  put(26, std::abs(minutes) / 60);
  put(29, std::abs(minutes) % 60);
  out.append(text.data(), is_utc ? 24 : 29);
}

const std::string& tag_or_empty(const Tags& tags, const std::string& name) {
  static const std::string none;
  const auto found = tags.find(name);
  return found == tags.end() ? none : found->second;
}

// A tag gives way to Grove's own columns, also to those that this query lacks.
std::string csv_title_of(const std::string& tag, const std::vector<std::string>& tags, bool has_meters) {
  constexpr std::string_view own_titles[] = {
      "round",    "end_round", "time",        "status",     "metric",        "count",
      "expected", "sum",       "sum_squares", "mean",       "variance",      "sample_variance",
      "missing",  "complete",  "min",         "max",        "min_sensor",    "max_sensor",
      "unit",     "time_zone", "bands",       "band_edges", "quantile_from", "quantile_below"};
  // Programs may already read tags of these names, in campuses without meters.
  constexpr std::string_view meter_titles[] = {"total", "peak", "integral", "increase", "coverage"};
  if (std::ranges::count(own_titles, tag) == 0 && (!has_meters || std::ranges::count(meter_titles, tag) == 0))
    return tag;
  std::string title = tag;
  while (std::ranges::count(tags, title) != 0) title.insert(0, "tag.");
  return title;
}

// Readers keep what comes of it, so it must not change.
std::uint64_t mixed(std::uint64_t check, std::uint64_t more) {
  const Uint128 product = Uint128{(check ^ more) + 1} * 0x9e3779b97f4a7c15;
  return static_cast<std::uint64_t>(product ^ product >> 64);
}

}  // namespace

std::string csv_text(const std::string& text) {
  const bool is_number = text.starts_with('-') && NumberText::scan(text);  // Such as the floor -1.
  return is_number ? printable(text) : csv_cell(printable(text));
}

std::string printable(std::string text) {
  std::ranges::replace_if(text, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; }, '?');
  return text;
}

std::string time_text(Micros unix_time, absl::TimeZone zone) {
  std::string text;
  append_time(unix_time, zone, text);
  return text;
}

RowWriter::RowWriter(Selection selection, Format format, bool windows, absl::TimeZone zone,
                     const std::string& zone_name, RowChoice choice)
    : selection_(std::move(selection)), format_(format), windows_(windows), zone_(zone), choice_(choice) {
  for (const Metric& metric : timeline().campus->metrics) converters_.emplace_back(metric);
  meters_ = MeterColumns::of(selection_, choice_, zone_);
  if (format == Format::packed) begin_packed();
  if (format == Format::csv) begin_csv(zone_name);
  if (format == Format::table) begin_table();
}

void RowWriter::begin_packed() {
  header_ = fmt::format(R"({{"fields": [{}{}{}{}], "labels": [)", PackedRow::fields,
                        has_extremes_ ? extremes_packed_fields : "", bands_.packed_fields(),
                        meters_ ? meters_->titles(format_) : "");
  for (std::string_view opening = "{"; const Selection::Group& group : selection_.groups()) {
    append_json_label(*timeline().campus, group, header_ += std::exchange(opening, ", {"));
    header_ += '}';
  }
  header_ += "]}";
}

void RowWriter::begin_csv(const std::string& zone_name) {
  header_ = windows_ ? "round,end_round,time,status,metric," : "round,time,status,metric,";
  for (const std::string& name : selection_.tag_names())
    header_ += csv_text(csv_title_of(name, selection_.tag_names(), timeline().campus->has_meters())) + ',';
  header_ += "count,expected,sum,sum_squares,mean,variance,sample_variance";
  header_ += windows_ ? ",missing,complete" : ",complete";
  if (has_extremes_) header_ += extremes_csv_titles;
  header_ += ",unit";  // Last, since programs may take the older columns by their places.
  if (!zone_name.empty()) header_ += ",time_zone";
  header_ += bands_.csv_titles();
  if (meters_) header_ += meters_->titles(format_);
  const std::string zone = zone_name.empty() ? "" : ',' + csv_text(zone_name);
  for (const Metric& metric : timeline().campus->metrics)
    csv_units_.push_back(',' + csv_text(metric.unit) + zone);
}

void RowWriter::begin_table() {
  const std::vector<Selection::Group>& groups = selection_.groups();
  header_ = fmt::format(table_opening, "round", "time", time_text(0, zone_).size(), "status");
  std::vector<std::string> labels(groups.size());
  const auto add_column = [&](const std::string& title, const auto& cell_of) {
    std::size_t width = title.size();
    for (const Selection::Group& group : groups) width = std::max(width, cell_of(group).size());
    header_ += fmt::format("{:<{}}  ", printable(title), width);
    for (std::size_t i = 0; i < groups.size(); ++i) {
      labels[i] += fmt::format("{:<{}}  ", printable(cell_of(groups[i])), width);
    }
  };
  const std::vector<Metric>& metrics = timeline().campus->metrics;
  add_column("metric", [&](const Selection::Group& group) { return metrics[group.metric].name; });
  add_column("unit", [&](const Selection::Group& group) { return metrics[group.metric].unit; });
  for (const std::string& name : selection_.tag_names()) {
    add_column(name, [&](const Selection::Group& group) { return tag_or_empty(*group.tags, name); });
  }
  header_ += fmt::format(table_numbers, "count", "expected", "mean", "variance");
  if (windows_) header_ += fmt::format(table_missing, "missing");
  header_ += "  complete";
  if (meters_) header_ += meters_->titles(format_);
  if (has_extremes_) header_ += extremes_table_titles();
  header_ += bands_.table_titles();
  for (std::size_t i = 0; i < groups.size(); ++i) {
    label_places_[i] = {labels_.size(), labels[i].size()};
    labels_ += labels[i];
  }
}

std::string_view RowWriter::label_of(std::uint32_t place) {
  auto& [start, size] = label_places_[place];
  if (size != 0) return {&labels_[start], size};
  start = labels_.size();
  const Campus& campus = *timeline().campus;
  const Selection::Group& group = selection_.groups()[place];
  if (format_ == Format::json) {
    append_json_label(campus, group, labels_);
    labels_ += R"(, "count": )";
  } else {
    const auto add = [&](const std::string& text) {
      (is_plain(text) ? labels_ += text : labels_ += csv_text(text)) += ',';
    };
    add(campus.metrics[group.metric].name);
    for (const std::string& name : selection_.tag_names()) add(tag_or_empty(*group.tags, name));
  }
  size = labels_.size() - start;
  return {&labels_[start], size};
}

void RowWriter::append_opening(const Item& item, std::string& out) const {
  const auto [first, end] = item.rounds;
  const std::string_view status = item.final ? "final" : "provisional";
  if (format_ == Format::table) {
    const std::string time = time_text(timeline().start_of(first), zone_);
    out += fmt::format(table_opening, first, time, time.size(), status);
    return;
  }
  const bool is_json = format_ == Format::json;
  ShortText text;
  if (is_json) text.add(R"({"round": )");
  text.add_number(first);
  if (windows_) {
    text.add(is_json ? R"(, "end_round": )" : ",");
    text.add_number(end);
  }
  if (windows_ || !is_json) {
    text.add(is_json ? R"(, "time": ")" : ",");
    text.move_to(out);
    append_time(timeline().start_of(first), zone_, out);
    if (is_json) text.add("\"");
  }
  text.add(is_json ? R"(, "status": ")" : ",");
  text.add(status);
  text.add(is_json ? R"(", )" : ",");
  text.move_to(out);
}

void RowWriter::write_packed(const Item& item, std::size_t group, const GroupTotals& totals,
                             std::uint64_t expected, bool complete, std::string& out) const {
  const UnitConverter& converter = converters_[totals.metric];
  const StepSums narrow{totals.sums.count, totals.sums.sum, totals.sums.sum_squares};
  const std::optional<ExactSums>& wide = totals.wide;
  const Statistics statistics = totals.statistics(converters_);
  const PackedRow row{
      .round = item.rounds.first,
      .end_round = item.rounds.end,
      .time = timeline().start_of(item.rounds.first),
      .count = narrow.count,
      .expected = expected,
      .sum = wide ? nearest_double(wide->sum()) : converter.nearest_sum(narrow),
      .sum_squares = wide ? nearest_double(wide->sum_squares()) : converter.nearest_sum_squares(narrow),
      .mean = statistics.mean.value_or(NAN),
      .variance = statistics.variance.value_or(NAN),
      .sample_variance = statistics.sample_variance.value_or(NAN),
      .label = static_cast<std::uint32_t>(group),
      .final = item.final,
      .complete = complete};
  out.append(reinterpret_cast<const char*>(&row), sizeof row);
}

void RowWriter::write_numbers(const GroupTotals& totals, std::uint64_t expected, std::string& out) const {
  const MetricId metric = totals.metric;
  const StepSums narrow{totals.sums.count, totals.sums.sum, totals.sums.sum_squares};
  const std::optional<ExactSums>& wide = totals.wide;
  const Statistics statistics = totals.statistics(converters_);
  if (format_ == Format::table) {
    const auto brief = [](std::optional<double> value) {
      return value ? fmt::format("{:.6g}", *value) : "-";
    };
    out += fmt::format(table_numbers, narrow.count, expected, brief(statistics.mean),
                       brief(statistics.variance));
    return;
  }
  const Punctuation& marks = format_ == Format::json ? json_punctuation : csv_punctuation;
  ShortText text;
  text.add_number(narrow.count);
  text.add(marks.expected);
  text.add_number(expected);
  text.add(marks.sum);
  text.move_to(out);
  if (wide) {
    out.append(wide->sum()).append(marks.sum_squares).append(wide->sum_squares());
  } else {
    converters_[metric].append_sum(out, narrow);
    converters_[metric].append_sum_squares(out += marks.sum_squares, narrow);
  }
  const auto add_statistic = [&](std::string_view mark, std::optional<double> value) {
    text.add(mark);
    value ? text.add_number(*value) : text.add(marks.nothing);
  };
  add_statistic(marks.mean, statistics.mean);
  add_statistic(marks.variance, statistics.variance);
  add_statistic(marks.sample_variance, statistics.sample_variance);
  text.move_to(out);
}

void RowWriter::write_ending(std::uint64_t missing, bool complete, std::string& out) const {
  if (format_ == Format::table) {
    if (windows_) out += fmt::format(table_missing, missing);
    out += fmt::format("  {:<{}}", complete ? "yes" : "no",
                       has_extremes_ || bands_.any() || meters_ ? std::size("complete") - 1 : 0);
    return;
  }
  const bool is_json = format_ == Format::json;
  ShortText text;
  if (windows_) {
    text.add(is_json ? R"(, "missing": )" : ",");
    text.add_number(missing);
  }
  text.add(is_json ? R"(, "complete": )" : ",");
  text.add(complete ? "true" : "false");
  text.move_to(out);
}

void RowWriter::write_extremes(const GroupTotals& totals, std::string& out) const {
  const Campus& campus = *timeline().campus;
  if (format_ == Format::json) append_extremes_json(campus, totals, out);
  if (format_ == Format::csv) append_extremes_csv(campus, totals, out);
  if (format_ == Format::table) append_extremes_table(campus, totals, out);
  if (format_ == Format::packed) append_extremes_packed(totals, out);
}

void RowWriter::write_bands(const GroupTotals& totals, std::string& out) const {
  if (format_ == Format::json) bands_.append_json(totals, out);
  if (format_ == Format::csv) bands_.append_csv(totals.bands, out);
  if (format_ == Format::table) bands_.append_table(totals.bands, out);
  if (format_ == Format::packed) bands_.append_packed(totals.bands, out);
}

void RowWriter::choose_rows(const View& view, const Item& item) {
  rows_.clear();
  rows_.reserve(places_.size());
  std::uint32_t column = 0;
  for (std::uint32_t index = 0; index < places_.size(); ++index) {
    const std::uint32_t place = places_[index];
    const Selection::Group& group = selection_.groups()[place];
    const bool complete =
        item.final || (item.rounds.end == item.closes_at && item.closes_at <= group.complete_end(view));
    if (complete || !choice_.only_complete) rows_.push_back({place, column, complete, index});
    column += group.definitions.size();
  }
  if (choice_.top != 0) keep_top(item);
}

// Values of different metrics or units cannot be compared. A tie goes to the earlier row.
void RowWriter::keep_top(const Item& item) {
  using Ranked = std::vector<std::pair<double, std::size_t>>;  // A heap, with the worst of the best in front.
  std::map<std::pair<std::string_view, std::string_view>, Ranked> ranks;
  std::vector<Ranked*> ranks_by_metric(converters_.size());
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    const Selection::Group& group = selection_.groups()[rows_[i].place];
    const store::Sums& sums = item.table->sums(item.row)[rows_[i].column];
    const std::optional<double> rank =
        choice_.ranks_meters()
            ? choice_.rank_of(meters_->value_of(rows_[i].index, choice_.by))
            : choice_.rank_of(
                  group.definitions.size() == 1 && sums.sum_squares_carry == 0
                      ? converters_[group.metric].statistics({sums.count, sums.sum, sums.sum_squares})
                      : add_up_group(selection_, group, item, rows_[i].column).statistics(converters_));
    if (!rank) continue;
    const Metric& metric = timeline().campus->metrics[group.metric];
    if (ranks_by_metric[group.metric] == nullptr)
      ranks_by_metric[group.metric] = &ranks[{metric.name, metric.unit}];
    Ranked& ranked = *ranks_by_metric[group.metric];
    if (ranked.size() == choice_.top) {
      if (*rank >= ranked.front().first) continue;
      std::ranges::pop_heap(ranked);
      ranked.pop_back();
    }
    ranked.emplace_back(*rank, i);
    std::ranges::push_heap(ranked);
  }
  std::vector<Row> kept;
  for (auto& [quantity, ranked] : ranks) {
    std::ranges::sort_heap(ranked);
    for (const auto& [rank, row] : ranked) kept.push_back(rows_[row]);
  }
  rows_ = std::move(kept);
}

std::uint32_t RowWriter::digest_of(const Item& item) {
  if (name_checks_.empty()) {
    for (const Selection::Group& group : selection_.groups()) {
      const Metric& metric = timeline().campus->metrics[group.metric];
      std::uint64_t check = 0;
      const auto add = [&](const std::string& text) {
        check = mixed(store::extend_digest(check, as_bytes(text)), 0);
      };
      add(metric.name);
      add(metric.unit);
      for (const auto& [tag, value] : *group.tags) add(fmt::format("{}={}", tag, value));
      name_checks_.push_back(check);
    }
  }
  std::uint32_t digest = 0;
  auto sums = item.table->sums(item.row).begin();
  for (const std::uint32_t place : places_) {
    for (const auto end = sums + std::ssize(selection_.groups()[place].definitions); sums != end; ++sums) {
      if (sums->count == 0) continue;
      std::uint64_t check = mixed(mixed(name_checks_[place], item.rounds.first), sums->count);
      check = mixed(mixed(check, static_cast<std::uint64_t>(sums->sum)),
                    static_cast<std::uint64_t>(sums->sum_squares));
      digest += static_cast<std::uint32_t>(check);
    }
  }
  return digest;
}

std::uint64_t RowWriter::fingerprint_of(const View& view, const Item& item) {
  std::uint64_t print = absl::HashOf(item.rounds.end, selection_.expected(item.rounds));
  for (std::size_t column = 0; column < item.table->column_count; ++column) {
    const auto [sums, extremes, bands] = item.at(column);
    print = absl::HashOf(print, sums.count, sums.sum, sums.sum_squares, extremes.min, extremes.max,
                         extremes.min_sensor, extremes.max_sensor, absl::MakeSpan(bands));
  }
  choose_rows(view, item);
  for (const Row& row : rows_) print = absl::HashOf(print, row.place, row.complete);
  return print;
}

void RowWriter::prepare(const View& view, const Item& item) {
  if (meters_) meters_->read(view, selection_, places_, item);
}

std::string_view RowWriter::hint() const { return meters_ ? meters_->hint() : ""; }

std::size_t RowWriter::write(const View& view, const Item& item, std::string_view before,
                             std::string_view after, std::string& out,
                             const std::function<void()>& send_part) {
  if (format_ != Format::packed) append_opening(item, opening_ = before);
  const std::vector<std::uint64_t>& expected = selection_.expected(item.rounds);
  std::size_t row_count = 0;
  prepare(view, item);
  choose_rows(view, item);
  for (const auto [i, column, complete, index] : rows_) {
    const Selection::Group& group = selection_.groups()[i];
    const GroupTotals totals = add_up_group(selection_, group, item, column);
    if (totals.sums.count == 0 && expected[i] == 0) continue;
    if (++row_count % rows_per_step == 0) {
      send_part();
      view.step();
    }
    const auto write_meters = [&, index = index, complete = complete, i = i] {
      if (meters_) meters_->append(index, format_, totals.sums.count, expected[i], complete, out);
    };
    if (format_ == Format::packed) {
      write_packed(item, i, totals, expected[i], complete, out);
      if (has_extremes_) write_extremes(totals, out);
      if (bands_.any()) write_bands(totals, out);
      write_meters();
      continue;
    }
    out += opening_;
    out += label_of(i);
    write_numbers(totals, expected[i], out);
    // A sensor that an edit removed still counts until its gateway has heard of that.
    write_ending(expected[i] - std::min(expected[i], totals.sums.count), complete, out);
    if (format_ == Format::table) write_meters();
    if (has_extremes_) write_extremes(totals, out);
    if (format_ == Format::csv) out += csv_units_[group.metric];
    if (bands_.any()) write_bands(totals, out);
    if (format_ != Format::table) write_meters();
    if (format_ == Format::json) out += '}';
    out += after;
  }
  return row_count;
}

}  // namespace grove
