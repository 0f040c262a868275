#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cmath>
#include <cstring>
#include <fstream>
#include <iostream>
#include <optional>
#include <string>

#include "admin/provision/gateway_plan.h"
#include "base/errors.h"
#include "cli/command.h"
#include "model/campus/campus_file.h"

namespace grove::cli {

// What the commands that write a campus file share.
class CampusOutput {
 public:
  // This must outlive the parsing of `app`.
  void add_options(CLI::App& app) {
    app.add_option("-o,--output", path_, "Write the campus file here, and not to standard output");
    app.add_option("--name", name_, "The campus's name");
    app.add_option("--round-ms", round_ms_, "The time from one round to the next. It can never change")
        ->check(CLI::Range(1.0, 3.6e6));
    app.add_option("--grace-s", grace_s_, "How long a round waits for a silent sensor (60 if left out)")
        ->check(CLI::Range(1e-3, 1e9));
  }

  const std::string& path() const { return path_; }
  std::optional<Micros> round_period() const {
    return round_ms_ ? std::optional<Micros>(std::llround(*round_ms_ * millisecond)) : std::nullopt;
  }

  std::string text_of(CampusFile file) const {
    if (!name_.empty()) file.name = name_;
    if (round_ms_) file.round_period = round_period();
    if (grace_s_) file.grace = std::llround(*grace_s_ * second);
    return to_json(file);
  }

  // Writes only what loads.
  Campus write(const std::string& json) const {
    Campus campus = parse_campus(json);
    for (const std::string& note : admin::GatewayPlan(campus).notes())
      fmt::print(stderr, "grove: {}\n", note);
    std::ofstream named;
    if (!path_.empty()) named.open(path_, std::ios::binary);
    if (!((path_.empty() ? std::cout : named) << json << std::flush)) {
      throw UserError(
          fmt::format("cannot write {}: {}", path_.empty() ? "the campus" : path_, std::strerror(errno)));
    }
    if (path_.empty()) return campus;
    fmt::print("{}: {} sensors in {} series, on {} segments, with {} relays and {} links\n", path_,
               campus.sensors.size(), campus.series.size(), campus.segments.size(), campus.nodes.size() - 1,
               campus.links.size());
    return campus;
  }

 private:
  std::string path_;
  std::string name_;
  std::optional<double> round_ms_;
  std::optional<double> grace_s_;
};

}  // namespace grove::cli
