#include "results/result_store.h"

#include <chrono>
#include <condition_variable>
#include <thread>

#include "io/net/event_loop.h"
#include "protocol/collector/collector_host.h"
#include "protocol/ledger/ledger.h"
#include "results/rate_meter.h"
#include "results/summaries.h"

namespace grove {
namespace {

constexpr std::chrono::seconds upkeep_period{1};
constexpr Micros min_rate_span = 3 * second;
constexpr Micros rate_span_rounds = 4;

std::shared_ptr<const Timeline> timeline_of(const Ledger& ledger) {
  if (!ledger.campus()) return nullptr;
  Timeline timeline{ledger.campus(), {}, ledger.clock().origin_unix, ledger.clock().period};
  for (std::uint32_t version = 1; version <= timeline.campus->version; ++version) {
    timeline.version_starts.push_back(ledger.effective_round(version));
  }
  return std::make_shared<Timeline>(std::move(timeline));
}

// Sources go on skipping while their sensors are away, and readers should not have to look through that.
bool holds_a_reading(const Partial& partial) {
  std::uint64_t skipped = 0;
  for (const Skip& skip : partial.skips) skipped += skip.end - skip.first;
  return skipped < partial.cover->sensors.size() * partial.rounds.size();
}

}  // namespace

struct ResultStore::Parts {
  Parts(const std::filesystem::path& folder, const LogReader& log_reader) : log(log_reader), file(folder) {}

  void restore(const View& state) {
    const std::lock_guard lock(upkeep_mutex);
    restored = true;
    timeline = state.timeline;
    metered_below = state.final_below;
    meter = {};
    meter.add(EventLoop::now(), 0, min_rate_span);
    cache.clear();
    summaries.forget_from(state.final_below);
    catalog.restore(state, log.first_index());
  }

  void measure_progress(const View& view) {
    std::uint64_t count = 0;
    for (const RoundRange part : catalog.occupied(overlap({metered_below, no_round}, view.final_rounds()))) {
      count += part.size();
    }
    metered_below = view.final_below;
    meter.add(EventLoop::now(), count, std::max(min_rate_span, rate_span_rounds * view.timeline->period));
    rounds_per_s = meter.per_s();
    overdue_below = std::exchange(last_reached, view.reached);
  }

  // Returns true if there is more to do.
  bool upkeep_step() {
    const std::lock_guard lock(upkeep_mutex);
    if (!catalog.view().timeline) return false;
    measure_progress(catalog.view());
    catalog.save();
    if (const Micros retention = catalog.view().campus().retention; retention > 0) {
      catalog.drop_rounds_final_before(std::max<Micros>(0, EventLoop::unix_time() - retention));
    }
    return summaries.step(catalog.view());
  }

  void run_upkeep(const std::stop_token& stop) {
    std::condition_variable_any stopped;
    std::unique_lock lock(trouble_mutex);
    while (!stopped.wait_for(lock, stop, upkeep_period, [&] { return stop.stop_requested(); })) {
      lock.unlock();
      cache.drop_idle();
      std::string failure;
      try {
        while (upkeep_step() && !stop.stop_requested()) {
        }
      } catch (const std::exception& error) {
        failure = error.what();  // Readers still have the log, and the next second tries again.
      }
      lock.lock();
      trouble = failure;
    }
  }

  const LogReader& log;
  IndexFile file;
  Catalog catalog{file};
  ChapterCache cache{log};
  RoundReader reader{catalog, cache};
  Summaries summaries{file, reader};

  // The event loop's.
  bool restored = false;
  std::shared_ptr<const Timeline> timeline;
  std::vector<RoundRange> accepted;
  std::atomic<std::uint64_t> expiries_applied = 0;

  std::mutex upkeep_mutex;
  RateMeter meter;
  Round metered_below = 0;
  Round last_reached = 0;
  std::atomic<double> rounds_per_s = 0;
  std::atomic<Round> overdue_below = 0;

  std::mutex trouble_mutex;
  std::string trouble;

  std::jthread upkeep{[this](const std::stop_token& stop) { run_upkeep(stop); }};
};

ResultStore::ResultStore(const std::filesystem::path& folder, const LogReader& log)
    : parts_(std::make_unique<Parts>(folder, log)) {}

ResultStore::~ResultStore() = default;

void ResultStore::on_restored(LogIndex index, const Ledger& ledger) {
  parts_->restore({.applied = index,
                   .final_below = ledger.final_below(),
                   .reached = ledger.highest(),
                   .timeline = timeline_of(ledger)});
}

void ResultStore::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  Parts& parts = *parts_;
  if (!parts.restored) parts.restore({});  // The log is being replayed from its start.
  if (!parts.timeline || parts.timeline->campus != ledger.campus()) parts.timeline = timeline_of(ledger);
  parts.accepted.clear();
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    const auto* partial = std::get_if<Partial>(&entry.commands[position]);
    if (partial && holds_a_reading(*partial) && !std::ranges::binary_search(applied.rejected, position)) {
      unite(parts.accepted, partial->rounds);
    }
  }
  parts.catalog.append({applied.index, applied.opens_chapter, parts.accepted, applied.rejected,
                        ledger.final_below(), entry.unix_time},
                       parts.timeline);
  for (const Command& command : entry.commands) {
    if (std::holds_alternative<Expire>(command)) ++parts.expiries_applied;
  }
}

LogIndex ResultStore::indexed_through() const { return parts_->catalog.indexed_through(); }

LogIndex ResultStore::droppable_before() const { return parts_->catalog.droppable_before(); }

const RoundReader& ResultStore::reader() const { return parts_->reader; }

const Summaries& ResultStore::summaries() const { return parts_->summaries; }

double ResultStore::rounds_per_s() const { return parts_->rounds_per_s; }

Round ResultStore::overdue_below() const { return parts_->overdue_below; }

std::uint64_t ResultStore::expiries_applied() const { return parts_->expiries_applied; }

std::string ResultStore::trouble() const {
  const std::lock_guard lock(parts_->trouble_mutex);
  return parts_->trouble;
}

void ResultStore::keep_up() {
  while (parts_->upkeep_step()) {
  }
}

}  // namespace grove
