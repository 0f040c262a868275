#include "clients/gateway/leases/bequeathed_notes.h"

#include <limits>
#include <set>

#include "clients/gateway/payloads/sensor_table.h"

namespace grove::gateway {
namespace {

// Stands before a sensor's name, where 0.3.0 and 0.4.0 wrote its id. No id is as large.
constexpr std::uint64_t name_follows = std::uint64_t{std::numeric_limits<SensorId>::max()} + 1;

// `notes` are those of the session's client id.
std::string used_id(const std::string& session, std::span<const Bytes> notes) {
  return notes.empty() || notes.back().empty() ? client_id_in(session)
                                               : KeptClientId::read(notes.back()).used;
}

std::size_t size_of(const BequeathedNotes::Input& input) {
  std::size_t bytes = 0;
  for (const Bytes& note : input.notes) bytes += note.size();
  return bytes;
}

std::vector<std::string> without(std::vector<std::string> names, const std::vector<std::string>& others) {
  std::erase_if(names, [&](const std::string& name) { return std::ranges::count(others, name) > 0; });
  return names;
}

}  // namespace

void write_source(Bytes& note, std::string_view sensor, std::string_view topic) {
  ByteWriter out(note);
  out.number(name_follows);
  out.text(sensor);
  out.text(topic);
}

std::vector<std::pair<std::string, std::string>> read_sources(std::span<const Bytes> notes,
                                                              const Campus& campus) {
  std::vector<std::pair<std::string, std::string>> sources;
  for (const Bytes& note : notes) {
    for (ByteReader in(note); !in.done();) {
      const std::uint64_t id = in.number(name_follows);
      std::string sensor = id == name_follows ? in.text() : "";
      const std::string topic = in.text();
      if (id < campus.sensors.size()) sensor = campus.sensors[id].name;
      if (!sensor.empty()) sources.emplace_back(sensor, topic);
    }
  }
  return sources;
}

std::string client_id_in(const std::string& session) {
  return session.substr(session.find(' ', session.find(' ') + 1) + 1);
}

KeptClientId KeptClientId::read(ByteView note) {
  ByteReader in(note);
  return {std::string(in.text()), std::string(in.text()), !in.done() && in.number<bool>()};
}

InputNote KeptClientId::note_for(const std::string& session) const {
  InputNote note{client_id_key_prefix + session, true, {}};
  ByteWriter out(note.bytes);
  out.text(given);
  out.text(used);
  out.number(had_other_session);
  return note;
}

BequeathedNotes BequeathedNotes::of(const Spool& spool, std::vector<std::string> sessions) {
  std::vector<Input> all;
  for (const auto& [key, notes] : spool.all_notes()) all.push_back({key, notes});
  std::ranges::sort(all, {}, size_of);
  BequeathedNotes bequeathed{std::move(sessions)};
  for (Input& input : all) {
    const bool is_of_session = std::ranges::any_of(
        bequeathed.sessions, [&](const std::string& session) { return input.key.ends_with(session); });
    if (is_of_session || input.key == unanswered_writes_key) bequeathed.inputs.push_back(std::move(input));
  }
  return bequeathed;
}

void BequeathedNotes::store_in(Spool& spool, const std::vector<std::string>& own_sessions) const {
  const std::vector<std::string> theirs = without(sessions, own_sessions);
  const std::vector<std::string> ours = without(own_sessions, sessions);
  const auto own_key = [&](const std::string& key) {
    for (std::size_t index = 0; index < std::min(theirs.size(), ours.size()); ++index) {
      if (key.ends_with(theirs[index])) return key.substr(0, key.size() - theirs[index].size()) + ours[index];
    }
    return key;
  };
  spool.drop_notes();
  for (std::size_t index = 0; index < std::min(theirs.size(), ours.size()); ++index) {
    const std::string id = client_id_in(theirs[index]);
    if (id != client_id_in(ours[index])) spool.add_note(KeptClientId{id, id}.note_for(ours[index]));
  }
  // A broker that the predecessor did not read may have queued copies of what it has counted.
  for (std::size_t index = theirs.size(); !sessions.empty() && index < ours.size(); ++index) {
    const std::string id = client_id_in(ours[index]);
    spool.add_note(KeptClientId{id, id, true}.note_for(ours[index]));
  }
  for (const auto& [key, notes] : inputs) {
    for (const Bytes& note : notes) spool.add_note({own_key(key), false, note});
  }
}

void BequeathedNotes::store_beside(Spool& spool, const std::vector<std::string>& own_sessions) const {
  const auto notes_of = [&](const std::string& key) {
    const auto input = std::ranges::find(inputs, key, &Input::key);
    return input == inputs.end() ? std::vector<Bytes>() : input->notes;
  };
  std::set<std::string> own_ids;
  for (const std::string& own : own_sessions)
    own_ids.insert(used_id(own, spool.notes(client_id_key_prefix + own)));
  for (const std::string& session : own_sessions.empty() ? own_sessions : sessions) {
    const std::string& own = std::ranges::count(own_sessions, session) > 0 ? session : own_sessions.front();
    for (const Bytes& note : notes_of(sparkplug_key_prefix + session))
      spool.add_note({sparkplug_key_prefix + own, false, note});
    const std::string id = used_id(session, notes_of(client_id_key_prefix + session));
    const bool is_read = own_ids.contains(id);
    for (const Bytes& note : notes_of(wills_key_prefix + session))
      spool.add_note({(is_read ? wills_key_prefix : orphans_key_prefix) + own, false, note});
    if (is_read) continue;
    spool.add_note({unread_key_prefix + own, false, {id.begin(), id.end()}});
    MergedSession merged{id, client_id_in(session)};
    if (const std::vector<Bytes> served = notes_of(served_key_prefix + session);
        !served.empty() && !served.back().empty()) {
      ByteReader in(served.back());
      merged.segments = decoded<Served>(in).segments;
    }
    InputNote note{merged_key_prefix + own, false, {}};
    ByteWriter out(note.bytes);
    encode(out, merged);
    spool.add_note(note);
  }
}

}  // namespace grove::gateway
