#include "gateway/host/refusals.h"

#include "gateway/host/salvage.h"

namespace grove::gateway {
namespace {

constexpr auto refusals_key = "refusals";
// The other hosts hear nothing of this one meanwhile.
constexpr std::size_t bytes_per_read = std::size_t{2} << 20;
constexpr std::size_t max_found = std::size_t{1} << 20;
// Each listing writes the whole file.
constexpr Micros listing_pause = second;

}  // namespace

journal::RecordSpan refusals_in(const Spool& spool) {
  const std::vector<Bytes> notes = spool.notes(refusals_key);
  if (notes.empty()) return {};
  ByteReader in(notes.back());
  return decoded<journal::RecordSpan>(in);
}

void note_refusals(Spool& spool, LogIndex first_record) {
  const LogIndex earliest = refusals_in(spool).first;
  InputNote note{refusals_key, true};
  ByteWriter out(note.bytes);
  encode(out, journal::RecordSpan{earliest != 0 ? earliest : first_record, first_record});
  spool.add_note(note);
}

Micros RefusalLister::work(const journal::Copy& copy, journal::RecordSpan refusals, Micros now) {
  const auto can_read = [&] {
    return !has_listed(refusals) && found_.size() < max_found && reader_->next() <= copy.committed_index();
  };
  const LogIndex start = std::max({through_ + 1, refusals.first, copy.outline().first_index()});
  if (!reader_ || reader_->next() < start) reader_.emplace(start);
  if (can_read()) read(copy, refusals.last);
  if (can_read()) return now;

  if (!found_.empty()) {
    if (now < lists_again_at_) return lists_again_at_;
    lists_again_at_ = now + listing_pause;
    if (!list_found(copy)) return lists_again_at_;
  }
  if (std::exchange(saved_, through_) != through_) disk_.save_listed_through(through_);
  return can_read() ? now : never;
}

// Only committed records, since another primary may replace the rest.
void RefusalLister::read(const journal::Copy& copy, LogIndex last) {
  const std::size_t limit = reader_->read_bytes() + bytes_per_read;
  while (through_ < last && reader_->next() <= copy.committed_index() && reader_->read_bytes() < limit) {
    const std::optional<Passage> passage = reader_->read(copy);
    if (!passage) continue;
    through_ = reader_->next() - 1;
    if (passage->is_snapshot) continue;
    for_each_change(passage->content, [&](Change kind, ByteReader& in) {
      if (kind == Change::refused) decode(in, found_.emplace_back());
    });
  }
}

// False if it must wait, for room or for the copy's first whole snapshot.
bool RefusalLister::list_found(const journal::Copy& copy) {
  const std::shared_ptr<const Campus> campus = campus_in(copy);
  if (!campus) return false;
  UndeliveredReadings readings;
  for (const Undelivered& reading : found_) {
    if (campus->sensors.stores(reading.sensor)) readings.add(reading);
  }
  if (!disk_.has_room_for(readings, *campus)) return false;
  disk_.keep(readings, *campus);
  found_.clear();
  return true;
}

}  // namespace grove::gateway
