#include "model/moments/record_lanes.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "model/moments/partial_codec.h"
#include "model/moments/running_record.h"
#include "support/partials.h"
#include "support/summed_readings.h"

namespace grove {
namespace {

using testing::records_of;
using testing::sensor_range;

// Draws a stream of partials of many series, whose covers, counts and waves change now and then.
class RandomStream {
 public:
  enum class Values : std::uint8_t { calm, wild };

  RandomStream(std::uint64_t seed, Values values) : random_(seed), values_(values) {
    const std::array sizes{7, 8, 9, 63, 64, 65, 130, 1 + static_cast<int>(random_() % 100)};
    const unsigned most_bits = std::array{8, 20, 32, 54}[random_() % 4];
    const unsigned most_sensors = std::array{1, 2, 6, 6, 30}[random_() % 5];
    series_.resize(sizes[random_() % sizes.size()]);
    for (SeriesId id = 0; CoverSeries & part : series_) {
      part = {id++, static_cast<std::uint32_t>(1 + random_() % most_sensors),
              std::uint64_t{1} << random_() % most_bits, random_() % 4 == 0};
    }
  }

  Partial next() {
    if (!cover_ || random_() % 6 == 0) change_cover();
    next_round_ += random_() % 4 == 0 ? 10 : 0;
    const RoundRange rounds{next_round_, next_round_ + 1 + random_() % 2 * (random_() % 6)};
    next_round_ = rounds.end;
    Partial partial = partial_of(cover_, rounds);
    for (Round shift = 1; random_() % 3 == 0; ++shift) {
      SensorSet some;
      const std::uint64_t kept_of_8 = random_() % 9;
      for (const CoverSeries& part : cover_->series) {
        if (some.empty() || random_() % 8 < kept_of_8) some.append(part.series);
      }
      partial.waves.emplace_back(partial_of(narrow_cover(*cover_, some), wave_rounds(rounds, shift))).shift =
          shift;
    }
    return partial;
  }

 private:
  void change_cover() {
    series_[random_() % series_.size()].count = 1 + random_() % 4;
    const std::vector kept(series_.begin() + std::min<int>(random_() % 3, std::ssize(series_) - 1),
                           series_.end());
    SensorId sensors = 0;
    for (const CoverSeries& part : kept) sensors += part.count;
    cover_ = make_cover(sensor_range(0, sensors), 0, kept);
  }

  std::uint64_t value(const CoverSeries& part, SensorId sensor, Round round, std::uint64_t kind) {
    const std::uint64_t calm = part.steps / 4 + part.steps / 64 * sensor / part.count + random_() % 8;
    if (values_ == Values::calm) return std::min(part.steps, calm);
    const std::array kinds{std::min(part.steps, calm), std::uint64_t{0}, round % 2 * part.steps,
                           random_() % 2 * part.steps, random_() % (part.steps + 1)};
    return kinds[(kind + part.series / 16) % kinds.size()];
  }

  Partial partial_of(const CoverRef& cover, RoundRange rounds) {
    const std::uint64_t skips_of_64 = std::array{0, 0, 0, 1, 32, 63, 64}[random_() % 7];
    const std::uint64_t dead = random_() % 3 == 0 ? random_() : 0;
    const std::uint64_t kind = random_() % 2 * random_() % 5;
    Partial partial{.rounds = rounds, .cover = cover, .names_all = false};
    std::vector<RunningRecord> records(cover->series.size() * rounds.size());
    for (std::size_t cell = 0; cell < records.size(); ++cell) {
      const CoverSeries& part = cover->series[cell / rounds.size()];
      for (SensorId sensor = 0; sensor < part.count; ++sensor) {
        if ((dead >> (part.series + sensor) % 64 & 1) == 0 && random_() % 64 >= skips_of_64)
          records[cell].add(sensor, value(part, sensor, cell % rounds.size(), kind), {});
      }
    }
    pack_running_records(partial, [&](std::size_t index, std::uint32_t offset) -> const RunningRecord& {
      return records[index * rounds.size() + offset];
    });
    return partial;
  }

  std::mt19937_64 random_;
  Values values_;
  std::vector<CoverSeries> series_;
  CoverRef cover_;
  Round next_round_ = 100;
};

bool same_readings(const Partial& one, const Partial& other) {
  return one.rounds == other.rounds && *one.cover == *other.cover && records_of(one) == records_of(other) &&
         one.extremes == other.extremes && std::ranges::equal(one.waves, other.waves, same_readings);
}

// Both ends of a stream, which use one instruction set.
struct Link {
  Bytes encode(const Partial& partial) {
    lane_coder() = coder;
    Bytes bytes;
    ByteWriter out(bytes);
    encoder.encode(out, partial);
    return bytes;
  }
  // Nothing if the bytes are refused.
  std::optional<Partial> decode(const Bytes& bytes) try {
    lane_coder() = coder;
    ByteReader in(bytes);
    decoder.decode(in, reused);
    return reused;
  } catch (const MalformedInput&) {
    return std::nullopt;
  }
  bool carries(const Partial& partial) {
    const std::optional<Partial> got = decode(encode(partial));
    return got && same_readings(*got, partial);
  }
  Bytes saved() const {
    Bytes bytes;
    ByteWriter out(bytes);
    decoder.save(out);
    return bytes;
  }
  void load(const Bytes& bytes) {
    ByteReader in(bytes);
    (decoder = {}).load(in);
  }

