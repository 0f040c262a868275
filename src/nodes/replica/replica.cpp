#include "nodes/replica/replica.h"

#include <spdlog/spdlog.h>

#include "base/release.h"
#include "io/deploy/deployment.h"
#include "io/deploy/files.h"
#include "io/net/time_server.h"
#include "nodes/api/bulletin.h"
#include "nodes/replica/log_ending.h"
#include "nodes/replica/override.h"
#include "planner/plan.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr Micros retention_patience = 3600 * second;
constexpr Micros housekeeping_interval = 500 * millisecond;
constexpr Micros backup_request_gap = 30 * second;
constexpr Micros eager_interval = 10 * millisecond;
constexpr Micros eager_time = 3 * second;
// After this much applying, the loop sends what is ready and hears its peers.
constexpr Micros work_in_a_turn = 5 * millisecond;
constexpr Micros leader_pause_per_sensor = 5;

void log_line(std::string_view line) { spdlog::info("{}", line); }

ConsensusSettings consensus_settings(const ReplicaSettings& settings, const Campus& campus) {
  ConsensusSettings consensus{
      .id = settings.number, .replica_count = settings.count, .seed = std::random_device()()};
  // A needless election costs a survey of every relay, and the leader's longest pauses grow with the campus.
  const Micros pause = leader_pause_per_sensor * std::ssize(campus.sensors);
  consensus.election_timeout =
      std::max(consensus.election_timeout, std::min({pause, campus.round_period, longest_round_patience}));
  return consensus;
}

// A request that an earlier process left must not waive the rule for this one. Once the directory is locked,
// one may be new, and the operator would take its removal for success.
std::filesystem::path without_old_request(std::filesystem::path data_dir) {
  if (is_directory(data_dir)) take_override_request(data_dir);
  return data_dir;
}

}  // namespace

Replica::Replica(EventLoop& loop, const ReplicaSettings& settings)
    : loop_(loop),
      data_dir_(without_old_request(settings.data_dir)),
      is_lone_(settings.count == 1),
      api_url_(ApiAddress{settings.api.host, settings.api.port, settings.api_tls}.url()),
      daily_backup_(settings),
      backup_note_(settings),
      backups_began_{{settings.number, backup_note_.read()}},
      log_(data_dir_, settings.count == 1 ? storage::OnLoss::refuse : storage::OnLoss::cut,
           {.on_change = [this] { wake_from_any_thread(); }, .note = log_line}, as_lone_replica(settings)),
      results_(data_dir_, {settings.count - 1, std::bind_front(&Replica::send_aside, this)},
               [this] { wake_from_any_thread(); }),
      // Both machines bound what they send, but an entry of the largest size must pass.
      transport_(loop, settings.network, {.max_unsent_bytes = 2 * max_entry_bytes}),
      first_campus_(std::make_shared<const Campus>(decode_numbered(read_text_file(settings.first_campus)))),
      consensus_(consensus_settings(settings, *first_campus_), transport_, log_),
      collector_(first_campus_, transport_, consensus_, *this),
      housekeeping_(loop, [this] { keep_house(); }) {
  loop.time_turns(turns_);
  remove_ending(data_dir_);
  consensus_.on_aside(std::bind_front(&ResultStore::on_peer_message, &results_));
  consensus_.start(collector_, results_.flushed());
  transport_.on_note(log_line);
  transport_.drive(*this);
  scrubber_.set_applied(consensus_.applied_index());
  housekeeping_.set(EventLoop::now() + eager_interval);
}

void Replica::wake_from_any_thread() {
  if (wake_is_posted_.exchange(true)) return;
  loop_.post([this] {
    wake_is_posted_ = false;
    transport_.wake();
  });
}

void Replica::send_aside(ReplicaId peer, Bytes message) {
  loop_.post([this, peer, message = std::move(message)] {
    consensus_.send_aside(peer, message);
    transport_.wake();
  });
}

bool Replica::has_time_left() const {
  return work_began_ == never || EventLoop::now() - work_began_ < work_in_a_turn;
}

