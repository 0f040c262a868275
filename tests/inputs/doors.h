#pragma once

#include <string>
#include <string_view>

#include "clients/send/dialect.h"

// Reads one input, for a campus whose sensors all have a metric in `unit`. `sensors` has commas between them.
namespace grove::doors {

struct Outcome {
  // The values that count, and then the reason of each known sensor's refusal. For a file that stops, "stop".
  std::string result;
  std::string said;  // To the user, in causes, notes and the log.
};

// A message of the device d, which arrives at 1700000000.
Outcome payload(std::string_view sensors, std::string_view unit, std::string_view text,
                const std::string& mapping = "", std::string_view topic = "grove/s/d");

Outcome line(std::string_view sensors, std::string_view unit, std::string_view text,
             const std::string& mapping = "");

Outcome file(std::string_view sensors, std::string_view unit, std::string_view text,
             const send::Dialect& dialect = {});

}  // namespace grove::doors
