#include "clients/gateway/leases/estate.h"

#include <fmt/core.h>
#include <isa-l/igzip_lib.h>

#include <limits>
#include <memory>

#include "clients/gateway/leases/recent_readings.h"
#include "clients/gateway/payloads/sensor_table.h"

namespace grove::gateway {
namespace {

// Half of a relay's limit on a frame.
constexpr std::size_t max_packed_bytes = std::size_t{1} << 20;
constexpr std::size_t max_plain_bytes = std::size_t{64} << 20;

struct Contents {
  BequeathedNotes notes;
  std::vector<Deferred> parked;

  GROVE_FIELDS(notes, parked)
};

// Empty if it is too large.
Bytes pack(const Contents& contents) {
  Bytes plain;
  ByteWriter out(plain);
  encode(out, contents);
  if (plain.size() > max_plain_bytes) return {};
  Bytes packed;
  ByteWriter(packed).number(plain.size());
  const std::size_t start = packed.size();
  packed.resize(std::min(max_packed_bytes, start + 2 * plain.size() + ISAL_DEF_MAX_HDR_SIZE));
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->end_of_stream = 1;
  stream->next_in = plain.data();
  stream->avail_in = plain.size();
  stream->next_out = packed.data() + start;
  stream->avail_out = packed.size() - start;
  packed.resize(isal_deflate_stateless(stream.get()) == COMP_OK ? start + stream->total_out : 0);
  return packed;
}

Contents unpack(Bytes packed) {
  ByteReader header(packed);
  Bytes plain(header.number(max_plain_bytes));
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->avail_in = header.rest().size();
  state->next_in = packed.data() + packed.size() - state->avail_in;
  state->next_out = plain.data();
  state->avail_out = plain.size();
  require_format(isal_inflate_stateless(state.get()) == ISAL_DECOMP_OK,
                 "the last holder's notes are damaged");
  ByteReader in(plain);
  return decoded<Contents>(in);
}

}  // namespace

Estate Estate::of_notes(BequeathedNotes notes) {
  Estate estate{.service = {.incarnation = 1, .number = 1}, .ends_service = true};
  const std::string_view proofs_key = RecentReadings::note_key;
  if (const auto proofs = std::ranges::find(notes.inputs, proofs_key, &BequeathedNotes::Input::key);
      proofs != notes.inputs.end()) {
    estate.proofs = std::move(proofs->notes);
    notes.inputs.erase(proofs);
  }
  estate.contents = pack({std::move(notes)});
  return estate;
}

void EstateKeeper::note_serving() {
  ServiceRecord record = spool_.services();
  for (const auto& [segment, lease] : spool_.leases()) {
    const Pedigree& pedigree = lease.terms().lineage.pedigree;
    if (lease.terms().binds())
      record.own = std::max(record.own, {pedigree.incarnation(), record.own.number, pedigree.history()});
  }
  ++record.own.number;
  spool_.set_services(record);
}

Service EstateKeeper::service() const { return std::max(spool_.services().own, spool_.services().heard); }

Bytes EstateKeeper::contents(std::vector<std::string>& left_behind) const {
  Contents contents{BequeathedNotes::of(spool_, sessions_)};
  for (const auto& [sensor, items] : spool_.parked().by_sensor())
    contents.parked.insert(contents.parked.end(), items.begin(), items.end());
  sort_by_arrival(contents.parked);
  Bytes packed;
  // Parked readings are written to a file as well, so they make room first.
  while ((packed = pack(contents)).empty()) {
    if (contents.parked.empty()) {
      left_behind.push_back(contents.notes.inputs.back().key);
      contents.notes.inputs.pop_back();
    } else {
      contents.parked.erase(contents.parked.begin(), contents.parked.end() - std::ssize(contents.parked) / 2);
    }
  }
  if (const std::size_t rest = spool_.parked().size() - contents.parked.size(); rest > 0)
    left_behind.push_back(fmt::format("{} readings that have no lease", rest));
  return packed;
}

std::vector<Bytes> EstateKeeper::proofs(std::size_t max_bytes) const {
  if (spool_.reading_count() > spool_.parked().size()) return {};
  const std::vector<Bytes> notes = spool_.notes(RecentReadings::note_key);
  auto first = notes.end();
  for (; first != notes.begin() && std::prev(first)->size() <= max_bytes; --first)
    max_bytes -= std::prev(first)->size();
  return {first, notes.end()};
}

EstateKeeper::Outcome EstateKeeper::inherit(const Estate& estate, bool inputs_run) {
  ServiceRecord record = spool_.services();
  const Service& theirs = estate.service;
  std::vector<std::uint64_t> leaving;
  std::ranges::set_union(record.leaving, estate.leaving, std::back_inserter(leaving));
  record.leaving = std::move(leaving);
  spool_.set_services(record);
  // A lease that has merely ended may be one of this gateway's own.
  const bool is_own = estate.ends_service ? theirs.incarnation == record.own.incarnation &&
                                                theirs.history == record.own.history
                                          : theirs <= record.own;
  if (theirs.number == 0) silent_leases_.insert(theirs.incarnation);
  const auto was_leaving = [&](std::uint64_t lease) {
    return std::ranges::binary_search(record.leaving, lease);
  };
  const bool has_served = record.own != Service{};
  // Until it serves, any grant may bring the receipts.
  const bool was_cut_short = has_served ? theirs.number == 0 && was_leaving(theirs.incarnation)
                                        : std::ranges::any_of(silent_leases_, was_leaving);
  if (is_own) return {.was_cut_short = was_cut_short};
  const bool is_news = theirs > record.heard;
  Outcome outcome{.was_cut_short = was_cut_short,
                  .has_overlapped = is_news && (has_served || !spool_.parked().empty())};
  record.heard = std::max(record.heard, theirs);
  if (is_news && !inputs_run) {
    forget_sessions(true);
    for (const std::string& session : sessions_) {
      if (has_served) spool_.add_note({rivalled_key_prefix + session, true, {1}});
    }
    if (!estate.ends_service && theirs.number != 0) doubt_backlogs();
  }
  const bool takes_notes = !has_served && theirs == record.heard;
  std::vector<Bytes> proofs =
      takes_notes && !estate.proofs.empty() ? estate.proofs : spool_.notes(RecentReadings::note_key);
  if (!estate.contents.empty() && theirs > record.inherited) {
    record.inherited = theirs;
    Contents contents = unpack(estate.contents);
    outcome.parked = std::move(contents.parked);
    if (takes_notes) {
      contents.notes.store_in(spool_, sessions_);
    } else if (has_served && !inputs_run) {
      contents.notes.store_beside(spool_, sessions_);
    }
  } else if (!estate.contents.empty() && theirs < record.inherited && has_served && !inputs_run) {
    // Of a further gateway in a merger. Our receipts may still stand, so its births must not pass for ours.
    BequeathedNotes notes = unpack(estate.contents).notes;
    std::erase_if(notes.inputs,
                  [](const auto& input) { return input.key.starts_with(sparkplug_key_prefix); });
    notes.store_beside(spool_, sessions_);
  }
  outcome.has_new_proofs = proofs != spool_.notes(RecentReadings::note_key);
  for (std::size_t index = 0; outcome.has_new_proofs && index < proofs.size(); ++index)
    spool_.add_note({RecentReadings::note_key, index == 0, proofs[index]});
  spool_.set_services(record);
  return outcome;
}

void EstateKeeper::suspend() { spool_.set_services({.heard = service(), .inherited = service()}); }

void EstateKeeper::forget() {
  silent_leases_.clear();
  spool_.set_services({});
  // Held values outlast a restore.
  forget_sessions(std::ranges::any_of(
      spool_.leases(), [](const auto& each) { return !each.second.terms().lineage.holds.empty(); }));
}

// A will that ends a hold is never wrong to heed. A gateway that has served all along also keeps the nodes of
// its own sensors, whose births describe no data without the receipts.
void EstateKeeper::forget_sessions(bool keeps_wills) {
  std::vector<std::string_view> kept{RecentReadings::note_key, client_id_key_prefix};
  if (keeps_wills)
    kept.insert(kept.end(), {wills_key_prefix, unread_key_prefix, merged_key_prefix, orphans_key_prefix});
  if (spool_.services().own != Service{}) kept.insert(kept.end(), {sparkplug_key_prefix, served_key_prefix});
  std::vector<std::string> keys;
  for (const auto& entry : spool_.all_notes()) {
    if (std::ranges::none_of(kept, [&](std::string_view prefix) { return entry.first.starts_with(prefix); }))
      keys.push_back(entry.first);
  }
  for (const std::string& key : keys) clear_note(key);
}

// The last holder goes on in its sessions. So ours are others, and may have queued all that it has counted.
void EstateKeeper::doubt_backlogs() {
  for (const std::string& session : sessions_) {
    const std::vector<Bytes> notes = spool_.notes(served_key_prefix + session);
    if (!notes.empty() && !notes.back().empty()) continue;
    InputNote note{served_key_prefix + session, true, {}};
    ByteWriter out(note.bytes);
    encode(out, Served{.campus_version = std::numeric_limits<std::uint32_t>::max()});
    spool_.add_note(note);
  }
}

void EstateKeeper::clear_note(const std::string& key) {
  if (spool_.notes(key) != std::vector<Bytes>(1)) spool_.add_note({key, true, {}});
}

}  // namespace grove::gateway
