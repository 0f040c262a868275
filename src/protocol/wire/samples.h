#pragma once

#include <utility>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

// One reading that a relay has seen pass. It is only for the operator, and no result depends on it.
struct Sample {
  SensorId sensor = 0;
  Round round = 0;
  std::uint64_t steps = 0;
  bool operator==(const Sample&) const = default;
};

struct SampleNews {
  static constexpr auto type = MessageType::sample_news;
  std::vector<Sample> samples;  // In order of sensors.
};

// Neighbouring sensors mostly share their round, so a sample takes about four bytes.
inline void encode_sample(ByteWriter& out, const Sample& sample, const Sample& before) {
  out.number(sample.sensor - before.sensor);
  out.number(sample.round ^ before.round);
  out.number(sample.steps);
}

inline void encode(ByteWriter& out, const SampleNews& news) {
  out.number(news.samples.size());
  Sample before;
  for (const Sample& sample : news.samples) encode_sample(out, sample, std::exchange(before, sample));
}

inline void decode(ByteReader& in, SampleNews& news) {
  news.samples.clear();
  Sample sample;
  for (std::size_t left = in.count(); left > 0; --left) {
    sample.sensor += in.number<SensorId>(max_sensor_ids - 1 - sample.sensor);
    sample.round ^= in.number();
    sample.steps = in.number();
    require_format(sample.round < no_round, "a sample of an impossible round");
    news.samples.push_back(sample);
  }
}

}  // namespace grove
