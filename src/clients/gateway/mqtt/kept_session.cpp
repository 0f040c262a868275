#include "clients/gateway/mqtt/kept_session.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "clients/gateway/leases/bequeathed_notes.h"

namespace grove::gateway {
namespace {

// A cleared note is empty.
bool has_content(const std::vector<Bytes>& notes) {
  return std::ranges::any_of(notes, [](const Bytes& note) { return !note.empty(); });
}

// Otherwise another gateway may come to have the former id by default.
bool share_a_segment(const std::string& id, const std::string& other_id) {
  const auto names = [](const std::string& whole) -> std::vector<std::string> {
    return absl::StrSplit(whole.substr(default_client_id_prefix.size()), ',');
  };
  const std::vector<std::string> ours = names(id);
  return std::ranges::find_first_of(ours, names(other_id)) != ours.end();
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

}  // namespace

void keep_session(Spool& spool, const BrokerSettings& broker) {
  const std::string session = session_name(broker);
  if (!broker.has_default_client_id || has_content(spool.notes(session))) return;
  const std::string stem = session.substr(0, session.size() - broker.client_id.size());
  std::vector<std::string> former_ids;
  for (const auto& [key, notes] : spool.all_notes()) {
    if (key.starts_with(stem) && has_content(notes)) former_ids.push_back(key.substr(stem.size()));
  }
  if (former_ids.empty()) return;
  BrokerSettings former = broker;
  former.client_id = former_ids.front();
  const std::string id = kept_client_id(spool, former);
  if (former_ids.size() > 1 || !id.starts_with(default_client_id_prefix) ||
      !share_a_segment(id, broker.client_id)) {
    spdlog::warn(
        "this spool has had the session {} at the broker, whose queue is read only with --mqtt-client-id",
        id);
    return;
  }
  rename_notes(spool, session_name(former), session);
  InputNote note{client_id_key_prefix + session, true, {}};
  ByteWriter out(note.bytes);
  out.text(broker.client_id);
  out.text(id);
  spool.add_note(note);
}

std::string kept_client_id(const Spool& spool, const BrokerSettings& broker) {
  const std::vector<Bytes> notes = spool.notes(client_id_key_prefix + session_name(broker));
  if (!broker.has_default_client_id || notes.empty() || notes.back().empty()) return broker.client_id;
  ByteReader in(notes.back());
  // A predecessor's note is not for a gateway of other segments.
  return in.text() == broker.client_id ? in.text() : broker.client_id;
}

}  // namespace grove::gateway
