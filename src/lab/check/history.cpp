#include "lab/check/history.h"

#include <fmt/core.h>

#include <optional>

namespace grove::check {
namespace {

void compare(const LoadRecord& load, const FinalsRecord& pass, Problems& problems) {
  SpanTable saved = load.saved;
  SpanTable finals = pass.finals;
  saved.align_with(finals);
  for (std::size_t index = 0; index < saved.spans().size(); ++index) {
    const Fingerprint& heard = saved.spans()[index].fingerprint;
    const Fingerprint& counted = finals.spans()[index].fingerprint;
    if (heard == counted) continue;
    const Round first = load.terms.first_round + index * saved.span_rounds();
    const Round end = first + saved.span_rounds();
    if (end > pass.end_round && pass.end_round < load.end_round) {
      problems.add(fmt::format("{}: rounds {} to {} were sent and did not become final", pass.reader,
                               pass.end_round, load.end_round - 1));
      return;
    }
    problems.add(fmt::format(
        "{}: {}: {}", pass.reader,
        end - first == 1 ? fmt::format("round {}", first) : fmt::format("rounds {} to {}", first, end - 1),
        heard.readings == counted.readings
            ? fmt::format("the results are not those of the {} readings that heard saved", heard.readings)
            : fmt::format("{} readings are counted and {} heard saved", counted.readings, heard.readings)));
  }
}

}  // namespace

History join_records(std::vector<Record> records) {
  std::optional<LoadRecord> load;
  std::vector<FinalsRecord> passes;
  for (Record& record : records) {
    if (auto* pass = std::get_if<FinalsRecord>(&record)) {
      passes.push_back(std::move(*pass));
    } else if (load) {
      *load += std::get<LoadRecord>(std::move(record));
    } else {
      load = std::get<LoadRecord>(std::move(record));
    }
  }
  if (!load) throw UserError("no file has a record of the load");
  if (passes.empty())
    throw UserError("no file has the results: add the one that `grove load --finals` wrote");
  if (load->sensors != load->terms.campus_sensors) {
    throw UserError(fmt::format("the records cover {} sensors and the campus has {}: give each host's once",
                                load->sensors, load->terms.campus_sensors));
  }
  for (const FinalsRecord& pass : passes) {
    // Whether the values agree is for the check to find.
    RunTerms terms = pass.terms;
    terms.values = load->terms.values;
    if (terms != load->terms) throw UserError("the results and the load are of different runs");
  }
  return {std::move(*load), std::move(passes)};
}

Problems find_problems(const History& history) {
  Problems problems = history.load.problems;
  for (const FinalsRecord& pass : history.passes) {
    problems += pass.problems;
    compare(history.load, pass, problems);
  }
  return problems;
}

}  // namespace grove::check
