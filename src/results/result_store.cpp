#include "results/result_store.h"

#include <spdlog/spdlog.h>

#include "io/net/event_loop.h"
#include "io/process/upgrade.h"
#include "protocol/collector/collector_host.h"
#include "protocol/ledger/ledger.h"
#include "results/accepted_partials.h"
#include "results/block_exchange.h"
#include "results/block_upkeep.h"
#include "results/entry_cells.h"
#include "results/meter_summaries.h"
#include "results/recent_changes.h"
#include "results/repeat_cells.h"
#include "results/result_gauges.h"
#include "results/turns.h"
#include "results/visible_series.h"

namespace grove {
namespace {

// It takes a look at every sensor, which is too much for each entry.
constexpr Micros completeness_period = 100 * millisecond;
constexpr std::size_t max_listed_rounds = 1 << 20;
// Of one flush or merge. So many code cells several times as fast as the event loop can apply them.
constexpr std::size_t max_upkeep_threads = 4;

std::shared_ptr<const Timeline> timeline_of(const Ledger& ledger,
                                            const std::shared_ptr<const TagHistory>& tags,
                                            const std::vector<Fork>& forks, const UnknownRounds& unknown,
                                            const Timeline* earlier = nullptr) {
  if (!ledger.campus()) return nullptr;
  Timeline timeline{ledger.campus(), {}, ledger.clock().origin_unix, ledger.clock().period};
  for (std::uint32_t version = 1; version <= timeline.campus->version; ++version) {
    timeline.version_starts.push_back(ledger.effective_round(version));
  }
  if (earlier != nullptr && earlier->campus == timeline.campus) timeline.index = earlier->index;
  if (tags) timeline.tag_history = tags;
  timeline.history = ledger.roll_call().history();
  timeline.forks = forks;
  timeline.unknown = unknown;
  timeline.namesakes = ledger.namesakes();
  timeline.set_stand_ins(ledger.stand_ins().rounds());
  return std::make_shared<Timeline>(std::move(timeline));
}

// Without its manifest a store is empty, and the log or the peers fill it again.
std::unique_ptr<store::Folder> open_folder(const std::filesystem::path& path, bool has_peers) {
  auto folder = store::make_disk_folder(path);
  try {
    read_manifest(*folder);
  } catch (const store::DamagedManifest& damage) {
    if (!has_peers) throw UserError(fmt::format("{}: {}. Restore a backup", path.string(), damage.what()));
    spdlog::warn("{}: the other replicas will replace it", damage.what());
    folder->rename(store::manifest_name, fmt::format("{}.damaged", store::manifest_name));
  }
  return folder;
}

// The store ignores the entries that it has, so they must be those of this log.
void require_same_log(const store::Manifest& manifest, LogIndex previous, const store::Entry& entry) {
  if (manifest.flushed <= previous || entry.index < manifest.flushed) return;
  if (entry.index == manifest.flushed && std::max<Micros>(entry.unix_time, 0) == manifest.flushed_unix)
    return;
  throw ResultsAhead();
}

// About when the campus passed the round, or else the time of the last flush.
Micros time_passed(const store::Manifest& manifest, Round round) {
  const auto passed = std::ranges::upper_bound(manifest.milestones, round, {}, &store::Milestone::present);
  return passed == manifest.milestones.end() ? manifest.flushed_unix : passed->unix_time;
}

}  // namespace

struct ResultStore::Parts {
  Parts(const std::filesystem::path& data_dir, PeerLine peers, std::function<void()> wake, Micros period)
      : has_peers(peers.peer_count > 0),
        folder(open_folder(data_dir / store::folder_name, has_peers)),
        on_change([this, wake = std::move(wake)] {
          views.renew();
          wake();
        }),
        gauges(data_dir, views, period),
        upkeep(blocks, period, on_change, [this] { return changes_of_hands(views.view()); }),
        exchange(blocks, std::move(peers), on_change) {
    if (exists(data_dir / wants_minutes_name)) exchange.fetch_through(1);
  }

  void start_at(View state) {
    state.changes = changes = std::make_shared<RecentChanges>(state.applied);
    applied = state.applied;
    final_below = state.final_below;
    timeline = state.timeline;
    stand_ins_revision.reset();
    gauges.start_at(state);
    views.update([&](View& view) { view = std::move(state); });
  }

  void follow_timeline(const Ledger& ledger) {
    const std::uint64_t revision = ledger.stand_ins().revision();
    if (std::exchange(stand_ins_revision, revision) != revision || !timeline ||
        timeline->campus != ledger.campus() || timeline->origin_unix != ledger.clock().origin_unix ||
        timeline->history != ledger.roll_call().history() || timeline->unknown != unknown)
      timeline = timeline_of(ledger, tag_history, forks, unknown, timeline.get());
  }

