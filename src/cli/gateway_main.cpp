#include "cli/run_command.h"

int main(int argc, char** argv) { return grove::cli::run_command(argc, argv); }