Micros Replica::poll(Micros now) {
  work_began_ = never;
  const Micros due = ReplicaMachine::poll(now);
  log_times_.follow(log_.last().index, consensus_.applied_index(), consensus_.leading_term() != 0, now);
  serve_reads();
  if (is_leaving_ && !consensus_.is_handing_over()) loop_.stop();
  return due;
}

void Replica::leave() {
  is_leaving_ = true;
  consensus_.hand_over(heirs_, EventLoop::now());
  if (!consensus_.is_handing_over()) return loop_.stop();
  log_line("handing the lead over before it stops");
  transport_.wake();
}

bool Replica::read_barrier(Micros timeout) {
  std::unique_lock lock(reads_.mutex);
  if (reads_.stopped) return false;
  const bool is_first = !reads_.next;
  const std::shared_future<bool> has_passed = (is_first ? reads_.next.emplace() : *reads_.next).has_passed;
  lock.unlock();
  if (is_first) wake_from_any_thread();
  return has_passed.wait_for(std::chrono::microseconds(timeout)) == std::future_status::ready &&
         has_passed.get();
}

void Replica::serve_reads() {
  if (consensus_.reads_passed() < reads_.ticket || !results_.is_current()) return;
  // Until the first entry after a restore, the backup would pass for the newest state of its history.
  if (collector_.ledger().campus() &&
      collector_.ledger().roll_call().history() < history_of(log_.last().term))
    return;
  if (reads_.served) {
    results_.refresh_completeness(collector_.ledger());
    reads_.served->outcome.set_value(true);
  }
  std::unique_lock lock(reads_.mutex);
  reads_.served = std::exchange(reads_.next, std::nullopt);
  lock.unlock();
  if (!reads_.served) return;
  reads_.ticket = consensus_.begin_read();
  transport_.wake();
}

void Replica::stop_reads() {
  const std::scoped_lock lock(reads_.mutex);
  reads_.stopped = true;
  for (std::optional<Reads::Batch>* batch : {&reads_.served, &reads_.next}) {
    if (auto ended = std::exchange(*batch, std::nullopt)) ended->outcome.set_value(false);
  }
}

void Replica::finish() try {
  transport_.hang_up();
  log_.finish();
  if (!results_.is_whole()) return;
  results_.flush();
  if (last_applied_) log_.save_checkpoint_now({*last_applied_, collector_.checkpoint()});
  const store::Manifest blocks = read_manifest(*store::disk_folder(data_dir_ / store::folder_name));
  write_ending(data_dir_, blocks, collector_, log_, consensus_.applied_index() + 1, log_.last().index);
} catch (const std::runtime_error& error) {
  log_line(
      fmt::format("the next start will replay the end of the log, since this stop failed: {}", error.what()));
}

void Replica::post(std::function<void(Collector&, const ReplicaStatus&)> work) {
  loop_.post([this, work = std::move(work)] {
    work(collector_, consensus_.status());
    transport_.wake();
  });
}

void Replica::reconfigure(const ReplicaSettings& settings) {
  consensus_.set_replica_count(settings.count, EventLoop::now());
  transport_.reconfigure(settings.network);
}

bool Replica::override_wait() {
  if (is_lone_ || !consensus_.waits_for_peers()) return false;
  log_line("the operator has overridden the restart rule");
  consensus_.override_restart_rule(term_above_any_earlier());
  return true;
}

void Replica::found_log() {
  post([this](Collector&, const ReplicaStatus&) { consensus_.found_log(); });
}

void Replica::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  campus_chores_.adopt(ledger.campus());
  results_.set_tag_history(collector_.tag_history());
  results_.set_forks(collector_.forks());
  results_.set_unknown_rounds(collector_.unknown_owners().rounds());
  results_.on_applied(applied, entry, ledger);
  // A leader's log has every committed entry. The store would ignore its new ones.
  if (consensus_.leading_term() != 0 && results_.flushed() > log_.last().index) throw ResultsAhead();
  last_applied_ = {entry.term, applied.index};
  checkpoint_at_seal(applied.index);
}