  // It knows no later entry, so a backup's summaries hold even if its log is cut short.
  std::shared_ptr<const store::Summarizer> summarizer_after(const AppliedEntry& outcome,
                                                            const Ledger& ledger) const {
    if (!timeline || !timeline->campus->has_meters()) return nullptr;
    return meter_summarizer(
        {.final_below = ledger.final_below(), .timeline = timeline, .previews = outcome.previews});
  }

  void note_changes(const AppliedEntry& outcome, const LogEntry& entry) {
    RoundSet changed = outcome.repeated;
    for_each_accepted_partial(entry, outcome.rejected, [&](const Partial& partial) {
      // Sources go on skipping while their sensors are away, and readers should not look through that.
      if (has_reading(partial) || !partial.waves.empty()) changed.add(partial.rounds);
    });
    for (const RoundRange rounds : changed.ranges()) changes->add(outcome.index, rounds);
    for (const Command& command : entry.commands) {
      const auto* const expire = std::get_if<Expire>(&command);
      if (expire != nullptr && expire->by_operator) ++expiries_applied;
    }
  }

  void advance(View& view, Micros unix_time, const Ledger& ledger) const {
    if (ledger.final_below() != view.final_below || view.present_end <= view.final_below ||
        view.waiting_since == 0)
      view.waiting_since = unix_time;
    // A new leader's clock may be behind.
    view.waiting_since = std::min(view.waiting_since, unix_time);
    view.applied = applied;
    view.written_unix = unix_time;
    view.final_below = ledger.final_below();
    view.present_end = ledger.present();
    view.shared_end = ledger.shared_present(unix_time);
    view.reached = ledger.readings_end();
    view.timeline = timeline;
  }

  const bool has_peers;
  const std::unique_ptr<store::Folder> folder;
  store::Store blocks{*folder, {.threads = std::min(max_upkeep_threads, half_of_the_processors())}};
  ViewBoard views{blocks};
  Turns turns;
  std::atomic<std::uint64_t> expiries_applied = 0;

  // The event loop's.
  LogIndex applied = 0;
  Round final_below = 0;
  Micros log_clock_offset = 0;  // From the steady clock to the time of the last entry.
  std::shared_ptr<const Timeline> timeline;
  std::shared_ptr<const TagHistory> tag_history;
  std::vector<Fork> forks;
  UnknownRounds unknown;
  std::optional<std::uint64_t> stand_ins_revision;  // That the timeline has.
  std::shared_ptr<RecentChanges> changes;
  bool completeness_is_stale = false;
  Micros completeness_due = 0;

  // These have threads, which use the others.
  const std::function<void()> on_change;
  ResultGauges gauges;
  BlockUpkeep upkeep;
  BlockExchange exchange;
};

ResultStore::ResultStore(const std::filesystem::path& data_dir, PeerLine peers, std::function<void()> wake,
                         Micros upkeep_period)
    : parts_(std::make_unique<Parts>(data_dir, std::move(peers), std::move(wake), upkeep_period)) {}

ResultStore::~ResultStore() = default;

void ResultStore::set_tag_history(const std::shared_ptr<const TagHistory>& history) {
  parts_->tag_history = history;
}

void ResultStore::set_forks(const std::vector<Fork>& forks) { parts_->forks = forks; }

void ResultStore::set_unknown_rounds(UnknownRounds rounds) { parts_->unknown = std::move(rounds); }

void ResultStore::on_restored(LogIndex index, const Ledger& ledger,
                              std::shared_ptr<const Previews> previews) {
  Parts& parts = *parts_;
  const store::Snapshot stored = parts.blocks.snapshot();
  if (stored.applied() < index) {
    if (!parts.has_peers) {
      throw UserError(
          fmt::format("the folder {} lacks the results of entries {} to {}, which the log no longer has: put "
                      "it back, or restore a backup",
                      store::folder_name, stored.applied() + 1, index));
    }
    parts.exchange.fetch_through(index);
  }
  parts.start_at({.applied = index,
                  .written_unix = stored.applied() == index ? stored.manifest().flushed_unix : 0,
                  .waiting_since = time_passed(stored.manifest(), ledger.final_below()),
                  .final_below = ledger.final_below(),
                  .present_end = ledger.present(),
                  .shared_end = ledger.shared_present(stored.manifest().flushed_unix),
                  .reached = ledger.readings_end(),
                  .timeline = timeline_of(ledger, parts.tag_history, parts.forks, parts.unknown),
                  .previews = std::move(previews)});
  parts.completeness_is_stale = true;
}

void ResultStore::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  Parts& parts = *parts_;
  if (!parts.changes) parts.start_at({});  // The log is being replayed from its start.
  const LogIndex sealed_before = sealed();
  GROVE_ASSERT(is_whole());
  parts.follow_timeline(ledger);
  const store::Entry stored = append_entry(parts.blocks, applied, entry, ledger, parts.final_below,
                                           parts.summarizer_after(applied, ledger));
  parts.final_below = ledger.final_below();
  require_same_log(parts.blocks.snapshot().manifest(), std::exchange(parts.applied, applied.index), stored);
  if (sealed() != sealed_before) parts.upkeep.flush_soon();
  parts.log_clock_offset = entry.unix_time - EventLoop::now();

