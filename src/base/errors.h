#pragma once

#include <stdexcept>

namespace grove {

// Something that the user can mend. The message names the cause and is shown as it is.
class UserError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Bytes from a peer or a disk that break their format.
class MalformedInput : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void require_format(bool holds, const char* what_is_wrong) {
  if (!holds) [[unlikely]]
    throw MalformedInput(what_is_wrong);
}

}  // namespace grove
