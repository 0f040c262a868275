#include "nodes/api/query_api.h"

#include <fmt/format.h>

#include "base/release.h"
#include "io/http/http_route.h"
#include "model/campus/json_value.h"
#include "nodes/api/query_api_form.h"
#include "nodes/api/reading.h"
#include "nodes/promql/answer.h"

namespace grove {
namespace {

using promql::Budget;

// Most answers fit their estimate, and one that does not is made again with all the room that any may have.
// So an estimate need not be high enough, and a query over many series that adds them up takes no room from
// others.
constexpr std::size_t least_estimate = std::size_t{128} << 10;
constexpr std::size_t most_estimate = WorkingRoom::max_bytes / 4;
constexpr std::size_t bytes_to_estimate = std::size_t{4} << 20;

struct Estimate {
  double bytes = 0;
  bool is_long = false;
};

// What an answer is made from.
struct Context {
  const View& view;
  const SeriesCatalog& catalog;
  Budget& budget;
};

// Makes one answer within the memory and the turns that all readers share. The replica must be current. Keeps
// the references.
class Attempts {
 public:
  using Estimating = absl::FunctionRef<Estimate(const Context&)>;
  using Making = absl::FunctionRef<std::string(const Context&)>;

  Attempts(const Backend& backend, const HttpRequest& request, const QueryApiForm& form, Catalogs& catalogs)
      : backend_(backend), request_(request), catalogs_(catalogs) {
    if (const std::optional<promql::Millis> timeout = form.duration("timeout"))
      deadline_ = Clock::now() + std::chrono::milliseconds(std::min(*timeout, longest_timeout));
  }

