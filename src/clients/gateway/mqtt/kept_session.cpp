#include "clients/gateway/mqtt/kept_session.h"

#include <absl/strings/str_split.h>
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

std::set<std::string> sessions_with_notes(const Spool& spool) {
  std::set<std::string> sessions;
  for (const auto& [key, notes] : spool.all_notes()) {
    const std::size_t start = key.find("mqtt ");
    if (start != std::string::npos && has_content(notes)) sessions.insert(key.substr(start));
  }
  return sessions;
}

KeptClientId noted_client_id(const Spool& spool, const std::string& session) {
  const std::vector<Bytes> notes = spool.notes(client_id_key_prefix + session);
  if (notes.empty() || notes.back().empty()) return {client_id_in(session), client_id_in(session)};
  return KeptClientId::read(notes.back());
}

void rename_notes(Spool& spool, const std::string& from, const std::string& to) {
  const std::map<std::string, std::vector<Bytes>> all = spool.all_notes();
  for (const auto& [key, notes] : all) {
    if (!key.ends_with(from)) continue;
    const std::string new_key = key.substr(0, key.size() - from.size()) + to;
    spool.add_note({new_key, true, {}});
    for (const Bytes& note : notes) spool.add_note({new_key, false, note});
    spool.add_note({key, true, {}});
  }
}

// A broker that is gone may be this one under another address. If it is not, it needs its receipts again at
// its return. So only the sources of held values go over, since a will is never wrong to heed.
void take_former_wills(Admission& admission, const std::string& session, std::set<std::string> formers) {
  Spool& spool = admission.spool;
  const std::vector<std::string>& present = admission.settings.sessions;
  if (has_content(spool.notes(wills_key_prefix + session)) ||
      (present.size() > 1 && formers.contains(session)))
    return;
  std::erase_if(formers, [&](const std::string& former) {
    return std::ranges::count(present, former) > 0 || !has_content(spool.notes(wills_key_prefix + former));
  });
  if (formers.size() == 1)
    rename_notes(spool, wills_key_prefix + *formers.begin(), wills_key_prefix + session);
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
  if (const std::set<std::string> known = sessions_with_notes(spool); !known.contains(session))
    take_former_session(admission, broker, known);
  take_former_wills(admission, session, sessions_with_notes(spool));
  KeptClientId id = noted_client_id(spool, session);
  const bool is_inherited = id.given != broker.client_id;
  if (id.used == broker.client_id || (broker.has_default_client_id && !is_inherited)) {
    id.given = broker.client_id;
    if (is_inherited) spool.add_note(id.note_for(session));
    return "";
  }
  // Only one successor can have all of a predecessor's segments.
  const std::set<std::string> theirs = names_in(id.given, admission.campus());
  if (broker.has_default_client_id && !theirs.empty() &&
      std::ranges::includes(names_in(broker.client_id, admission.campus()), theirs)) {
    id.given = broker.client_id;
    spool.add_note(id.note_for(session));
    return "";
  }
  spool.add_note({session, true, {}});
  spool.add_note(KeptClientId{broker.client_id, broker.client_id, true}.note_for(session));
  return fmt::format("keeps what came since the last gateway left for the client id {}, and not for ours",
                     id.used);
}

KeptClientId kept_client_id(const Spool& spool, const BrokerSettings& broker) {
  return noted_client_id(spool, session_name(broker));
}

}  // namespace grove::gateway
