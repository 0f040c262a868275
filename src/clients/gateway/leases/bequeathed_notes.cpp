#include "clients/gateway/leases/bequeathed_notes.h"

namespace grove::gateway {
namespace {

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
    if (is_of_session) bequeathed.inputs.push_back(std::move(input));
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
  for (const auto& [key, notes] : inputs) {
    for (const Bytes& note : notes) spool.add_note({own_key(key), false, note});
  }
}

}  // namespace grove::gateway
