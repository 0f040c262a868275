#pragma once

#include "protocol/tuning.h"
#include "protocol/wire/pacer.h"

namespace grove {

// What a link has lately left unused of most of its rate. A link that limits the campus never has any.
class SpareCapacity {
 public:
  // In bytes. `queued_bytes` are those that the pacer has yet to see.
  std::size_t measure(const Pacer& pacer, std::size_t queued_bytes, bool is_loaded, Micros now) {
    const Micros most = std::max(longest_naming_burst, pacer.packet_time());
    const Micros earned =
        measured_at_ == never
            ? most
            : (now - measured_at_) * (is_loaded ? loaded_naming_percent : light_naming_percent) / 100;
    const std::uint64_t sent = measured_at_ == never ? 0 : pacer.wire_bytes() - wire_bytes_;
    spare_ = std::clamp(spare_ + earned - pacer.time_for(sent), -longest_naming_debt, most);
    measured_at_ = now;
    wire_bytes_ = pacer.wire_bytes();
    return pacer.bytes_in(std::max<Micros>(spare_ - pacer.time_for(queued_bytes), 0));
  }

 private:
  Micros spare_ = 0;  // In time on the wire.
  Micros measured_at_ = never;
  std::uint64_t wire_bytes_ = 0;
};

}  // namespace grove
