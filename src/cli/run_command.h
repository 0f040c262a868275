#pragma once

namespace grove::cli {

// Runs one of the commands that the program links, and returns its exit status.
int run_command(int argc, char** argv);

}  // namespace grove::cli
