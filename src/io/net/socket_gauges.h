#pragma once

#include <span>

#include "base/machine.h"
#include "io/net/descriptor.h"

namespace grove {

// Has the kernel note when each packet arrives.
void stamp_arrivals(const Descriptor& socket);

struct Reception {
  ssize_t size = 0;   // As from recv.
  Micros waited = 0;  // Since the last of the bytes arrived.
};
Reception receive_stamped(const Descriptor& socket, std::span<std::uint8_t> buffer);

Transit transit_of(const Descriptor& socket);

}  // namespace grove
