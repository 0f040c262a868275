#include "gateway/mqtt/kept_session.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>
#include <spdlog/spdlog.h>

#include <set>

#include "gateway/admission/succession.h"

namespace grove::gateway {
namespace {

// The names and patterns in a default id.
std::vector<std::string> words_in(const std::string& id) {
  if (!id.starts_with(default_client_id_prefix)) return {};
  return absl::StrSplit(id.substr(default_client_id_prefix.size()), ',');
}

// The segments that a default id names. A word that names none, such as a pattern of sensors, stands for
// itself.
std::set<std::string> names_in(const std::string& id, const Campus& campus) {
  std::set<std::string> names;
  for (const std::string& word : words_in(id)) {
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

std::string loss_of_queue(const std::string& id) {
  return fmt::format("keeps what came since the last gateway left for the client id {}, and not for ours",
                     id);
}

// Otherwise another gateway may come to have that id by default.
bool can_keep(const std::string& id, const BrokerSettings& broker, const Campus& campus) {
  const std::set<std::string> ours = names_in(broker.client_id, campus);
  return broker.has_default_client_id && std::ranges::find_first_of(ours, names_in(id, campus)) != ours.end();
}

// What a session has been given before its first connection does not count.
std::set<std::string> known_sessions(const Spool& spool) {
  std::set<std::string> sessions = sessions_with_notes(spool);
  std::erase_if(sessions, [&](const std::string& session) {
    return !has_content(spool.notes(session)) && !has_content(spool.notes(client_id_key_prefix + session));
  });
  return sessions;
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
  std::set<std::string> used;
  for (const std::string& former : absent_sessions(admission)) {
    if (was_in_last_use(admission.spool, former)) used.insert(noted_client_id(admission.spool, former).used);
  }
  if (used.empty() || used.contains(broker.client_id)) return;
  const bool is_kept = used.size() == 1 && can_keep(*used.begin(), broker, admission.campus());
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
  if (formers.size() > 1 || (id.used != broker.client_id && !can_keep(id.used, broker, admission.campus()))) {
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

// Whether the default id names all of the other's sensors.
bool covers(const std::string& id, const std::string& other, const Campus& campus) {
  // This campus may be a slice, which lacks segments that the other id names or matches. So a pattern is
  // covered only by itself.
  const std::vector<std::string> own_words = words_in(id);
  const auto is_other_pattern = [&](const std::string& word) {
    return word.find_first_of("*?[") != std::string::npos && std::ranges::count(own_words, word) == 0;
  };
  if (std::ranges::any_of(words_in(other), is_other_pattern)) return false;
  std::set<std::string> ours = names_in(id, campus);
  std::set<std::string> theirs = names_in(other, campus);
  for (const Segment& segment : campus.segments) {
    if (theirs.erase(segment.name) > ours.erase(segment.name)) return false;
  }
  // What is left are such segments, or sensors, of which none means all.
  return theirs.empty() ? ours.empty() : std::ranges::includes(ours, theirs);
}

// Whether no other gateway can come for that queue. An id that a person has chosen may have been given to
// another client since.
bool is_ours_to_read(const LeftQueue& queue, const BrokerSettings& broker, const Campus& campus) {
  return (queue.had_same_sensors || covers(broker.client_id, queue.client_id, campus)) &&
         queue.client_id.starts_with(default_client_id_prefix);
}

// For a session that is new to the spool. It takes on one queue, and a SideReader reads the others. Returns
// what a queue that is not its to read has cost, or "".
std::string take_left_queue(Spool& spool, const BrokerSettings& broker) {
  std::vector<LeftQueue> queues = left_queues(spool);
  const bool has_own =
      std::erase_if(queues, [&](const LeftQueue& queue) { return queue.client_id == broker.client_id; }) > 0;
  const auto is_ours = [&](const LeftQueue& queue) {
    return is_ours_to_read(queue, broker, *spool.campus());
  };
  const auto heir = std::ranges::find_if(queues, is_ours);
  if (!has_own && broker.has_default_client_id && heir != queues.end())
    spool.add_note(KeptClientId{broker.client_id, heir->client_id}.note_for(session_name(broker)));
  std::erase_if(queues, is_ours);
  return queues.empty() ? "" : loss_of_queue(queues.front().client_id);
}

}  // namespace

std::string keep_session(Admission& admission, const BrokerSettings& broker) {
  Spool& spool = admission.spool;
  const std::string session = session_name(broker);
  if (const std::set<std::string> known = known_sessions(spool); !known.contains(session))
    take_former_session(admission, broker, known);
  if (!known_sessions(spool).contains(session)) take_former_id(admission, broker);
  std::string loss = known_sessions(spool).contains(session) ? "" : take_left_queue(spool, broker);
  if (!admission.settings.sessions.empty() && session == admission.settings.sessions.back())
    pass_on_left_queues(admission);
  take_former_notes(admission, session);
  KeptClientId id = noted_client_id(spool, session);
  const bool is_inherited = std::exchange(id.given, broker.client_id) != broker.client_id;
  if (id.used == broker.client_id ||
      (is_inherited ? can_keep(id.used, broker, admission.campus()) : broker.has_default_client_id)) {
    if (is_inherited) spool.add_note(id.note_for(session));
    return loss;
  }
  spool.add_note({session, true, {}});
  spool.add_note(KeptClientId{broker.client_id, broker.client_id, true}.note_for(session));
  return loss_of_queue(id.used);
}

std::string next_left_queue(Admission& admission, const BrokerSettings& broker) {
  const std::string session = session_name(broker);
  for (const LeftQueue& queue : left_queues(admission.spool, session)) {
    if (queue.client_id != noted_client_id(admission.spool, session).used &&
        is_ours_to_read(queue, broker, admission.campus()))
      return queue.client_id;
    forget_left_queue(admission.spool, session, queue.client_id);
  }
  return "";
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

KeptClientId kept_client_id(const Spool& spool, const BrokerSettings& broker) {
  return noted_client_id(spool, session_name(broker));
}

}  // namespace grove::gateway
