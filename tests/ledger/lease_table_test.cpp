#include "protocol/ledger/lease_table.h"

#include <gtest/gtest.h>

#include "support/partials.h"

namespace grove {
namespace {

using testing::sensor_range;

const Lease& claim(LeaseTable& table, std::uint64_t token, SensorId first, SensorId end) {
  const Lease& lease = table.add({.token = token, .sensors = sensor_range(first, end)});
  lease.sensors.for_each([&](SensorId id) { table.set_holder(id, lease); });
  return lease;
}

LeaseTable reloaded(const LeaseTable& table, SensorId sensor_count = 10) {
  Bytes bytes;
  ByteWriter out(bytes);
  table.save(out);
  ByteReader in(bytes);
  LeaseTable loaded;
  loaded.load(in, sensor_count);
  return loaded;
}

TEST(LeaseTable, ACopyHasLeasesOfItsOwn) {
  LeaseTable table;
  claim(table, 7, 0, 3);
  LeaseTable copy = table;
  copy.edit(7)->state = LeaseState::released;
  copy.file_anew(*copy.find(7));
  EXPECT_EQ(copy.at(copy.holder_of(2)), &copy.ended().at(7));
  EXPECT_EQ(table.at(table.holder_of(2)), &table.active().at(7));
  EXPECT_EQ(table.find(7)->state, LeaseState::active);
}

TEST(LeaseTable, NeitherTheTokenNorTheSlotOfAnErasedLeaseGivesItsSensorsAway) {
  LeaseTable table;
  claim(table, 7, 1, 5);
  claim(table, 8, 4, 6);
  table.erase(7);
  claim(table, 7, 7, 9);
  for (const LeaseTable& each : {table, reloaded(table)}) {
    EXPECT_EQ(each.holder_of(0), LeaseTable::nobody);
    EXPECT_EQ(each.holder_of(3), LeaseTable::forgotten);
    EXPECT_EQ(each.at(each.holder_of(4)), each.find(8));
    EXPECT_EQ(each.at(each.holder_of(7)), each.find(7));
    EXPECT_EQ(each.holder_of(9), LeaseTable::nobody);
    EXPECT_EQ(each.end_of_holding(1, 10), 4U);
  }
  EXPECT_THROW(reloaded(table, 8), MalformedInput);
}

}  // namespace
}  // namespace grove
