#pragma once

#include <string>
#include <string_view>

#include "results/group_totals.h"

// The part of a row that gives its extremes and their sensors, in each format.
namespace grove {

inline constexpr std::string_view extremes_csv_titles = ",min,max,min_sensor,max_sensor";
// In the notation of NumPy.
inline constexpr std::string_view extremes_packed_fields = R"(, ["min", "<f8"], ["max", "<f8"])";
std::string extremes_table_titles();

void append_extremes_json(const Campus& campus, const GroupTotals& totals, std::string& out);
void append_extremes_csv(const Campus& campus, const GroupTotals& totals, std::string& out);
void append_extremes_table(const Campus& campus, const GroupTotals& totals, std::string& out);
void append_extremes_packed(const GroupTotals& totals, std::string& out);

}  // namespace grove
