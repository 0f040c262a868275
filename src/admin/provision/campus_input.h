#pragma once

#include <filesystem>
#include <string>

#include "io/deploy/deployment.h"

namespace grove::admin {

// A campus file's text and what it says.
struct CampusInput {
  std::string text;
  Campus campus;
};

// Errors name the file.
CampusInput read_campus_input(const std::filesystem::path& file);

// For a command that makes a deployment or resumes it. Of one that exists this is the campus that it has,
// with its ids, and a file that says something else is a UserError.
CampusInput campus_to_run(const Deployment& deployment, const std::filesystem::path& file);

bool differs_but_for_version(const Campus& current, const Campus& next);

}  // namespace grove::admin
