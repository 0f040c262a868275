#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace grove::mqtt {

// Of a topic, a filter or any other string in a packet.
inline constexpr std::size_t max_text_bytes = 65'535;

// These throw UserError.
void check_filter(std::string_view filter);
void check_topic(std::string_view topic);

// What follows `$share/GROUP/`, or all of any other filter.
std::string_view without_share(std::string_view filter);
// Removes the first level and returns it.
std::string_view take_level(std::string_view& levels);
bool matches(std::string_view filter, std::string_view topic);
// Whether some topic matches both filters.
bool overlap(std::string_view filter, std::string_view other);

// Filters that match every topic that `filters` do, and no topic twice. They may match further topics.
std::vector<std::string> without_overlaps(const std::vector<std::string>& filters);

}  // namespace grove::mqtt
