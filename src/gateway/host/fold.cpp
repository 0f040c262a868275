#include "gateway/host/fold.h"

namespace grove::gateway {

void Fold::read(const journal::Copy& copy, std::size_t bytes) {
  for (const std::size_t limit = reader->read_bytes() + bytes;
       !reader->is_at_end(copy) && reader->read_bytes() < limit;) {
    const std::optional<Passage> passage = reader->read(copy);
    if (!passage) continue;
    if (cargo) {
      if (!passage->is_snapshot) cargo->read(passage->content);
    } else if (passage->is_snapshot) {
      ByteReader in(passage->content);
      decode(in, snapshots);
      snapshots.note_place(reader->begun_at());
      snapshots.note_size(passage->content.size());
      folded.emplace().load(in);
    } else {
      snapshots.note_changes(passage->content.size());
      folded->replay(passage->content);
    }
  }
  if (reader->is_at_end(copy) && !cargo) begin_reading_cargo(*folded, copy);
}

void Fold::begin_reading_cargo(const Spool& spool, const journal::Copy& copy) {
  cargo = spool.cargo_reader();
  reader.emplace(std::max(snapshots.start_for(*cargo), copy.outline().first_index()));
}

}  // namespace grove::gateway
