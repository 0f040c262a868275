#include "protocol/mesh/link_state.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

namespace grove {
namespace {

using Event = LinkState::Event;
using enum Event;

constexpr std::array all_events{survey_began, survey_sent, touched, carried, admitted, session_ended, lost};

LinkState after(const std::vector<Event>& events) {
  LinkState link;
  for (const Event event : events) link.on(event);
  return link;
}

TEST(LinkState, FollowsEachStory) {
  using enum LinkState::State;
  struct Story {
    std::string_view what;
    std::vector<Event> events;
    LinkState::State end;
  };
  const std::vector<Story> stories{
      {"a first survey", {survey_began, survey_sent, admitted}, member},
      {"the neighbour asks first", {survey_began, admitted}, member},
      {"data flows during the next survey", {admitted, survey_began, survey_sent}, asked_live},
      {"data comes before the echo", {survey_began, survey_sent, carried}, asked_live},
      {"a survey overtakes another", {survey_began, survey_sent, survey_began}, to_ask_touched},
      {"a Reset crosses the question", {admitted, survey_began, survey_sent, session_ended}, asked},
      {"a restart", {admitted, session_ended, survey_began}, to_ask},
      {"a partial comes from a neighbour that was given up", {admitted, lost, touched}, outside_touched},
  };
  for (const Story& story : stories) EXPECT_EQ(after(story.events).state(), story.end) << story.what;
}

void expect_lawful(const LinkState& before, Event event, const LinkState& now) {
  SCOPED_TRACE(::testing::Message() << "state " << static_cast<int>(before.state()) << ", event "
                                    << static_cast<int>(event));
  const bool ends = event == session_ended || event == lost;
  EXPECT_EQ(now.is_live(), event == admitted || event == carried || (before.is_live() && !ends));
  EXPECT_EQ(now.is_fresh(), ends || (before.is_fresh() && event == survey_began));
  EXPECT_EQ(now.is_member(), event == admitted || (before.is_member() && event == touched));
  EXPECT_EQ(now.is_outside() + now.is_to_ask() + now.is_asked() + now.is_member(), 1);
  // A survey waits for the link until it has an answer or the link is lost.
  const auto is_awaited = [](const LinkState& link) { return link.is_to_ask() || link.is_asked(); };
  EXPECT_EQ(is_awaited(now),
            event == survey_began || (is_awaited(before) && event != admitted && event != lost));
}

TEST(LinkState, EveryStateIsReachedAndEveryTransitionKeepsTheRules) {
  std::vector<LinkState> reached(1);
  for (std::size_t index = 0; index < reached.size(); ++index) {
    for (const Event event : all_events) {
      LinkState link = reached[index];
      ASSERT_EQ(LinkState::next(link.state(), event).has_value(),
                (event != survey_sent || link.is_to_ask()) && (event != carried || link.is_asked()));
      if (!LinkState::next(link.state(), event)) continue;
      link.on(event);
      expect_lawful(reached[index], event, link);
      if (std::ranges::count(reached, link.state(), &LinkState::state) == 0) reached.push_back(link);
    }
  }
  EXPECT_EQ(reached.size(), static_cast<std::size_t>(LinkState::State::member) + 1);
}

TEST(LinkStateDeathTest, AnImpossibleEventStopsTheNode) {
  EXPECT_DEATH(after({admitted, survey_sent}), "assertion failed");
}

}  // namespace
}  // namespace grove
