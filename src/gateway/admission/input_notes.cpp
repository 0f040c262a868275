#include "gateway/admission/input_notes.h"

#include <limits>

#include "gateway/payloads/sensor_table.h"

namespace grove::gateway {
namespace {

// Stands before a sensor's name, where 0.3.0 and 0.4.0 wrote its id. No id is as large.
constexpr std::uint64_t name_follows = std::uint64_t{std::numeric_limits<SensorId>::max()} + 1;

constexpr auto primary_key = "primary";
constexpr auto successor_key = "last successor";
constexpr auto clock_key_prefix = "clock of ";

struct Primary {
  std::string host;
  std::vector<std::string> sessions;

  GROVE_FIELDS(host, sessions)
};

template <class Content>
Content noted(const Spool& spool, const std::string& key) {
  const std::vector<Bytes> notes = spool.notes(key);
  if (notes.empty() || notes.back().empty()) return {};
  ByteReader in(notes.back());
  return decoded<Content>(in);
}

template <class Content>
void note(Spool& spool, const std::string& key, const Content& content) {
  InputNote note{key, true, {}};
  ByteWriter out(note.bytes);
  encode(out, content);
  spool.add_note(note);
}

std::vector<std::string> without(std::vector<std::string> names, const std::vector<std::string>& others) {
  std::erase_if(names, [&](const std::string& name) { return std::ranges::count(others, name) > 0; });
  return names;
}

bool is_on_loopback(std::string_view session) {
  const std::string_view host = session.substr(session.find(' ') + 1);
  return host.starts_with("localhost:") || host.starts_with("127.") || host.starts_with("::1:");
}

// Each host has a localhost of its own, so only its place tells which broker that is.
std::vector<std::string> same_at_both(const std::vector<std::string>& theirs,
                                      const std::vector<std::string>& ours) {
  if (std::ranges::is_permutation(theirs, ours)) return ours;
  std::vector<std::string> same;
  for (std::size_t index = 0; index < ours.size(); ++index) {
    const std::string& name = ours[index];
    const bool goes_by_place = theirs.size() == ours.size() && is_on_loopback(name);
    if (goes_by_place ? theirs[index] == name : std::ranges::count(theirs, name) > 0) same.push_back(name);
  }
  return same;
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

KeptClientId noted_client_id(const Spool& spool, const std::string& session) {
  const std::vector<Bytes> notes = spool.notes(client_id_key_prefix + session);
  if (notes.empty() || notes.back().empty()) return {client_id_in(session), client_id_in(session)};
  return KeptClientId::read(notes.back());
}

bool has_content(const std::vector<Bytes>& notes) { return !std::ranges::all_of(notes, &Bytes::empty); }

std::set<std::string> sessions_with_notes(const Spool& spool) {
  std::set<std::string> sessions;
  for (const auto& [key, notes] : spool.all_notes()) {
    const std::size_t start = key.find("mqtt ");
    if (start != std::string::npos && has_content(notes)) sessions.insert(key.substr(start));
  }
  return sessions;
}

std::vector<SparkplugSession> sparkplug_sessions(const Spool& spool) {
  std::vector<SparkplugSession> sessions;
  for (const std::string& name : sessions_with_notes(spool)) {
    SparkplugSession session{spool.notes(name), spool.notes(sparkplug_key_prefix + name)};
    std::erase(session.receipts, Bytes());
    std::erase(session.births, Bytes());
    if (!session.births.empty()) sessions.push_back(std::move(session));
  }
  return sessions;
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

void take_over_sessions(Spool& spool, const std::string& host, const std::vector<std::string>& sessions) {
  const auto last = noted<Primary>(spool, primary_key);
  if (last.host == host && last.sessions == sessions) return;
  note(spool, primary_key, Primary{host, sessions});
  if (last.host == host || last.host.empty()) return;
  note(spool, successor_key, host);

  const std::vector<std::string> shared = same_at_both(last.sessions, sessions);
  const std::vector<std::string> theirs = without(last.sessions, shared);
  const std::vector<std::string> ours = without(sessions, shared);
  // One host's name for a broker may be the other's for another.
  const auto aside = [](std::size_t index) { return "aside " + std::to_string(index); };
  for (std::size_t index = 0; index < std::min(theirs.size(), ours.size()); ++index)
    rename_notes(spool, theirs[index], aside(index));
  for (std::size_t index = 0; index < ours.size() && !last.sessions.empty(); ++index) {
    const bool is_paired = index < theirs.size();
    const std::string id = client_id_in(is_paired ? theirs[index] : ours[index]);
    if (is_paired) rename_notes(spool, aside(index), ours[index]);
    const std::vector<Bytes> kept = spool.notes(client_id_key_prefix + ours[index]);
    // A broker that the last primary did not read may have queued copies of what it has counted.
    if (!is_paired || (id != client_id_in(ours[index]) && (kept.empty() || kept.back().empty())))
      spool.add_note(KeptClientId{id, id, !is_paired}.note_for(ours[index]));
  }
}

std::string host_of_sessions(const Spool& spool) { return noted<std::string>(spool, successor_key); }

void forget_receipts(Spool& spool) {
  for (const std::string& session : sessions_with_notes(spool)) {
    if (!has_content(spool.notes(session))) continue;
    // The id stays the journal's own.
    const std::string id = client_id_in(session);
    if (!has_content(spool.notes(client_id_key_prefix + session)))
      spool.add_note(KeptClientId{id, id}.note_for(session));
    spool.add_note({session, true, {}});
  }
}

void follow_clock_lead(Spool& spool, Sealer& sealer, const std::string& host, Instant now) {
  const std::string key = clock_key_prefix + host;
  const auto stored = std::bit_cast<Micros>(noted<std::uint64_t>(spool, key));
  const Micros lead = sealer.follow_clock_lead(stored, now);
  if (lead != stored) note(spool, key, std::bit_cast<std::uint64_t>(lead));
}

}  // namespace grove::gateway
