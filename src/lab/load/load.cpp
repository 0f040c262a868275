#include "lab/load/load.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>

#include "io/net/event_loop.h"
#include "lab/cluster/cores.h"
#include "lab/load/worker.h"

namespace grove::load {
namespace {

// Time for every worker to see the start coming.
constexpr Micros start_notice = 200 * millisecond;
constexpr std::size_t least_sources_per_worker = 32;
// A gateway also spools its readings, so it has several times a source's work.
constexpr std::size_t least_gateways_per_worker = 8;
// A worker sends for its sources in turn, so more would wait for each other while cores are idle.
constexpr std::size_t most_sources_per_worker = 500;
// At full speed a few large sources have as much work as many small ones.
constexpr std::size_t sensors_per_worker = 25'000;
constexpr unsigned cores_per_worker = 4;
// The kernel's links run on the sender's time, so on a small machine a quarter of the cores would set the
// rate.
constexpr std::size_t least_workers = 4;

std::shared_ptr<Board> make_shared_board(std::size_t segments) {
  const std::size_t bytes = sizeof(Board) + segments * sizeof(Absence);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  auto* board = new (memory) Board;
  board->absences = {new (board + 1) Absence[segments], segments};
  return {board, [bytes](Board* mapped) { munmap(mapped, bytes); }};
}

std::size_t worker_count(const LoadOptions& options, std::size_t sources, std::size_t sensors) {
  // A source has a second connection while it fails over.
  const std::size_t for_descriptors = 1 + sources / (raise_descriptor_limit() / 2);
  const std::size_t cores = lab::allowed_cores().size();
  const std::size_t most = std::max(cores / cores_per_worker, std::min(cores / 2, least_workers));
  const std::size_t usual =
      options.loggers.empty()
          ? std::min(std::max(sources / least_sources_per_worker, sensors / sensors_per_worker), most)
          : std::min(sources / least_gateways_per_worker, cores - cores / cores_per_worker);
  const std::size_t for_speed = std::max(usual, std::min(sources / most_sources_per_worker, cores));
  return std::max<std::size_t>(for_descriptors, options.workers > 0 ? options.workers : for_speed);
}

}  // namespace

Load::Load(const Deployment& deployment, const Campus& campus, std::span<const SegmentId> segments,
           const LoadOptions& options)
    : options_(options), board_(make_shared_board(campus.segments.size())) {
  board_->terms.campus_sensors = std::ranges::count(campus.sensors, false, &Sensor::retired);
  const check::Census census = check::take_census(deployment.campus_text());
  std::vector<std::vector<Lane>> by_segment;
  std::size_t sensors = 0;
  for (const SegmentId segment : segments) {
    sensors += campus.segments[segment].sensors.size();
    source_count_ += by_segment.emplace_back(lanes_of(campus, census, segment, options)).size();
  }
  std::vector<std::vector<Lane>> by_worker(worker_count(options, source_count_, sensors));
  for (std::vector<Lane>& lanes : by_segment) {
    std::ranges::move(lanes, std::back_inserter(*std::ranges::min_element(by_worker, {}, std::ranges::size)));
  }
  for (const std::vector<Lane>& lanes : by_worker) {
    if (lanes.empty()) continue;
    workers_.emplace_back(
        [&] { return check::encode_record(run_worker(deployment, campus, options, lanes, *board_)); });
  }
}

std::vector<pid_t> Load::pids() const {
  std::vector<pid_t> pids;
  pids.reserve(workers_.size());
  for (const ChildProcess& worker : workers_) pids.push_back(worker.pid());
  return pids;
}

void Load::expect_trouble(Micros from, Micros until) {
  board_->trouble_from = from;
  board_->trouble_until = until;
}

void Load::start() {
  check::RunTerms& terms = board_->terms;
  terms = {.seed = options_.seed,
           .start_unix = options_.start_unix.value_or(EventLoop::unix_time() + start_notice),
           .first_round = options_.first_round,
           .warm_up = options_.warm_up_time(),
           .measured = options_.measured,
           .rounds_per_s = options_.rounds_per_s,
           .values = options_.values,
           .skip_share = options_.skip_share,
           .dead_share = options_.dead_share,
           .late_share = options_.late_share,
           .campus_sensors = terms.campus_sensors};
  if (const Micros period = board_->clock_period; options_.live && period > 0) {
    const Micros origin = board_->clock_origin_unix;
    terms.first_round = std::max<Micros>(terms.start_unix - origin, 0) / period + 1;
    terms.start_unix = origin + static_cast<Micros>(terms.first_round) * period;
    terms.rounds_per_s = static_cast<double>(second) / period;
  }
  board_->start = EventLoop::now() + (terms.start_unix - EventLoop::unix_time());
  board_->stop_offering_at = terms.warm_up + terms.measured + options_.run_on(terms.rounds_per_s == 0);
  board_->started = true;
}

Micros Load::run_time() const { return EventLoop::now() - board_->start; }

void Load::stop_offering() {
  board_->stop_offering_at = std::min<Micros>(board_->stop_offering_at, run_time());
}

std::uint32_t Load::announce_fault(std::span<const SegmentId> segments, FaultNotice::SourceFault source_fault,
                                   std::optional<Micros> lasts) {
  const auto is_beyond = [](SegmentId segment) { return segment >= FaultNotice::max_segments; };
  if (board_->fault_count == Board::max_faults || std::ranges::any_of(segments, is_beyond)) {
    throw UserError(fmt::format("a run can have {} faults, on {} segments at most", Board::max_faults,
                                FaultNotice::max_segments));
  }
  FaultNotice& notice = board_->faults[board_->fault_count];
  notice.at = run_time();
  notice.undone_at = lasts ? notice.at + *lasts : never;
  notice.source_fault = source_fault;
  for (const SegmentId segment : segments) notice.segments.set(segment);
  return board_->fault_count++;
}

bool Load::finished() {
  return std::ranges::count(workers_, false, &ChildProcess::finished) == 0;  // Asks every one.
}

check::LoadRecord Load::record() const {
  check::LoadRecord record{.terms = board_->terms};
  for (const ChildProcess& worker : workers_) {
    record += std::get<check::LoadRecord>(std::move(check::decode_records(worker.result()).front()));
  }
  return record;
}

}  // namespace grove::load
