#pragma once

#include <string>
#include <string_view>

#include "model/campus/campus.h"
#include "model/moments/extremes.h"

// The part of a row that gives its extremes and their sensors, in each format. It comes last.
namespace grove {

inline constexpr std::string_view extremes_csv_titles = ",min,max,min_sensor,max_sensor";
// In the notation of NumPy.
inline constexpr std::string_view extremes_packed_fields = R"(, ["min", "<f8"], ["max", "<f8"])";
std::string extremes_table_titles();

// The double nearest to its exact value.
double nearest_reading(const Metric& metric, std::uint64_t steps);

void append_extremes_json(const Campus& campus, MetricId metric, const Extremes& extremes, std::string& out);
void append_extremes_csv(const Campus& campus, MetricId metric, const Extremes& extremes, std::string& out);
void append_extremes_table(const Campus& campus, MetricId metric, const Extremes& extremes, std::string& out);
void append_extremes_packed(const Campus& campus, MetricId metric, const Extremes& extremes,
                            std::string& out);

}  // namespace grove
