// Feeds every segment of a campus at a steady rate. It answers each line of its input with one line:
//   progress           the round now due, then for each segment: saved_end saved_rounds attached done
//   begin ROUND        starts offering, from this round
//   end                stops offering, and gives the round after the last
//   crash|twin|die N   1 if it was done to segment N, or 0 if its source is still attaching
// At the end of its input it completes the record and exits.
#include <algorithm>
#include <chrono>
#include <future>
#include <iostream>
#include <limits>
#include <map>
#include <thread>

#include "segment_source.h"

namespace audit {
namespace {

using Clock = std::chrono::steady_clock;
constexpr auto tick = std::chrono::milliseconds(12);
constexpr Round never = std::numeric_limits<Round>::max();

class Schedule {
 public:
  explicit Schedule(double rounds_per_s) : rounds_per_s_(rounds_per_s) {}

  void begin(Round first) {
    const std::scoped_lock lock(mutex_);
    first_ = first;
    began_ = Clock::now();
  }

  Round end() {
    const std::scoped_lock lock(mutex_);
    return end_ = due();
  }

  std::pair<Round, Round> first_and_due() {
    const std::scoped_lock lock(mutex_);
    return {first_, due()};
  }

 private:
  Round due() const {
    const double elapsed_s = began_ ? std::chrono::duration<double>(Clock::now() - *began_).count() : 0;
    return std::min(end_, first_ + static_cast<Round>(elapsed_s * rounds_per_s_));
  }

  std::mutex mutex_;
  double rounds_per_s_;
  std::optional<Clock::time_point> began_;
  Round first_ = 0;
  Round end_ = never;
};

// One thread, with its share of the segments.
struct Worker {
  explicit Worker(const std::filesystem::path& directory) : client(directory) {}

  void run(const std::stop_token& stop, Schedule& schedule) {
    while (!stop.stop_requested()) {
      const auto [first, due] = schedule.first_and_due();
      for (auto& [segment, source] : sources) {
        source.offer(first, due);
      }
      // All threads wake together, as sensors on one clock do.
      const auto wait = tick - (Clock::now().time_since_epoch() % tick);
      client.run_until([] { return false; }, std::chrono::ceil<std::chrono::microseconds>(wait));
    }
  }

  bool strike(const std::string& fault, std::uint32_t segment) {
    std::promise<bool> done;
    client.post([&] {
      SegmentSource& source = sources.at(segment);
      const bool possible = source.may_be_replaced();
      if (possible && fault != "twin") {
        source.die();
      }
      if (possible && fault != "die") {
        source.begin_life();
      }
      done.set_value(possible);
    });
    return done.get_future().get();
  }

  grove::Client client;
  std::map<std::uint32_t, SegmentSource> sources;
  std::jthread thread;
};

void print_progress(const std::vector<Progress>& progress, Round due) {
  std::cout << due;
  for (const Progress& one : progress) {
    const bool done = one.offered_end == due && one.settled;
    std::cout << ' ' << one.saved_end << ' ' << one.saved_rounds << ' ' << one.attached << ' ' << done;
  }
}

void serve(const std::vector<std::unique_ptr<Worker>>& workers, Schedule& schedule,
           const std::vector<Progress>& progress) {
  for (std::string command; std::cin >> command; std::cout << '\n' << std::flush) {
    std::uint64_t number = 0;
    if (command == "progress") {
      print_progress(progress, schedule.first_and_due().second);
    } else if (command == "end") {
      std::cout << schedule.end();
    } else if (std::cin >> number; command == "begin") {
      schedule.begin(number);
    } else {
      std::cout << workers[number % workers.size()]->strike(command, static_cast<std::uint32_t>(number));
    }
  }
}

void run(const std::vector<std::string>& arguments) {
  const std::vector<Sensor> sensors = read_sensors(arguments[1]);
  const double rounds_per_s = std::stod(arguments[2]);
  const SourceSettings settings{.max_buffer_bytes = std::stoull(arguments[4]),
                                .rounds_per_skip = static_cast<std::uint32_t>(rounds_per_s) + 1,
                                .overlap_rounds = static_cast<Round>(rounds_per_s / 2) + 1,
                                .leaves_gaps = arguments[5] == "gaps"};
  Recorder recorder(arguments[1]);
  Schedule schedule(rounds_per_s);
  std::vector<Progress> progress(sensors.back().segment + 1);
  std::vector<std::unique_ptr<Worker>> workers(std::stoul(arguments[3]));
  std::ranges::generate(workers, [&] { return std::make_unique<Worker>(arguments[0]); });
  for (std::uint32_t segment = 0; segment < progress.size(); ++segment) {
    const auto own = std::ranges::equal_range(sensors, segment, {}, &Sensor::segment);
    Worker& worker = *workers[segment % workers.size()];
    worker.sources.try_emplace(segment, worker.client, recorder, own,
                               static_cast<std::uint32_t>(own.begin() - sensors.begin()), settings,
                               progress[segment]);
  }
  for (const auto& worker : workers) {
    worker->thread = std::jthread([&](const std::stop_token& stop) { worker->run(stop, schedule); });
  }
  serve(workers, schedule, progress);
}

}  // namespace
}  // namespace audit

int main(int count, char** words) try {
  if (count != 7) {
    throw std::runtime_error(
        "usage: audit-sources DIR RECORD ROUNDS_PER_S THREADS MAX_BUFFER_BYTES steady|gaps");
  }
  audit::run({words + 1, words + count});
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
