#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "clients/send/entry_parser.h"
#include "clients/send/timeline.h"

namespace grove::send {

struct Options {
  std::string file;  // "-" is standard input.
  std::filesystem::path dir;
  std::optional<double> rounds_per_s;
  double connect_timeout_s = 120;  // For the first answer. After it, only verdicts end the wait.
  Dialect dialect;
  TimelineOptions timeline;
};

// Sends a CSV file to a deployment, prints a verdict for each reading to standard output, and notes and a
// summary to standard error. A mistake in the file throws UserError: before anything is sent if the file can
// be read twice, and otherwise once the rows before it have their verdicts.
void send_file(const Options& options);

}  // namespace grove::send
