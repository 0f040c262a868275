#pragma once

#include <set>
#include <string>
#include <vector>

#include "gateway/admission/sealer.h"
#include "gateway/spool/spool.h"
#include "model/campus/campus.h"

namespace grove::gateway {

// Of the notes that say under which topic each held sensor's last value came.
inline constexpr auto wills_key_prefix = "wills ";
// Of those of a Sparkplug host.
inline constexpr auto sparkplug_key_prefix = "sparkplug ";
// Of those that say what the gateway served when the session last had no backlog.
inline constexpr auto served_key_prefix = "served ";
// Of the notes of wills of a session that has gone. Its queue may have had news of those sensors.
inline constexpr auto orphans_key_prefix = "orphans ";
// Of those that name the sensors that had readings while the session was left out.
inline constexpr auto detours_key_prefix = "detours ";
// Of those that give the client id that a session has kept.
inline constexpr auto client_id_key_prefix = "client id ";
// Of the readings whose writers may not have had their answers. It belongs to no session.
inline constexpr auto unanswered_writes_key = "unanswered writes";
// Of the last MQTT deliveries that a spool of format 1 knew. They hold until a session has notes of its own.
inline constexpr auto first_receipts_key = "first receipts";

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

// Throws MalformedInput.
KeptClientId noted_client_id(const Spool& spool, const std::string& session);

// What a journal knew of a broker's Sparkplug nodes, and of the messages that had brought that.
struct SparkplugSession {
  std::vector<Bytes> receipts;
  std::vector<Bytes> births;
};
std::vector<SparkplugSession> sparkplug_sessions(const Spool& spool);

// A cleared note is empty.
bool has_content(const std::vector<Bytes>& notes);
std::set<std::string> sessions_with_notes(const Spool& spool);
void rename_notes(Spool& spool, const std::string& from, const std::string& to);
// For a new primary. Two hosts may reach a broker by different addresses, so sessions that only one of them
// has are paired in order. Each keeps a note of the client id that its receipts belong to.
void take_over_sessions(Spool& spool, const std::string& host, const std::vector<std::string>& sessions);
// The one that has last taken them over from another, or empty.
std::string host_of_sessions(const Spool& spool);
// Another gateway may go on in its sessions, so their receipts will no longer fit.
void forget_receipts(Spool& spool);
// Keeps how far this host's clock is from the collector's, for its next start.
void follow_clock_lead(Spool& spool, Sealer& sealer, const std::string& host, Instant now);

}  // namespace grove::gateway
