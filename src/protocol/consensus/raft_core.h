#pragma once

#include <memory>
#include <optional>

#include "protocol/consensus/replica_messages.h"
#include "protocol/consensus/replica_status.h"

namespace grove {

// libraft's state machine. It decides terms, votes, whether logs match and what is committed. It sees
// only the terms of the entries after a recent checkpoint, never their content, and what it would send
// to followers is left to FollowerFeed. Messages given to it must be of the current term.
//
// libraft never forgets a vote or an acknowledgment, though the replica that gave it may have lost its disk.
// So the caller counts majorities, and libraft knows of one peer, which stands for the rest of a majority.
class RaftCore {
 public:
  enum class Role : std::uint8_t { follower, candidate, leader };

  struct Start {
    ReplicaId id = 0;
    bool is_lone = false;
    Term term = 0;  // Its vote in this term counts as spent.
    LogPosition committed;
    std::vector<Term> later_terms;  // Of the synced entries that follow.
    Micros leader_patience = 0;     // How long a leader goes on without hearing from a majority.
  };

  struct AppendOutcome {
    bool matches = false;
    std::size_t entries_held = 0;  // Any further entries replace the rest of the log.
  };

  // A lone replica leads at once. Whenever a core starts to lead it adds one entry, to open its term.
  explicit RaftCore(const Start& start);
  ~RaftCore();

  Role role() const;
  Term term() const;
  LogIndex commit_index() const;

  // Becomes a follower in a later term.
  void adopt_term(Term term);
  // These two return a request for every peer, if there is one to send.
  std::optional<replica_message::VoteRequest> campaign();
  std::optional<replica_message::VoteRequest> on_majority_vote();
  // For a candidate: which kind of vote it waits for.
  bool is_in_pre_vote() const { return in_pre_vote_; }
  bool grant(ReplicaId from, const replica_message::VoteRequest& request);

  // Null if the append contradicts a committed entry.
  std::optional<AppendOutcome> on_append(ReplicaId from, const replica_message::Append& append);
  void on_synced(LogIndex index);
  void forget_through(LogPosition committed);

  // For a leader.
  void add_entry();
  // With 0, the majority has only shown that it is there.
  void on_majority_stored(LogIndex index);
  void check_majority();

  void set_time(Micros now);

 private:
  struct Library;

  std::unique_ptr<Library> library_;
  bool in_pre_vote_ = false;
};

}  // namespace grove
