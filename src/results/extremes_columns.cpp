#include "results/extremes_columns.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "model/campus/json_value.h"
#include "model/campus/statistics.h"
#include "results/row_writer.h"

namespace grove {
namespace {

constexpr const char* table_columns = "  {:>12}  {:>12}  {:<24}  {}";

struct Texts {
  Texts(const Campus& campus, const RowExtremes& extremes)
      : min(to_string(extremes.min)),
        max(to_string(extremes.max)),
        min_sensor(campus.sensors.at(extremes.min_sensor).name),
        max_sensor(campus.sensors.at(extremes.max_sensor).name) {}

  std::string min, max, min_sensor, max_sensor;
};

}  // namespace

std::string extremes_table_titles() {
  return fmt::format(table_columns, "min", "max", "min_sensor", "max_sensor");
}

void append_extremes_json(const Campus& campus, const GroupTotals& totals, std::string& out) {
  if (!totals.has_extremes) return;
  if (!totals.extremes) {
    out += R"(, "min": null, "max": null, "min_sensor": null, "max_sensor": null)";
    return;
  }
  const Texts texts(campus, *totals.extremes);
  out += fmt::format(R"(, "min": "{}", "max": "{}", "min_sensor": {}, "max_sensor": {})", texts.min,
                     texts.max, json_string(texts.min_sensor), json_string(texts.max_sensor));
}

void append_extremes_csv(const Campus& campus, const GroupTotals& totals, std::string& out) {
  if (!totals.extremes) {
    out += ",,,,";
    return;
  }
  const Texts texts(campus, *totals.extremes);
  out += fmt::format(",{},{},{},{}", texts.min, texts.max, csv_text(texts.min_sensor),
                     csv_text(texts.max_sensor));
}

void append_extremes_table(const Campus& campus, const GroupTotals& totals, std::string& out) {
  if (!totals.extremes) {
    out += fmt::format(table_columns, "-", "-", "-", "-");
    return;
  }
  const Texts texts(campus, *totals.extremes);
  out += fmt::format(table_columns, texts.min, texts.max, printable(texts.min_sensor),
                     printable(texts.max_sensor));
}

void append_extremes_packed(const GroupTotals& totals, std::string& out) {
  std::array<double, 2> both{NAN, NAN};
  if (totals.extremes)
    both = {nearest_double(to_string(totals.extremes->min)), nearest_double(to_string(totals.extremes->max))};
  out.append(reinterpret_cast<const char*>(both.data()), sizeof both);
}

}  // namespace grove
