#pragma once

#include "nodes/promql/query.h"

// The JSON of Prometheus's query API.
namespace grove::promql {

// Evaluates the query. Throws as an Evaluator does.
std::string answer_to(const Query& query, SampleSource& source, Budget& budget);

// A successful answer around this JSON.
std::string success_with(std::string_view data);
std::string failure_with(int http_status, std::string_view message);
void append_labels(std::string& out, const Labels& labels);

}  // namespace grove::promql
