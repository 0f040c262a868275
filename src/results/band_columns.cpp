#include "results/band_columns.h"

#include <fmt/format.h>

#include <cmath>

namespace grove {
namespace {

constexpr const char* table_quantile = "  {:<16}";

std::string text_of(std::optional<Decimal> edge, const char* otherwise) {
  return edge ? to_string(*edge) : otherwise;
}

std::string edges_text(const RowBands& bands, std::string_view separator) {
  std::string text;
  for (const Decimal edge : bands.edges) append_decimal(text.append(text.empty() ? "" : separator), edge);
  return text;
}

std::string name_of(const RowBands::Band& band) {
  return fmt::format("{}..{}", text_of(band.from, ""), text_of(band.below, ""));
}

}  // namespace

BandColumns::BandColumns(const Selection& selection, std::optional<Decimal> quantile) : quantile_(quantile) {
  const Campus& campus = *selection.timeline().campus;
  for (const MetricId id : selection.definitions())
    most_edges_ = std::max(most_edges_, campus.metrics[id].bands.size());
  if (quantile && !any() && !selection.series().empty())
    throw UserError("a quantile needs a metric that has \"bands\" in the campus file");
}

std::string BandColumns::csv_titles() const {
  return !any() ? "" : quantile_ ? ",bands,band_edges,quantile_from,quantile_below" : ",bands,band_edges";
}

std::string BandColumns::table_titles() const {
  return !any() ? "" : (quantile_ ? fmt::format(table_quantile, "quantile") : "") + "  bands";
}

std::string BandColumns::packed_fields() const {
  std::string fields;
  if (!any()) return fields;
  for (std::size_t i = 0; i <= most_edges_; ++i) fields += fmt::format(R"(, ["bands.{}", "<f8"])", i);
  for (std::size_t i = 0; i < most_edges_; ++i) fields += fmt::format(R"(, ["band_edges.{}", "<f8"])", i);
  return quantile_ ? fields + R"(, ["quantile_from", "<f8"], ["quantile_below", "<f8"])" : fields;
}

void BandColumns::append_json(const GroupTotals& totals, std::string& out) const {
  if (!totals.has_bands) return;
  const RowBands& bands = totals.bands;
  out += bands.edges.empty() ? R"(, "bands": null, "band_edges": null)"
                             : fmt::format(R"(, "bands": [{}], "band_edges": [{}])",
                                           fmt::join(bands.counts, ", "), edges_text(bands, ", "));
  if (!quantile_) return;
  const auto [from, below] = bands.holding(*quantile_).value_or(RowBands::Band{});
  out += fmt::format(R"(, "quantile_from": {}, "quantile_below": {})", text_of(from, "null"),
                     text_of(below, "null"));
}

void BandColumns::append_csv(const RowBands& bands, std::string& out) const {
  // The brackets keep a spreadsheet from taking edges that begin with a minus for a formula.
  out += bands.edges.empty() ? ",,"
                             : fmt::format(",{},[{}]", fmt::join(bands.counts, " "), edges_text(bands, " "));
  if (!quantile_) return;
  const auto [from, below] = bands.holding(*quantile_).value_or(RowBands::Band{});
  out += fmt::format(",{},{}", text_of(from, ""), text_of(below, ""));
}

void BandColumns::append_table(const RowBands& bands, std::string& out) const {
  if (quantile_) {
    const std::optional<RowBands::Band> band = bands.holding(*quantile_);
    out += fmt::format(table_quantile, band ? name_of(*band) : "-");
  }
  if (bands.edges.empty()) out += "  -";
  for (std::size_t i = 0; i < bands.counts.size(); ++i)
    out += fmt::format("  {}: {}", name_of(bands.band(i)), bands.counts[i]);
}

void BandColumns::append_packed(const RowBands& bands, std::string& out) const {
  const auto number_of = [](std::optional<Decimal> edge) {
    return edge ? nearest_double(to_string(*edge)) : NAN;
  };
  std::vector<double> numbers(bands.counts.begin(), bands.counts.end());
  numbers.resize(most_edges_ + 1, NAN);
  std::ranges::transform(bands.edges, std::back_inserter(numbers), number_of);
  numbers.resize(2 * most_edges_ + 1, NAN);
  if (quantile_) {
    const auto [from, below] = bands.holding(*quantile_).value_or(RowBands::Band{});
    numbers.insert(numbers.end(), {number_of(from), number_of(below)});
  }
  out.append(reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(double));
}

}  // namespace grove
