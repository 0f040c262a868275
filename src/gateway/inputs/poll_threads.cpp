#include "gateway/inputs/poll_threads.h"

#include <spdlog/spdlog.h>

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds room_poll{100};
// Polling pauses at this many, while the disk is stalled.
constexpr std::size_t max_waiting_results = 100'000;
// A smaller difference between the two clocks is taken for noise, which must not move a value's round.
constexpr Micros least_clock_step = 100 * millisecond;

}  // namespace

PollThreads::PollThreads(InputContext context, EventLoop& loop, std::function<void(bool)> set_paused,
                         std::function<Micros()> unsure_from)
    : context_(std::move(context)),
      loop_(loop),
      set_paused_(std::move(set_paused)),
      unsure_from_(std::move(unsure_from)) {
  const auto start = [this](auto work) {
    return std::jthread([this, work](const std::stop_token& stop) {
      try {
        work(stop);
      } catch (...) {
        context_.fail(std::current_exception());
      }
    });
  };
  polling_thread_ = start([this](const std::stop_token&) { loop_.run(); });
  storing_thread_ = start([this](const std::stop_token& stop) { store_results(stop); });
}

void PollThreads::follow(bool polls_held_sensors, std::function<void()> set_sensors) {
  loop_.post([=, this, table = context_.table(), set_sensors = std::move(set_sensors)] {
    table_ = table;
    polls_held_sensors_ = polls_held_sensors;
    set_sensors();
  });
}

void PollThreads::note_unsure() {
  const Micros from = is_paused_ || !polls_held_sensors_ ? never : unsure_from_();
  const std::scoped_lock lock(mutex_);
  unsure_unix_ = from == never ? never : unix_time_of(from);
}

void PollThreads::follow_room() {
  std::unique_lock lock(mutex_);
  const bool is_paused = !has_room_ || results_.size() >= max_waiting_results;
  lock.unlock();
  if (is_paused == is_paused_) return;
  is_paused_ = is_paused;
  set_paused_(is_paused);
}

Micros PollThreads::unix_time_of(Micros time) {
  const Micros offset = unix_now() - EventLoop::now();
  if (std::abs(offset - unix_offset_) >= least_clock_step) unix_offset_ = offset;
  return time + unix_offset_;
}

void PollThreads::put(Result result) {
  const std::scoped_lock lock(mutex_);
  result.table = table_;
  results_.push_back(std::move(result));
  // Both wait for the end of the loop's turn: a poller is at work, and more results may come with this one.
  if (results_.size() == 1) loop_.post([this] { results_came_.notify_one(); });
  if (results_.size() == max_waiting_results) loop_.post([this] { follow_room(); });
}

void PollThreads::store_results(const std::stop_token& stop) {
  std::chrono::steady_clock::time_point next_look;
  while (!stop.stop_requested()) {
    const bool has_room = context_.intake.has_room();
    if (has_room_.exchange(has_room) != has_room) loop_.post([this] { follow_room(); });
    std::unique_lock lock(mutex_);
    results_came_.wait_for(lock, stop, room_poll, [&] { return has_room && !results_.empty(); });
    if (!has_room || stop.stop_requested()) continue;
    const std::vector<Result> results = std::exchange(results_, {});
    const Micros unsure = unsure_unix_;
    lock.unlock();
    if (results.size() >= max_waiting_results) loop_.post([this] { follow_room(); });
    for (std::span rest(results); !rest.empty();) {
      const auto edited =
          std::ranges::find_if(rest, [&](const Result& one) { return one.table != rest[0].table; });
      store({rest.begin(), edited}, stop);
      rest = {edited, rest.end()};
    }
    if (std::chrono::steady_clock::now() < next_look) continue;
    next_look = std::chrono::steady_clock::now() + room_poll;
    context_.intake.with_admission(
        [&](Admission& admission) { admission.sealer.await_outcome(this, unsure, Intake::now()); });
    loop_.post([this] { note_unsure(); });
  }
}

void PollThreads::store(std::span<const Result> results, const std::stop_token& stop) try {
  Batch batch(*results.front().table, unix_now());
  batch.is_polled = true;
  for (const auto& [name, time, value, table] : results) {
    const SensorTable::Name* const sensor = table->find_name(name);
    if (sensor == nullptr) continue;
    if (!value) {
      batch.end_hold(sensor->sensor, time);
    } else if (value->refusal) {
      batch.add_refused(sensor->sensor, {*value->refusal, value->text}, time);
    } else {
      SensorTable::Name measured = *sensor;
      if (value->is_state) measured.unit_in_name = {};
      batch.add_measured(measured, {value->text, value->unit, '.', value->factor}, time);
    }
  }
  context_.intake.take(batch, batch.arrival(), {}, {}, stop);
} catch (const NotServing& reason) {
  // Nobody was promised them, and the gateway may serve again.
  spdlog::info("the last polled values were not stored: {}", reason.what());
}

}  // namespace grove::gateway
