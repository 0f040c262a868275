#include "io/keys/site_token.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::Optional;

TEST(SiteToken, StatesItsScopeAndOnlyItsSignerAcceptsIt) {
  const SiteScope scope{"db.example.org", {{0, {0}}, {7, {3, true}}, {8, {3}}, {4'000'000, {0}}}};
  const std::string token = make_site_token(scope, "admin");
  EXPECT_EQ(scope_of_site_token(token), scope);
  EXPECT_TRUE(is_signed_site_token(token, "admin"));
  EXPECT_FALSE(is_signed_site_token(token, "other"));
  EXPECT_FALSE(scope_of_site_token("0123456789abcdef"));
  for (std::size_t at = 0; at < token.size(); ++at) {
    EXPECT_FALSE(is_signed_site_token(token.substr(0, at), "admin"));
    EXPECT_FALSE(
        is_signed_site_token(std::string(token).replace(at, 1, token[at] == 'A' ? "B" : "A"), "admin"));
  }
}

TEST(SiteScope, IsWorthNoMoreThanItsKeys) {
  Campus campus = parse_campus(two_floors);
  const auto segments_of = [&](const SiteScope& scope) { return scope.segments(Slicer(campus)); };
  const SiteScope first{"host", {{0, {}}}};
  const SiteScope both{"other", {{0, {}}, {1, {}}}};
  const SiteScope moved{"other", {{0, {0, true}}, {1, {}}}};
  EXPECT_THAT(segments_of(first), Optional(ElementsAre(0)));
  campus.gateways = {{"g", "host", {"bus*"}}};
  for (const SiteScope& scope : {first, both, moved})
    EXPECT_THAT(segments_of(scope), Optional(ElementsAre(0, 1)));

  ++campus.segments[0].key_generation;
  EXPECT_EQ(segments_of(first), std::nullopt);
  EXPECT_THAT(segments_of(both), Optional(ElementsAre(0, 1)));
  EXPECT_THAT(segments_of(moved), Optional(ElementsAre(1)));

  campus.segments[1].relays.clear();
  EXPECT_EQ(segments_of(both), std::nullopt);
  EXPECT_THAT(segments_of({"host", {{1, {}}}}), Optional(ElementsAre(1)));
}

TEST(SiteScope, StaysRevokedThroughARemovalAndARestore) {
  const Campus restored = parse_campus(two_floors);
  Campus campus = restored;
  const SiteScope scope{"host", {{0, {}}}};
  ++campus.segments[0].key_generation;
  campus.segments[0].relays.clear();
  EXPECT_EQ(scope.segments(Slicer(campus)), std::nullopt);
  EXPECT_EQ(scope.segments(Slicer(restored), &campus), std::nullopt);
}

}  // namespace
}  // namespace grove
