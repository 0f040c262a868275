#include "gateway/admission/takeover_notes.h"

#include "gateway/admission/input_notes.h"

namespace grove::gateway {
namespace {

constexpr auto choice_key = "choice";

// The first note lists them, and each later one takes some away.
InputNote note_of(const std::string& session, const std::set<SensorNumber>& sensors, bool is_first) {
  SensorSet set;
  for (const SensorNumber sensor : sensors) set.append(sensor);
  InputNote note{takeovers_key(session), is_first, {}};
  ByteWriter out(note.bytes);
  encode_all(out, is_first, set);
  return note;
}

}  // namespace

std::set<SensorNumber> read_takeovers(std::span<const Bytes> notes) {
  std::set<SensorNumber> sensors;
  for (const Bytes& note : notes) {
    if (note.empty()) continue;
    ByteReader in(note);
    const bool is_first = in.number<bool>();
    decoded<SensorSet>(in).for_each([&](SensorNumber sensor) {
      if (is_first) {
        sensors.insert(sensors.end(), sensor);
      } else {
        sensors.erase(sensor);
      }
    });
  }
  return sensors;
}

std::string takeovers_key(const std::string& session) { return "takeovers " + session; }

InputNote note_of_ended_takeovers(const std::string& session, const std::set<SensorNumber>& sensors) {
  return note_of(session, sensors, false);
}

void note_takeovers(Admission& admission, const SensorSet& ids) {
  if (ids.empty()) return;
  Spool& spool = admission.spool;
  std::set<std::string> sessions = sessions_with_notes(spool);
  sessions.insert(admission.settings.sessions.begin(), admission.settings.sessions.end());
  for (const std::string& session : sessions) {
    std::set<SensorNumber> sensors = read_takeovers(spool.notes(takeovers_key(session)));
    const std::size_t noted = sensors.size();
    ids.for_each([&](SensorId id) {
      if (id < admission.campus().sensors.size()) sensors.insert(spool.number_of(id));
    });
    if (sensors.size() > noted) spool.add_note(note_of(session, sensors, true));
  }
}

void note_takeovers_at_start(Admission& admission, const std::string& choice, std::uint32_t last_version) {
  Spool& spool = admission.spool;
  const Bytes own(choice.begin(), choice.end());
  const bool is_same_choice = spool.notes(choice_key) == std::vector<Bytes>{own};
  if (!is_same_choice) spool.add_note({choice_key, true, own});
  std::vector<SensorRange> lacking;
  for (const auto& [segment, account] : spool.accounts()) {
    account.wanted.for_each([&](SensorId id) {
      const SensorNumber number = spool.number_of(id);
      const bool is_new = number == id && admission.campus().sensors[id].added_in > last_version;
      if (!admission.seats.has_open_seat(number) && !(is_new && is_same_choice))
        lacking.push_back({id, id + 1});
    });
  }
  note_takeovers(admission, *SensorSet::from_disjoint(std::move(lacking)));
}

}  // namespace grove::gateway
