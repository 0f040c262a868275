#include "results/result_store.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <condition_variable>
#include <thread>

#include "io/net/event_loop.h"
#include "protocol/collector/collector_host.h"
#include "protocol/ledger/ledger.h"
#include "results/accepted_partials.h"
#include "results/entry_cells.h"
#include "results/history_exchange.h"
#include "results/rate_meter.h"
#include "results/recent_changes.h"

namespace grove {
namespace {

constexpr Micros min_rate_span = 3 * second;
constexpr Micros rate_span_rounds = 4;
// It takes a look at every sensor, which is too much for each entry.
constexpr Micros completeness_period = 100 * millisecond;
constexpr std::size_t max_waiting_peer_messages = 16;

std::shared_ptr<const Timeline> timeline_of(const Ledger& ledger) {
  if (!ledger.campus()) return nullptr;
  Timeline timeline{ledger.campus(), {}, ledger.clock().origin_unix, ledger.clock().period};
  for (std::uint32_t version = 1; version <= timeline.campus->version; ++version) {
    timeline.version_starts.push_back(ledger.effective_round(version));
  }
  timeline.namesakes = ledger.namesakes();
  timeline.set_stand_ins(ledger.stand_ins().rounds());
  return std::make_shared<Timeline>(std::move(timeline));
}

std::unique_ptr<store::Folder> make_folder(const std::filesystem::path& path) {
  create_directories(path);
  return store::disk_folder(path);
}

// A round that moves on, and how many rounds with readings it passes a second.
struct Front {
  void start_at(Round round) {
    below = round;
    meter = {};
    meter.add(EventLoop::now(), 0, min_rate_span);
  }

  void move_to(Round round, const View& view, const Catalog& catalog, Micros span) {
    std::uint64_t count = 0;
    for (const RoundRange part : catalog.occupied(overlap({below, no_round}, {view.first_round, round})))
      count += part.size();
    below = round;
    meter.add(EventLoop::now(), count, span);
    rounds_per_s = meter.per_s();
  }

  Round below = 0;
  RateMeter meter;
  std::atomic<double> rounds_per_s = 0;
};

}  // namespace

struct ResultStore::Parts {
  Parts(const std::filesystem::path& data_dir, const LogReader& log_reader, std::size_t peer_count,
        SendToPeer send, Micros period)
      : folder(data_dir),
        log(log_reader),
        has_peers(peer_count > 0),
        upkeep_period(period),
        file(data_dir / "results"),
        archive(data_dir),
        exchange(history, peer_count, send ? std::move(send) : [](std::uint32_t, const Bytes&) {}) {}

  void restore(View state) {
    const std::lock_guard lock(upkeep_mutex);
    restored = true;
    state.snapshot = std::make_shared<store::Snapshot>(blocks.snapshot());
    state.changes = changes = std::make_shared<RecentChanges>(state.applied);
    timeline = state.timeline;
    stand_ins_revision.reset();
    finality.start_at(state.final_below);
    present.start_at(state.present_end);
    cache.clear();
    sheets.clear();
    exchange.renew_hope();
    // A log from its start gives all of the archive again, and may be that of a new history.
    if (state.applied == 0) archive.clear();
    if (const std::vector<RoundRange> held = archive.held(); !held.empty())
      state.first_round = held.back().end;
    summaries.restore(state, catalog.restore(state, log.first_index()));
  }

  void measure_progress(const View& view) {
    const Micros span = std::max(min_rate_span, rate_span_rounds * view.timeline->period);
    finality.move_to(view.final_below, view, catalog, span);
    present.move_to(view.present_end, view, catalog, span);
  }

  // These two return true if there is more to do.
  bool enforce_retention(const View& view) {
    if (view.campus().retention == 0) return false;
    const Round due = due_below(view);
    const Round archived_below = history.archive_before(view, due);
    catalog.drop_before(archived_below);
    return archived_below < due;
  }

  Round due_below(const View& view) {
    if (view.campus().retention == 0) return 0;
    return std::min(file.final_below_at(std::max<Micros>(0, retained_from)), view.final_below);
  }

  // The other replicas may have dropped the entry, so that it is never mended. Its rounds go when they are
  // due, and leave a gap in the archive, which the others fill. False if none is due.
  bool drop_damaged(const View& view, LogIndex entry) {
    const std::vector<Chapter> found = catalog.chapters_from(entry, 1);
    if (!has_peers || found.empty()) return false;
    for (const RoundRange span : found.front().spans) {
      const RoundRange lost = overlap(span, {view.first_round, due_below(view)});
      if (lost.empty()) continue;
      const Round end = lost.first > view.first_round ? archive_undamaged(view, lost.first) : lost.end;
      exchange.renew_hope();
      catalog.drop_before(end);
      return true;
    }
    return false;
  }

