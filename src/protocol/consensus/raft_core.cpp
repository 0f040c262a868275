#include "protocol/consensus/raft_core.h"

#include <fmt/format.h>

#include <cstddef>
#include <cstdio>

// The header has no C++ guards, and its size checks define types where C++ allows none.
#define static_assert(...)
extern "C" {
#include <raft.h>
}
#undef static_assert

namespace grove {
namespace {

using replica_message::VoteRequest;

constexpr const char* any_address = "peer";
constexpr unsigned char message_version = 2;
constexpr ReplicaId rest_of_majority = replica_counts.back() + 1;

void require_success(int code) {
  if (code != 0) throw std::runtime_error(fmt::format("libraft failed: {}", raft_strerror(code)));
}

raft_message make_message(raft_message_type type, ReplicaId from) {
  raft_message message{};
  message.type = type;
  message.server_id = from;
  message.server_address = any_address;
  return message;
}

raft_event make_event(raft_event_type type) {
  raft_event event{};
  event.type = type;
  return event;
}

}  // namespace

struct RaftCore::Library {
  raft state{};
  raft_update update{};
  bool is_lone = false;
  raft_time now_ms = 0;
  raft_time skipped_ms = 0;

  int try_step(raft_event event) {
    event.time = now_ms + skipped_ms;
    return raft_step(&state, &event, &update);
  }
  void step(const raft_event& event) { require_success(try_step(event)); }
  int try_receive(raft_message message) {
    raft_event event = make_event(RAFT_RECEIVE);
    event.receive.message = &message;
    return try_step(event);
  }
  void receive(const raft_message& message) { require_success(try_receive(message)); }

  bool added_entries() const { return (update.flags & (RAFT_UPDATE_ENTRIES)) != 0; }

  const raft_message* sent(raft_message_type type) const {
    for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
      if (message.type == type) return &message;
    }
    return nullptr;
  }

  std::optional<VoteRequest> sent_vote_request() const {
    const raft_message* message = sent(RAFT_REQUEST_VOTE);
    if (message == nullptr) return std::nullopt;
    const raft_request_vote& request = message->request_vote;
    return VoteRequest{request.pre_vote, {request.last_log_term, request.last_log_index}};
  }

  bool ask_for_vote(ReplicaId from, Term term, const VoteRequest& request) {
    raft_message message = make_message(RAFT_REQUEST_VOTE, from);
    // Left to itself, libraft stays loyal to a dead leader until its own timer runs out.
    message.request_vote = {.version = message_version,
                            .term = term,
                            .candidate_id = from,
                            .last_log_index = request.last.index,
                            .last_log_term = request.last.term,
                            .disrupt_leader = true,
                            .pre_vote = request.pre_vote};
    receive(message);
    return sent(RAFT_REQUEST_VOTE_RESULT)->request_vote_result.vote_granted;
  }

  // The step that is given this frees its configuration.
  raft_snapshot_metadata snapshot_at(LogPosition position) const {
    raft_snapshot_metadata snapshot{
        .index = position.index, .term = position.term, .configuration_index = log_origin.index};
    raft_configuration_init(&snapshot.configuration);
    require_success(raft_configuration_add(&snapshot.configuration, state.id, "self", RAFT_VOTER));
    if (!is_lone)
      require_success(raft_configuration_add(&snapshot.configuration, rest_of_majority, "rest", RAFT_VOTER));
    return snapshot;
  }
};

RaftCore::RaftCore(const Start& start) : library_(std::make_unique<Library>()) {
  raft* state = &library_->state;
  library_->is_lone = start.is_lone;
  require_success(raft_init(state, nullptr, nullptr, start.id, any_address));
  raft_set_pre_vote(state, true);
  raft_set_election_timeout(state, start.leader_patience / millisecond);

  std::vector<raft_entry> entries;
  entries.reserve(start.later_terms.size());
  for (const Term term : start.later_terms) entries.push_back({.term = term, .type = RAFT_COMMAND});
  raft_snapshot_metadata snapshot = library_->snapshot_at(start.committed);
  raft_event event = make_event(RAFT_START);
  event.start = {.term = start.term,
                 .voted_for = start.id,
                 .metadata = &snapshot,
                 .start_index = start.committed.index + 1,
                 .entries = entries.data(),
                 .n_entries = static_cast<unsigned>(entries.size())};
  library_->step(event);
  if (role() == Role::leader) add_entry();
}

RaftCore::~RaftCore() { raft_close(&library_->state, nullptr); }

