#include "nodes/api/reading.h"

namespace grove {
namespace {

constexpr std::size_t table_bytes = RoundReader::max_table_cells * sizeof(Totals);
// With the names of its fields, and without its labels.
constexpr std::size_t bare_row_bytes = 384;
constexpr std::size_t extremes_bytes = 384;
// A series' group and totals, or a sensor's sample and its place in a list.
constexpr std::size_t bytes_per_series = 512;
constexpr std::size_t bytes_per_sensor = 256;
// Its label, and its rows in two rounds.
constexpr std::size_t rows_per_series = 3;
constexpr std::size_t punctuation_per_tag = 8;
// A text that grows is there twice while it moves.
constexpr std::size_t copies_of_text = 2;

std::size_t longest_row_bytes(const Campus& campus) {
  std::size_t longest = 0;
  for (const Series& series : campus.series) {
    const Metric& metric = campus.metrics[series.metric];
    std::size_t bytes = metric.name.size() + metric.unit.size();
    for (const auto& [name, value] : series.group) bytes += name.size() + value.size() + punctuation_per_tag;
    longest = std::max(longest, bytes);
  }
  return bare_row_bytes + longest;
}

}  // namespace

Reading::Reading(const Backend& backend, const HttpRequest& request, Size size)
    : room_(backend.working_bytes), pace_(backend.store.turns(), request.cancellation) {
  std::size_t bytes = table_bytes;
  if (const View now = backend.catalog().view(); now.timeline) {
    const Campus& campus = now.campus();
    const std::size_t row_bytes = longest_row_bytes(campus);
    page_bytes_ = std::min(size.page_rows * (row_bytes + extremes_bytes), max_page_bytes);
    bytes += campus.series.size() * (bytes_per_series + rows_per_series * row_bytes) +
             copies_of_text * page_bytes_;
    if (size.sensor_rows) {
      bytes += campus.sensors.size() * bytes_per_sensor +
               copies_of_text * std::min(*size.sensor_rows, campus.sensors.size()) * row_bytes;
    }
  }
  room_.take(std::min(bytes, Backend::max_working_bytes), request.cancellation);
  pace_.step();
  view_ = backend.catalog().view();
  view_.pace = &pace_;
}

}  // namespace grove
