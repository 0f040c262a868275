#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "io/net/descriptor.h"

namespace grove {

// Grove's programs are installed side by side.
std::filesystem::path program_path(const char* program);

// Starts a program in a session of its own, so Ctrl-C does not reach it, with no other descriptor open.
pid_t spawn(const std::vector<std::string>& arguments, const Descriptor& input, const Descriptor& output);

// Waits until a child has ended.
bool wait_for_success(pid_t child);

struct ToolCall {
  std::vector<std::string> arguments;
  std::string input;
};

// Runs programs such as ip and tc side by side, with no shell, and returns what each printed.
// If one fails, throws UserError with its words.
std::vector<std::string> run_tools(const std::vector<ToolCall>& calls);

}  // namespace grove
