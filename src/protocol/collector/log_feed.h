#pragma once

#include <deque>
#include <functional>

#include "protocol/collector/collector_host.h"
#include "protocol/consensus/replicated_log.h"
#include "protocol/mesh/feedback.h"

namespace grove {

// Gathers one leader's commands into entries, and remembers who waits for each.
class LogFeed {
 public:
  // Called once the entry is committed and applied.
  using Answer = std::function<void(Ledger::Outcome& outcome)>;
  using Waiter = std::variant<std::monostate, Feedback::Origin, Answer>;

  LogFeed(std::uint64_t term, const Ledger& committed, ReplicatedLog& log, CollectorHost& host)
      : term_(term), log_(log), host_(host), ahead_(committed) {}

  // With all that has been proposed or queued. Only a filter: the log decides, and every answer comes from
  // it.
  const Ledger& ahead() const { return ahead_; }
  // False, with nothing queued, if the partial conflicts.
  bool add(Partial partial, const Feedback::Origin& origin,
           std::unique_ptr<const PartialCoding> coding = nullptr);
  void add(Command command, Answer answer = {});
  // Makes sure of an entry, even an empty one. `then` is called once all that is queued is committed.
  void after_commit(std::function<void()> then);

  // When the next entry may be proposed.
  Micros next_entry() const;
  void propose(Micros now);
  bool is_idle() const { return proposed_.empty(); }
  // The oldest that is proposed and not yet applied, if any is.
  OwnEntry* next_to_apply() { return unapplied_.empty() ? nullptr : &unapplied_.front(); }
  // For each of this term's entries. Calls confirm(origin, whether the partial was taken).
  void on_applied(std::vector<Ledger::Outcome> outcomes,
                  const std::function<void(const Feedback::Origin&, bool)>& confirm);
  // What was proposed still commits, but nobody hears of it.
  void forget_waiters();

 private:
  struct Waiters {
    std::vector<Waiter> by_command;
    std::vector<std::function<void()>> afterwards;
  };

  Micros entry_time();

  std::uint64_t term_;
  ReplicatedLog& log_;
  CollectorHost& host_;
  Ledger ahead_;
  EntryWriter writer_;
  std::vector<Command> commands_;
  std::vector<std::unique_ptr<const PartialCoding>> codings_;  // For the first of those.
  Waiters waiters_;
  std::deque<Waiters> proposed_;
  std::deque<OwnEntry> unapplied_;   // The same entries.
  std::optional<Micros> unix_time_;  // Of the entry that is being filled, if one is.
  Micros last_entry_ = 0;
  Micros chapter_start_ = 0;
};

}  // namespace grove