// A restart then replays only what is not flushed, and the log can be cut there.
void Replica::checkpoint_at_seal(LogIndex applied) {
  const Micros now = EventLoop::now();
  // A lone replica could not get past a damaged entry between its checkpoint and the end of its blocks.
  if (results_.sealed() != applied || (now < checkpoint_due_ && !is_lone_)) return;
  checkpoint_due_ = now + LogMargin::length(retention()) / checkpoints_per_retention;
  consensus_.request_checkpoint();
}

void Replica::cut_log(Micros now) {
  // Until the replay has reached them, the blocks may be of another log.
  if (!results_.is_current()) return;
  // Nobody can mend it, and no backup could be made.
  if (const auto damaged = log_.damaged_index(); is_lone_ && damaged && *damaged <= results_.flushed())
    consensus_.drop_before(results_.flushed() + 1);
  const LogIndex droppable = log_margin_.advance(results_.flushed(), now, retention());
  // The newest checkpoint's entry stays, and with it an earlier checkpoint, in case that one gets damaged.
  consensus_.drop_before(std::min(droppable, log_.newest_checkpoint_index()));
}

void Replica::share_standing(const ReplicaStatus& status) {
  PeerStanding standing{.has_leader = status.leader != 0, .is_in_step = consensus_.is_in_step()};
  for (const ReplicaStatus::PeerStatus& peer : status.peers) {
    if (!status.membership.has(peer.id)) continue;
    ++standing.peer_count;
    if (peer.connected) standing.connected.push_back(peer.id);
  }
  // The leader has the most to do.
  std::ranges::partition(standing.connected, [&](ReplicaId peer) { return peer != status.leader; });
  // Half, since their clocks and milestones differ.
  if (const auto& campus = collector_.ledger().campus(); campus && campus->hour_retention != 0)
    standing.hours_expiry = unix_time() - campus->hour_retention / 2;
  results_.set_standing(std::move(standing));
}

Micros Replica::retention() const {
  const auto& campus = collector_.ledger().campus();
  return campus ? campus->retention : 0;
}

void Replica::on_restored(LogIndex index, const Ledger& ledger) {
  last_applied_.reset();
  campus_chores_.adopt(ledger.campus());
  results_.set_tag_history(collector_.tag_history());
  results_.set_forks(collector_.forks());
  results_.set_unknown_rounds(collector_.unknown_owners().rounds());
  results_.on_restored(index, ledger, collector_.previews());
}

void Replica::note(std::string_view line) { log_line(line); }

void Replica::start_planning(PlanJob job) {
  std::future<void>& running = planning_[job.kind];
  running = std::async(std::launch::async, [this, job = std::move(job)] {
    try {
      post([take = job.take, plan = job.run()](Collector&, const ReplicaStatus&) { take(plan); });
    } catch (...) {
      loop_.post([failure = std::current_exception()] { std::rethrow_exception(failure); });
    }
  });
}

void Replica::keep_house() {
  const Micros now = EventLoop::now();
  // It should have heard the others' clocks before it leads. The first leader even fixes the time of round 0.
  const bool is_new = now < started_at_ + eager_time || !collector_.ledger().campus();
  housekeeping_.set(now + (is_new ? eager_interval : housekeeping_interval));
  if (consensus_.waits_for_peers() && take_override_request(data_dir_)) override_wait();
  if (const std::optional<HistoryId> known = collector_.history_to_outrank()) {
    log_line("an earlier restore or override had a faster clock, so this one begins again after it");
    consensus_.skip_to_term(first_term_of(*known + 1) + 1);  // The first of a history would found a log.
  }
  scrubber_.set_applied(consensus_.applied_index());
  if (results_.seal_if_idle(now)) consensus_.request_checkpoint();
  cut_log(now);
  enforce_retention(now);
  read_bulletins(now);
  compare_clocks();
  watch_for_leaps();
  campus_chores_.free_unused();
  if (const auto& campus = collector_.ledger().prepared_campus())
    collector_.outlier_watch().advance(*campus, collector_.samples(), now);
  post_bulletin();
  const ReplicaStatus status = consensus_.status();
  share_standing(status);
  request_backup(status, now);
  note_changes(status);
}

