#include "gateway/admission/ownership.h"

#include <gmock/gmock.h>

namespace grove::gateway {
namespace {

using enum Phase;
using Answer = Ownership::Answer;

constexpr std::array phases{standby, taking_over, confirming, serving, yielding, handing_over, retired};
constexpr std::array findings{Finding::holds_nothing, Finding::unconfirmed, Finding::incomplete,
                              Finding::contested,     Finding::outranked,   Finding::complete,
                              Finding::told_to_leave};

TEST(PhaseTable, ServingBeginsOnlyWithEverySegmentAndLeavingIsForGood) {
  for (const Phase phase : phases) {
    for (const Finding finding : findings) {
      const Phase next = next_phase(phase, finding);
      const bool may_serve =
          finding == Finding::complete || (phase == serving && finding == Finding::incomplete);
      EXPECT_EQ(next == serving, may_serve && phase < yielding) << to_string(phase);
      EXPECT_EQ(next >= handing_over, phase >= handing_over || finding == Finding::told_to_leave)
          << to_string(phase);
    }
  }
}

// One letter for each segment. What the collector last said: ? nothing, f free, r a rival has it, g granted,
// c granted and claimed by a rival,
// and u for a lease in the spool that it has not confirmed. A capital means that it has been silent since.
struct Case {
  std::vector<std::pair<Micros, std::string>> steps;  // Seconds, and the segments then.
  Phase phase;
  std::string claims;  // y for each segment that it may claim.
};

Ownership after(const Case& story) {
  Ownership ownership;
  for (const auto& [seconds, segments] : story.steps) {
    const Micros now = (100 + seconds) * second;
    for (SegmentId segment = 0; segment < segments.size(); ++segment) {
      const auto letter = static_cast<char>(std::tolower(segments[segment]));
      const std::map<char, Answer> answers{{'?', Answer::none},    {'u', Answer::none},
                                           {'f', Answer::free},    {'r', Answer::rival},
                                           {'g', Answer::granted}, {'c', Answer::granted}};
      ownership.hear(segment, answers.at(letter),
                     letter == segments[segment] ? now : now - Ownership::stall_time);
      Ownership::Title& title = ownership.title(segment, now);
      title.is_wanted = true;
      title.is_held = letter == 'g' || letter == 'c' || letter == 'u';
      title.is_contested = letter == 'c';
    }
    ownership.review(now);
  }
  return ownership;
}

// Inputs that have stopped are started again only in a new term.
TEST(Ownership, ARecallEndsTheTermOfTheInputs) {
  Ownership ownership = after({.steps = {{0, "gg"}}});
  ASSERT_EQ(ownership.phase(), serving);
  const std::uint64_t term = ownership.term();
  ownership.finish_leaving();
  EXPECT_EQ(ownership.phase(), yielding);
  EXPECT_NE(ownership.term(), term);
}

TEST(Ownership, FollowsTheCollectorsAnswers) {
  const std::vector<Case> cases{
      {{{0, "f?"}}, standby, "--"},
      {{{0, "ff"}}, standby, "y-"},
      {{{0, "Ff"}}, standby, "-y"},
      {{{0, "ff"}, {9, "ff"}}, standby, "y-"},
      {{{0, "ff"}, {10, "ff"}}, standby, "yy"},
      {{{0, "ff"}, {5, "rf"}, {10, "ff"}}, standby, "y-"},
      {{{0, "gf"}}, taking_over, "yy"},
      {{{0, "gF"}}, serving, "yy"},
      {{{0, "gg"}, {1, "gg?"}}, serving, "yyy"},
      // A new segment is for whoever has the rest, even where that one cannot be seen just now.
      {{{0, "rf"}}, standby, "--"},
      {{{0, "r"}, {20, "Rf"}}, standby, "--"},
      {{{0, "rr"}, {1, "fr"}}, standby, "--"},
      {{{0, "rr"}, {20, "Rf"}}, standby, "-y"},
      // After a restart.
      {{{0, "u"}, {3600, "U"}}, confirming, "-"},
      {{{0, "uf"}}, confirming, "--"},
      {{{0, "uu"}, {1, "gu"}}, confirming, "yy"},
      {{{0, "uu"}, {11, "gU"}}, serving, "yy"},
      {{{0, "uu"}, {11, "rU"}, {3600, "rU"}}, confirming, "--"},
      {{{0, "u"}, {1, "r"}}, standby, "-"},
      // Split between two.
      {{{0, "gg"}, {1, "gr"}, {15, "gr"}}, taking_over, "yy"},
      {{{0, "rc"}, {10, "rc"}}, yielding, "--"},
      {{{0, "rc"}, {10, "rc"}, {11, "fg"}}, yielding, "--"},
      {{{0, "rc"}, {10, "rc"}, {11, "rf"}}, standby, "--"},
      // The rival has no use for this gateway's segment.
      {{{0, "rg"}, {10, "rg"}, {20, "rg"}, {3600, "rg"}}, serving, "yy"},
      {{{0, "rg"}, {20, "rg"}, {30, "rc"}}, yielding, "--"},
      {{{0, "Rg"}, {20, "Rg"}}, serving, "yy"},
  };
  for (const Case& story : cases) {
    SCOPED_TRACE(::testing::PrintToString(story.steps));
    const Ownership ownership = after(story);
    std::string claims;
    for (const auto& [segment, title] : ownership.titles())
      claims += ownership.may_claim(segment) ? 'y' : '-';
    EXPECT_EQ(to_string(ownership.phase()), to_string(story.phase));
    EXPECT_EQ(claims, story.claims);
  }
}

TEST(Ownership, WhoeverHasLostASegmentToARivalYieldsThoughItHasTheFirst) {
  for (const bool is_contested : {false, true}) {
    Ownership ownership = after({{{0, "g?"}}});
    const auto review_at = [&](Micros seconds) {
      ownership.hear(0, Answer::granted, seconds * second);
      ownership.hear(1, Answer::rival, seconds * second);
      ownership.review(seconds * second);
    };
    ownership.title(1, 0).was_taken = true;
    EXPECT_FALSE(ownership.may_claim(1));
    ownership.title(0, 0).is_contested = is_contested;
    review_at(101);
    EXPECT_EQ(ownership.phase(), is_contested ? yielding : taking_over);
    EXPECT_FALSE(ownership.may_claim(1));
    review_at(121);
    EXPECT_EQ(ownership.may_claim(1), !is_contested);
  }
}

TEST(Ownership, ASuccessorWaitsForAPredecessorThatIsInReachAndYieldsToAnyOtherRival) {
  struct Rival {
    std::uint64_t lease;
    bool answers;
    Phase phase;
  };
  for (const auto& [lease, answers, phase] :
       std::vector<Rival>{{7, true, taking_over}, {7, false, serving}, {8, true, yielding}}) {
    Ownership ownership = after({{{0, "rc"}}});
    ownership.set_leaving({5, 7});
    ownership.title(0, 0).rival = lease;
    if (answers) ownership.hear(0, Answer::rival, 400 * second);
    ownership.review(400 * second);
    EXPECT_EQ(ownership.phase(), phase);
    ownership.hear(0, Answer::rival, 500 * second);
    ownership.review(500 * second);
    EXPECT_EQ(ownership.phase(), phase);
  }
}

TEST(Ownership, ServingBeginsWithTheNewestCampusUnlessThatCannotBeHad) {
  for (const bool arrives : {true, false}) {
    Ownership ownership = after({{{0, "u"}}});
    const auto phase_at = [&](Micros now, bool is_outdated) {
      ownership.hear(0, Answer::granted, now);
      ownership.note_campus(0, is_outdated, now);
      ownership.review(now);
      return ownership.phase();
    };
    EXPECT_EQ(phase_at(101 * second, true), confirming);
    EXPECT_EQ(phase_at(102 * second, !arrives), arrives ? serving : confirming);
    EXPECT_EQ(phase_at(111 * second, true), serving);
  }
}

TEST(Ownership, WithNobodyToAskItServesOnOnlyAfterABriefAbsence) {
  struct Absence {
    Micros length;
    std::optional<bool> leases_stand;  // By the witness.
    Phase phase;
  };
  for (const auto& [length, leases_stand, phase] : std::vector<Absence>{{5 * second, {}, serving},
                                                                        {5 * second, false, confirming},
                                                                        {3600 * second, {}, confirming},
                                                                        {3600 * second, true, serving}}) {
    Ownership ownership = after({{{0, "u"}}});
    ownership.doubt(100 * second, length);
    EXPECT_EQ(ownership.phase(), confirming);
    ownership.review(110 * second);
    if (leases_stand)
      ownership.hear_witness(*leases_stand ? std::set<SegmentId>() : std::set<SegmentId>{0}, 110 * second);
    EXPECT_EQ(ownership.phase(), phase) << length;
  }
}

TEST(Ownership, AFreezeOrASleepIsADoubtThatKeepsTheInputs) {
  for (const Instant woken : {Instant{103 * second, 0}, Instant{100 * second, 3 * second}}) {
    Ownership ownership = after({{{0, "g"}}});
    ownership.note_running({100 * second, 0});
    ownership.note_running(woken);
    EXPECT_EQ(ownership.phase(), confirming);
    ownership.hear(0, Answer::granted, woken.steady);
    ownership.review(woken.steady);
    EXPECT_EQ(ownership.phase(), serving);
    EXPECT_EQ(ownership.term(), 0);
    ownership.leave();
    EXPECT_EQ(ownership.term(), 1);
  }
}

TEST(Ownership, AfterARollCallEachLeaseIsConfirmedBeforeServing) {
  Ownership ownership;
  for (const SegmentId segment : {0, 1}) ownership.title(segment, 0) = {.is_wanted = true, .is_held = true};
  ownership.doubt(0);
  for (const SegmentId segment : {0, 1}) ownership.stop_presuming(segment, 29 * second);
  ownership.hear(0, Answer::granted, 30 * second);
  ownership.review(30 * second);
  EXPECT_EQ(ownership.phase(), confirming);
  ownership.hear(1, Answer::granted, 31 * second);
  ownership.review(31 * second);
  EXPECT_EQ(ownership.phase(), serving);
}

}  // namespace
}  // namespace grove::gateway
