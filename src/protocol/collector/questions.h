#pragma once

#include <deque>
#include <stop_token>

#include "protocol/collector/barrier.h"
#include "protocol/collector/grace.h"
#include "protocol/collector/log_feed.h"
#include "protocol/collector/report_queue.h"
#include "protocol/collector/signs_of_life.h"
#include "protocol/mesh/riders.h"

namespace grove {

// What relays ask the leader, and what the operator wants of it, from arrival until the answer. Most of it
// first waits at the barrier.
class Questions {
 public:
  struct WaitingCommand {
    Command command;
    std::stop_token withdrawal;
  };

  Questions(const Ledger& committed, LogFeed& feed, Mesh& mesh, CollectorHost& host, Grace& grace)
      : committed_(committed), feed_(feed), mesh_(mesh), host_(host), grace_(grace), barrier_(mesh) {}

  // Throws MalformedInput.
  void on_message(LinkId link, MessageType type, ByteReader& in, Micros now);
  // The answer comes from the log as it is after this call, unless the leader is deposed or resets first.
  void answer(GatewayReport report, std::function<void(GatewayAnswer)> on_answer);
  // An edit of the campus or a retirement.
  void add(WaitingCommand waiting) {
    drop_withdrawn();
    commands_.push_back(std::move(waiting));
  }
  void drop_edits() {
    std::erase_if(commands_,
                  [](const WaitingCommand& each) { return std::holds_alternative<SetCampus>(each.command); });
  }
  // Relays repeat their inquiries when they are surveyed, and all else when they move. So it adds those that
  // wait for a finding to the relays that a local survey is to visit.
  void on_survey(Survey& survey, bool restarts);
  void on_orders(const Campus& campus);
  // After a term's first orders, if the relays have kept the leases that earlier leaders granted.
  void inherit_leases();

  // Those supplements that have waited too long for their rows go on without them, even while the log is
  // full. Returns when to call it again.
  Micros give_up_on_rows(Micros now);
  // These put into the log what may go there now.
  void answer_inquiries_about_old_leaders();
  void answer_supplements(Micros now);
  void answer_reports();
  void pass_edits_that_end_no_lease();
  // These three need the findings, and all partials that came before those to be in the log.
  // An inquiry waits at the barrier for `patience` at most. Returns when the next one's is over.
  Micros answer_inquiries(Micros patience, Micros now);
  void answer_the_rest(Micros now);
  // False if some of the sensors must wait for their leases to be recalled.
  bool expire(const SensorSet& sensors, Micros now);

  const std::deque<WaitingCommand>& commands() const { return commands_; }
  const WaitingMembers& waiting_members() const { return waiting_members_; }
  // The newest that has kept a report from its answer, or 0.
  HistoryId later_history() const { return later_history_; }

 private:
  struct WaitingInquiry {
    Inquiry inquiry;
    Micros since = 0;
  };

  void drop_withdrawn() {
    std::erase_if(commands_, [](const WaitingCommand& each) { return each.withdrawal.stop_requested(); });
  }
  bool have_passed(const std::set<std::uint64_t>& tokens, Micros now);
  std::set<std::uint64_t> ended_by(const Command& command) const;
  void end_leases(Command command, const std::set<std::uint64_t>& tokens);
  void on_request(Request request);
  void on_supplement(LinkId link, SupplementRequest request, Micros now);
  bool has_news(const Supplement& supplement) const;
  bool has_rows_of(const SupplementRequest& rider) const;
  void take(SupplementRequest request);
  void take_with_rows(SupplementRequest& rider);
  void answer(const Inquiry& inquiry);
  bool try_to_answer(Request& request, Micros now);
  void answer_supplement(const Ticket& ticket, std::uint64_t token, Way way = {});
  template <class Answer>
  void send(const Answer& answer);

  const Ledger& committed_;
  LogFeed& feed_;
  Mesh& mesh_;
  CollectorHost& host_;
  Grace& grace_;
  Barrier barrier_;
  WaitingMembers waiting_members_;
  HistoryId later_history_ = 0;
  std::deque<WaitingCommand> commands_;
  std::deque<Request> requests_;
  std::set<std::uint64_t> with_gaps_;  // The tokens of those requests that name a gap.
  std::deque<SupplementRequest> supplements_;
  Riders riders_;
  ReportQueue reports_;
  std::deque<WaitingInquiry> inquiries_;
  std::vector<Drained> early_drains_;
  std::vector<std::pair<Ticket, std::uint64_t>> answered_in_survey_;  // Supplements, with their tokens.
};

}  // namespace grove
