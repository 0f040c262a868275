#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "clients/send/entry_parser.h"
#include "clients/send/timeline.h"

namespace grove::send {

struct Options {
  std::vector<std::string> files;  // At least one. "-" is standard input.
  std::filesystem::path dir;
  std::optional<double> rounds_per_s;
  double connect_timeout_s = 120;  // For the first answer. After it, only verdicts end the wait.
  bool may_close_history = false;  // That of the sensors which the files lack.
  Dialect dialect;
  TimelineOptions timeline;
};

// Sends CSV files to a deployment, prints a verdict for each reading to standard output, and notes and a
// summary to standard error. A mistake in a file throws UserError: before anything is sent if the file can
// be read twice, and otherwise once the rows before it have their verdicts.
void send_files(const Options& options);

}  // namespace grove::send
