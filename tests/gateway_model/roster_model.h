#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "gateway_model/explorer.h"

namespace grove::model {

// The journal's replication, as docs/dev/journal.md gives it, on three hosts. There are no timers: any host
// may suspect any other at any time, and any message may be late for ever.
class RosterModel {
 public:
  enum class Fault : std::uint8_t {
    none,
    acknowledges_with_one_copy,
    follows_an_earlier_roster,
    leads_with_any_copy,
    member_rejoins_its_term,
    truncates_without_round_trip,
    restart_trusts_its_copy,
    restart_asks_only_members,
    compares_by_length,
    compares_with_old_answers,
    writes_before_all_follow,
    stays_current_through_absence,
    drops_before_spare_is_current,
    keeper_takes_stale_request,
    restore_believes_one_member,
    restore_keeps_copies_current,
    giver_forgets_its_signature,
    giver_catches_up_with_lone_heir,
    old_giver_compares_with_lone_heir,
  };

  struct Limits {
    std::uint8_t changes = 0;  // Of the roster.
    std::uint8_t terms = 0;
    std::uint8_t records = 0;
    std::uint8_t restarts = 0;
    std::uint8_t old_disks = 0;  // At most 1.
    std::uint8_t restores = 0;
    std::uint8_t sign_overs = 0;
    std::uint8_t first_members = 2;
  };

  static constexpr int host_count = 3;
  using Hosts = std::uint8_t;   // A bit for each.
  using TermId = std::uint8_t;  // An index of `terms`, or 0 for none.

  struct Log {
    std::uint8_t size = 0;
    std::array<TermId, 3> records{};
  };
  struct Roster {
    Hosts members = 0;
    std::array<std::uint8_t, host_count> since{};
  };
  struct Term {
    std::uint8_t epoch = 0;
    std::uint8_t turn = 0;
    std::uint8_t primary = 0;
    Log log;
    Hosts followers = 0;
    Hosts out_of_reach = 0;  // They have restarted since it ended, so its last messages cannot come.
    std::array<std::uint8_t, host_count> synced{};
    bool is_alone = false;
  };
  struct Host {
    std::uint8_t epoch = 0;
    TermId promised = 0;
    Log log;
    Hosts heir = 0;  // It has signed the journal over to that host, when its log had this many records.
    std::uint8_t signed_size = 0;
    // A restart loses the rest.
    std::uint8_t signs_in = 0;  // The roster, while it is stopping.
    bool goes_on_alone = false;
    bool is_current = false;
    TermId term = 0;         // That it leads or follows.
    std::uint8_t needs = 0;  // The records that make it current in that term.
    Hosts no_further = 0;    // Those whose copies it has found to be no further than its own.
  };
  struct State {
    std::array<Host, host_count> hosts;
    std::array<Roster, 6> rosters;
    std::array<Term, 5> terms;
    std::uint8_t newest_epoch = 0;
    std::uint8_t keepers_epoch = 0;
    bool is_restored = false;  // The keeper has yet to find the newest roster.
    Hosts agreed = 0;
    Hosts alone = 0;  // Theirs has been the only copy, and no second has caught up since.
    Log acknowledged;
    bool has_forked = false;
    Limits left;
  };
  using Visit = std::function<void(Step, const State&)>;

  RosterModel(Limits limits, Fault fault) : limits_(limits), fault_(fault) {}

  State start() const;
  void for_each_next(const State& state, const Visit& visit) const;
  static const char* violation(const State& state, bool is_dead_end);

 private:
  void learn_roster(const State& state, int host, const Visit& visit) const;
  void compare(const State& state, int host, const Visit& visit) const;
  void lead(State state, int host, const Visit& visit) const;
  void follow(const State& state, int host, const Visit& visit) const;
  void write(State state, int host, const Visit& visit) const;
  void sync(State state, int host, const Visit& visit) const;
  void acknowledge(State& state, TermId id) const;
  void change_roster(const State& state, int host, const Visit& visit) const;
  static void sign_over(State state, int host, const Visit& visit);
  static void inherit(State state, int host, const Visit& visit);
  static void pass_roster_on(State state, int host, const Visit& visit);
  void restart(State state, int host, const Visit& visit) const;
  void lose_disk(const State& state, int host, const Visit& visit) const;
  void start_anew(State& state, int host) const;
  static void restore(const State& state, const Visit& visit);
  void report(State state, int host, const Visit& visit) const;

  Limits limits_;
  Fault fault_;
};

}  // namespace grove::model
