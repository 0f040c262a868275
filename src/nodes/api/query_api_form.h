#pragma once

#include "io/http/http_message.h"
#include "nodes/promql/query.h"
#include "nodes/samples/label_lists.h"

namespace grove {

// The parameters of a request to Prometheus's query API, from its URL and its body. Clients add some that are
// meant for other servers, so unknown ones are ignored. All of these throw UserError.
class QueryApiForm {
 public:
  explicit QueryApiForm(const HttpRequest& request);

  // Their lookback is 0 unless the request names one.
  promql::Query instant_query() const;
  promql::Query range_query() const;
  LabelLists::Scope scope() const;

  // Empty if there is none.
  std::string_view text(const std::string& name) const;
  // In seconds, or such as 5m.
  std::optional<promql::Millis> duration(const std::string& name) const;
  std::size_t limit() const;

 private:
  // In Unix seconds, or by RFC 3339.
  std::optional<promql::Millis> time(const std::string& name) const;
  promql::Query query_at(promql::Steps steps) const;

  std::multimap<std::string, std::string> parameters_;
};

}  // namespace grove
