#pragma once

#include <deque>
#include <optional>
#include <variant>

#include "protocol/collector/change_pace.h"
#include "protocol/collector/intake.h"
#include "protocol/collector/pack.h"
#include "protocol/collector/plan_book.h"
#include "protocol/collector/waiting_requests.h"
#include "protocol/consensus/replicated_log.h"

namespace grove {

struct LeaderStatus {
  bool leading = false;
  std::uint64_t epoch = 0;           // Within the term.
  std::uint64_t epochs_started = 0;  // By this process.
  bool surveying = false;
  bool planning = false;  // A better plan is being made, or waits to be put to use.
  Round credit_end = 0;
};

// What a replica does for one term as leader: it runs the epochs, feeds the log, and answers from what
// commits.
class Leader {
 public:
  struct Surroundings {
    const Ledger& committed;
    ReplicatedLog& log;
    Mesh& mesh;
    PlanBook& plans;
    CollectorHost& host;
  };

  Leader(std::uint64_t term, const Surroundings& surroundings, Micros now);

  // Queues a command that nobody waits for.
  void submit(Command command);
  void on_partial(LinkId link, const Partial& partial);
  void on_request(Request request) { requests_.add(std::move(request)); }
  void on_request(SupplementRequest request);
  // For each of this term's entries, with the outcome of each command.
  void on_applied(std::vector<Ledger::Outcome> outcomes);
  Micros poll(Micros now);

  std::uint64_t term() const { return term_; }
  // With all that has been proposed or queued.
  const Ledger& ahead() const { return ahead_; }
  LeaderStatus status() const;

 private:
  struct Asker {
    NodeId relay = 0;
    std::uint64_t ticket = 0;
    std::uint64_t token = 0;  // For a supplement.
  };
  using Waiter = std::variant<std::monostate, Intake::Origin, Asker>;

  void enqueue(Command command, Waiter waiter);
  Micros run_epochs(Micros now);
  void start_epoch(Micros now);
  void give_orders(Micros now);
  Micros feed_log(Micros now);
  void enqueue_requests(Micros now);
  void enqueue_supplements();
  void answer_supplement(const Asker& asker);
  Micros follow_rates(Micros now);
  Micros follow_pack(Micros now);

  std::uint64_t term_;
  Surroundings around_;
  Ledger ahead_;  // Only a filter: the log decides, and every answer comes from it.
  EntryWriter writer_;
  Pack pack_;

  std::vector<Command> commands_;
  std::vector<Waiter> waiters_;
  std::deque<std::vector<Waiter>> proposed_;
  Micros unix_time_ = 0;  // For the entry that is being filled.
  Micros last_entry_ = 0;
  bool wants_entry_ = false;  // Even an empty one.

  std::optional<Intake> intake_;  // Empty during a survey.
  WaitingRequests requests_;
  std::deque<SupplementRequest> supplements_;
  std::vector<bool> reached_;  // By node: whether it has orders.
  std::uint64_t epoch_number_ = 0;
  std::string epoch_cause_;
  std::uint32_t epoch_campus_version_ = 0;
  Micros epoch_started_ = 0;
  Micros survey_patience_ = 30 * second;
  ChangePace pace_;
  std::uint64_t rate_news_seen_ = 0;
  Micros last_rate_news_ = 0;
  Micros rates_unsettled_since_ = never;
  double ordered_rounds_per_s_ = 0;
  Micros next_hasty_plan_ = 0;
  std::uint64_t plans_seen_ = 0;
  bool has_better_plan_ = false;

  bool pack_moved_ = false;
  Micros log_moved_at_ = 0;
  Micros next_floor_ = 0;
  Micros next_grace_check_ = 0;
};

}  // namespace grove
