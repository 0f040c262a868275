#include "nodes/api/bulletin.h"
#include "nodes/api/health.h"
#include "results/two_floors.h"

namespace grove {
namespace {

TEST(Overload, IsAProblemOnAnyReplicaThoughNoLinkIsFull) {
  LoggedCampus logged(two_floors(), scratch_folder());
  for (const bool is_overloaded : {false, true}) {
    Bytes sent;
    ByteWriter out(sent);
    encode(out, Bulletin{.findings = {.is_overloaded = is_overloaded}});
    ByteReader in(sent);
    LoopState state{.leader = {.findings = decoded<Bulletin>(in).findings},
                    .now = logged.unix_time,
                    .view = logged.view(),
                    .states = sensor_states(logged.ledger()),
                    .outline = std::make_shared<CampusOutline>(*logged.ledger().campus())};
    state.activity.begin_entry(logged.unix_time, logged.ledger());
    const Health health(std::move(state), logged.store(), std::nullopt);
    EXPECT_THAT(health.problems,
                testing::Contains(testing::HasSubstr("More is offered")).Times(is_overloaded ? 1 : 0));
    EXPECT_THAT(health.problems, testing::Each(testing::Not(testing::HasSubstr("processors"))));
  }
}

}  // namespace
}  // namespace grove