  // Returns how far the rounds may be dropped.
  Round archive_undamaged(const View& view, Round end) {
    try {
      return history.archive_before(view, end);
    } catch (const DamagedEntry&) {
      return end;
    }
  }

  bool upkeep_step() {
    const std::lock_guard lock(upkeep_mutex);
    if (!catalog.view().timeline) return false;
    measure_progress(catalog.view());
    catalog.save();
    if (blocks.flush() || blocks.compact()) return true;
    try {
      if (summaries.step(catalog.view()) || enforce_retention(catalog.view())) return true;
    } catch (const DamagedEntry& damage) {
      if (drop_damaged(catalog.view(), damage.index)) return true;
      exchange.ask_about_gaps(catalog.view());
      throw;
    }
    exchange.ask_about_gaps(catalog.view());
    return false;
  }

  void keep_up(const std::stop_token& stop) {
    while (upkeep_step() && !stop.stop_requested()) {
    }
  }

  void gauge_disk() {
    const View view = catalog.view();
    if (!view.timeline || !gauge.is_due(EventLoop::now())) return;
    const DiskOutlook found = gauge.add(EventLoop::now(), measure_disk(folder), view.campus().retention);
    const std::lock_guard lock(mailbox_mutex);
    disk = found;
  }

  void read_mail() {
    const std::lock_guard upkeep_lock(upkeep_mutex);
    std::unique_lock lock(mailbox_mutex);
    const auto messages = std::exchange(peer_messages, {});
    lock.unlock();
    if (!catalog.view().timeline) return;
    for (const auto& [peer, message] : messages) exchange.on_message(catalog.view(), peer, message);
  }

  void run_upkeep(const std::stop_token& stop) {
    auto due = std::chrono::steady_clock::now() + upkeep_period;
    std::unique_lock lock(mailbox_mutex);
    while (true) {
      mail_came.wait_until(lock, stop, due, [&] { return !peer_messages.empty(); });
      if (stop.stop_requested()) return;
      lock.unlock();
      const bool is_due = std::chrono::steady_clock::now() >= due;
      std::string failure;
      try {
        read_mail();
        if (is_due) {
          cache.drop_idle();
          sheets.drop_idle();
          gauge_disk();
          keep_up(stop);
        }
      } catch (const std::exception& error) {
        failure = error.what();  // Readers still have the log, and the next second tries again.
      }
      if (is_due) due = std::chrono::steady_clock::now() + upkeep_period;
      lock.lock();
      if (!failure.empty() && failure != trouble) spdlog::warn("cannot keep the results up: {}", failure);
      if (is_due || !failure.empty()) trouble = failure;
    }
  }

  const std::filesystem::path folder;
  const LogReader& log;
  const bool has_peers;
  const std::chrono::microseconds upkeep_period;
  const std::unique_ptr<store::Folder> block_folder = make_folder(folder / "blocks");
  store::Store blocks{*block_folder};
  IndexFile file;
  Archive archive;
  Catalog catalog{file};
  Turns turns;
  ChapterCache cache{log, turns};
  SheetCache sheets;
  Folds folds{file};
  RoundReader reader{catalog, cache, sheets, folds};
  Summaries summaries{file, reader, folds};
  History history{reader, summaries, archive};
  HistoryExchange exchange;

  // The event loop's.
  bool restored = false;
  std::shared_ptr<const Timeline> timeline;
  std::optional<std::uint64_t> stand_ins_revision;  // That the timeline has.
  std::vector<RoundRange> accepted;
  std::shared_ptr<RecentChanges> changes;
  bool completeness_is_stale = false;
  Micros completeness_due = 0;
  std::atomic<std::uint64_t> expiries_applied = 0;

  std::atomic<Micros> retained_from = 0;
  std::mutex upkeep_mutex;
  Front finality;
  Front present;

  std::mutex mailbox_mutex;
  std::condition_variable_any mail_came;
  std::vector<std::pair<std::uint32_t, Bytes>> peer_messages;
  std::string trouble;
  DiskOutlook disk;