void Replica::read_bulletins(Micros now) {
  const ReplicaStatus status = consensus_.status();
  const auto& campus = collector_.ledger().campus();
  std::vector<std::vector<NodeId>> rivals;
  std::map<std::size_t, std::vector<ReplicaId>> rivals_by_links;
  std::vector<ReplicaCheck::Rival> rivals_in_speed;
  applied_by_peers_.clear();
  backups_began_[status.id] = backup_note_.read();
  std::erase_if(backups_began_, [&](const auto& each) { return !status.membership.has(each.first); });
  for (const ReplicaStatus::PeerStatus& peer : status.peers) {
    applied_by_peers_[peer.id] = peer.stored_index;
    if (peer.bulletin.empty() || !status.membership.has(peer.id)) continue;
    try {
      ByteReader in(peer.bulletin);
      const auto bulletin = decoded<Bulletin>(in);
      clock_.note_peer(peer.id, bulletin.own_clock, bulletin.clock_is_confirmed, EventLoop::now());
      sealing_clock_.note_peer(peer.id, bulletin.settled_time, bulletin.doubt_left, EventLoop::now());
      backups_began_[peer.id] = bulletin.backup_began;
      applied_by_peers_[peer.id] = bulletin.applied_index;
      if (peer.connected) {
        rivals_in_speed.push_back({peer.id, bulletin.times.vitals, bulletin.linked_relays});
        rivals.push_back(bulletin.linked_relays);
        rivals_by_links[bulletin.linked_relays.size()].push_back(peer.id);
      }
      if (campus && bulletin.samples && peer.id == status.leader)
        collector_.samples().copy(*bulletin.samples, campus->sensors.size(), now);
    } catch (const MalformedInput& error) {
      log_line(fmt::format("the bulletin of replica {} cannot be read: {}", peer.id, error.what()));
    }
  }
  heirs_ = rivals_by_links.empty() ? std::vector<ReplicaId>() : rivals_by_links.rbegin()->second;
  compare_reach(rivals, now);
  compare_speed(rivals_in_speed, status, now);
}

void Replica::compare_speed(std::span<const ReplicaCheck::Rival> rivals, const ReplicaStatus& status,
                            Micros now) {
  const bool gave_way = gives_way();
  compare_with(rivals, status.membership.last_voter(), log_.syncs(), is_outdone_, now);
  if (gave_way == gives_way()) return;
  log_line(gave_way ? "it no longer leaves the lead to others for being slow"
                    : "it is far slower than the other replicas, so it leaves the lead to them");
}

ReplicaTimes Replica::times() {
  ReplicaTimes times{vitals(), gives_way(), log_.syncs(), log_times_.commits()};
  if (consensus_.leading_term() == 0) return times;
  for (const auto& [id, applied] : applied_by_peers_)
    times.lags[id] = log_times_.lag_of(applied, EventLoop::now());
  return times;
}

void Replica::compare_reach(std::span<const std::vector<NodeId>> rivals, Micros now) {
  const std::vector<NodeId> linked = collector_.linked_relays(now);
  consensus_.set_unlinked(linked.empty() && !std::ranges::all_of(rivals, &std::vector<NodeId>::empty));
  const bool is_outdone = reach_.is_outdone(linked, collector_.reached_relays(), rivals, now);
  if (!std::exchange(is_outdone_, is_outdone) && is_outdone)
    log_line("another replica reaches relays that this one does not, so it leaves the lead to others");
}

Micros Replica::unsettled_leap() {
  const Micros leap = unix_time() - sealing_clock_.time(EventLoop::now());
  return leap > SettledClock::drift ? leap : 0;
}

void Replica::watch_for_leaps() {
  const Micros now = EventLoop::now();
  sealing_clock_.follow(unix_time(), is_clock_synchronized(), now);
  clock_file_.keep(sealing_clock_.time(now), now);
  const ClockDoubt doubt = clock_doubt();
  const bool doubts = doubt.is_worth_telling();
  if (std::exchange(doubts_clocks_, doubts) || !doubts) return;
  log_line(
      fmt::format("the clocks are {} s past the time that the replicas can vouch for. If they are wrong, set "
                  "them within {} s, after which gateways close rounds by them",
                  doubt.leap / second, doubt.wait_left / second));
}

