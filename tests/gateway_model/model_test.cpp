#include <gmock/gmock.h>

#include "gateway_model/roster_model.h"
#include "gateway_model/seat_model.h"

namespace grove::model {
namespace {

template <class Model>
void expect_sound(typename Model::Limits limits) {
  const Exploration found = explore(Model(limits, Model::Fault::none));
  EXPECT_EQ(found.violation, "") << found.story;
  fmt::print("{} states\n", found.state_count);
}

template <class Model>
void expect_caught(typename Model::Limits limits, std::initializer_list<typename Model::Fault> faults) {
  for (const auto fault : faults)
    EXPECT_NE(explore(Model(limits, fault)).violation, "") << "fault " << static_cast<int>(fault);
}

template <class Model>
void check(typename Model::Limits limits, std::initializer_list<typename Model::Fault> faults) {
  expect_sound<Model>(limits);
  expect_caught<Model>(limits, faults);
}

using RosterFault = RosterModel::Fault;
using SeatFault = SeatModel::Fault;

TEST(Rosters, Failovers) {
  check<RosterModel>({.changes = 2, .terms = 2, .records = 2},
                     {RosterFault::acknowledges_with_one_copy, RosterFault::follows_an_earlier_roster,
                      RosterFault::leads_with_any_copy, RosterFault::compares_by_length,
                      RosterFault::stays_current_through_absence, RosterFault::keeper_takes_stale_request});
}

TEST(Rosters, OldDisk) {
  check<RosterModel>({.changes = 2, .terms = 2, .records = 1, .old_disks = 1},
                     {RosterFault::truncates_without_round_trip, RosterFault::restart_trusts_its_copy,
                      RosterFault::restart_asks_only_members, RosterFault::compares_with_old_answers,
                      RosterFault::drops_before_spare_is_current});
}

TEST(Rosters, OldDiskAmongThree) {
  check<RosterModel>({.terms = 2, .records = 2, .old_disks = 1, .first_members = 3},
                     {RosterFault::member_rejoins_its_term, RosterFault::writes_before_all_follow});
}

TEST(Rosters, Restarts) { expect_sound<RosterModel>({.terms = 3, .records = 3, .restarts = 1}); }

TEST(Rosters, Restore) {
  check<RosterModel>({.changes = 2, .terms = 2, .records = 1, .restores = 1},
                     {RosterFault::restore_believes_one_member, RosterFault::restore_keeps_copies_current});
}

TEST(Rosters, SignOver) {
  check<RosterModel>(
      {.changes = 2, .terms = 2, .records = 1, .restarts = 1, .sign_overs = 1},
      {RosterFault::giver_forgets_its_signature, RosterFault::giver_catches_up_with_lone_heir});
  check<RosterModel>({.changes = 1, .terms = 2, .records = 1, .old_disks = 1, .sign_overs = 1},
                     {RosterFault::old_giver_compares_with_lone_heir});
}

TEST(Seats, EditsAndMoves) {
  check<SeatModel>(
      {.edits = 3, .rounds = 2},
      {SeatFault::taker_is_offered_at_once, SeatFault::seat_ends_at_its_seal,
       SeatFault::seat_starts_in_complete_rounds, SeatFault::delivered_seat_is_forgotten,
       SeatFault::offered_seat_is_not_awaited, SeatFault::seal_passes_undelivered_reading,
       SeatFault::journal_takes_an_earlier_offer, SeatFault::unadopted_seat_is_awaited_for_ever});
}

TEST(Seats, MoveAndRestore) {
  check<SeatModel>({.edits = 2, .rounds = 1, .restores = 1},
                   {SeatFault::restore_trusts_the_backup, SeatFault::restore_takes_an_earlier_report});
}

TEST(Seats, ThreeEditsAndRestore) {
  check<SeatModel>({.edits = 3, .rounds = 1, .restores = 1},
                   {SeatFault::restore_offers_before_all_are_heard});
}

// These take minutes and some gigabytes, so ctest leaves them out.

TEST(Deep, Rosters) {
  expect_sound<RosterModel>({.changes = 3, .terms = 2, .records = 2});
  expect_sound<RosterModel>({.changes = 2, .terms = 2, .records = 2, .old_disks = 1});
  expect_sound<RosterModel>({.changes = 1, .terms = 3, .records = 2, .old_disks = 1});
  expect_sound<RosterModel>({.changes = 1, .terms = 2, .records = 2, .restarts = 1, .old_disks = 1});
  expect_sound<RosterModel>({.changes = 1, .terms = 2, .records = 1, .old_disks = 1, .restores = 1});
  expect_sound<RosterModel>({.changes = 1, .terms = 2, .records = 1, .restores = 2});
  expect_sound<RosterModel>({.changes = 1, .terms = 3, .records = 2, .restarts = 1, .sign_overs = 1});
  expect_sound<RosterModel>(
      {.changes = 1, .terms = 2, .records = 1, .restarts = 1, .restores = 1, .sign_overs = 1});
}

TEST(Deep, Seats) {
  expect_sound<SeatModel>({.edits = 3, .rounds = 3});
  expect_sound<SeatModel>({.edits = 2, .rounds = 2, .restores = 1});
  expect_sound<SeatModel>({.edits = 2, .rounds = 1, .restores = 2});
}

}  // namespace
}  // namespace grove::model
