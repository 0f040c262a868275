// Late readings take their real way: from backlogs through frames, adders, merges and a link's coding. What
// arrives is held against the sums of what was given, by true round.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "model/moments/partial_codec.h"
#include "protocol/relay/edge_adder.h"
#include "protocol/relay/pending_rounds.h"
#include "protocol/source/backlog.h"
#include "support/partials.h"

namespace grove {
namespace {

constexpr std::uint32_t block_rounds = 16;
constexpr std::uint32_t per_series = 5;
constexpr std::uint32_t per_source = 2 * per_series;

struct Truth {
  Record record;
  Extremes extremes;

  bool operator==(const Truth&) const = default;
  void add(const Record& more) {
    record = {record.count + more.count, record.sum + more.sum, record.sum_squares + more.sum_squares};
  }
};
using Sums = std::map<std::pair<Round, SeriesId>, Truth>;

// Its sensors are of series 0, which has extremes, and of a series of its own.
class LateSource {
 public:
  LateSource(SeriesId number, std::uint64_t steps)
      : own_series_(number + 1),
        first_id_(number * per_source),
        steps_(steps),
        backlog_(std::vector<SourceSensor>(per_source, {.steps = steps})),
        adder_(testing::sensor_range(first_id_, first_id_ + per_source),
               {.runs = {{per_series, 0, steps, 0, true}, {per_series, own_series_, steps}}}) {}

  // The sensors from `first` to `end` have a reading.
  void offer(Round row, Round shift, std::uint32_t first, std::uint32_t end, std::mt19937_64& random,
             Sums& truth) {
    std::vector<std::uint64_t> values(per_source, no_reading);
    for (std::uint32_t position = first; position < end; ++position) {
      const std::uint64_t value = values[position] = random() % (steps_ + 1);
      Truth& total = truth[{row - shift, position < per_series ? 0 : own_series_}];
      total.add({1, value, Uint128{value} * value});
      if (position < per_series) total.extremes.merge(Extremes::of(value, first_id_ + position));
    }
    shift == 0 ? backlog_.push(row, values) : backlog_.push_wave(shift, values);
  }

  Partial send(RoundRange rows) {
    std::vector<WaveReadings> waves;
    for (const Backlog& wave : backlog_.waves()) {
      for (Round row = rows.first; (row = wave.next_row(row)) < rows.end;) {
        Bytes frame;
        ByteWriter out(frame);
        row = wave_encoders_.encode(out, 0, wave.shift(), row, wave.rows({row, rows.end}), wave.layout()).end;
        ByteReader in(ByteView(frame).subspan(1));
        wave_decoders_.decode(in, adder_.layout(), waves.emplace_back());
      }
    }
    Readings readings{rows, true};
    std::ranges::copy(backlog_.rows(rows), readings.rows.with_room(backlog_.rows(rows).size()));
    Partial partial;
    adder_.add_up(readings, rows, partial, true, waves);
    backlog_.drop_before(rows.end);
    return partial;
  }

 private:
  SeriesId own_series_;
  SensorId first_id_;
  std::uint64_t steps_;
  Backlog backlog_;
  EdgeAdder adder_;
  WaveCoders wave_encoders_;
  WaveCoders wave_decoders_;
};

void add_to(Sums& sums, const Partial& partial) {
  const auto key = [&](std::size_t index, std::uint32_t offset) {
    return std::pair(partial.rounds.first + offset, partial.cover->series[index].series);
  };
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    if (record.count > 0) sums[key(index, offset)].add(record);
  });
  for_each_extremes(partial, partial.rounds,
                    [&](std::size_t index, std::uint32_t offset, const Extremes& more) {
                      if (more != Extremes{}) sums[key(index, offset)].extremes.merge(more);
                    });
}

// The decoder is stored and loaded between any two partials, as a replica's is at a checkpoint.
class Link {
 public:
  const Partial& carry(const Partial& partial) {
    Bytes bytes;
    ByteWriter out(bytes);
    encoder_.encode(out, partial);
    ByteReader in(bytes);
    decoder_.decode(in, arrived_);
    bytes.clear();
    decoder_.save(out);
    in = ByteReader(bytes);
    (decoder_ = {}).load(in);
    return arrived_;
  }

 private:
  PartialEncoder encoder_;
  PartialDecoder decoder_;
  Partial arrived_;
};

void offer_block(LateSource& source, Round start, std::mt19937_64& random, Sums& truth) {
  for (Round row = start; row < start + block_rounds; ++row) {
    for (const Round shift : {0, 3, 40, 41, 900}) {
      const auto first = static_cast<std::uint32_t>(random() % per_source);
      if (shift == 0 || (shift <= row && random() % 3 != 0))
        source.offer(row, shift, first, first + random() % (per_source - first + 1), random, truth);
    }
  }
}

TEST(Waves, SumsAndExtremesReachTheirTrueRounds) {
  for (const std::uint64_t steps : {std::uint64_t{1}, std::uint64_t{16'500}, max_steps}) {
    std::mt19937_64 random(steps);
    std::deque<LateSource> sources;
    for (SeriesId number = 0; number < 3; ++number) sources.emplace_back(number, steps);
    PendingRounds pending(block_rounds);
    Link link;
    Sums truth;
    Sums arrived;
    const auto forward_some = [&] {
      Partial merged;
      ASSERT_TRUE(pending.take(no_round, random() % 4000, merged));
      const Partial& decoded = link.carry(merged);
      add_to(arrived, decoded);
      for (const Partial& wave : decoded.waves) add_to(arrived, wave);
    };
    for (Round start = 0; start < 1200; start += block_rounds) {
      for (LateSource& source : sources) {
        offer_block(source, start, random, truth);
        const Round middle = start + 1 + random() % (block_rounds - 1);
        const Partial first = source.send({start, middle});
        const Partial rest = source.send({middle, start + block_rounds});
        pending.add(first);
        for (Round row = middle; row < rest.rounds.end; ++row) pending.add(slice(rest, {row, row + 1}));
        // The next source is then a straggler.
        if (random() % 2 == 0) forward_some();
      }
      while (!pending.empty()) forward_some();
      ASSERT_EQ(pending.size_bytes(), 0);
    }
    EXPECT_TRUE(arrived == truth) << steps;
  }
}

TEST(Waves, ASensorThatComesLateIsNotNamedUntilItIsOverdue) {
  std::mt19937_64 random(1);
  Sums truth;
  LateSource source(0, 100);
  const auto named_in = [&](Round row, bool has_wave) {
    source.offer(row, 0, 2, per_source, random, truth);
    if (has_wave) source.offer(row, 40, 0, 1, random, truth);
    std::vector<SensorId> named;
    for (const Skip& skip : source.send({row, row + 1}).skips) named.push_back(skip.sensor);
    return named;
  };
  EXPECT_EQ(named_in(100, true), std::vector<SensorId>{1});
  EXPECT_EQ(named_in(140, false), std::vector<SensorId>{1});
  EXPECT_EQ(named_in(160, false), (std::vector<SensorId>{0, 1}));
}

}  // namespace
}  // namespace grove
