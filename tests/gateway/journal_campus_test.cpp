#include "gateway/host/journal_campus.h"

#include <gtest/gtest.h>

#include "model/campus/slice.h"
#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

TEST(JournalCampus, TheCollectorsSliceSupersedesAPatchworkOfTheSameVersion) {
  const Campus first = parse_campus(two_floors);
  Campus second = first;
  ++second.version;
  second.segments[1].relays = first.segments[0].relays;
  const Campus whole = Slicer(second).slice({0, 1});
  EXPECT_TRUE(supersedes(whole, *with_segments_of(Slicer(second).slice({0}), Slicer(first).slice({0, 1}))));
  EXPECT_FALSE(supersedes(whole, whole));
  EXPECT_FALSE(supersedes(Slicer(first).slice({0, 1}), whole)) << "a restore brings back no old campus";
}

// The host that wrote it may have chosen other segments.
TEST(JournalCampus, AHostAsksForItsOwnSliceOfTheJournalsVersion) {
  const Campus first = two_floors_with(second);
  Campus newer = first;
  ++newer.version;
  GatewayRig writer({}, newer);
  int requests = 0;
  Surroundings around = writer.host->around;
  around.request_campus = [&] { ++requests; };
  Host host(writer.host->settings, {"other"}, std::make_shared<const Campus>(first), never, around,
            writer.now());
  host.lead(std::move(writer.spool()), writer.now());
  EXPECT_EQ(requests, 1);
}

}  // namespace
}  // namespace grove::gateway
