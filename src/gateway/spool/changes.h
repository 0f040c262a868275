#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "protocol/source/supplement_queue.h"

namespace grove::gateway {

// The journal is a list of these: docs/dev/formats.md. The order is part of the stored format.
enum class Change : std::uint8_t {
  campus,
  collector,
  wanted,
  note,
  hold,
  // These begin with a lease's token.
  terms,
  progress,
  forgotten,
  filled,
  settled,
  strips,
  additions,
  reopened,
  // An Undelivered. It changes no state, and is there for the other hosts to list.
  refused,
  last = refused
};

template <class... Fields>
void write_change(Bytes& changes, Change kind, const Fields&... fields) {
  thread_local Bytes content;
  content.clear();
  ByteWriter body(content);
  encode_all(body, fields...);
  ByteWriter out(changes);
  encode_all(out, kind, content);
}

// Calls visit(Change, ByteReader&). Throws MalformedInput.
template <class Visit>
void for_each_change(ByteView changes, Visit visit) {
  for (ByteReader in(changes); !in.done();) {
    const auto kind = decoded<Change>(in);
    ByteReader content(in.blob());
    visit(kind, content);
  }
}

// The rest of a change.
struct RawBytes {
  ByteView bytes;
};
inline void encode(ByteWriter& out, RawBytes raw) { out.raw(raw.bytes); }

struct AdditionList {
  std::span<const Addition> additions;
};

inline void encode(ByteWriter& out, AdditionList list) {
  for (Round last = 0; const Addition& each : list.additions) {
    encode_all(out, each.kind, each.position, each.rounds.first ^ std::exchange(last, each.rounds.first),
               each.steps + 1);
    if (each.kind == Addition::Kind::repeat) out.number(each.rounds.size());
  }
}

// Calls visit(const Addition&) for the rest of a change.
template <class Visit>
void for_each_addition(ByteReader& in, std::size_t sensor_count, Visit visit) {
  for (Round first = 0; !in.done();) {
    const auto kind = decoded<Addition::Kind>(in);
    const auto position = in.number<std::uint32_t>(sensor_count - 1);
    first ^= in.number(no_round - 1);
    const std::uint64_t steps = in.number() - 1;
    const Round size = kind == Addition::Kind::repeat ? in.number(no_round - first) : 1;
    visit(Addition{{first, first + size}, steps, position, kind});
  }
}

}  // namespace grove::gateway
