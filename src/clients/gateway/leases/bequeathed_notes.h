#pragma once

#include <string>
#include <vector>

#include "clients/gateway/spool/spool.h"
#include "model/campus/campus.h"

namespace grove::gateway {

// Of the notes that say under which topic each held sensor's last value came.
inline constexpr auto wills_key_prefix = "wills ";
// Of those of a Sparkplug host.
inline constexpr auto sparkplug_key_prefix = "sparkplug ";
// Of those that say what the gateway served when the session last had no backlog.
inline constexpr auto served_key_prefix = "served ";
// Of those that say that another gateway has since served one of this one's segments.
inline constexpr auto rivalled_key_prefix = "rivalled ";
// Of those that name the client id of a predecessor's queue, which is not this gateway's.
inline constexpr auto unread_key_prefix = "unread ";
// Of a MergedSession for each, until it has read what it can of those queues.
inline constexpr auto merged_key_prefix = "merged ";
// Of that predecessor's notes of wills. The queue may have had news of those sensors.
inline constexpr auto orphans_key_prefix = "orphans ";
// Of those that name the sensors that had readings while the session was left out.
inline constexpr auto detours_key_prefix = "detours ";
// Of those that give the client id that a session has kept.
inline constexpr auto client_id_key_prefix = "client id ";
// Of the readings whose writers may not have had their answers. It belongs to no session.
inline constexpr auto unanswered_writes_key = "unanswered writes";

// One entry of a note of wills.
void write_source(Bytes& note, std::string_view sensor, std::string_view topic);
// Each sensor with its topic. The campus names those of 0.3.0 and 0.4.0. Throws MalformedInput.
std::vector<std::pair<std::string, std::string>> read_sources(std::span<const Bytes> notes,
                                                              const Campus& campus);

// The client id in a session's name, which is "mqtt HOST:PORT ID".
std::string client_id_in(const std::string& session);

// The content of such a note.
struct KeptClientId {
  std::string given;  // To the gateway that wrote it.
  std::string used;
  bool had_other_session = false;  // A predecessor has read the same messages under another id.

  static KeptClientId read(ByteView note);
  InputNote note_for(const std::string& session) const;
};

struct MergedSession {
  std::string used_id;
  std::string given_id;
  std::vector<std::string> segments;  // That it last served, if that is known.

  GROVE_FIELDS(used_id, given_id, segments)
};

// What the inputs remember, on its way to a successor: the brokers' sessions with their receipts and births.
struct BequeathedNotes {
  struct Input {
    std::string key;
    std::vector<Bytes> notes;

    GROVE_FIELDS(key, notes)
  };

  std::vector<std::string> sessions;  // A note is of the session whose name its key ends with.
  std::vector<Input> inputs;

  // The smallest first.
  static BequeathedNotes of(const Spool& spool, std::vector<std::string> sessions);
  // Replaces the spool's notes. Two gateways may reach a broker by different addresses, so sessions that
  // only one of them has are paired in order. Each keeps a note of the client id that its receipts belong to.
  void store_in(Spool& spool, const std::vector<std::string>& own_sessions) const;
  // For a gateway that stays in its own sessions. It notes the queues that it will not read.
  void store_beside(Spool& spool, const std::vector<std::string>& own_sessions) const;

  GROVE_FIELDS(sessions, inputs)
};

}  // namespace grove::gateway
