#include "gateway/mqtt/kept_session.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <set>

namespace grove::gateway {
namespace {

// A cleared note is empty.
bool has_content(const std::vector<Bytes>& notes) {
  return std::ranges::any_of(notes, [](const Bytes& note) { return !note.empty(); });
}

// The segments that a default id names. A word that names none, such as a pattern of sensors, stands for
// itself.
std::set<std::string> names_in(const std::string& id, const Campus& campus) {
  std::set<std::string> names;
  if (!id.starts_with(default_client_id_prefix)) return names;
  const std::vector<std::string> words = absl::StrSplit(id.substr(default_client_id_prefix.size()), ',');
  for (const std::string& word : words) {
    bool names_one = false;
    for (const Segment& segment : campus.segments) {
      if (word != segment.name && ::fnmatch(word.c_str(), segment.name.c_str(), 0) != 0) continue;
      names_one = true;
      names.insert(segment.name);
    }
    if (!names_one) names.insert(word);
  }
  return names;
}

// The gateway's slice does not show all that a pattern names, so the segments that were served under it must
// tell.
bool has_all_of_patterns(const std::set<std::string>& ours, std::string_view id,
                         const std::vector<std::string>& served) {
  return id.find_first_of("*?[") == std::string_view::npos ||
         (!served.empty() && std::ranges::includes(ours, served));
}

std::vector<std::string> segments_served_in(const Spool& spool, const std::string& session) {
  const std::vector<Bytes> notes = spool.notes(served_key_prefix + session);
  if (notes.empty() || notes.back().empty()) return {};
  ByteReader in(notes.back());
  return decoded<Served>(in).segments;
}

std::string describe_unread(std::string_view client_id) {
  return fmt::format("keeps what came since the last gateway left for the client id {}, and not for ours",
                     client_id);
}

// With `own_only`, what a session has been given before its first connection does not count.
std::set<std::string> sessions_with_notes(const Spool& spool, bool own_only = false) {
  std::set<std::string> sessions;
  for (const auto& [key, notes] : spool.all_notes()) {
    const std::size_t start = key.find("mqtt ");
    if (start == std::string::npos || !has_content(notes)) continue;
    if (!own_only || start == 0 || key.starts_with(client_id_key_prefix)) sessions.insert(key.substr(start));
  }
  return sessions;
}

KeptClientId noted_client_id(const Spool& spool, const std::string& session) {
  const std::vector<Bytes> notes = spool.notes(client_id_key_prefix + session);
  if (notes.empty() || notes.back().empty()) return {client_id_in(session), client_id_in(session)};
  return KeptClientId::read(notes.back());
}

std::set<std::string> absent_sessions(const Admission& admission) {
  std::set<std::string> sessions = sessions_with_notes(admission.spool);
  for (const std::string& present : admission.settings.sessions) sessions.erase(present);
  return sessions;
}

// One that has been left out for a run was dealt with then.
bool was_in_last_use(const Spool& spool, const std::string& session) {
  return has_content(spool.notes(session)) && !has_content(spool.notes(detours_key_prefix + session));
}

// No session is left that could hear of the held values that came in this one.
void orphan_holds(Admission& admission, const std::string& former) {
  Spool& spool = admission.spool;
  std::set<std::string> heard;
  for (const std::string& session : admission.settings.sessions) {
    for (const auto& source : read_sources(spool.notes(wills_key_prefix + session), admission.campus()))
      heard.insert(source.first);
  }
  InputNote note{orphans_key_prefix + admission.settings.sessions.front(), false, {}};
  for (const auto& [sensor, topic] :
       read_sources(spool.notes(wills_key_prefix + former), admission.campus())) {
    if (!heard.contains(sensor) || admission.ways().way_of(sensor) == former)
      write_source(note.bytes, sensor, topic);
  }
  if (!note.bytes.empty()) spool.add_note(note);
}

// A broker that was in use and is gone may be a new one under another address. If it is not, it needs its
// notes again at its return. So only what ends held values is copied, which is never wrong to heed.
void take_former_notes(Admission& admission, const std::string& session) {
  Spool& spool = admission.spool;
  const std::vector<std::string>& present = admission.settings.sessions;
  const auto is_in_use = [&](const std::string& name) { return has_content(spool.notes(name)); };
  for (const std::string& former : absent_sessions(admission)) {
    if (!was_in_last_use(spool, former)) continue;
    if (!present.empty() && session == present.front() && std::ranges::all_of(present, is_in_use))
      orphan_holds(admission, former);
    if (is_in_use(session)) continue;
    for (const char* const prefix : {wills_key_prefix, sparkplug_key_prefix}) {
      for (const Bytes& note : spool.notes(prefix + former)) spool.add_note({prefix + session, false, note});
    }
  }
}

// For a session that is new to the spool. Its broker may be a former one under another address, and the queue
// is then that of the id which was kept there.
void take_former_id(Admission& admission, const BrokerSettings& broker) {
  const std::set<std::string> ours = names_in(broker.client_id, admission.campus());
  std::set<std::string> used;
  for (const std::string& former : absent_sessions(admission)) {
    if (was_in_last_use(admission.spool, former)) used.insert(noted_client_id(admission.spool, former).used);
  }
  if (used.empty() || used.contains(broker.client_id)) return;
  const bool is_kept =
      broker.has_default_client_id && used.size() == 1 &&
      std::ranges::find_first_of(ours, names_in(*used.begin(), admission.campus())) != ours.end();
  const KeptClientId id{broker.client_id, is_kept ? *used.begin() : broker.client_id, !is_kept};
  admission.spool.add_note(id.note_for(session_name(broker)));
}

// For a spool that has no notes of this session.
void take_former_session(Admission& admission, const BrokerSettings& broker, std::set<std::string> formers) {
  const std::string session = session_name(broker);
  const std::string address = session.substr(0, session.size() - broker.client_id.size());
  std::erase_if(formers, [&](const std::string& former) { return !former.starts_with(address); });
  if (formers.empty()) return;
  const std::string& former = *formers.begin();
  KeptClientId id = noted_client_id(admission.spool, former);
  const std::set<std::string> ours = names_in(broker.client_id, admission.campus());
  // Otherwise another gateway may come to have the former id by default.
  const bool shares_a_segment =
      broker.has_default_client_id &&
      std::ranges::find_first_of(ours, names_in(id.used, admission.campus())) != ours.end();
  const bool is_same = id.used == broker.client_id;
  if (formers.size() > 1 || !(is_same || shares_a_segment)) {
    if (broker.has_default_client_id) {
      spdlog::warn(
          "this spool has had the session {} at the broker, whose queue is read only with --mqtt-client-id",
          id.used);
    }
    return;
  }
  rename_notes(admission.spool, former, session);
  if (id.given == client_id_in(former)) id.given = broker.client_id;
  admission.spool.add_note(id.note_for(session));
}

}  // namespace

std::string keep_session(Admission& admission, const BrokerSettings& broker) {
  Spool& spool = admission.spool;
  const std::string session = session_name(broker);
  if (const std::set<std::string> known = sessions_with_notes(spool, true); !known.contains(session))
    take_former_session(admission, broker, known);
  if (!sessions_with_notes(spool, true).contains(session)) take_former_id(admission, broker);
  take_former_notes(admission, session);
  std::string loss;
  if (const std::vector<Bytes> unread = spool.notes(unread_key_prefix + session); has_content(unread)) {
    std::set<std::string_view> ids;
    for (const Bytes& id : unread) ids.insert(as_text(id));
    ids.erase("");
    loss = describe_unread(fmt::format("{}", fmt::join(ids, " or ")));
    spool.add_note({unread_key_prefix + session, true, {}});
  }
  KeptClientId id = noted_client_id(spool, session);
  const bool is_inherited = id.given != broker.client_id;
  if (id.used == broker.client_id || (broker.has_default_client_id && !is_inherited)) {
    id.given = broker.client_id;
    if (is_inherited) spool.add_note(id.note_for(session));
    return loss;
  }
  // Only one successor can have all of a predecessor's segments.
  const std::set<std::string> theirs = names_in(id.given, admission.campus());
  const std::set<std::string> ours = names_in(broker.client_id, admission.campus());
  if (broker.has_default_client_id && !theirs.empty() && std::ranges::includes(ours, theirs) &&
      has_all_of_patterns(ours, id.given, segments_served_in(spool, session))) {
    id.given = broker.client_id;
    spool.add_note(id.note_for(session));
    return loss;
  }
  spool.add_note({session, true, {}});
  spool.add_note(KeptClientId{broker.client_id, broker.client_id, true}.note_for(session));
  return describe_unread(id.used);
}

AbsentSessions absent_sessions_of(const Admission& admission) {
  const auto has_receipts = [&](const std::string& session) {
    return has_content(admission.spool.notes(session));
  };
  // One that is new may be an absent one under another address.
  const bool are_all_known = std::ranges::all_of(admission.settings.sessions, has_receipts);
  AbsentSessions absent;
  for (const std::string& session : absent_sessions(admission)) {
    KeptClientId id = noted_client_id(admission.spool, session);
    if (id.had_other_session && !has_receipts(session)) continue;
    id.had_other_session = true;
    absent.notes.push_back(id.note_for(session));
    const bool is_left_out = are_all_known && has_receipts(session);
    if (is_left_out) absent.left_out.push_back(session);
    (is_left_out ? absent.notes_for_sparkplug : absent.notes).push_back({session, true, {}});
  }
  return absent;
}

std::set<std::string> merged_client_ids(const Admission& admission, const BrokerSettings& broker) {
  const Campus& campus = admission.campus();
  std::set<std::string> whole_segments;
  for (const auto& [segment, account] : admission.spool.accounts())
    whole_segments.insert(campus.segments[segment].name);
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (!campus.sensors[id].retired() && !admission.seats.has_seat(id))
      whole_segments.erase(campus.segments[campus.sensors[id].segment].name);
  }
  const auto is_ours = [&](const std::string& segment) { return whole_segments.contains(segment); };
  // A gateway has a default id only while it has one of its segments.
  const auto names_only_ours = [&](const std::string& id) {
    const std::set<std::string> names = names_in(id, campus);
    return !names.empty() && std::ranges::all_of(names, is_ours);
  };
  std::set<std::string> ids;
  for (const Bytes& note : admission.spool.notes(merged_key_prefix + session_name(broker))) {
    if (note.empty()) continue;
    ByteReader in(note);
    const auto merged = decoded<MergedSession>(in);
    // A kept id need not name all the segments whose readings are in its queue.
    if (names_only_ours(merged.used_id) && names_only_ours(merged.given_id) &&
        std::ranges::all_of(merged.segments, is_ours) &&
        has_all_of_patterns(whole_segments, merged.given_id, merged.segments))
      ids.insert(merged.used_id);
  }
  ids.erase(kept_client_id(admission.spool, broker).used);
  return ids;
}

KeptClientId kept_client_id(const Spool& spool, const BrokerSettings& broker) {
  return noted_client_id(spool, session_name(broker));
}

}  // namespace grove::gateway
