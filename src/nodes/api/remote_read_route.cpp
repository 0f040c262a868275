#include <fmt/format.h>

#include "nodes/api/query.h"
#include "nodes/api/reading.h"
#include "nodes/api/routes.h"
#include "nodes/api/stored_series.h"

namespace grove::routes {
namespace {

using remote_read::ReadQuery;
using Results = std::vector<std::vector<remote_read::TimeSeries>>;

constexpr std::size_t max_samples = 4'000'000;
// In the memory that a row of a page takes.
constexpr std::size_t samples_per_row = 32;

// Nothing if there is no room for them yet.
std::optional<Results> try_reading(std::span<const ReadQuery> queries, Micros lookback,
                                   const Request& request, Reading& reading, bool has_room) {
  const View& view = reading.view();
  Selection selection(view.timeline, filter_of(request, view.campus()));
  std::vector<StoredSeries> answers;
  std::size_t samples = 0;
  for (const ReadQuery& query : queries)
    samples += answers.emplace_back(query, lookback, view, selection).sample_count();
  if (samples > max_samples) {
    const std::string advice =
        std::ranges::any_of(answers, &StoredSeries::is_by_round)
            ? fmt::format("this function needs each round, so choose fewer series or a shorter time. {}",
                          StoredSeries::other_ways)
            : "choose fewer series or a longer step";
    throw UserError(fmt::format("the answer could have {} samples, past the limit of {}: {}", samples,
                                max_samples, advice));
  }
  const Reading::Size size{.series = selection.series(),
                           .page_rows = samples / samples_per_row,
                           .cells_per_series = samples / (selection.series().size() + 1)};
  if (!has_room && !reading.try_room(size)) return std::nullopt;
  Results results;
  for (StoredSeries& answer : answers) results.push_back(answer.read());
  return results;
}

std::string answer_to(std::span<const ReadQuery> queries, Micros lookback, const Backend& backend,
                      const Request& request) {
  if (std::ranges::none_of(queries, StoredSeries::may_answer))
    return remote_read::write_response(Results(queries.size()));
  backend.require_current();
  Reading reading(backend, request);
  std::optional<Results> results = try_reading(queries, lookback, request, reading, false);
  if (!results) {
    reading.wait_for_room();
    results = try_reading(queries, lookback, request, reading, true);
  }
  return remote_read::write_response(std::move(results).value_or(Results()));
}

}  // namespace

void prometheus_read(const Backend& backend, const Request& request, Response& response) {
  allow_only(request, {"lookback"});
  const Micros lookback = request.params.contains("lookback")
                              ? parse_duration(request.param("lookback"), "lookback")
                              : remote_read::usual_lookback;
  response.set_content(answer_to(remote_read::parse_request(request.body), lookback, backend, request),
                       "application/x-protobuf");
  response.set_header("Content-Encoding", "snappy");
}

}  // namespace grove::routes
