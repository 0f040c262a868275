#include "gateway/spool/forgotten.h"

namespace grove::gateway {
namespace {

constexpr auto note_key = "forgotten";

struct Note {
  // Of the leases that are gone whole.
  struct Leases {
    Revision newest;
    Round end = 0;

    GROVE_FIELDS(newest, end)
  };

  std::uint64_t first_record = 1;
  std::map<std::uint64_t, CargoMark> starts;  // By token.
  Micros founded_unix = 0;                    // Of the log that had the leases below.
  std::map<SegmentId, Leases> leases;

  GROVE_FIELDS(first_record, starts, founded_unix, leases)
};

Note note_in(const Spool& spool) {
  const std::vector<Bytes> notes = spool.notes(note_key);
  if (notes.empty()) return {};
  ByteReader in(notes.back());
  return decoded<Note>(in);
}

void store(const Note& note, Spool& spool) {
  InputNote stored{note_key, true};
  ByteWriter out(stored.bytes);
  encode(out, note);
  spool.add_note(stored);
}

}  // namespace

Forgotten forgotten_in(const Spool& spool, SegmentId segment, Micros founded_unix) {
  Forgotten forgotten;
  if (!spool.collector() || spool.collector()->founded_unix != founded_unix) return forgotten;
  const Note note = note_in(spool);
  for (const SpooledLease& lease : spool.accounts().at(segment).leases) {
    if (const auto start = note.starts.find(lease.token()); start != note.starts.end())
      forgotten.starts[lease.token()] = {start->second.row, start->second.addition};
  }
  if (const auto gone = note.leases.find(segment);
      gone != note.leases.end() && note.founded_unix == founded_unix)
    std::tie(forgotten.newest_lease, forgotten.leases_end) = gone->second.fields();
  return forgotten;
}

std::uint64_t first_noted_record(const Spool& spool) { return note_in(spool).first_record; }

void note_cargo_starts(Spool& spool, std::uint64_t first_record,
                       const std::map<std::uint64_t, CargoMark>& starts) {
  Note note = note_in(spool);
  note.first_record = first_record;
  note.starts = starts;
  store(note, spool);
}

void forget_lease(Spool& spool, SpooledLease& lease) {
  Note note = note_in(spool);
  if (std::exchange(note.founded_unix, spool.collector()->founded_unix) != spool.collector()->founded_unix)
    note.leases.clear();
  Note::Leases& gone = note.leases[lease.terms().segment];
  gone = {std::max(gone.newest, lease.terms().lease.order), std::max(gone.end, lease.span().end)};
  store(note, spool);
  spool.forget(lease);
}

}  // namespace grove::gateway
