#include "results/meter_columns.h"

#include <fmt/compile.h>

namespace grove {
namespace {

constexpr const char* table_cell = "  {:>12}";

// Appends the cells of one row.
struct Cells {
  Format format;
  std::string& out;

  void open(std::string_view title) const {
    if (format == Format::json) out.append(", \"").append(title).append("\": ");
    if (format == Format::csv) out += ',';
  }
  void add_packed(std::optional<double> value) const {
    const double number = value.value_or(NAN);
    out.append(reinterpret_cast<const char*>(&number), sizeof number);
  }
  void add_nothing() const {
    if (format == Format::json) out += "null";
    if (format == Format::table) out += fmt::format(table_cell, "-");
  }
  void add(std::string_view title, std::optional<double> value) const {
    open(title);
    if (format == Format::packed) return add_packed(value);
    if (!value) return add_nothing();
    if (format == Format::table) return void(out += fmt::format("  {:>12.9g}", *value));
    char text[32];
    out.append(text, fmt::format_to(text, FMT_COMPILE("{}"), *value));
  }
  void add_exact(std::string_view title, std::optional<Decimal> value) const {
    open(title);
    if (format == Format::packed)
      return add_packed(value ? std::optional(nearest_double(to_string(*value))) : std::nullopt);
    if (!value) return add_nothing();
    if (format == Format::table) return void(out += fmt::format(table_cell, to_string(*value)));
    const std::string_view quote = format == Format::json ? "\"" : "";
    append_decimal(out += quote, *value);
    out += quote;
  }
  // In a table, only all readings make 100%.
  void add_share(std::string_view title, std::optional<double> share) const {
    if (format != Format::table || !share) return add(title, share);
    out += fmt::format(table_cell, fmt::format("{}%", std::floor(*share * 1000 + 1e-9) / 10));
  }
};

}  // namespace

std::unique_ptr<MeterColumns> MeterColumns::of(const Selection& selection, const RowChoice& choice,
                                               absl::TimeZone zone) {
  using By = RowChoice::By;
  std::unique_ptr<MeterTable> table;
  if (choice.with_meters)
    table = MeterTable::of(selection, {choice.demand, {zone, choice.demand_counts_from_monday}});
  const bool needs_additive =
      choice.demand != 0 || choice.by == By::total || choice.by == By::peak || choice.by == By::integral;
  if (needs_additive && !selection.groups().empty() && !(table && table->has_additive()))
    throw UserError(R"(a total, a peak, an integral and a demand need a metric with "kind": "additive")");
  if (choice.by == By::increase && !selection.groups().empty() && !(table && table->has_counter()))
    throw UserError(R"(an increase needs a metric with "kind": "counter")");
  if (!table) return nullptr;
  auto columns = std::make_unique<MeterColumns>();
  if (table->has_additive()) columns->titles_ = {"total", "peak", "integral"};
  if (table->has_counter()) columns->titles_.push_back("increase");
  columns->titles_.push_back("coverage");
  columns->table_ = std::move(table);
  return columns;
}

std::string MeterColumns::titles(Format format) const {
  std::string text;
  for (const char* title : titles_) {
    if (format == Format::csv) text += fmt::format(",{}", title);
    if (format == Format::table) text += fmt::format(table_cell, title);
    if (format == Format::packed) text += fmt::format(R"(, ["{}", "<f8"])", title);
  }
  return text;
}

void MeterColumns::read(const View& view, Selection& selection, std::span<const std::uint32_t> places,
                        const Item& item) {
  figures_ = table_->figures(view, selection, places, item);
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (figures_[i].refusal.empty()) continue;
    throw UserError(
        fmt::format("for '{}' from round {} to before round {}, {}. With --no-meters or meters=false, rows "
                    "have only their "
                    "other fields",
                    view.campus().metrics[selection.groups()[places[i]].metric].name, item.rounds.first,
                    item.rounds.end, figures_[i].refusal));
  }
}

std::optional<double> MeterColumns::value_of(std::size_t index, RowChoice::By by) const {
  using By = RowChoice::By;
  const MeterFigures& figures = figures_[index];
  if (by != By::increase)
    return by == By::total ? figures.total : by == By::peak ? figures.peak : figures.integral;
  // As with a mean, a row without a reading has no rank.
  return figures.increase && figures.heard_share > 0 ? std::optional(to_double(*figures.increase))
                                                     : std::nullopt;
}

void MeterColumns::append(std::size_t index, Format format, std::uint64_t count, std::uint64_t expected,
                          bool is_complete, std::string& out) {
  const MeterFigures& figures = figures_[index];
  const Cells cells{format, out};
  const bool is_json = format == Format::json;
  if (is_json && figures.kind == MetricKind::plain) return;
  if (is_json ? figures.kind == MetricKind::additive : table_->has_additive()) {
    cells.add("total", figures.total);
    cells.add("peak", figures.peak);
    cells.add("integral", figures.integral);
  }
  if (is_json ? figures.kind == MetricKind::counter : table_->has_counter())
    cells.add_exact("increase", figures.increase);
  const std::optional<double> coverage = figures.coverage(count, expected);
  cells.add_share("coverage", coverage);
  lacks_readings_ |= is_complete && count != 0 && coverage.value_or(1) < 1;
}

std::string_view MeterColumns::hint() const {
  return lacks_readings_
             ? "Some meters were slow or silent, so the figures of rows whose coverage is under 100% "
               "may be too low."
             : "";
}

}  // namespace grove
