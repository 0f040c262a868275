#pragma once

#include "base/codec.h"

namespace grove {

// A change of the tokens that are limited by tags. Each is safe to repeat.
struct ChangeToken {
  enum class Kind : std::uint8_t {
    add,  // Unless the name is taken.
    revoke,
    resume,  // Every token that is suspended. It has no name.
    vouch,   // The tags were right in these rounds. It has no name either.
    last = vouch,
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
  RoundRange rounds;
};

inline void encode(ByteWriter& out, const ChangeToken& change) {
  encode_all(out, change.kind, change.name, change.digest, change.tags);
  if (change.kind == ChangeToken::Kind::vouch) encode(out, change.rounds);
}
inline void decode(ByteReader& in, ChangeToken& change) {
  decode_all(in, change.kind, change.name, change.digest, change.tags);
  if (change.kind == ChangeToken::Kind::vouch) decode(in, change.rounds);
}

}  // namespace grove
