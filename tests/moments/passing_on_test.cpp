// The log takes a partial's bytes as its link has coded them.

#include <gtest/gtest.h>

#include <random>

#include "model/moments/partial_codec.h"
#include "support/made_up_partials.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::MadeUpSensors;
using testing::same_sums;
using testing::sensor_range;

Bytes checkpoint_of(const PartialDecoder& decoder) {
  Bytes bytes;
  ByteWriter out(bytes);
  decoder.save(out);
  return bytes;
}

struct Arrival {
  Partial partial;
  std::unique_ptr<const PartialCoding> coding;
};

struct Link {
  Bytes encode(const Partial& partial) {
    Bytes bytes;
    ByteWriter out(bytes);
    encoder.encode(out, partial);
    return bytes;
  }
  Arrival decode(const Bytes& bytes) {
    ByteReader in(bytes);
    Arrival arrival;
    arrival.coding = decoder.decode_with_coding(in, arrival.partial);
    return arrival;
  }

  PartialEncoder encoder{CoverMemory::of_link};
  PartialDecoder decoder{CoverMemory::of_link};
};

struct Log {
  // Checks that the leader and a follower that restarts all the time get the partial back, and stay alike.
  Bytes add(const Arrival& arrival) {
    Bytes bytes;
    ByteWriter out(bytes);
    arrival.coding ? writer.pass_on(out, arrival.partial, *arrival.coding)
                   : void(writer.encode(out, arrival.partial));
    Partial got;
    ByteReader in(bytes);
    follower.decode(in, got);
    EXPECT_TRUE(in.done() && same_sums(got, arrival.partial) &&
                std::ranges::equal(got.waves, arrival.partial.waves, same_sums));
    ByteReader again(bytes);
    leader.decode(again, got, arrival.partial, writer.echo());
    const Bytes checkpoint = checkpoint_of(follower);
    EXPECT_EQ(checkpoint_of(leader), checkpoint);
    ByteReader saved(checkpoint);
    (follower = {}).load(saved);
    return bytes;
  }
  bool has_passed_on(const Arrival& arrival) const {
    return arrival.coding && &*writer.echo().models == &*arrival.coding->after;
  }

  PartialEncoder writer;
  PartialDecoder leader;
  PartialDecoder follower;
};

TEST(PassingOn, ASteadyLinkIsNotCodedAgainButForAWhileInEachChapter) {
  const MadeUpSensors sensors{100, 3};
  Link link;
  Log log;
  std::size_t link_bytes = 0;
  std::size_t log_bytes = 0;
  for (Round first = 0; first < 1600; first += 8) {
    if (first % 800 == 400) log = {};
    const Bytes sent = link.encode(sensors.partial(sensor_range(0, sensors.end()), {first, first + 8}));
    const Arrival arrival = link.decode(sent);
    link_bytes += sent.size();
    log_bytes += log.add(arrival).size();
    EXPECT_EQ(log.has_passed_on(arrival), first % 800 < 400 || first % 800 >= 448) << first;
  }
  EXPECT_LT(log_bytes, link_bytes * 105 / 100);
}

TEST(PassingOn, AShortPartialInBetweenKeepsTheLogInStep) {
  const MadeUpSensors sensors{100, 3, 1};
  Link link;
  Log log;
  for (RoundRange rounds; rounds.end < 200;) {
    rounds = {rounds.end, rounds.end + (rounds.size() == 1 ? 6 : 1)};
    const Arrival arrival = link.decode(link.encode(sensors.partial(sensor_range(0, sensors.end()), rounds)));
    log.add(arrival);
    EXPECT_EQ(log.has_passed_on(arrival), rounds.size() > 1) << rounds.first;
  }
}

// Two links bring the same covers, the ledger refuses some partials, and others wait behind later ones.
TEST(PassingOn, TheLogIsRightWhateverComesBetween) {
  std::mt19937_64 random(1);
  std::size_t passed_on = 0;
  for (std::uint32_t turn = 0; turn < 30; ++turn) {
    const MadeUpSensors sensors{turn % 2 == 0 ? 5U : 70U, 2, turn % 3};
    std::array<Link, 2> links;
    Log log;
    std::vector<Arrival> waiting;
    for (RoundRange rounds{0, 10}; rounds.end < 600;) {
      rounds.first = rounds.end + (random() % 20 == 0 ? 5 : 0);
      rounds.end = rounds.first + 1 + random() % 12;
      const SensorSet ids = sensor_range(random() % 15 == 0 ? 3 : 0, sensors.end());
      Partial partial = sensors.partial(ids, rounds);
      if (random() % 6 == 0)
        partial.waves.emplace_back(sensors.partial(ids, wave_rounds(rounds, 2))).shift = 2;
      Link& link = links[random() % 20 == 0 ? 1 : 0];
      waiting.push_back(link.decode(link.encode(partial)));
      if (random() % 25 == 0) waiting.pop_back();
      if (random() % 40 == 0) log = {};
      if (random() % 2 == 0) continue;
      for (const Arrival& arrival : std::exchange(waiting, {})) {
        log.add(arrival);
        passed_on += log.has_passed_on(arrival) ? 1 : 0;
      }
      ASSERT_FALSE(HasFailure()) << turn;
    }
  }
  EXPECT_GT(passed_on, 300);
}

// A faulty relay's bytes reach the followers, and teach the log's models what no readings would.
TEST(PassingOn, AllReplicasMakeTheSameOfDamagedBytesThatTheLinkHasTaken) {
  std::mt19937_64 random(1);
  std::size_t damaged = 0;
  for (std::uint32_t turn = 0; turn < 400; ++turn) try {
      const MadeUpSensors sensors{turn % 2 == 0 ? 3U : 20U, 2, turn % 3};
      Link link;
      Log log;
      for (Round first = 0; first < 200; first += 8) {
        Bytes bytes = link.encode(sensors.partial(sensor_range(0, sensors.end()), {first, first + 8}));
        const bool damages = first > 64;
        if (damages) bytes[4 + random() % (bytes.size() - 4)] ^= 1 << random() % 8;
        bytes.resize(bytes.size() + 1000, 0x55);
        if (first == 8) log = {};
        const Arrival arrival = link.decode(bytes);
        ASSERT_NO_THROW(log.add(arrival)) << turn;
        ASSERT_FALSE(HasFailure()) << turn;
        damaged += damages && log.has_passed_on(arrival) ? 1 : 0;
      }
    } catch (const MalformedInput&) {
      continue;  // The link is closed.
    }
  EXPECT_GT(damaged, 50);
}

TEST(PassingOn, ALinkTakesNoModelsAndTheLogNoDamagedOnesUnchecked) {
  const MadeUpSensors sensors{20, 2};
  const SensorSet all = sensor_range(0, sensors.end());
  Link link;
  link.decode(link.encode(sensors.partial(all, {0, 8})));
  Log log;
  log.add(link.decode(link.encode(sensors.partial(all, {8, 108}))));
  const PartialDecoder before = log.follower;
  const Arrival arrival = link.decode(link.encode(sensors.partial(all, {108, 116})));
  const Bytes with_models = log.add(arrival);
  ASSERT_TRUE(log.has_passed_on(arrival));
  EXPECT_THROW(link.decode(with_models), MalformedInput);

  std::size_t refused = 0;
  for (std::size_t place = 0; place < with_models.size(); ++place) {
    Bytes bytes = with_models;
    bytes[place] ^= 0xff;
    try {
      ByteReader in(bytes);
      Partial partial;
      PartialDecoder(before).decode(in, partial);
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, with_models.size() / 4);
}

}  // namespace
}  // namespace grove