RaftCore::Role RaftCore::role() const {
  const auto state = raft_state(&library_->state);
  if (state == RAFT_LEADER) return Role::leader;
  return state == RAFT_CANDIDATE ? Role::candidate : Role::follower;
}

Term RaftCore::term() const { return raft_current_term(&library_->state); }

LogIndex RaftCore::commit_index() const { return raft_commit_index(&library_->state); }

void RaftCore::set_time(Micros now) {
  library_->now_ms = std::max<raft_time>(library_->now_ms, now / millisecond);
}

// A request on behalf of an empty log moves the term and cannot win the vote.
void RaftCore::adopt_term(Term term) { library_->ask_for_vote(library_->state.id, term, {}); }

std::optional<VoteRequest> RaftCore::campaign() {
  // The caller owns the election timer, so libraft's is run out.
  library_->skipped_ms += 2 * library_->state.election_timeout;
  library_->step(make_event(RAFT_TIMEOUT));
  const auto request = library_->sent_vote_request();
  if (request) in_pre_vote_ = request->pre_vote;
  return request;
}

std::optional<VoteRequest> RaftCore::on_majority_vote() {
  raft_message message = make_message(RAFT_REQUEST_VOTE_RESULT, rest_of_majority);
  message.request_vote_result = {.version = message_version,
                                 .term = term() + (in_pre_vote_ ? 1 : 0),
                                 .vote_granted = true,
                                 .pre_vote = in_pre_vote_};
  library_->receive(message);
  if (role() == Role::leader) {
    if (library_->added_entries()) {
      raft_free(library_->update.entries.batch->batch);
    } else {
      add_entry();
    }
    return std::nullopt;
  }
  const auto request = library_->sent_vote_request();
  if (request) in_pre_vote_ = false;
  return request;
}

bool RaftCore::grant(ReplicaId from, const VoteRequest& request) {
  return library_->ask_for_vote(from, term() + (request.pre_vote ? 1 : 0), request);
}

std::optional<RaftCore::AppendOutcome> RaftCore::on_append(ReplicaId from,
                                                           const replica_message::Append& append) {
  // libraft frees the batch unless it keeps some of the entries.
  void* batch = append.entries.empty() ? nullptr : raft_malloc(1);
  std::vector<raft_entry> entries;
  entries.reserve(append.entries.size());
  for (const StoredEntry& entry : append.entries) {
    entries.push_back({.term = entry.term, .type = RAFT_COMMAND, .batch = batch});
  }
  raft_message message = make_message(RAFT_APPEND_ENTRIES, from);
  message.append_entries = {.term = term(),
                            .prev_log_index = append.previous.index,
                            .prev_log_term = append.previous.term,
                            .leader_commit = append.leader_commit,
                            .entries = entries.data(),
                            .n_entries = static_cast<unsigned>(entries.size())};
  const int code = library_->try_receive(message);
  if (code == RAFT_SHUTDOWN) return std::nullopt;
  require_success(code);
  if (library_->added_entries()) {
    raft_free(batch);
    return AppendOutcome{.matches = true, .entries_held = entries.size() - library_->update.entries.n};
  }
  const bool matches = library_->sent(RAFT_APPEND_ENTRIES_RESULT)->append_entries_result.rejected == 0;
  return AppendOutcome{.matches = matches, .entries_held = entries.size()};
}

void RaftCore::on_synced(LogIndex index) {
  if (index <= library_->state.last_stored) return;
  raft_event event = make_event(RAFT_PERSISTED_ENTRIES);
  event.persisted_entries.index = index;
  library_->step(event);
}

void RaftCore::forget_through(LogPosition committed) {
  if (committed.index <= library_->state.trail.snapshot.index) return;
  raft_event event = make_event(RAFT_SNAPSHOT);
  event.snapshot = {.metadata = library_->snapshot_at(committed), .trailing = 0};
  library_->step(event);
}

void RaftCore::add_entry() {
  raft_entry entry{.term = term(), .type = RAFT_COMMAND, .batch = library_.get()};
  raft_event event = make_event(RAFT_SUBMIT);
  event.submit = {.entries = &entry, .n = 1};
  library_->step(event);
}

void RaftCore::on_majority_stored(LogIndex index) {
  raft_message message = make_message(RAFT_APPEND_ENTRIES_RESULT, rest_of_majority);
  message.append_entries_result = {
      .version = message_version, .term = term(), .last_log_index = index > commit_index() ? index : 0};
  library_->receive(message);
}

void RaftCore::check_majority() { library_->step(make_event(RAFT_TIMEOUT)); }

}  // namespace grove
