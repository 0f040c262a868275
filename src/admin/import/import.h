#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "model/campus/campus_file.h"

namespace grove {

struct ImportOptions {
  std::string points_file;
  std::string links_file;     // If it is empty, each site gets a relay.
  std::string machines_file;  // May be empty.
  std::string collector = "collector";
  std::vector<std::string> group_by;  // Columns of the point list.
  double segment_mbps = 10;           // For segments whose rows give no rate.
  std::optional<char> decimal_mark;
  std::optional<Micros> period;        // For sensors whose rows give none.
  std::optional<Micros> round_period;  // If the user or an earlier campus file has settled it.
  bool keeps_earlier_rounds = false;   // That was the campus file, with which a deployment may be running.
  std::optional<Micros> origin;
  std::map<std::string, std::string> earlier_units;  // In that file, by the metric's folded name.
  std::optional<bool> holds_amounts;  // Whether values in a unit such as kWh stand until the next.
  double link_mbps = 10;              // For the links that are assumed without a list of them.
  // These are from an earlier campus file.
  std::vector<std::string> earlier_relays;
  std::vector<CampusFile::LinkEntry> earlier_links;
  std::set<std::string> earlier_counters;  // The metrics' folded names.
};

// What the lists can speak of beyond their required columns. A new import leaves the rest of a campus file
// alone.
struct Listed {
  std::set<std::string, std::less<>>
      fields;  // As LIST.FIELD, such as "metrics.unit", or FIELD of the campus.
  std::set<std::string, std::less<>> tags;
  std::set<std::pair<std::string, std::string>>
      sensor_fields;  // Of single sensors: a folded name and a field.
  // By sensor: its cell in the column `unit`, even a blank one, where that is about what the sensor sends.
  std::map<std::string, std::string, std::less<>> unit_cells;
  std::vector<std::string> notes;  // For the user, on how the lists were read.
  bool has_titled_unit = false;    // As in "min (°F)".
  bool has_titled_level = false;   // That title is not only the resolution's.
};

// A campus from the lists, as docs/csv.md describes them. build_campus() makes the last
// checks. Throws UserError naming the file, the line and the cause.
CampusFile import_campus(const ImportOptions& options, Listed& listed);

// The relays with one link and no segment. They can carry nothing, so their names are probably misspelt.
std::vector<std::string> dead_end_relays(const CampusFile& file);

// Pairs of metrics whose names are one slip of the finger apart, the one with fewer rows first.
std::vector<std::pair<std::string, std::string>> lookalike_metrics(const CampusFile& file);

}  // namespace grove
