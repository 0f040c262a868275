// What gateways send goes into the log, so no content may stop a replica or spoil its checkpoints.

#include <gtest/gtest.h>

#include "fuzz/mutation.h"
#include "gateway/spool/spool.h"
#include "support/ledger_rig.h"

namespace grove::fuzz {
namespace {

using testing::PlainJournal;
using testing::sensor_range;

// Each entry opens a chapter, so that any can be changed alone.
std::vector<Bytes> log_of_gateways() {
  testing::LedgerRig rig;
  std::vector<Bytes> log;
  rig.on_commit = [&](const Command& command) {
    log.push_back(EntryWriter().write(first_term_of(rig.ledger.roll_call().history()), rig.now, {command}));
  };
  rig.on_commit(SetCampus{rig.ledger.campus()});
  rig.report(rig.claim(9, 0, 2), {0, 3});
  PlainJournal one(rig, 1, 0);
  const testing::Holder first = one.serve(1, sensor_range(0, 4), 3);
  rig.commit(Supplement{0, 1, 0, 2, {3, true}, {testing::reading_of(0, 4)}, {{1, {4, 20}, 7}}, 9});
  rig.report(first, {3, 9});
  const auto [backup, backup_size] = std::pair(rig.checkpoint(), log.size());
  rig.move(0, 1);
  one.end(1, 9).serve(2, sensor_range(1, 4));
  PlainJournal other(rig, 2, 1);
  other.serve(3, sensor_range(4, 7));

  log.resize(backup_size);
  rig.restore(backup);
  other.tell();
  rig.move(0, 1);
  one.tell(), other.tell();
  rig.retire_unheard();
  rig.report(one.attach(2), {9, 12});
  other.attach(3, 20);
  one.mark_delivered(1).want(sensor_range(2, 4)).tell();
  one.end(2, 12).adopt(4, 12).tell();
  rig.commit(KeepCopy{1, {"host"}});
  rig.commit(rig.ledger.retirement_of(sensor_range(0, 7)));
  rig.claim(10, 1, 4);
  return log;
}

void apply_all(testing::CollectorRig& rig, std::span<const Bytes> entries) {
  for (const Bytes& entry : entries) {
    rig.proposed = {entry};
    rig.commit();
    if (rig.collector.ledger().campus()) rig.collector.ledger().complete_below();
  }
}

// Both acceptance and refusal must be common.
void fuzz(const std::function<void(sim::Random&)>& trial) {
  const std::uint64_t seeds = seed_count(10'000);
  std::uint64_t refusals = 0;
  for (std::uint64_t seed = 1; seed <= seeds && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    try {
      trial(random);
    } catch (const MalformedInput&) {
      ++refusals;
    }
  }
  EXPECT_GT(std::min(refusals, seeds - refusals), seeds / 20);
}

TEST(Damaged, EntriesOfGateways) {
  const std::vector<Bytes> log = log_of_gateways();
  const auto campus = testing::six_sensors();
  fuzz([&](sim::Random& random) {
    std::vector<Bytes> entries = log;
    const std::size_t changed = 1 + random.below(log.size() - 1);
    mutate(entries[changed], random);
    testing::CollectorRig rig(campus);
    apply_all(rig, std::span(entries).first(changed + 1 + random.below(log.size() - changed)));
    ASSERT_NO_THROW(rig.collector.restore(0, rig.collector.checkpoint()));
  });
}

TEST(Damaged, ASkipOfAllRoundsSpoilsNoCheckpoint) {
  testing::LedgerRig rig;
  PlainJournal journal(rig, 1, 0);
  journal.serve(1, sensor_range(0, 4));
  journal.attach(1, no_round);
  const SeatOffer offer = journal.want(sensor_range(0, 3)).tell().offer.value();
  EXPECT_EQ(offer.seats.find(0)->rounds.first, no_round);
  EXPECT_NO_THROW(rig.load(rig.checkpoint()));
}

TEST(Damaged, CheckpointsWithSeats) {
  const std::vector<Bytes> log = log_of_gateways();
  const auto campus = testing::six_sensors();
  fuzz([&](sim::Random& random) {
    const std::size_t count = 1 + random.below(log.size());
    testing::CollectorRig rig(campus);
    apply_all(rig, std::span(log).first(count));
    Bytes checkpoint = rig.collector.checkpoint();
    mutate(checkpoint, random);
    rig.collector.restore(0, checkpoint);
    apply_all(rig, std::span(log).subspan(count));
  });
}

// A snapshot, and then one change of each kind.
std::array<Bytes, 2> stored_spool() {
  gateway::Spool spool;
  spool.set_campus(testing::six_sensors());
  spool.set_collector({1, {0, second}});
  gateway::LeaseTerms terms{0, {7}};
  for (const SensorId id : {0, 1, 2}) terms.lease.seats.append(id, {{0, no_round}});
  gateway::SpooledLease& lease = spool.set_terms(terms);
  const auto change = [&](Round round) {
    spool.set_wanted(0, sensor_range(0, 1 + round / 1000));
    spool.add_run({&lease, 0}, round, std::array<std::uint64_t, 3>{1, no_reading, 9});
    spool.add_sheet(lease, {round + 20, round + 21}, std::array<std::uint32_t, 2>{0, 2},
                    std::array<std::uint64_t, 2>{3, 300});
    spool.advance(lease, {.passed_below = round, .sealed_below = round - 90, .answered = {5}});
    spool.add({&lease, 1}, round - 2, 5), spool.add({&lease, 1}, round - 50, 5);
    spool.add(lease, {{round, round + 9}, 4, 2, Addition::Kind::repeat});
    spool.fill({&lease, 2}, round);
    spool.settle_early({&lease, 2}, round + 2);
    spool.hold(2, gateway::HeldSensor::Value{{{round}, 4, round + 9}});
    spool.add_note({"input", false, {1}});
  };
  change(100);
  // Pages of cells are left out, since the library of bitmaps relies on the checksum.
  spool.advance(lease, {.passed_below = 1100, .sealed_below = 1100, .answered = {5}});
  lease.forget_cells_below(no_round);
  spool.begin_write();
  Bytes snapshot;
  ByteWriter out(snapshot);
  spool.save(out);
  spool.end_write();

  change(1200);
  terms.lease.rows_end = 1201;
  spool.set_terms(terms);
  terms.lease.token = 8;
  terms.is_closed = true;
  spool.forget(spool.set_terms(terms));
  return {snapshot, spool.begin_write().changes};
}

TEST(Damaged, SnapshotsAndChangesOfASpool) {
  const std::array<Bytes, 2> whole = stored_spool();
  fuzz([&](sim::Random& random) {
    std::array<Bytes, 2> stored = whole;
    mutate(random.among(stored), random);
    gateway::Spool spool;
    ByteReader in(stored[0]);
    spool.load(in);
    spool.replay(stored[1]);
    gateway::CargoReader reader = spool.cargo_reader();
    reader.read(stored[1]);
    spool.take_cargo(std::move(reader));
  });
}

TEST(BadFrames, OfGatewaysMeanTheSameWhenTheyArePassedOn) {
  testing::LedgerRig rig;
  PlainJournal journal(rig, 1, 0);
  journal.serve(1, sensor_range(0, 2));
  const GatewayReply reply{{}, 1, {{}, journal.want(sensor_range(0, 4)).tell()}};
  LateReadings late{0, 5, {3, true}, {{4, 0, 7}}, Ride{9, 5}};
  late.of_gateway = LateReadings::OfGateway{3, {{1, {4, 20}, 7}, {2, {4, 9}}}, 9};
  const auto pass_on = []<class Message>(const Message& message) {
    fuzz([&](sim::Random& random) {
      Bytes bytes = testing::encoded(message);
      mutate(bytes, random);
      ByteReader in(bytes);
      const Bytes passed = testing::encoded(decoded<Message>(in));
      ByteReader again(passed);
      ASSERT_NO_THROW(EXPECT_EQ(testing::encoded(decoded<Message>(again)), passed));
    });
  };
  pass_on(GatewayRequest{{}, 1, journal.report()}), pass_on(reply), pass_on(late);
  pass_on(SupplementRequest{{}, {.token = 1, .seal = {3, true}}, Ride{9, 5}, {2, 300}});
  pass_on(SupplementReply{{}, {true, {{5, true}}}, {2, 300}});
}

}  // namespace
}  // namespace grove::fuzz