  DiskGauge gauge;  // The upkeep thread's.
  std::jthread upkeep{[this](const std::stop_token& stop) { run_upkeep(stop); }};
};

ResultStore::ResultStore(const std::filesystem::path& data_dir, const LogReader& log, std::size_t peer_count,
                         SendToPeer send, Micros upkeep_period)
    : parts_(std::make_unique<Parts>(data_dir, log, peer_count, std::move(send), upkeep_period)) {}

ResultStore::~ResultStore() = default;

void ResultStore::on_restored(LogIndex index, const Ledger& ledger) {
  parts_->restore({.applied = index,
                   .final_below = ledger.final_below(),
                   .present_end = ledger.present(),
                   .reached = ledger.readings_end(),
                   .timeline = timeline_of(ledger)});
  parts_->completeness_is_stale = true;
}

void ResultStore::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  Parts& parts = *parts_;
  if (!parts.restored) parts.restore({});  // The log is being replayed from its start.
  const std::uint64_t revision = ledger.stand_ins().revision();
  if (std::exchange(parts.stand_ins_revision, revision) != revision || !parts.timeline ||
      parts.timeline->campus != ledger.campus() || parts.timeline->origin_unix != ledger.clock().origin_unix)
    parts.timeline = timeline_of(ledger);
  parts.accepted.clear();
  const auto is_rejected = [&](std::uint32_t position) {
    return std::ranges::binary_search(applied.rejected, position);
  };
  for_each_accepted_partial(entry, is_rejected, [&](const Partial& partial) {
    // Sources go on skipping while their sensors are away, and readers should not look through that.
    if (has_reading(partial) || !partial.waves.empty()) unite(parts.accepted, partial.rounds);
  });
  for (const RoundRange rounds : parts.accepted) parts.changes->add(applied.index, rounds);
  while (!parts.blocks.append(store_entry(applied.index, entry.unix_time, ledger),
                              [&](store::Batch& batch) { add_entry(batch, applied, entry); }))
    parts.blocks.flush();
  parts.catalog.append(
      {applied.index, applied.opens_chapter, parts.accepted, applied.rejected, ledger.final_below(),
       ledger.present(), entry.unix_time, std::make_shared<store::Snapshot>(parts.blocks.snapshot())},
      parts.timeline);
  for (const Command& command : entry.commands) {
    const auto* const expire = std::get_if<Expire>(&command);
    if (expire != nullptr && expire->by_operator) ++parts.expiries_applied;
  }
  parts.completeness_is_stale = true;
  if (EventLoop::now() >= parts.completeness_due) refresh_completeness(ledger);
}

void ResultStore::refresh_completeness(const Ledger& ledger) {
  if (!ledger.campus() || !std::exchange(parts_->completeness_is_stale, false)) return;
  parts_->catalog.set_complete_below(ledger.complete_below());
  parts_->completeness_due = EventLoop::now() + completeness_period;
}

void ResultStore::on_peer_message(std::uint32_t peer, Bytes message) {
  const std::lock_guard lock(parts_->mailbox_mutex);
  if (parts_->peer_messages.size() == max_waiting_peer_messages) return;  // Whoever asked will ask again.
  parts_->peer_messages.emplace_back(peer, std::move(message));
  parts_->mail_came.notify_one();
}

RoundSet ResultStore::occupied(RoundRange rounds) const {
  const Round indexed_from = std::max(rounds.first, parts_->catalog.view().first_round);
  RoundSet found({rounds.first, std::min(rounds.end, indexed_from)});
  for (const RoundRange part : parts_->catalog.occupied({indexed_from, rounds.end})) found.add(part);
  return found;
}

LogIndex ResultStore::indexed_through() const { return parts_->catalog.indexed_through(); }

LogIndex ResultStore::flushed() const { return parts_->blocks.flushed(); }

View ResultStore::view() const { return parts_->catalog.view(); }

View ResultStore::wait_for_final(Round round, Micros timeout) const {
  return parts_->catalog.wait_for_final(round, timeout);
}

void ResultStore::drop_final_before(Micros unix_time) { parts_->retained_from = unix_time; }

LogIndex ResultStore::droppable_before() const { return parts_->catalog.droppable_before(); }

const RoundReader& ResultStore::reader() const { return parts_->reader; }

Turns& ResultStore::turns() const { return parts_->turns; }

const Summaries& ResultStore::summaries() const { return parts_->summaries; }

const History& ResultStore::history() const { return parts_->history; }

bool ResultStore::awaits_history(const View& view, RoundRange rounds) const {
  return rounds.first < view.first_round && parts_->exchange.has_hope() &&
         std::ranges::any_of(
             history().gaps(view), [&](RoundRange gap) { return !overlap(gap, rounds).empty(); });
}

double ResultStore::rounds_per_s() const { return parts_->finality.rounds_per_s; }

double ResultStore::begun_rounds_per_s() const { return parts_->present.rounds_per_s; }

DiskOutlook ResultStore::disk_outlook() const {
  const std::lock_guard lock(parts_->mailbox_mutex);
  return parts_->disk;
}

std::uint64_t ResultStore::expiries_applied() const { return parts_->expiries_applied; }

std::string ResultStore::trouble() const {
  const std::lock_guard lock(parts_->mailbox_mutex);
  return parts_->trouble;
}

void ResultStore::keep_up() {
  parts_->blocks.seal();
  parts_->keep_up({});
  parts_->read_mail();
}

}  // namespace grove
