#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/campus/campus.h"

namespace grove {

// What a campus file says, before names are resolved and anything is numbered.
struct CampusFile {
  struct MetricEntry {
    std::string name;
    std::string unit;
    Decimal min;
    Decimal max;
    Decimal resolution;
    std::vector<Decimal> error_codes;
    std::optional<Micros> hold;
    bool has_extremes = false;
    std::vector<Decimal> bands;
    MetricKind kind = MetricKind::plain;
    bool per_sensor = false;
  };
  struct LinkEntry {
    std::string a;
    std::string b;
    double mbps = 0;
  };
  struct SensorEntry {
    std::string name;
    std::string metric;
    std::optional<std::uint32_t> count;
    Tags tags;
    std::optional<Micros> hold;
    Calibration calibration;
  };
  struct SegmentEntry {
    std::string name;
    std::vector<std::string> relays;
    double mbps = 0;
    Tags tags;
    std::vector<SensorEntry> sensors;
  };

  std::string name;
  std::optional<Micros> grace;
  std::optional<Micros> outage;
  std::optional<Micros> round_period;
  std::optional<Micros> retention;
  std::optional<Micros> minute_retention;
  std::optional<Micros> hour_retention;
  std::optional<Micros> origin;
  std::vector<MetricEntry> metrics;
  std::vector<std::string> group_by;
  std::string collector = "collector";
  std::vector<std::string> relays;
  std::vector<LinkEntry> links;
  std::vector<SegmentEntry> segments;
  std::string backup_folder;
  std::map<std::string, std::string> addresses;
  std::vector<GatewayEntry> gateways;
};

// Checks the syntax and the types of the fields. Throws UserError naming the entry and the cause.
CampusFile read_campus_file(std::string_view json, const OnUnknownField& on_unknown = refuse_unknown_field);

// Checks everything else, and gives out ids in file order. Throws likewise.
Campus build_campus(const CampusFile& file);

// The values of "kind".
std::string_view name_of(MetricKind kind);
std::optional<MetricKind> metric_kind_named(std::string_view name);

// RFC 3339 in UTC, as "origin" is written.
std::string origin_text(Micros unix_time);

// One entry a line, so that edits make small diffs.
std::string to_json(const CampusFile& file);

}  // namespace grove