  parts.note_changes(applied, entry);
  parts.views.update([&](View& view) {
    parts.advance(view, entry.unix_time, ledger);
    view.previews = applied.previews;
  });
  parts.completeness_is_stale = true;
  if (EventLoop::now() >= parts.completeness_due) refresh_completeness(ledger);
}

bool ResultStore::is_whole() const { return parts_->exchange.is_whole(); }

bool ResultStore::can_apply() const { return parts_->blocks.has_room(); }

bool ResultStore::is_current() const { return parts_->views.is_current(); }

void ResultStore::refresh_completeness(const Ledger& ledger) {
  if (!ledger.campus() || !std::exchange(parts_->completeness_is_stale, false)) return;
  auto by_series = std::make_shared<const std::vector<Round>>(ledger.complete_below());
  Micros lateness = 0;
  ledger.leases().table().for_each_active(
      [&](const Lease& lease, LeaseTable::Slot) { lateness = std::max(lateness, lease.seal.lateness); });
  parts_->views.update([&](View& view) {
    view.complete_below = std::move(by_series);
    view.longest_lateness = lateness;
  });
  parts_->completeness_due = EventLoop::now() + completeness_period;
}

bool ResultStore::seal_if_idle(Micros now) {
  const LogIndex before = sealed();
  parts_->blocks.seal_if_idle(now + parts_->log_clock_offset);
  return sealed() != before;
}

void ResultStore::set_standing(PeerStanding standing) { parts_->exchange.set_standing(std::move(standing)); }

void ResultStore::on_peer_message(std::uint32_t peer, const Bytes& message) {
  parts_->exchange.on_message(peer, message);
}

LogIndex ResultStore::sealed() const { return parts_->blocks.sealed(); }

LogIndex ResultStore::flushed() const { return parts_->blocks.flushed(); }

void ResultStore::set_expiry(const Expiry& expiry) { parts_->upkeep.set_expiry(expiry); }

std::optional<Micros> ResultStore::kept_since() const {
  const store::Snapshot stored = parts_->blocks.snapshot();
  if (stored.manifest().flushed == 0) return std::nullopt;
  return time_passed(stored.manifest(), stored.manifest().horizon.rounds);
}

View ResultStore::view() const { return parts_->views.view(); }

View ResultStore::wait_for_final(Round round, Micros timeout) const {
  return parts_->views.wait_for_final(round, timeout);
}

RoundSet ResultStore::occupied(RoundRange rounds) const try {
  const store::Snapshot stored = parts_->blocks.snapshot();
  RoundSet found = stored.occupied(rounds, max_listed_rounds);
  const Round listed_end = found.empty() ? rounds.end : found.ranges().back().end;
  if (const std::optional<Round> last = stored.last_occupied({listed_end, rounds.end}))
    found.add({listed_end, *last + 1});
  found.add(store::intersection(rounds, {0, stored.manifest().horizon.rounds}));
  found.add_all(previewed(view(), rounds));
  return found;
} catch (const store::DamagedBlock&) {
  return RoundSet(rounds);
}

Turns& ResultStore::turns() const { return parts_->turns; }

double ResultStore::rounds_per_s() const { return parts_->gauges.final_per_s(); }

double ResultStore::begun_rounds_per_s() const { return parts_->gauges.begun_per_s(); }

DiskOutlook ResultStore::disk_outlook() const { return parts_->gauges.disk_outlook(); }

std::uint64_t ResultStore::expiries_applied() const { return parts_->expiries_applied; }

std::string ResultStore::trouble() const {
  const std::string first = parts_->exchange.trouble();
  return first.empty() ? parts_->upkeep.trouble() : first;
}

void ResultStore::flush() {
  parts_->blocks.seal();
  while (parts_->blocks.flush()) continue;
}

void ResultStore::keep_up() {
  parts_->blocks.seal();
  parts_->upkeep.catch_up();
  parts_->gauges.measure_progress();
}

}  // namespace grove
