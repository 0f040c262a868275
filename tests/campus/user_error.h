#pragma once

#include <string>

#include "base/errors.h"

namespace grove {

// The message of the UserError that `work` throws.
template <class Work>
std::string user_error_of(Work work) {
  try {
    work();
  } catch (const UserError& error) {
    return error.what();
  }
  return "(no error)";
}

}  // namespace grove
