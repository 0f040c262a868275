#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "gateway/payloads/batch.h"

namespace grove::gateway {

inline constexpr std::size_t max_payload_bytes = std::size_t{64} << 10;

// The levels of `topic` that the wildcards of `filter` stand for, joined by dots. A filter without wildcards
// gives the whole topic. The topic must match the filter.
std::string device_of_topic(std::string_view filter, std::string_view topic);

// Without a byte order mark, or blanks around it.
std::string_view trim_payload(std::string_view payload);

// Such as `online` or {"state": "online"}.
bool is_sign_of_life(std::string_view payload);

// Takes a will, or a device's word that it is back, in the form that needs no mapping. False if it is
// neither.
bool take_availability(std::string_view topic, std::string_view device, std::string_view payload,
                       Batch& batch);

// Reads a value with an optional unit and time, or JSON, by the topic's mapping. That may name another
// device.
void parse_payload(std::string_view topic, std::string_view device, std::string_view payload, Batch& batch);

// For one of a mapping's `ignore_topics`.
void pass_over_topic(std::string_view topic, std::string_view device, Batch& batch);

// The device may have said that a state has changed, so its holds end.
void refuse_unreadable(std::string_view device, std::string_view cause, Batch& batch);

}  // namespace grove::gateway
