#pragma once

#include <atomic>
#include <future>
#include <map>

#include "io/deploy/backup_note.h"
#include "io/deploy/daily_backup.h"
#include "io/net/tls_transport.h"
#include "io/net/turn_times.h"
#include "io/storage/disk_log.h"
#include "io/storage/scrubber.h"
#include "nodes/api/api_host.h"
#include "nodes/replica/agreed_clock.h"
#include "nodes/replica/campus_chores.h"
#include "nodes/replica/clock_file.h"
#include "nodes/replica/log_margin.h"
#include "nodes/replica/log_times.h"
#include "nodes/replica/lost_log_file.h"
#include "nodes/replica/reach_watch.h"
#include "nodes/replica/replica_machine.h"
#include "nodes/replica/settled_clock.h"
#include "results/result_store.h"

namespace grove {

// One replica of the collector: joins its two machines to the network, the disk, the planner and the API.
class Replica final : ReplicaMachine, CollectorHost, public ApiHost {
 public:
  // Works whenever the loop runs. Throws UserError.
  Replica(EventLoop& loop, const ReplicaSettings& settings);

  ResultStore& results() { return results_; }
  // As for Consensus.
  void resume_in(Term term) { consensus_.resume_in(term); }

  bool read_barrier(Micros timeout) override;
  void post(std::function<void(Collector&, const ReplicaStatus&)> work) override;
  void found_log() override;
  bool override_wait() override;
  bool ask_for(const MembershipWish& wish) override { return consensus_.ask_for(wish); }
  bool pass_lead_to(std::uint32_t heir) override { return consensus_.pass_lead_to(heir, EventLoop::now()); }
  const Campus* installed_campus() const override { return first_campus_.get(); }
  ClockDoubt clock_doubt() override {
    return {unsettled_leap(), sealing_clock_.doubt_left(), !sealing_clock_.has_seen_leap()};
  }
  std::string backup_trouble() override;
  ReplicaTimes times() override;
  std::vector<Micros> longest_turns() const override { return turns_.longest_by_second(EventLoop::now()); }
  // Ends the loop, once a leader has handed over to the replica that reaches the most relays.
  void leave();
  // Fails every read barrier from now on, so that the API's threads can end.
  void stop_reads();
  // For a clean stop, once the loop has ended. It flushes the results, writes a checkpoint at the last
  // applied entry, and an ending for any later ones. A kill or a failure meanwhile loses nothing.
  void finish();
  // Takes new peers, addresses and keys. Throws UserError, and then keeps the old addresses and keys.
  void reconfigure(const ReplicaSettings& settings);

 private:
  Micros poll(Micros now) override;
  Parts parts() override { return {consensus_, collector_, log_}; }

  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) override;
  void on_restored(LogIndex index, const Ledger& ledger) override;
  bool is_whole() const override { return results_.is_whole(); }
  bool can_apply() const override { return results_.can_apply() && !campus_chores_.is_preparing(); }
  bool has_time_left() const override;
  void on_work() override { work_began_ = std::min(work_began_, EventLoop::now()); }
  std::optional<std::shared_ptr<const PreparedCampus>> prepared(std::string_view stored) override {
    return campus_chores_.prepared(stored);
  }
  void start_planning(PlanJob job) override;
  Micros unix_time() override { return clock_.unix_time(EventLoop::unix_time(), EventLoop::now()); }
  Micros unsettled_leap() override;
  Micros backup_age() override;
  LostLog lost_log(HistoryId of_backup) override {
    return read_lost_log(data_dir_, of_backup).value_or(LostLog());
  }
  void note(std::string_view line) override;

  void wake_from_any_thread();
  void send_aside(ReplicaId peer, Bytes message);  // From any thread.
  void serve_reads();
  void keep_house();
  void read_bulletins(Micros now);
  void compare_clocks();
  void watch_for_leaps();
  void compare_reach(std::span<const std::vector<NodeId>> rivals, Micros now);
  void compare_speed(std::span<const ReplicaCheck::Rival> rivals, const ReplicaStatus& status, Micros now);
  void post_bulletin();
  Micros retention() const;
  void enforce_retention(Micros now);
  void checkpoint_at_seal(LogIndex applied);
  void cut_log(Micros now);
  void request_backup(const ReplicaStatus& status, Micros now);
  void share_standing(const ReplicaStatus& status);
  void note_changes(const ReplicaStatus& status);

  // One barrier at a time serves all the reads that began before it. They wake without a lock, since there
  // may be hundreds.
  struct Reads {
    struct Batch {
      std::promise<bool> outcome;
      std::shared_future<bool> has_passed = outcome.get_future();
    };

    std::mutex mutex;
    std::optional<Batch> next;
    bool stopped = false;
    // Used on the loop alone.
    std::optional<Batch> served;
    std::uint64_t ticket = 0;
  };

  EventLoop& loop_;
  TurnTimes turns_;
  std::filesystem::path data_dir_;
  bool is_lone_;
  std::string api_url_;
  DailyBackup daily_backup_;
  Micros backup_request_due_ = 0;
  BackupNote backup_note_;
  std::map<ReplicaId, Micros> backups_began_;
  std::atomic<bool> wake_is_posted_ = false;
  Micros started_at_ = EventLoop::now();
  AgreedClock clock_;
  struct RetentionCheck {
    std::uint64_t ticket = 0;  // Of a read.
    Micros unix_time = 0;
    Micros at = 0;
  };
  std::optional<RetentionCheck> retention_check_;
  std::optional<SettledClock> retention_clock_;
  std::optional<Micros> retention_in_force_;  // When it last proved that it was up to date.
  bool clock_is_outvoted_ = false;
  bool doubts_clocks_ = false;
  ReachWatch reach_;
  bool is_outdone_ = false;
  std::vector<ReplicaId> heirs_;  // The peers that could lead with the most links to relays.
  bool is_leaving_ = false;
  LogTimes log_times_;
  std::map<ReplicaId, LogIndex> applied_by_peers_;
  DiskLog log_;
  ClockFile clock_file_{data_dir_};
  SealingClock sealing_clock_{clock_file_.load(), EventLoop::unix_time(), EventLoop::now()};
  Scrubber scrubber_{log_};
  ResultStore results_;
  TlsTransport transport_;
  std::shared_ptr<const Campus> first_campus_;
  CampusChores campus_chores_{[this] { wake_from_any_thread(); }};
  Micros work_began_ = never;  // In this poll.
  Consensus consensus_;
  Collector collector_;
  Reads reads_;
  Timer housekeeping_;
  LogMargin log_margin_;
  Micros checkpoint_due_ = 0;
  std::optional<LogPosition> last_applied_;  // Nothing while the state is that of a checkpoint.
  std::string last_status_line_;
  std::map<PlanJob::Kind, std::future<void>> planning_;
};

// Runs a replica and its API until SIGTERM or SIGINT.
void run_replica(const std::filesystem::path& settings_file);

}  // namespace grove