  LaneCoder coder = supported_lane_coders().front();
  PartialEncoder encoder;
  PartialDecoder decoder;
  Partial reused;
};

std::vector<Link> link_for_each_instruction_set() {
  std::vector<Link> links;
  for (const LaneCoder& coder : supported_lane_coders()) links.push_back({coder});
  return links;
}

struct RecordLanes : ::testing::Test {
  void TearDown() override { lane_coder() = supported_lane_coders().front(); }

  std::mt19937_64 random{1};
};

TEST_F(RecordLanes, EveryInstructionSetWritesTheSameBytesAndReadsThemBack) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    RandomStream stream(seed, seed % 3 == 0 ? RandomStream::Values::calm : RandomStream::Values::wild);
    std::vector<Link> links = link_for_each_instruction_set();
    for (int left = 20; left > 0; --left) {
      const Partial partial = stream.next();
      std::optional<Bytes> first_bytes;
      for (Link& link : links) {
        SCOPED_TRACE(::testing::Message() << link.coder.instruction_set << ", seed " << seed);
        const Bytes bytes = link.encode(partial);
        if (!first_bytes) first_bytes = bytes;
        ASSERT_EQ(bytes, first_bytes);
        const std::optional<Partial> got = link.decode(bytes);
        ASSERT_TRUE(got && same_readings(*got, partial));
      }
    }
    for (const Link& link : links) ASSERT_EQ(link.saved(), links.front().saved());
  }
}

// The coder that goes by series is written apart from the lanes, so it checks their forecasts too.
TEST_F(RecordLanes, TheyTakeAsManyBytesAsOneSeriesAfterAnother) {
  for (const auto values : {RandomStream::Values::calm, RandomStream::Values::wild}) {
    std::size_t in_lanes = 0;
    std::size_t by_series = 0;
    unsigned same_sizes = 0;
    unsigned other_bytes = 0;
    constexpr unsigned streams = 100;
    constexpr unsigned partials = 20;
    for (std::uint64_t seed = 0; seed < streams; ++seed) {
      RandomStream stream(seed, values);
      Link lanes;
      Link series{.encoder = PartialEncoder(RecordOrder::by_series),
                  .decoder = PartialDecoder(RecordOrder::by_series)};
      for (unsigned left = partials; left > 0; --left) {
        const Partial partial = stream.next();
        const Bytes of_lanes = lanes.encode(partial);
        const Bytes of_series = series.encode(partial);
        const std::optional<Partial> got = series.decode(of_series);
        ASSERT_TRUE(got && same_readings(*got, partial));
        in_lanes += of_lanes.size();
        by_series += of_series.size();
        same_sizes += of_lanes.size() == of_series.size() ? 1 : 0;
        other_bytes += of_lanes != of_series ? 1 : 0;
      }
    }
    // They differ only after a forecast has overshot to below 0, which calm values seldom make it do.
    EXPECT_LE(in_lanes, by_series + by_series / 1000);
    EXPECT_GT(same_sizes, values == RandomStream::Values::calm ? streams * partials * 9 / 10 : 0);
    EXPECT_GT(other_bytes, streams * partials / 2);
  }
}

TEST_F(RecordLanes, ASavedDecoderCarriesOn) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    RandomStream stream(seed, RandomStream::Values::wild);
    Link link;
    for (int left = 15; left > 0; --left) {
      ASSERT_TRUE(link.carries(stream.next())) << "seed " << seed;
      link.load(link.saved());
    }
  }
}

TEST_F(RecordLanes, ADecoderThatTakesEchoesEndsAsOneThatDecodes) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    RandomStream stream(seed, RandomStream::Values::wild);
    Link link;
    Link echoed;
    for (int left = 15; left > 0; --left) {
      const Partial partial = stream.next();
      const Bytes bytes = link.encode(partial);
      ASSERT_TRUE(link.decode(bytes));
      if (random() % 3 == 0) {
        ASSERT_TRUE(echoed.decode(bytes));
      } else {
        ByteReader in(bytes);
        echoed.decoder.decode(in, echoed.reused, partial, link.encoder.echo());
        ASSERT_TRUE(in.done());
      }
      ASSERT_TRUE(same_readings(echoed.reused, partial)) << "seed " << seed;
      ASSERT_EQ(echoed.saved(), link.saved()) << "seed " << seed;
    }
  }
}

