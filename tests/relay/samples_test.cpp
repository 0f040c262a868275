#include <gmock/gmock.h>

#include "model/moments/source_sensor.h"
#include "protocol/relay/sample_outbox.h"
#include "protocol/relay/sensor_sampler.h"
#include "support/partials.h"
#include "support/recording_transport.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint64_t none = no_reading;
constexpr std::uint64_t wide = std::uint64_t{1} << 40;

// Sensors 10 and 11 take one column each, and 12 takes three.
struct SamplerTest : ::testing::Test {
  std::vector<Sample> look(Round first, const std::vector<std::vector<std::uint64_t>>& rows,
                           Round shift = 0) {
    RowLayout layout;
    for (const LeaseRun& run : grant.runs) layout.add_sensors(run.count, run.steps);
    Readings readings{{first, first + rows.size()}, true};
    Cell* cells = readings.rows.with_room(rows.size() * layout.columns());
    for (std::size_t row = 0; row < rows.size(); ++row)
      layout.to_cells(rows[row], cells + row * layout.columns());
    sampler.look_at(readings, shift, now);
    return sampler.take();
  }

  Grant grant{.runs = {{2, 0, 1000}, {1, 1, wide}}};
  SensorSampler sampler{testing::sensor_range(10, 13), grant};
  Micros now = 0;
};

TEST_F(SamplerTest, EachSensorGivesItsNewestReadingOnceAPeriod) {
  EXPECT_THAT(look(0, {{1, none, wide}, {2, none, none}}),
              ElementsAre(Sample{10, 1, 2}, Sample{12, 0, wide}));
  EXPECT_THAT(look(2, {{3, 4, 5}}), ElementsAre(Sample{11, 2, 4}));
  EXPECT_THAT(look(3, {{6, 7, 8}}), IsEmpty());
  now += SensorSampler::period;
  EXPECT_EQ(look(4, {{6, 7, 8}}).size(), 3);
}

TEST_F(SamplerTest, LateReadingsKeepTheirOwnRounds) {
  EXPECT_THAT(look(100, {{none, 4, none}}, 30), ElementsAre(Sample{11, 70, 4}));
  sampler.look_at(std::vector<LateReading>{{5, 0, 1}, {6, 0, 2}, {80, 1, 3}}, now);
  EXPECT_THAT(sampler.take(), ElementsAre(Sample{10, 6, 2}));
}

TEST_F(SamplerTest, ABacklogDoesNotTakeThePlaceOfThePresent) {
  look(100, {{1, 1, 1}});
  now += SensorSampler::period;
  EXPECT_THAT(look(50, {{2, 2, 2}}), IsEmpty());
  EXPECT_EQ(look(101, {{3, 3, 3}}).size(), 3);
}

struct Delivery {
  std::map<SensorId, Sample> samples;
  std::uint64_t sample_bytes = 0;  // With headers, as if each message went alone.
};

// A minute of 24,000 sensors' samples, over a link that data fills to this share.
Delivery deliver(double mbps, double data_share) {
  testing::RecordingTransport transport;
  Channel up(transport, 1, mbps, 1000, 0);
  SampleOutbox outbox;
  for (Micros now = 0; now < 60 * second; now += millisecond) {
    for (SensorId sensor = 0; now % SensorSampler::period == 0 && sensor < 24'000; ++sensor)
      outbox.add(std::array{Sample{sensor, static_cast<Round>(now), 6000}});
    if (static_cast<double>(up.pacer().time_for(up.pacer().wire_bytes())) <
            data_share * static_cast<double>(now) &&
        up.room(now) > 0)
      up.send(MessageType::padding, [&](ByteWriter& out) { out.raw(Bytes(mbps < 1 ? 100 : 1400)); });
    outbox.send(&up, now);
    up.flush(now);
    if (const std::uint64_t bytes = up.written_bytes() - up.delivered_bytes(); bytes > 0 && now % 50'000 == 0)
      up.receive(testing::frame(Received{bytes}), now, [](MessageType, ByteReader&) {});
  }
  Delivery delivery;
  for (const SampleNews& news : transport.take<SampleNews>(1)) {
    delivery.sample_bytes += Pacer::with_headers(testing::frame(news).size());
    for (const Sample& sample : news.samples) delivery.samples[sample.sensor] = sample;
  }
  return delivery;
}

TEST(SampleOutbox, AWholeCampusPassesOneLinkWithRoom) {
  const Delivery delivery = deliver(10, 0.3);
  ASSERT_EQ(delivery.samples.size(), 24'000);
  for (const auto& [sensor, sample] : delivery.samples) ASSERT_GE(sample.round, 50 * second);
}

TEST(SampleOutbox, AThinLinkGivesItsShareAndSensorsTakeTurns) {
  const Delivery delivery = deliver(0.1, 0.3);
  EXPECT_LE(delivery.sample_bytes, 60 * 12'500 * 21 / 1000);
  EXPECT_GT(delivery.samples.size(), 1500);
}

TEST(SampleOutbox, ABusyLinkCarriesNone) {
  for (const double mbps : {0.1, 10.0}) {
    for (const double share : {0.8, 1.0})
      EXPECT_EQ(deliver(mbps, share).sample_bytes, 0) << mbps << ' ' << share;
  }
}

}  // namespace
}  // namespace grove
