#pragma once

#include <vector>

#include "admin/import/import.h"

namespace grove {

// How often a row of the point list reports, if that is known.
struct Reporting {
  CampusFile::SensorEntry* sensor = nullptr;
  std::optional<Micros> period;
  bool is_polled = false;            // A poll in every round needs no hold.
  bool is_read_from_device = false;  // By Modbus or BACnet.
  std::optional<Micros> hold;        // If the row states it.
  std::string_view unit;             // Of its metric.
  bool is_counter = false;
};

// Sets round_ms, unless it is settled, and the grace and the holds, so that each sensor counts once a round.
void suit_timing(const std::vector<Reporting>& rows, const ImportOptions& options, CampusFile& file,
                 Listed& listed);

}  // namespace grove
