#pragma once

#include <atomic>
#include <fstream>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "grove/client.h"
#include "record.h"

namespace audit {

// Writes the record, for all threads.
class Recorder {
 public:
  explicit Recorder(const std::filesystem::path& record);
  std::uint32_t next_life() { return lives_begun_++; }
  void write(const Run& run);
  void write(const Life& life);

 private:
  std::atomic<std::uint32_t> lives_begun_ = 0;
  std::mutex mutex_;
  std::ofstream runs_;
  std::ofstream lives_;
};

// How far a segment has come, judged by its first sensor, which never skips. Any thread may read it.
struct Progress {
  std::atomic<Round> saved_end = 0;
  std::atomic<std::uint64_t> saved_rounds = 0;
  std::atomic<bool> attached = false;
  std::atomic<bool> settled = false;
  std::atomic<Round> offered_end = 0;
};

struct SourceSettings {
  std::size_t max_buffer_bytes = 0;
  std::uint32_t rounds_per_skip = 0;  // In about one round of so many, one sensor has no reading.
  Round overlap_rounds = 0;           // A new life offers this many past rounds again, with other values.
  bool leaves_gaps = false;           // See gaps.h.
};

// Feeds one segment through a succession of lives, and records all that they offer and hear.
class SegmentSource {
 public:
  SegmentSource(grove::Client& client, Recorder& recorder, std::span<const Sensor> sensors,
                std::uint32_t first_sensor, const SourceSettings& settings, Progress& progress);
  ~SegmentSource();

  // Offers every round from `first` to before `due`, whether or not the network is up.
  void offer(Round first, Round due);
  // Forgets everything, with no goodbye.
  void die();
  // A new life. One that is still running becomes its twin.
  void begin_life();
  bool may_be_replaced() const;

 private:
  class LiveFeed;
  grove::Client& client_;
  Recorder& recorder_;
  std::span<const Sensor> sensors_;
  std::uint32_t first_sensor_;
  SourceSettings settings_;
  Progress& progress_;
  Round first_ = 0;
  Round due_ = 0;
  std::vector<std::unique_ptr<LiveFeed>> feeds_;
};

}  // namespace audit
