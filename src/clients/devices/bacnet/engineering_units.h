#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace grove::bacnet {

// How Grove spells one of BACnet's engineering units: "" for no-units, and bacnet-unit-N for a rare one.
std::string unit_of(std::uint64_t code);

}  // namespace grove::bacnet
