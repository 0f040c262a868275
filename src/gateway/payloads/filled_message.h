#pragma once

#include <deque>
#include <map>
#include <string>

#include "gateway/payloads/mapping.h"
#include "gateway/payloads/message.h"

namespace grove::gateway {

// A message with stand-ins for the values that it has left out, each where its device would have put it.
class FilledMessage {
 public:
  // Keeps the reference.
  FilledMessage(Message sent, const Mapping& mapping);

  // `name` is the sensor's, less its device. It must outlive this.
  void add_stand_in(std::string_view name);

  Message message;

 private:
  struct Place {
    std::uint32_t object = 0;
    std::string_view path;
  };

  std::string_view join(std::string_view path, std::string_view key);

  const Mapping& mapping_;
  std::deque<std::string> texts_;
  // By their names as readings. The one that has the readings is under "".
  std::map<std::string_view, Place> objects_{{"", {}}};
};

}  // namespace grove::gateway
