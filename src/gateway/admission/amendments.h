#pragma once

#include "gateway/spool/spool.h"

namespace grove::gateway {

// A converted lease may withdraw repeats that an earlier release has sent: docs/dev/upgrade.md. This says
// when the log is sure to have those.
struct AmendedRows {
  HistoryId history = 0;  // A restore may have taken them away.
  Round end = 0;          // They are in the rows before this.

  GROVE_FIELDS(history, end)

  static AmendedRows of(const SpooledLease& lease, const Spool& spool) {
    const std::vector<Bytes> notes = spool.notes(key_for(lease.token()));
    if (notes.empty()) return {};
    ByteReader in(notes.back());
    return decoded<AmendedRows>(in);
  }
  InputNote note_for(std::uint64_t token) const {
    InputNote note{key_for(token)};
    ByteWriter out(note.bytes);
    encode(out, *this);
    return note;
  }
  static std::string key_for(std::uint64_t token) { return "amended rows " + std::to_string(token); }
};

inline bool amends(const Addition& addition) {
  return addition.kind == Addition::Kind::replacement ||
         (addition.kind == Addition::Kind::repeat && Repeat{.steps = addition.steps}.is_amendment());
}

}  // namespace grove::gateway
