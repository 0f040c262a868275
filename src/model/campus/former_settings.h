#pragma once

#include "model/campus/campus.h"

// Calibrations and error codes change in place, but a late reading goes by those of its own time.
namespace grove {

// Adds those that the edit overwrites. They apply to no reading until they are dated.
void keep_former_settings(const Campus& current, Campus& next);
// If the newest edit removes sensors, adds the calibration of one, whose time is then that of their removal.
void keep_time_of_removals(Campus& campus);
bool has_undated_settings(const Campus& campus);
// Gives them the time of their edit, and drops those that no gateway's lateness reaches.
void date_former_settings(Campus& campus, Micros unix_time);

// They are stored among the addresses, under names that no file can give, since released senders pass over
// those and would refuse a new field.
Tags addresses_with_former_settings(const Campus& campus);
// Throws MalformedInput.
void take_former_settings_from_addresses(Campus& campus);

}  // namespace grove
