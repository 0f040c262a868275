#pragma once

#include <map>
#include <string>
#include <string_view>
#include <unordered_map>

#include "lab/check/fingerprint.h"

namespace grove::check {

SeriesKey series_key(const std::string& metric, const std::map<std::string, std::string>& group);

// The series of each sensor, by name, as the checker itself reads a campus file that Grove has accepted.
using Census = std::unordered_map<std::string, SeriesKey>;
Census take_census(std::string_view campus_json);

}  // namespace grove::check