  // `estimate` may refuse a query that is too large.
  void answer(Estimating estimate, Making make, HttpResponse& response) try {
    std::optional<std::string> text = try_as_estimated(estimate, make);
    response.set_content(text ? std::move(*text) : with_all_room(estimate, make), routes::json_type);
  } catch (const promql::Unanswerable& error) {
    throw HttpError(422, error.what());
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr promql::Millis longest_timeout = 86'400'000;

  template <class Result>
  Result run(absl::FunctionRef<Result(const Context&)> work, const View& view, std::size_t bytes) {
    const auto catalog = catalogs_.of(view, request_.limit.get());
    Budget budget(bytes, [&] {
      view.step();
      if (deadline_ && Clock::now() > *deadline_) throw HttpError(503, "the query has passed its timeout");
    });
    return work({view, *catalog, budget});
  }

  std::optional<std::string> try_as_estimated(Estimating estimate, Making make) try {
    Reading reading(backend_, request_);
    const Estimate needed = run(estimate, reading.view(), bytes_to_estimate);
    const auto bytes =
        static_cast<std::size_t>(std::min<double>(least_estimate + needed.bytes, most_estimate));
    if (!reading.try_bytes(bytes, needed.is_long)) reading.wait_for_room();
    return run(make, reading.view(), bytes);
  } catch (const promql::OutOfRoom&) {
    return std::nullopt;
  }

  std::string with_all_room(Estimating estimate, Making make) {
    Reading reading(backend_, request_);
    if (!reading.try_bytes(WorkingRoom::max_bytes, /*is_long=*/true)) reading.wait_for_room();
    run(estimate, reading.view(), WorkingRoom::max_bytes);
    return run(make, reading.view(), WorkingRoom::max_bytes);
  }

  const Backend& backend_;
  const HttpRequest& request_;
  Catalogs& catalogs_;
  std::optional<Clock::time_point> deadline_;
};

Estimate estimate_of(const promql::Query& query, const Context& context) {
  // A value as a number and as text, a series' labels in a few tables, and a cell with its sample.
  constexpr double bytes_per_value = 112;
  constexpr double bytes_per_series = 2048;
  constexpr double bytes_per_cell = 128;
  constexpr double most_cells_at_once = 1 << 14;
  constexpr double bytes_per_pick = 96;
  constexpr double bytes_per_sample = 72;
  constexpr double bytes_per_step = 256;
  const StoredSamples samples(context.view, context.catalog, context.budget);
  Estimate all{static_cast<double>(query.steps.count) * bytes_per_step};
  double work = 0;
  std::size_t series = 0;
  double cells = 0;
  for (const promql::Read& read : query.reads()) {
    const StoredSamples::Cost cost = samples.cost_of(read);
    Budget::require_affordable(work += cost.work);
    const auto count = static_cast<double>(cost.given_series);
    const auto rows = static_cast<double>(cost.rows);
    const auto steps = static_cast<double>(read.ends.count);
    const double values = query.expression.type == promql::Type::range ? std::max(rows, steps) : steps;
    all.bytes += count * (bytes_per_series + values * bytes_per_value) + steps * bytes_per_step +
                 std::min(count * rows, most_cells_at_once) * bytes_per_cell + rows * bytes_per_sample;
    all.bytes += static_cast<double>(cost.series) * bytes_per_pick;
    series = std::max(series, cost.series);
    cells += cost.cells;
  }
  all.is_long =
      Reading::reads_long(series, static_cast<std::size_t>(cells) / std::max<std::size_t>(1, series));
  return all;
}

void answer_query(promql::Query (QueryApiForm::*parse)() const, const Backend& backend,
                  const HttpRequest& request, Catalogs& catalogs, HttpResponse& response) {
  if (const View view = backend.current_view();
      const auto kept = backend.answers.find(request, view, StoredSamples::usual_lookback(view))) {
    response.headers = kept->headers;
    response.shared_body = {kept, &kept->text};
    return;
  }
  const QueryApiForm form(request);
  promql::Query query = (form.*parse)();
  const promql::Millis asked_lookback = query.lookback;
  const auto for_view = [&](const View& view) -> const promql::Query& {
    query.lookback = asked_lookback > 0 ? asked_lookback : StoredSamples::usual_lookback(view);
    return query;
  };
  const auto estimate = [&](const Context& context) { return estimate_of(for_view(context.view), context); };
  const auto make = [&](const Context& context) {
    StoredSamples samples(context.view, context.catalog, context.budget);
    std::string text = promql::answer_to(for_view(context.view), samples, context.budget);
    const bool has_fixed_time = !query.is_instant || !form.text("time").empty();
    if (has_fixed_time &&
        std::ranges::all_of(query.reads(), std::bind_front(&StoredSamples::is_final, &samples))) {
      backend.answers.keep(request, context.view, {{"Content-Type", routes::json_type}}, text,
                           StoredSamples::usual_lookback(context.view));
    }
    return text;
  };
  Attempts(backend, request, form, catalogs).answer(estimate, make, response);
}

void answer_list(const LabelLists::Scope& scope, bool reads_all, Attempts attempts, HttpResponse& response,
                 absl::FunctionRef<std::string(LabelLists&)> list) {
  constexpr std::size_t bytes_per_listed_series = 1024;
  constexpr std::size_t bytes_per_series = 256;
  constexpr std::size_t cells_per_listed_series = 64;
  const auto estimate = [&](const Context& context) {
    const std::size_t series = LabelLists::most_series(scope, context.catalog, context.budget);
    return Estimate{static_cast<double>(series * (reads_all ? bytes_per_listed_series : bytes_per_series)),
                    reads_all && Reading::reads_long(series, cells_per_listed_series)};
  };
  const auto make = [&](const Context& context) {
    LabelLists lists(scope, context.view, context.catalog, context.budget);
    return promql::success_with(list(lists));
  };
  attempts.answer(estimate, make, response);
}

bool is_own_path(const HttpRequest& request) {
  return request.path.starts_with(QueryApi::prefix) && request.path != "/api/v1/read";
}

}  // namespace

void QueryApi::query(const Backend& backend, const Request& request, Response& response) {
  answer_query(&QueryApiForm::instant_query, backend, request, catalogs_, response);
}

void QueryApi::query_range(const Backend& backend, const Request& request, Response& response) {
  answer_query(&QueryApiForm::range_query, backend, request, catalogs_, response);
}

void QueryApi::series(const Backend& backend, const Request& request, Response& response) {
  backend.require_current();
  const QueryApiForm form(request);
  const LabelLists::Scope scope = form.scope();
  if (scope.selectors.empty()) throw UserError("give at least one selector as match[]");
  answer_list(scope, /*reads_all=*/true, {backend, request, form, catalogs_}, response, &LabelLists::series);
}

void QueryApi::labels(const Backend& backend, const Request& request, Response& response) {
  backend.require_current();
  const QueryApiForm form(request);
  answer_list(form.scope(), /*reads_all=*/false, {backend, request, form, catalogs_}, response,
              &LabelLists::label_names);
}

void QueryApi::label_values(const Backend& backend, const Request& request, Response& response) {
  backend.require_current();
  const QueryApiForm form(request);
  const std::string& label = request.wildcards.front();
  if (!promql::is_label_name(label)) throw UserError(shown(label) + " cannot be the name of a label");
  answer_list(form.scope(), /*reads_all=*/false, {backend, request, form, catalogs_}, response,
              [&](LabelLists& lists) { return lists.values_of(label); });
}

void QueryApi::metadata(const Backend& backend, const Request& request, Response& response) {
  backend.require_current();
  const QueryApiForm form(request);
  const std::size_t limit = form.limit();
  const auto make = [&](const Context& context) {
    return promql::success_with(metadata_of(context.catalog, form.text("metric"), limit));
  };
  Attempts(backend, request, form, catalogs_)
      .answer([](const Context&) { return Estimate(); }, make, response);
}

// Grafana chooses its requests by the version, so that is the one whose language Grove has.
void QueryApi::build_info(const Backend& /*backend*/, const Request& /*request*/, Response& response) {
  response.set_content(
      promql::success_with(fmt::format(
          R"({{"version":"2.42.0","revision":"grove-{}","branch":"","buildUser":"","buildDate":"","goVersion":""}})",
          release())),
      routes::json_type);
}

void QueryApi::rules(const Backend& /*backend*/, const Request& /*request*/, Response& response) {
  response.set_content(promql::success_with(R"({"groups":[]})"), routes::json_type);
}

void QueryApi::exemplars(const Backend& /*backend*/, const Request& /*request*/, Response& response) {
  response.set_content(promql::success_with("[]"), routes::json_type);
}

void QueryApi::write_error(const Request& request, std::string_view message, Response& response) {
  if (!is_own_path(request)) return write_json_error(request, message, response);
  response.set_content(promql::failure_with(response.status, message), routes::json_type);
}

std::optional<std::string> QueryApi::find_login(const Request& request) {
  return request.path.starts_with(prefix) ? request.basic_password() : std::nullopt;
}

}  // namespace grove
