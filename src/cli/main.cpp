#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "cli/run_command.h"
#include "io/process/tool.h"

int main(int argc, char** argv) {
  if (argc < 2 || std::string_view(argv[1]) != "gateway") return grove::cli::run_command(argc, argv);
  const std::filesystem::path program = grove::program_path("grove-gateway");
  ::execv(program.c_str(), argv);
  std::fprintf(stderr, "grove: cannot start %s: %s\n", program.c_str(), std::strerror(errno));
  return 1;
}
