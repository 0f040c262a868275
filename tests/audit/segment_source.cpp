#include "segment_source.h"

#include <algorithm>

#include "gaps.h"

namespace audit {

Recorder::Recorder(const std::filesystem::path& record)
    : runs_(record / "runs.bin", std::ios::binary), lives_(record / "lives.tsv") {}

void Recorder::write(const Run& run) {
  if (run.first != run.end) {
    const std::scoped_lock lock(mutex_);
    runs_.write(reinterpret_cast<const char*>(&run), sizeof run);
  }
}

void Recorder::write(const Life& life) {
  const std::scoped_lock lock(mutex_);
  lives_ << line_of(life);
}

class SegmentSource::LiveFeed {
 public:
  LiveFeed(SegmentSource& source, Round first) : source_(source), row_(source.sensors_.size()) {
    life_.id = life_.salt = source.recorder_.next_life();
    life_.segment = source.sensors_.front().segment;
    life_.first = life_.end = first;
    std::vector<std::string> names;
    for (const Sensor& sensor : source.sensors_) {
      const auto id = static_cast<std::uint32_t>(source.first_sensor_ + names.size());
      names.push_back(sensor.name);
      keys_.push_back(value_key(id, life_.salt));
      steps_.push_back(sensor.steps);
      answers_.push_back({.life = life_.id, .sensor = id});
    }
    overloads_ = answers_;
    grove::FeedOptions options;
    options.first_round = first;
    options.max_buffer_bytes = source.settings_.max_buffer_bytes;
    options.on_verdict = [this](Round round, std::size_t sensor, grove::Verdict verdict) {
      hear(round, sensor, verdict);
    };
    feed_ = std::make_unique<grove::Feed>(source.client_, names, options);
  }

  ~LiveFeed() {
    feed_.reset();
    for (std::size_t sensor = 0; sensor < answers_.size(); ++sensor) {
      source_.recorder_.write(answers_[sensor]);
      source_.recorder_.write(overloads_[sensor]);
    }
    source_.recorder_.write(life_);
  }

  void offer(Round first, Round due) {
    if (life_.end < first) {
      life_.first = life_.end = first;
    }
    if (!was_attached_) {
      life_.attached_at = due;
      was_attached_ = feed_->attached();
    }
    while (life_.end < due && !feed_->stopped()) {
      if (has_readings(life_.end)) {
        submit(life_.end++);
      }
      skip_gap();
    }
  }

  void crash() { life_.crashed = true; }
  const grove::Feed& feed() const { return *feed_; }

 private:
  bool has_readings(Round round) const {
    return !source_.settings_.leaves_gaps || is_in_burst(life_.salt, round);
  }

  // The whole gap at once, while the readings before it have no verdicts yet.
  void skip_gap() {
    const Round first = life_.end;
    while (!has_readings(life_.end)) {
      ++life_.end;
    }
    if (life_.end > first) {
      for (const Run& answer : answers_) {
        source_.recorder_.write(Run{life_.id, answer.sensor, first, life_.end, skipped});
      }
      feed_->skip_to(life_.end);
    }
  }

  void submit(Round round) {
    for (std::size_t sensor = 0; sensor < row_.size(); ++sensor) {
      row_[sensor] = value_at(keys_[sensor], round, steps_[sensor]);
    }
    const std::uint32_t dice = scramble(keys_.front() ^ static_cast<std::uint32_t>(round));
    if (row_.size() > 1 && dice % source_.settings_.rounds_per_skip == 0) {
      const std::size_t sensor = 1 + (scramble(dice + 1) % (row_.size() - 1));
      row_[sensor] = grove::Feed::skip;
      source_.recorder_.write(Run{life_.id, answers_[sensor].sensor, round, round + 1, skipped});
    }
    feed_->submit(round, row_);
  }

  void hear(Round round, std::size_t sensor, grove::Verdict verdict) {
    // A full source refuses at once, ahead of the verdicts of the readings that it took.
    Run& run = verdict == grove::Verdict::overloaded ? overloads_.at(sensor) : answers_.at(sensor);
    if (run.end != round || run.outcome != outcome_of(verdict)) {
      source_.recorder_.write(run);
      run.first = round;
      run.outcome = outcome_of(verdict);
    }
    run.end = round + 1;
    if (sensor == 0 && verdict == grove::Verdict::saved) {
      source_.progress_.saved_end = round + 1;
      ++source_.progress_.saved_rounds;
    }
  }

  SegmentSource& source_;
  Life life_;
  bool was_attached_ = false;
  std::vector<std::uint32_t> keys_;
  std::vector<std::uint32_t> steps_;
  std::vector<std::uint64_t> row_;
  std::vector<Run> answers_;
  std::vector<Run> overloads_;
  std::unique_ptr<grove::Feed> feed_;
};

SegmentSource::SegmentSource(grove::Client& client, Recorder& recorder, std::span<const Sensor> sensors,
                             std::uint32_t first_sensor, const SourceSettings& settings, Progress& progress)
    : client_(client),
      recorder_(recorder),
      sensors_(sensors),
      first_sensor_(first_sensor),
      settings_(settings),
      progress_(progress) {
  begin_life();
}

SegmentSource::~SegmentSource() = default;

void SegmentSource::offer(Round first, Round due) {
  first_ = first;
  due_ = due;
  for (const auto& live : feeds_) {
    live->offer(first, due);
  }
  std::erase_if(feeds_, [](const auto& live) { return live->feed().stopped(); });
  progress_.attached = !feeds_.empty() && feeds_.back()->feed().attached();
  progress_.settled = std::ranges::all_of(feeds_, [](const auto& live) { return live->feed().settled(); });
  progress_.offered_end = due;
}

void SegmentSource::die() {
  for (const auto& live : feeds_) {
    live->crash();
  }
  feeds_.clear();
}

void SegmentSource::begin_life() {
  const Round overlap = std::min(settings_.overlap_rounds, due_ - first_);
  feeds_.push_back(std::make_unique<LiveFeed>(*this, due_ - overlap));
}

// Two requests for the same sensors may commit in either order, and then neither life is the later one.
bool SegmentSource::may_be_replaced() const { return feeds_.empty() || feeds_.back()->feed().attached(); }

}  // namespace audit
