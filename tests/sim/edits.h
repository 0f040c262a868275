#pragma once

#include <string_view>

#include "model/campus/campus_file.h"
#include "sim/network.h"

namespace grove::sim {

// Makes one change of the kind that operators make, and says which. The result may be no valid campus.
// Every segment keeps its home and a sensor, so that sources with an older file still have a way in.
std::string_view edit_campus(CampusFile& file, Random& random);

}  // namespace grove::sim