TEST_F(RecordLanes, TheLargestRecordsThatALaneHoldsComeBack) {
  // Those of the last two are just too wide.
  const std::array<std::pair<std::uint32_t, std::uint64_t>, 6> shapes{{{1, 0xffffffff},
                                                                       {2, 3'037'000'499},
                                                                       {1 << 20, (1 << 20) - 1},
                                                                       {65'535, 1 << 24},
                                                                       {1, 1ULL << 32},
                                                                       {1 << 20, 1 << 20}}};
  std::vector<CoverSeries> series;
  SensorId sensors = 0;
  for (SeriesId id = 0; id < 3 * shapes.size(); ++id) {
    series.push_back({id, shapes[id % shapes.size()].first, shapes[id % shapes.size()].second});
    sensors += series.back().count;
  }
  const CoverRef cover = make_cover(sensor_range(0, sensors), 0, series);
  for (Link& link : link_for_each_instruction_set()) {
    for (Round first = 100; first < 100 + 8 * max_partial_rounds; first += max_partial_rounds) {
      const auto fill = [&](Partial& partial) {
        pack_records(partial, [&](std::size_t index, std::uint32_t /*offset*/) {
          const std::uint32_t count = series[index].count - random() % 2;
          const Uint128 steps = series[index].steps;
          const Uint128 at_top = std::array{count, count / 2, 0U}[random() % 3];
          return Record{count, at_top * steps, at_top * steps * steps};
        });
      };
      // A wave has no plain form to fall back on.
      Partial partial{.rounds = {first, first + max_partial_rounds}, .cover = cover};
      fill(partial);
      fill(partial.waves.emplace_back(
          Partial{.rounds = wave_rounds(partial.rounds, 1), .cover = cover, .shift = 1}));
      ASSERT_TRUE(link.carries(partial)) << link.coder.instruction_set;
    }
  }
}

TEST_F(RecordLanes, ARecordThatNoReadingsHaveComesBackAndSpoilsNoOthers) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    RandomStream stream(seed, RandomStream::Values::calm);
    std::vector<Link> links = link_for_each_instruction_set();
    for (int left = 10; left > 0; --left) {
      Partial partial = stream.next();
      const std::size_t index = random() % partial.cover->series.size();
      const RecordShape shape = partial.cover->shapes[index];
      if (random() % 2 == 0 && !partial.cover->series[index].has_extremes)
        partial.records[partial.start_of(shape) + shape.sum_at + random() % (shape.bytes - shape.sum_at)] =
            random();
      for (Link& link : links)
        ASSERT_TRUE(link.carries(partial)) << link.coder.instruction_set << ", seed " << seed;
    }
  }
}

// Replicas on different processors must agree even on a damaged entry or checkpoint.
TEST_F(RecordLanes, EveryInstructionSetMakesTheSameOfDamagedBytes) {
  unsigned refused = 0;
  unsigned taken = 0;
  const auto damage = [&](Bytes bytes) {
    if (random() % 3 == 0) bytes[random() % bytes.size()] ^= 1 << random() % 8;
    const auto from = bytes.begin() + static_cast<std::ptrdiff_t>(random() % bytes.size());
    if (random() % 30 == 0) std::generate(from, bytes.end(), std::ref(random));
    if (random() % 30 == 0) std::fill(from, std::min(from + 4, bytes.end()), random() % 2 * 0xff);
    if (random() % 30 == 0) return Bytes(bytes.begin(), from);
    bytes.resize(bytes.size() + random() % 2 * 100, 0x55);
    return bytes;
  };
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    RandomStream stream(seed, RandomStream::Values::calm);
    Link sender;
    Link next_hop;
    std::vector<Link> links = link_for_each_instruction_set();
    for (bool is_taken = true; is_taken; ++(is_taken ? taken : refused)) {
      const Bytes bytes = damage(sender.encode(stream.next()));
      const std::optional<Partial> first = links.front().decode(bytes);
      is_taken = first.has_value();
      for (Link& link : std::span(links).subspan(1)) {
        const std::optional<Partial> got = link.decode(bytes);
        ASSERT_TRUE(is_taken ? got && same_readings(*got, *first) : !got)
            << link.coder.instruction_set << ", seed " << seed;
      }
      if (!is_taken) continue;
      // What is taken must be fit to send on, since a relay does.
      Partial own_records = *first;
      own_records.waves.clear();
      ASSERT_TRUE(next_hop.carries(own_records)) << "seed " << seed;
    }
  }
  EXPECT_GT(taken, 1000);
  EXPECT_EQ(refused, 1000);
}

}  // namespace
}  // namespace grove
