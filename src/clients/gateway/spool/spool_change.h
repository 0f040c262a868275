#pragma once

#include "base/codec.h"

namespace grove::gateway {

// A record is a run of changes, each a number for its kind and then its fields. A reading's number is
// `reading` plus its position, and it belongs to the last `place` of the record. Since format 3 only
// supplements are stored so, and all other readings as strips.
enum class Change : std::uint8_t {
  terms,
  close,
  progress,
  note,
  receipt,
  cells,
  report,
  end_hold,
  hold,
  holds_taken,
  place,
  deferred,
  deferred_taken,
  rewind,
  drop_notes,
  timeline,
  strips,
  unshift,
  parked,
  parked_taken,
  services,
  pedigree,
  deliveries,
  founding,
  reading = 24
};

// In format 2, which had none of the kinds after `place`.
inline constexpr std::uint64_t reading_in_format_2 = 11;

template <class... Fields>
void log_change(Bytes& log, Change kind, const Fields&... fields) {
  ByteWriter out(log);
  out.number(static_cast<std::uint64_t>(kind));
  (encode(out, fields), ...);
}

}  // namespace grove::gateway
