#include "gateway/inputs/influx_query.h"

#include <fmt/ranges.h>
#include <re2/re2.h>

#include "io/http/header_values.h"
#include "io/http/url.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_query_bytes = 16 << 10;

// From the URL and from a form.
std::vector<std::string> queries_in(const HttpRequest& request) {
  HttpRequest all{.params = request.params};
  if (starts_in_any_case(request.header("Content-Type"), "application/x-www-form-urlencoded")) {
    parse_target("?" + request.body, all);
  } else if (!request.body.empty()) {
    throw HttpError(415, "send the statement as the parameter q, in the URL or in a form");
  }
  std::vector<std::string> queries;
  for (const auto& [name, value] : all.params) {
    if (name == "q") queries.push_back(value);
  }
  return queries;
}

}  // namespace

void answer_influx_query(const HttpRequest& request, HttpResponse& response) {
  static const RE2 harmless(
      R"((?i)[\s;]*(?:SHOW\s+DATABASES|CREATE\s+DATABASE\s+(?:IF\s+NOT\s+EXISTS\s+)?(?:\w+|"(?:[^"\\]|\\.)+")))"
      R"(\s*(?:;[\s;]*|$))");
  const std::vector<std::string> queries = queries_in(request);
  if (queries.size() != 1 || queries.front().empty() || queries.front().size() > max_query_bytes)
    throw HttpError(400, "give the parameter q once, with up to 16 KiB");
  std::vector<std::string> results;
  for (re2::StringPiece rest(queries.front()); !rest.empty();) {
    if (!RE2::Consume(&rest, harmless)) {
      throw HttpError(
          400,
          "nothing was done. This gateway only takes writes, and answers only CREATE DATABASE NAME "
          "and SHOW DATABASES. Read results from Grove's API");
    }
    results.push_back(fmt::format(R"({{"statement_id":{}}})", results.size()));
  }
  response.set_content(fmt::format(R"({{"results":[{}]}})", fmt::join(results, ",")), "application/json");
}

}  // namespace grove::gateway
