#include "inputs/doors.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/errors.h"
#include "clients/send/survey.h"
#include "gateway/mqtt/mqtt_message.h"
#include "gateway/payloads/line_protocol.h"
#include "model/campus/campus_file.h"
#include "support/temporary_folder.h"

namespace grove::doors {
namespace {

constexpr Micros arrival = 1'700'000'000 * second;

Campus campus_of(std::string_view sensors, std::string_view unit) {
  std::vector<std::string> entries = absl::StrSplit(std::string(sensors), ',');
  for (std::string& entry : entries) entry = fmt::format(R"({{"name": "{}", "metric": "m"}})", entry);
  return parse_campus(fmt::format(R"({{"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{{"name": "m", {} "min": -1000, "max": 1000000, "resolution": 0.01}}],
    "links": [{{"a": "r", "b": "c", "mbps": 1}}],
    "segments": [{{"name": "s", "relays": ["r"], "mbps": 1, "sensors": [{}]}}]}})",
                                  unit.empty() ? "" : fmt::format(R"("unit": "{}",)", unit),
                                  fmt::join(entries, ",")));
}

std::string number_of(const Campus& campus, std::uint64_t steps) {
  return fmt::format("{}", to_double(value_of(campus.metrics[0], steps)));
}

std::string reason_of(std::string_view verdict) { return std::string(verdict.substr(verdict.find(':') + 1)); }

Outcome through_gateway(const Campus& campus, const std::string& mapping,
                        const std::function<void(gateway::Batch&)>& parse) {
  const gateway::SensorTable table(campus, campus.segments[0].sensors, {},
                                   gateway::Mappings({&mapping, mapping.empty() ? 0U : 1U}));
  gateway::Batch batch(table, arrival);
  std::ostringstream log;
  const std::shared_ptr<spdlog::logger> usual_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("doors", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  parse(batch);
  spdlog::set_default_logger(usual_logger);
  std::vector<std::string> parts;
  for (const gateway::Batch::Offer& offer : batch.offers) {
    parts.push_back(number_of(campus, offer.value.steps));
    if (offer.unix_time != arrival) parts.back() += fmt::format("@{}", (offer.unix_time - arrival) / second);
  }
  for (const gateway::Batch::Refusal& refusal : batch.refusals) {
    if (table.find_name(refusal.name) != nullptr || refusal.verdict == gateway::malformed_verdict)
      parts.push_back(reason_of(refusal.verdict));
    log << refusal.cause << '\n';
  }
  return {fmt::format("{}", fmt::join(parts, " ")), log.str()};
}

send::Batch read_file(const Campus& campus, std::string_view text, const send::Dialect& dialect) {
  const TemporaryFolder folder;
  std::ofstream(folder.path() / "input.csv") << text << '\n';
  InputFile input(folder.path() / "input.csv");
  CampusWatch watch(Deployment(folder.path()));
  send::EntryParser parser(campus, input, dialect, watch);
  send::survey_file(campus, parser, never);
  send::Batch batch;
  while (batch.then != send::Batch::Then::end) parser.read(batch, send::EntryParser::Pass::full);
  return batch;
}

}  // namespace

Outcome payload(std::string_view sensors, std::string_view unit, std::string_view text,
                const std::string& mapping, std::string_view topic) {
  return through_gateway(campus_of(sensors, unit), mapping,
                         [&](gateway::Batch& batch) { gateway::parse_payload(topic, "d", text, batch); });
}

Outcome line(std::string_view sensors, std::string_view unit, std::string_view text,
             const std::string& mapping) {
  return through_gateway(campus_of(sensors, unit), mapping, [&](gateway::Batch& batch) {
    gateway::parse_lines(text, 1'000'000'000, {}, batch);
  });
}

Outcome file(std::string_view sensors, std::string_view unit, std::string_view text,
             const send::Dialect& dialect) {
  const Campus campus = campus_of(sensors, unit);
  try {
    const send::Batch batch = read_file(campus, text, dialect);
    std::vector<std::string> parts;
    for (const send::Entry& entry : batch.entries) {
      if (!entry.refusal) parts.push_back(number_of(campus, entry.steps));
    }
    for (const send::Entry& entry : batch.entries) {
      if (entry.refusal) parts.push_back(reason_of(to_string(*entry.refusal)));
    }
    return {fmt::format("{}", fmt::join(parts, " ")), fmt::format("{}", fmt::join(batch.notes, "\n"))};
  } catch (const UserError& error) {
    return {"stop", error.what()};
  }
}

}  // namespace grove::doors
