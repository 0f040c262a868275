#pragma once

#include <variant>
#include <vector>

#include "protocol/consensus/log_storage.h"

namespace grove::replica_message {

// Asks for a Report. Probes serve both the restart rule and the read barrier.
struct Probe {
  std::uint64_t number = 0;

  GROVE_FIELDS(number)
};

struct Report {
  std::uint64_t probe_number = 0;  // 0 in one that only keeps the connection alive.
  bool unproven =
      false;  // The sender has yet to meet the restart rule, and to reach the log that it was told of.
  LogPosition last;
  LogIndex leader_commit = 0;  // 0 unless the sender leads and has committed an entry of its term.
  bool is_founder = false;
  LogPosition once_reached;

  GROVE_FIELDS(probe_number, unproven, last, leader_commit, is_founder, once_reached)
};

struct VoteRequest {
  bool pre_vote = false;
  LogPosition last;

  GROVE_FIELDS(pre_vote, last)
};

struct Vote {
  bool pre_vote = false;
  bool granted = false;

  GROVE_FIELDS(pre_vote, granted)
};

struct Append {
  LogPosition previous;
  LogIndex leader_commit = 0;
  LogIndex leader_last = 0;
  std::vector<StoredEntry> entries;

  GROVE_FIELDS(previous, leader_commit, leader_last, entries)
};

// The follower's log is the leader's, and synced, up to here.
struct Stored {
  LogIndex index = 0;

  GROVE_FIELDS(index)
};

struct Mismatch {
  LogIndex previous = 0;  // Of the Append that was turned down.
  LogIndex try_after = 0;

  GROVE_FIELDS(previous, try_after)
};

struct MendRequest {
  LogIndex first = 0;

  GROVE_FIELDS(first)
};

struct Mend {
  LogIndex first = 0;
  std::vector<StoredEntry> entries;

  GROVE_FIELDS(first, entries)
};

// News for the status of the others, which consensus does not read.
struct Bulletin {
  Bytes content;

  GROVE_FIELDS(content)
};

// From the application of one replica to that of another.
struct Aside {
  Bytes content;

  GROVE_FIELDS(content)
};

// From a replica that is not whole. A peer can give it what it lacks only after applying this entry, and the
// leader that knew of the commit may be gone.
struct Committed {
  LogPosition position;

  GROVE_FIELDS(position)
};

// From a leader that proposes no more, to a follower that has its whole log: stand for election now.
struct TakeOver {
  GROVE_FIELDS()
};

// A type's number on the wire is its position here. A Checkpoint stands in for entries that were dropped.
using Body = std::variant<Probe, Report, VoteRequest, Vote, Append, Stored, Mismatch, Checkpoint, MendRequest,
                          Mend, Bulletin, Aside, Committed, TakeOver>;

// What the sender says of itself in every message.
struct Standing {
  Membership membership;
  // How many connections to other replicas it has heard from, since it started. See Consensus::note_meeting.
  std::uint64_t meetings = 0;
  bool would_lead = false;

  GROVE_FIELDS(membership, meetings, would_lead)
};

struct Message {
  Term term = 0;
  bool has_room = false;
  std::uint64_t bulk_taken_bytes = 0;  // Credit: the total that the sender has taken on this connection.
  Body body;
  Standing standing;
};

void serialize(const Message& message, Bytes& out);
// Throws MalformedInput.
Message parse(ByteView bytes);
// What a message counts for against a connection's credit.
std::size_t bulk_bytes(const Body& body);

}  // namespace grove::replica_message
