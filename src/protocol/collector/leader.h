#pragma once

#include <deque>

#include "protocol/collector/campus_desk.h"
#include "protocol/collector/epochs.h"
#include "protocol/collector/flow_control.h"
#include "protocol/collector/questions.h"
#include "protocol/collector/slow_sources.h"
#include "protocol/collector/trouble_board.h"
#include "protocol/wire/standing_queue.h"

namespace grove {

// Trouble that only the leader sees.
struct LeaderFindings {
  std::vector<NodeId> twins;  // Relays of which two are running.
  std::vector<SegmentId> slow_segments;
  std::vector<SegmentId> refusing_segments;
  bool grace_is_paused = false;
  std::string release;  // The leader's own.
  std::vector<OtherRelease> other_releases;
  std::vector<SegmentId> segments_with_survivor;  // In order. As in a SignOfLife.
  std::vector<AwaitedSpare> awaited_spares;
  std::vector<TroubleNews> gateways;
  bool is_overloaded = false;
  std::vector<SlowRelay> slow_relays;

  GROVE_FIELDS(twins, slow_segments, refusing_segments, grace_is_paused, release, other_releases,
               segments_with_survivor, awaited_spares, gateways, is_overloaded, slow_relays)
};

struct LeaderStatus {
  bool leading = false;
  std::uint64_t epoch = 0;             // Within the term.
  std::uint64_t epochs_started = 0;    // By this process.
  std::uint64_t restarts = 0;          // Those of them in which every relay dropped what it held.
  std::uint64_t refused_partials = 0;  // Within the term.
  bool surveying = false;
  bool planning = false;  // A better plan is being made, or waits to be put to use.
  Round credit_end = 0;
  LeaderFindings findings;
};

// What a replica does for one term as leader: it runs the epochs, feeds the log, and answers from what
// commits.
class Leader final : private Epochs::Listener {
 public:
  struct Surroundings {
    const Ledger& committed;
    ReplicatedLog& log;
    Mesh& mesh;
    PlanBook& plans;
    CollectorHost& host;
    Micros replica_started = 0;
  };

  Leader(std::uint64_t term, const Surroundings& surroundings, Micros now);

  // An edit of the campus or a retirement. It goes into the log once the leases that it ends are recalled
  // and the disks have room, unless it is withdrawn before.
  void submit(Command command, std::stop_token withdrawal = {});
  // Those that wait are in no log, and nobody has been told that they hold.
  void answer(GatewayReport report, std::function<void(GatewayAnswer)> on_answer) {
    questions_.answer(std::move(report), std::move(on_answer));
  }
  void post(TroubleNews news, Micros now) { troubles_.post(std::move(news), now); }
  void drop_waiting_edits() { questions_.drop_edits(); }
  // These two go in the term's first entry, before any answer is given or any round can become final.
  void begin_history(LostLog lost) { feed_.add(std::move(lost)); }
  void await_edit(std::uint32_t known_version) { feed_.add(AwaitEdit{known_version}); }
  void on_partial(LinkId link, Partial partial, std::unique_ptr<const PartialCoding> coding);
  void on_message(LinkId link, MessageType type, ByteReader& in, Micros now);
  void on_link_live();
  void on_complaint(const Complaint& complaint, Micros now) {
    if (ahead().campus()) epochs_.slow_relays().hear(complaint, *ahead().campus(), now);
  }
  void on_session_end(LinkId link) { feedback_.on_session_end(link); }
  // For each of this term's entries, with the outcome of each command.
  void on_applied(std::vector<Ledger::Outcome> outcomes);
  Micros poll(Micros now);

  std::uint64_t term() const { return term_; }
  // With all that has been proposed or queued.
  const Ledger& ahead() const { return feed_.ahead(); }
  OwnEntry* next_to_apply() { return feed_.next_to_apply(); }
  // The same, with the edits that wait.
  const Campus& newest_campus() const;
  LeaderStatus status() const;
  const TroubleBoard& troubles() const { return troubles_; }
  std::vector<EditProgress> edit_progress(const SegmentIds& segments, Micros now) const;
  const WaitingMembers& waiting_members() const { return questions_.waiting_members(); }
  HistoryId later_history() const { return questions_.later_history(); }
  bool is_overloaded() const { return flow_.is_loaded(); }

 private:
  struct Arrival {
    Partial partial;
    Feedback::Origin origin;
    std::unique_ptr<const PartialCoding> coding;
    Micros time = never;  // Of the first poll that saw it.
  };

  void on_survey(Survey& survey, bool restarts) override;
  void on_plan(SetPlan plan) override { feed_.add(std::move(plan)); }
  Credit on_orders(const Orders& own, Micros now) override;
  void note_report(const GatewayReport& report, Micros now);
  void answer(const CampusRequest& request, Micros now);
  void update_credit(Micros now);
  void refuse(const Feedback::Origin& origin);
  void feed_arrivals(Micros now);
  Micros feed_log(Micros now);
  void check_grace(Micros now);
  Micros follow_sources(Micros now);
  Micros barrier_patience() const;

  std::uint64_t term_;
  Surroundings around_;
  LogFeed feed_;
  FlowControl flow_;
  Epochs epochs_;
  Feedback feedback_;
  Grace grace_;
  Questions questions_;
  SlowSources slow_sources_;
  TroubleBoard troubles_;
  SegmentBoard segments_;
  CampusDesk campus_desk_;
  RoundSet reached_;  // The relays, as of a survey that has ended.

  std::deque<Arrival> arrivals_;
  std::size_t arrived_bytes_ = 0;
  std::size_t coding_bytes_ = 0;            // Of those arrivals, and apart from arrived_bytes_.
  std::size_t arrivals_before_orders_ = 0;  // They may be from a link that was lost since.
  StandingQueue log_queue_;                 // Of the arrivals that a full entry leaves behind.
  std::uint64_t refused_partials_ = 0;
  bool log_has_moved_ = false;
  Micros log_moved_at_ = 0;
  Micros next_floor_ = 0;
  Micros next_grace_check_ = 0;
};

}  // namespace grove
