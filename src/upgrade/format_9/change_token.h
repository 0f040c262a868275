#pragma once

#include "base/codec.h"

namespace grove::format_9 {

// A change of the tokens that are limited by tags. Each is safe to repeat.
struct ChangeToken {
  enum class Kind : std::uint8_t {
    add,  // Unless the name is taken.
    revoke,
    resume,  // Every token that is suspended. It has no name.
    last = resume,
  };
  struct Tag {
    std::string name;
    std::string value;

    GROVE_FIELDS(name, value)
  };

  Kind kind = Kind::add;
  std::string name;
  std::string digest;  // The log never has the token itself.
  std::vector<Tag> tags;

  GROVE_FIELDS(kind, name, digest, tags)
};

}  // namespace grove::format_9
