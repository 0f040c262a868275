#include "nodes/remote_read/read_request.h"

#include <fmt/format.h>
#include <snappy.h>

#include <algorithm>
#include <protozero/pbf_reader.hpp>

#include "base/errors.h"

namespace grove::remote_read {
namespace {

using promql::Matcher;
using protozero::pbf_reader;

constexpr std::size_t max_queries = 16;
constexpr std::size_t max_matchers = 32;
// Times are held to about 300 years from 1970, since Prometheus gives the extremes of 64 bits for "any".
constexpr std::int64_t most_milliseconds = 10'000'000'000'000;

constexpr std::uint32_t number(std::uint32_t field) {
  return tag_and_type(field, protozero::pbf_wire_type::varint);
}
constexpr std::uint32_t bytes(std::uint32_t field) {
  return tag_and_type(field, protozero::pbf_wire_type::length_delimited);
}

Micros time_in(pbf_reader& in) {
  return std::clamp<std::int64_t>(in.get_int64(), -most_milliseconds, most_milliseconds) * millisecond;
}

Micros length_in(pbf_reader& in) { return std::max<Micros>(0, time_in(in)); }

Matcher read_matcher(pbf_reader in) {
  int type = 0;
  std::string label;
  std::string value;
  while (in.next()) {
    switch (in.tag_and_type()) {
      case number(1):
        type = in.get_enum();
        break;
      case bytes(2):
        label = in.get_string();
        break;
      case bytes(3):
        value = in.get_string();
        break;
      default:
        in.skip();
    }
  }
  if (type < 0 || type > static_cast<int>(Matcher::Kind::not_matching))
    throw UserError("a matcher has an unknown type");
  return {static_cast<Matcher::Kind>(type), std::move(label), std::move(value)};
}

// The query's own times span all selectors of an expression, and those of its hints are this one's.
void read_hints(pbf_reader in, ReadQuery& query) {
  while (in.next()) {
    switch (in.tag_and_type()) {
      case number(1):
        query.step = length_in(in);
        break;
      case bytes(2):
        query.function = in.get_string();
        break;
      case number(3):
        query.start = time_in(in);
        break;
      case number(4):
        query.end = std::min(query.end, time_in(in));
        break;
      case number(7):
        query.range = length_in(in);
        break;
      default:
        in.skip();
    }
  }
}

ReadQuery read_query(pbf_reader in) {
  ReadQuery query;
  pbf_reader hints;
  while (in.next()) {
    switch (in.tag_and_type()) {
      case number(1):
        query.start = time_in(in);
        break;
      case number(2):
        query.end = time_in(in);
        break;
      case bytes(3):
        query.matchers.push_back(read_matcher(in.get_message()));
        break;
      case bytes(4):
        hints = in.get_message();
        break;
      default:
        in.skip();
    }
    if (query.matchers.size() > max_matchers)
      throw UserError(fmt::format("a query has over {} matchers", max_matchers));
  }
  read_hints(hints, query);
  return query;
}

}  // namespace

bool ReadQuery::admits_apart_from(std::initializer_list<std::string_view> ignored,
                                  const Labels& labels) const {
  return std::ranges::all_of(matchers, [&](const Matcher& matcher) {
    if (std::ranges::count(ignored, matcher.label()) != 0) return true;
    const auto found = std::ranges::find(labels, matcher.label(), &Labels::value_type::first);
    return matcher.admits(found == labels.end() ? "" : found->second);
  });
}

bool ReadQuery::admits(const std::string& label, const std::string& value) const {
  return std::ranges::all_of(
      matchers, [&](const Matcher& matcher) { return matcher.label() != label || matcher.admits(value); });
}

std::vector<ReadQuery> parse_request(const std::string& body) try {
  std::size_t size = 0;
  if (snappy::GetUncompressedLength(body.data(), body.size(), &size) && size > max_request_bytes)
    throw UserError(fmt::format("the request is over {} bytes once it is unpacked", max_request_bytes));
  std::string message;
  if (!snappy::Uncompress(body.data(), body.size(), &message))
    throw UserError("the body must be Prometheus's ReadRequest, compressed with Snappy");
  std::vector<ReadQuery> queries;
  for (pbf_reader in(message); in.next(1, protozero::pbf_wire_type::length_delimited);) {
    if (queries.size() == max_queries)
      throw UserError(fmt::format("the request has over {} queries", max_queries));
    queries.push_back(read_query(in.get_message()));
  }
  return queries;
} catch (const protozero::exception& error) {
  throw UserError(fmt::format("the body is not Prometheus's ReadRequest: {}", error.what()));
}

}  // namespace grove::remote_read
