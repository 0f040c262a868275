#include "lab/bench/run.h"

#include <fmt/core.h>

#include "io/net/event_loop.h"
#include "lab/bench/interrupt.h"

namespace grove::bench {
namespace {

constexpr auto turn_length = std::chrono::milliseconds(10);
constexpr Micros patience_after_interrupt = 3 * second;

}  // namespace

Run::Run(const lab::Lab& lab, std::span<const SegmentId> segments, const RunOptions& options)
    : lab_(lab),
      options_(options),
      load_(lab.deployment(), lab.campus(), segments, options.load),
      meter_(lab, load_.pids()) {}

// A source that started early would find the others not yet expected, and make their rounds final.
void Run::attach() {
  const load::Board& board = load_.board();
  if (options_.shows_progress) fmt::print(stderr, "attaching {} sources\n", load_.source_count());
  const auto all_attached = [&] { return board.attached == load_.source_count(); };
  if (const std::optional<Micros> start_unix = options_.load.start_unix) {
    while (!all_attached() && EventLoop::unix_time() < *start_unix) turn();
    if (all_attached()) return;
    fmt::print(stderr, "only {} of {} sources were attached at the start\n", board.attached.load(),
               load_.source_count());
  } else if (!wait_until(all_attached, [&] { return board.attached.load(); })) {
    throw UserError(fmt::format("only {} of {} sources could attach: see `grove status`",
                                board.attached.load(), load_.source_count()));
  }
}

void Run::offer(const std::function<void()>& on_turn) {
  attach();
  load_.start();
  const load::Board& board = load_.board();
  shown_.final_below = board.terms.first_round;
  if (options_.reads_results) {
    watcher_.emplace(api_addresses(lab_.deployment()), lab_.campus(), board.terms, board.start);
  }
  while (load_.run_time() < board.stop_offering_at) {
    on_turn();
    turn();
    if (interrupted()) load_.stop_offering();
  }
}

std::vector<check::Record> Run::finish() {
  const load::Board& board = load_.board();
  const auto finished = [&] { return load_.finished(); };
  if (!wait_until(finished, [&] { return board.saved + board.refused; })) {
    load_.give_up();
    while (!finished()) turn();
  }
  check::LoadRecord sent = load_.record();
  if (watcher_) {
    const bool is_whole_load = sent.sensors == sent.terms.campus_sensors;
    wait_until(
        [&] {
          return is_whole_load ? watcher_->read_below() >= sent.end_round : watcher_->read_everything();
        },
        [&] { return watcher_->read_below(); });
  }
  meter_.poll(false);
  sent.usage = meter_.usage();

  std::vector<check::Record> records;
  records.emplace_back(std::move(sent));
  if (!watcher_) return records;
  if (options_.shows_progress) fmt::print(stderr, "reading the results back from each replica\n");
  for (check::FinalsRecord& pass : watcher_->finish(options_.patience)) records.emplace_back(std::move(pass));
  if (interrupted()) throw Interrupted();
  return records;
}

bool Run::wait_until(const std::function<bool()>& done, const std::function<std::uint64_t()>& progress) {
  std::uint64_t reached = progress();
  for (Micros progress_at = EventLoop::now(); !done(); turn()) {
    if (const std::uint64_t now_at = progress(); std::exchange(reached, now_at) != now_at) {
      progress_at = EventLoop::now();
    }
    if (EventLoop::now() > progress_at + (interrupted() ? patience_after_interrupt : options_.patience)) {
      return false;
    }
  }
  return true;
}

void Run::turn() {
  const load::Board& board = load_.board();
  if (interrupted() && !(board.started && options_.load.measured == load::for_ever)) throw Interrupted();
  std::this_thread::sleep_for(turn_length);
  load_.finished();  // Throws if a worker has failed.
  if (!board.started) return;
  if (options_.load.measured != load::for_ever) meter_.poll(board.terms.measures(load_.run_time()));
  if (options_.shows_progress && load_.run_time() >= (shown_.at / second + 1) * second) show_progress();
}

void Run::show_progress() {
  const load::Board& board = load_.board();
  const Micros now = load_.run_time();
  const double seconds = static_cast<double>(now - std::exchange(shown_.at, now)) / second;
  const std::uint64_t saved = board.saved;
  const char* phase = now < board.terms.warm_up   ? "warming up"
                      : board.terms.measures(now) ? "running"
                                                  : "ending";
  std::string line =
      fmt::format("{:4} s {:<10} {:>11.0f} readings/s saved, {} refused", now / second, phase,
                  (saved - std::exchange(shown_.saved, saved)) / seconds, board.refused.load());
  if (watcher_) {
    const Round final_below = watcher_->final_below();
    line += fmt::format(", {:.1f} rounds/s final, {} epochs, {} resets",
                        (final_below - std::exchange(shown_.final_below, final_below)) / seconds,
                        watcher_->epochs(), watcher_->restarts());
  }
  fmt::print(stderr, "{}\n", line);
}

}  // namespace grove::bench
