#include "nodes/api/reading.h"

#include <ranges>

#include "io/http/access_check.h"
#include "results/series_index.h"
#include "results/visible_series.h"

namespace grove {
namespace {

// The limit on queries bounds these, and their own tables.
constexpr std::size_t max_uncounted_bytes = std::size_t{256} << 10;
// An answer is short if it reads no more cells or lists no more sensors, or reads only two rounds.
constexpr std::size_t max_short_work = 1 << 16;
// With the names of its fields, and without its labels.
constexpr std::size_t bare_row_bytes = 384;
constexpr std::size_t extremes_bytes = 384;
constexpr std::size_t bytes_per_band = 32;
// A series' places in lists, a group's tags and totals, or a sensor's sample and its place in a list.
constexpr std::size_t bytes_per_series = 128;
constexpr std::size_t bytes_per_group = 384;
constexpr std::size_t bytes_per_sensor = 256;
// A group's label, and its rows in two rounds.
constexpr std::size_t texts_per_group = 3;
// A text that grows is there twice while it moves.
constexpr std::size_t copies_of_text = 2;

template <class Ids>
std::size_t longest_row_bytes(const Timeline& timeline, const Ids& ids) {
  const Campus& campus = *timeline.campus;
  const std::span<const std::uint32_t> label_bytes = timeline.index->label_bytes(campus);
  std::size_t longest = 0;
  for (const std::size_t id : ids) {
    const Metric& metric = campus.metrics[campus.series[id].metric];
    longest = std::max(longest, metric.name.size() + metric.unit.size() +
                                    metric.bands.size() * bytes_per_band + label_bytes[id]);
  }
  return bare_row_bytes + longest;
}

std::size_t largest_cell_bytes(const Campus& campus) {
  bool has_extremes = false;
  std::size_t bands = 0;
  for (const Metric& metric : campus.metrics) {
    has_extremes |= metric.has_extremes;
    if (!metric.bands.empty()) bands = std::max(bands, metric.bands.size() + 1);
  }
  return sizeof(store::Sums) + (has_extremes ? sizeof(Extremes) : 0) + bands * sizeof(std::uint64_t);
}

}  // namespace

Reading::Reading(const Backend& backend, const HttpRequest& request)
    : backend_(backend),
      cancellation_(request.cancellation),
      limit_(request.limit),
      token_(limited_token_of(request)),
      forget_before_(refuses_cached(request) ? backend.sums.clock() : 0),
      long_answer_(backend.room.long_answers),
      pace_(backend.store.turns(), request.cancellation) {
  take_view();
}

Reading::Reading(const Backend& backend, const HttpRequest& request, const Size& size)
    : Reading(backend, request) {
  if (view_.timeline && !try_room(size)) wait_for_room();
}

void Reading::take_view() {
  pace_.step();
  view_ = backend_.store.view();
  view_.pace = &pace_;
  if (view_.timeline) {
    view_.reuse = {.cache = &backend_.sums,
                   .cell_bytes = largest_cell_bytes(view_.campus()),
                   .forget_before = forget_before_,
                   .spare = &backend_.store.turns()};
  }
  keep_to_limit(view_, limit_.get());
}

bool Reading::try_room(const Size& size) {
  const Campus& campus = view_.campus();
  const std::size_t series = size.series ? size.series->size() : campus.series.size();
  const std::size_t sensor_rows = std::min(size.sensor_rows.value_or(0), campus.sensors.size());
  const std::size_t row_bytes =
      size.series ? longest_row_bytes(*view_.timeline, *size.series)
                  : longest_row_bytes(*view_.timeline, std::views::iota(std::size_t{0}, series));
  page_bytes_ = std::min(size.page_rows * (row_bytes + extremes_bytes), max_page_bytes);
  const std::size_t groups = size.groups.value_or(series);
  bytes_ = series * bytes_per_series + groups * bytes_per_group +
           size.round_rows.value_or(groups) * texts_per_group * row_bytes +
           copies_of_text * (page_bytes_ + sensor_rows * row_bytes) +
           (size.sensor_rows ? campus.sensors.size() * bytes_per_sensor : 0);
  return try_bytes(bytes_, sensor_rows > max_short_work || reads_long(series, size.cells_per_series));
}

bool Reading::reads_long(std::size_t series, std::size_t cells_per_series) {
  return cells_per_series > 2 && series * cells_per_series > max_short_work;
}

bool Reading::try_bytes(std::size_t bytes, bool is_long) {
  bytes_ = std::min(bytes, WorkingRoom::max_bytes);
  if (is_long && !long_answer_.try_take_for(token_, 1))
    throw HttpError(503, "too many queries are in progress; try again");
  room_.emplace(backend_.room.bytes_for(bytes_, is_long));
  return bytes_ <= max_uncounted_bytes || room_->try_take(bytes_);
}

void Reading::wait_for_room() {
  view_ = {};
  pace_.rest();
  room_->take(bytes_, cancellation_, token_);
  take_view();
}

}  // namespace grove
