#pragma once

#include <chrono>
#include <exception>
#include <functional>
#include <memory>

#include "gateway/inputs/intake.h"

namespace grove::gateway {

// What an input needs from the gateway, which outlives it.
struct InputContext {
  // An edit of the campus replaces the table, so hold it for one batch. Thread-safe.
  std::function<std::shared_ptr<const SensorTable>()> table;
  Intake& intake;
  // Ends the gateway with this error. Thread-safe.
  std::function<void(std::exception_ptr)> fail;
};

inline Micros to_unix_time(std::chrono::system_clock::time_point time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
}

inline Micros unix_now() { return to_unix_time(std::chrono::system_clock::now()); }

}  // namespace grove::gateway