void Replica::compare_clocks() {
  const Micros error = EventLoop::unix_time() - unix_time();
  const bool is_outvoted = std::abs(error) > AgreedClock::tolerance;
  if (std::exchange(clock_is_outvoted_, is_outvoted) || !is_outvoted) return;
  log_line(fmt::format("this machine's clock is {} s {} the other replicas', so it goes by theirs",
                       std::abs(error) / second, error > 0 ? "ahead of" : "behind"));
}

// Any replica's newest backup may be the only one that is left, so the oldest of those counts.
Micros Replica::backup_age() {
  Micros age = 0;
  for (const auto& [id, began] : backups_began_) age = std::max(age, BackupNote::age_of(began, unix_time()));
  return age;
}

// Only a backup of this release is sure to restore whole. It asks again, since systemd may not be watching
// yet.
void Replica::request_backup(const ReplicaStatus& status, Micros now) {
  const auto& campus = collector_.ledger().campus();
  if (!campus || campus->backup_folder.empty() || now < backup_request_due_ || status.leader == 0 ||
      !consensus_.is_in_step() || !results_.is_current())
    return;
  backup_request_due_ = now + backup_request_gap;
  daily_backup_.request_after_conversion();
}

std::string Replica::backup_trouble() {
  const auto& campus = collector_.ledger().campus();
  return campus && !campus->backup_folder.empty() ? daily_backup_.trouble() : "";
}

void Replica::post_bulletin() {
  const Micros own_clock = EventLoop::unix_time();
  const LeaderStatus leader = collector_.leader_status();
  Bytes bytes;
  ByteWriter out(bytes);
  encode(
      out,
      Bulletin{api_url_, release(), unix_time(), own_clock, clock_.is_confirmed(own_clock, EventLoop::now()),
               sealing_clock_.own_time(EventLoop::now()), sealing_clock_.own_doubt_left(),
               links_to_offer(EventLoop::now()), backup_note_.read(), backup_trouble(), results_.trouble(),
               consensus_.applied_index(), times(), collector_.link_use(), leader.findings,
               leader.leading ? Trailing<SampleNews>(collector_.samples().next_part()) : std::nullopt});
  consensus_.post_bulletin(std::move(bytes));
  transport_.wake();
}

void Replica::enforce_retention(Micros now) {
  const auto& campus = collector_.ledger().campus();
  if (!campus) return;
  if (!retention_clock_) {
    const std::optional<Micros> oldest = results_.kept_since();
    if (!oldest) return;
    // A start cannot tell a long stop from a wrong clock. After a restore this also leaves time to end the
    // backup's retention.
    retention_clock_.emplace(*oldest, now);
  }
  if (campus->retention == 0 && retention_in_force_ == 0) {
    retention_clock_->follow(unix_time(), now, retention_patience);
    return;
  }
  // A campus from a checkpoint or a replay may have a retention that was ended long ago.
  if (retention_check_ && consensus_.reads_passed() >= retention_check_->ticket) {
    const auto [ticket, asked_unix, asked_at] = *std::exchange(retention_check_, std::nullopt);
    // An operator who has just asked for results to be deleted may need the room now.
    const std::optional<Micros> before = std::exchange(retention_in_force_, campus->retention);
    if (before && campus->retention != 0 && (*before == 0 || campus->retention < *before))
      retention_clock_->believe(asked_unix, asked_at);
    const Micros time = std::min(retention_clock_->follow(asked_unix, asked_at, retention_patience),
                                 sealing_clock_.time(asked_at));
    const auto expiry = [&](Micros kept_for) { return kept_for == 0 ? 0 : time - kept_for; };
    results_.set_expiry({expiry(campus->retention), expiry(campus->minute_retention),
                         expiry(campus->hour_retention), std::max(unix_time(), sealing_clock_.time(now))});
  }
  if (!retention_check_) retention_check_ = {consensus_.begin_read(), unix_time(), now};
}

void Replica::note_changes(const ReplicaStatus& status) {
  const std::string line = fmt::format("{} in term {}{}{}", status.role, status.term,
                                       status.trouble.empty() ? "" : ": ", status.trouble);
  if (std::exchange(last_status_line_, line) != line) log_line(line);
}

}  // namespace grove
