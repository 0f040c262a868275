#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "gateway/payloads/batch.h"
#include "gateway/payloads/device_pattern.h"
#include "gateway/payloads/known_lines.h"

namespace grove::gateway {

// The nanoseconds in one unit of a request's `precision`, as InfluxDB 1, 2 or 3 spells it.
std::optional<std::int64_t> precision_ns(std::string_view precision);

// Reads InfluxDB line protocol. A malformed line harms no other. The device is named by `pattern`, else by
// the line's mapping, else by the tag `sensor`. A line that lacks a needed tag is named by its measurement.
// `known` only makes it faster. It must always be used with the same table and pattern.
void parse_lines(std::string_view text, std::int64_t unit_ns, const std::optional<DevicePattern>& pattern,
                 Batch& batch, KnownLines* known = nullptr, KnownLines::Bookmark* bookmark = nullptr);

}  // namespace grove::gateway
