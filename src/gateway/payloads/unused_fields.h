#pragma once

#include <absl/container/flat_hash_set.h>

#include <shared_mutex>
#include <string>
#include <string_view>

#include "gateway/payloads/message.h"

namespace grove::gateway {

// Logs, once each, what devices send and the gateway does not use. Thread-safe.
class UnusedFields {
 public:
  // A field or a tag beside readings. It is logged for the first device that has it.
  void note_field(const Message& message, const Message::Field& field, std::string_view sensor_name,
                  Micros now);
  // Of a message that names no sensor at all.
  void note_sensor(std::string_view name);

 private:
  using Names = absl::flat_hash_set<std::string>;

  bool is_new(Names& names, std::string_view name);

  std::shared_mutex mutex_;
  Names fields_;
  Names sensors_;
};

}  // namespace grove::gateway
