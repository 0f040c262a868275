#pragma once

#include <map>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "protocol/ledger/handover_notes.h"
#include "protocol/ledger/leases.h"
#include "protocol/ledger/roll_call.h"
#include "protocol/ledger/seat_waits.h"
#include "protocol/ledger/stand_ins.h"
#include "protocol/ledger/unheard.h"
#include "protocol/seats/reports.h"

namespace grove {

// The collector's record of seats: docs/dev/gateway.md. It offers them so that none overlap, and learns from
// journals where they begin and end. A restore therefore forgets facts, and undoes none.
class SeatBook {
 public:
  // One journal's part in one segment.
  struct Key {
    SegmentId segment = 0;
    JournalId journal = 0;

    auto operator<=>(const Key&) const = default;
    GROVE_FIELDS(segment, journal)
  };
  struct Account {
    std::uint64_t serial = 0;
    HistoryId heard_in = 0;
    SensorSet wanted;
    std::optional<SeatOffer> offer;
    std::vector<std::uint64_t> leases;  // The tokens of those that are open, in order.
    Revision last_learned;              // No lease up to this one is new, even if it has been forgotten.
    bool has_waiting_lease = false;     // As in a LeaseStanding.
    bool is_retired = false;

    bool holds_rounds() const { return offer || !leases.empty() || has_waiting_lease; }

    GROVE_FIELDS(serial, heard_in, wanted, offer, leases, last_learned, has_waiting_lease, is_retired)
  };
  struct View {
    const Campus& campus;
    const Namesakes& namesakes;
    const Frontiers& frontiers;
    const Leases& leases;
    const RollCall& roll_call;
    std::span<const Round> version_starts;
  };
  struct Context {
    View view;
    Leases& leases;
    Leases::Context of_leases;
    StandIns& stand_ins;
    RollCall& roll_call;
    // By series: readers may have seen the rows before this as complete. It is kept only after a restore.
    std::span<const Round> shown_complete;

    Round first_incomplete_round(SensorId sensor) const {
      const SeriesId series = view.campus.sensors[sensor].series;
      return std::max(view.frontiers.final_below(),
                      series < shown_complete.size() ? shown_complete[series] : 0);
    }
  };

  // These are in seat_changes.cpp.
  void open_account(Key key);
  // The report must be of the present history and clock, and the journal's newest.
  void take(const SeatReport& report, SegmentId segment, const Context& context);
  // Gives up what the journal has yet to deliver there. It is offered nothing more, anywhere.
  void retire(Key key, const Context& context);
  // Keeps the account's open rounds open for a moment, for a gateway that is about to ask.
  void keep_open_for_successor(Key key, const Context& context);
  Grant attach(const Attach& attach, const Context& context);
  void follow_seal(const Lease& lease, const View& view);
  void note_repeat(SensorId sensor) { repeated_.add({sensor, Round{sensor} + 1}); }
  // `edited` is as in a PreparedCampus. No other id can stand in for anything.
  void follow_edit(const SensorSet& edited, const Context& context);
  void expire(Micros unix_time);
  void forget_below(Round final_below);

  // For a retirement that a restore has undone. It is in seat_remnants.cpp.
  void retire_again(Key key, const Context& context);
  // Whether the lease may go on as a remnant. Once a retired one may not, it never will.
  bool may_revive(const Lease& lease, const View& view) const;
  // No lease of it will be taken any more.
  bool is_given_up(Key key, const View& view) const {
    return accounts_.at(key).is_retired && accounts_.at(key).leases.empty() && !takes_remnants(key, view);
  }

  // These are in seat_restores.cpp.
  void begin_history(Round clock_round, const View& view);
  void recall(const LostLog& lost, const Context& context);
  // Adds what a restore would lose of this book.
  void describe(LostLog& lost) const;
  // For an edit that is the last to be applied again, and for one that others will follow.
  void stop_awaiting_removed(const View& view);
  void await_later_edits(const Context& context) const;
  // The lost history may have had this campus. So may gateways that the log has never heard of.
  void note_lost_campus(SensorId ids_end, const View& view);
  // Whether a host was away during the restore. The lost log may then have retired its journal, or its copy.
  bool shows_absence(const HostReport& report, const View& view) const;
  void note_absence(JournalId journal) { unsure_.insert(journal); }
  // The retired accounts of which this host shows that a copy is left, if that is news.
  std::vector<Key> returns_shown_by(const HostReport& report) const;
  void note_return(Key key) { returned_.insert(key); }
  void hear_sender(const SensorSet& sensors, const View& view);
  // By that, the person also vouches for the journals of their segments.
  void give_up_unheard(const SensorSet& sensors, const Context& context);
  // A successor that a restore keeps from its offer loses no rounds by that.
  void prolong_vacancies(Micros unix_time, const View& view);
  // What rounds wait for, apart from the gateways that are known to be missing.
  SensorSet unheard_sensors(const View& view) const;
  bool knows_lost_log() const { return known_ids_end_.has_value(); }
  bool has_heard_gateway_in(SegmentId segment, const View& view) const;
  // Its gateway has been heard since a restore, and may not deliver yet.
  bool keeps_waiting(const Lease& lease, const View& view) const;
  // Nothing if the gateways that rounds wait for may have had any sensor.
  std::optional<std::set<SegmentId>> awaited_segments(const Campus& campus) const;
  bool is_unsure(JournalId journal) const { return unsure_.contains(journal); }
  // So is it, or a person has vouched for it and another journal's lease may yet show that it was retired.
  bool may_be_retired(JournalId journal) const;
  // The lost log had retired them, and no copy has reported what they delivered after the backup.
  std::set<JournalId> unheard_remnants(const View& view) const;
  // An undone edit may have given it sensors, so only an edit ends the wait for it.
  bool doubts_gateway_without_sensors(const Campus& campus) const;

  // Whether take() could change anything.
  bool is_news(const SeatReport& report, SegmentId segment, const View& view) const;
  SeatAnswer answer(const SeatReport& report, SegmentId segment, const View& view) const;
  std::vector<LeaseStanding> open_leases_of(JournalId journal, const View& view) const;

  const std::map<Key, Account>& accounts() const { return accounts_; }
  auto accounts_in(SegmentId segment) const {
    return std::ranges::subrange(accounts_.lower_bound({segment, 0}),
                                 accounts_.upper_bound({segment, ~JournalId{0}}));
  }
  // Those that a retirement of these sensors is meant for. Any that a restore waits for go first, and alone.
  std::vector<Key> accounts_for(const SensorSet& sensors, const View& view) const;
  // The same for a journal that a person has named, and the sensors of its leases and offers.
  std::vector<Key> accounts_of(JournalId journal) const;
  SensorSet sensors_of(JournalId journal, const View& view) const;
  // Those that rounds wait for since a restore.
  const std::set<Key>& awaited() const { return awaited_; }
  const std::set<JournalId>& due() const { return due_; }
  const Unheard& unheard() const { return unheard_; }
  bool awaits_gateways() const {
    return !awaited_.empty() || !unheard_.empty() || !unsure_.empty() || !due_.empty();
  }
  const std::vector<SegmentId>& segments_of(JournalId journal) const { return segments_of_.at(journal); }
  bool holds_rounds(JournalId journal) const;
  bool knows_gateway() const { return !accounts_.empty(); }
  bool is_retired(JournalId journal) const { return retired_.contains(journal); }
  // The first round that a sender may have, under any id, or no_round.
  Round free_from(SensorId sensor, const View& view) const;
  // Whether that is still to come for any of these sensors.
  bool has_any(const SensorSet& sensors, Round present, const View& view) const;
  // Whether the lease may go on in this history. Its rows follow those of its sensors' earlier leases.
  bool has_turn(const Lease& lease, const View& view) const;

  // No round from here on may become final.
  Round first_open_round(Round final_below, Micros unix_time) const;
  const std::vector<Round>& complete_below(const Campus& campus) const { return waits_.by_series(campus); }

  void save(ByteWriter& out) const;
  void load(ByteReader& in, const View& view);

 private:
  // A seat of a sensor, under any of its ids.
  struct Holding {
    Key key;
    const Account& account;
    SensorId id = 0;
    const Seat& seat;
    Revision order;
    const Lease* lease = nullptr;  // Null if it is only offered.
  };
  // The open rounds of sensors that are between two gateways.
  struct Vacancy {
    SensorSet sensors;
    Round first_round = 0;
    Micros since_unix = 0;

    GROVE_FIELDS(sensors, first_round, since_unix)
  };
  static constexpr Micros vacancy_time = 10 * second;

  std::vector<Holding> holdings_of(SensorId sensor, const View& view) const;
  bool is_wanted_elsewhere(SensorId sensor, JournalId journal, const View& view) const;
  // Empty unless it is due an offer.
  SensorSet sensors_to_offer(Key key, std::uint64_t wanted_digest, const View& view) const;
  bool may_be_anothers(Key key, SensorId sensor, const View& view) const;
  bool may_have_successor(const Lease& lease, const View& view) const;
  bool awaits_gateway_in(SegmentId segment) const;
  bool may_have(Key key, SensorId sensor, const View& view) const;

  // A gateway that the log knows has yet to report there, and no other has.
  bool is_away(SegmentId segment, const View& view) const;
  // Those of their segments in which a gateway can have no other sensor.
  static std::set<SegmentId> segments_named_by(const SensorSet& sensors, const View& view);
  bool has_no_segment_in(JournalId journal, const std::set<SegmentId>& segments) const;
  // It has leases in a segment for which it has yet to report, and no lost log says that rounds must wait.
  bool has_unknown_parts(const SeatReport& report, const View& view) const;
  bool has_reported(JournalId journal, const View& view) const;
  // False if the lease must wait.
  bool learn(Key key, const SeatedLease& terms, const Handovers& handovers, const Context& context);
  void follow_ends(Key key, const SeatReport& report, const Context& context);
  void seat_replayed(Key key, SeatedLease terms, const Context& context);
  void enter(Account& account, const Lease& lease, const Context& context);
  bool settle_overlaps(Key key, const SeatedLease& terms, const Context& context);
  Round first_unused_round(SensorId sensor, const Seat& seat, const Context& context);
  void make_offer(Key key, const SensorSet& sensors, const Context& context);
  void withdraw_offer(Account& account);
  Seat free_seat(SensorId sensor, const Context& context);
  void take_from_senders(SensorId sensor, const Context& context);
  void end_lease(Key key, std::uint64_t token, LeaseState reason, const Context& context);
  void note_used(SensorId sensor, RoundRange rounds, const Lease& ended, const Context& context);
  void note_stand_ins(const Lease& lease, const Context& context) const;
  void note_stand_in(SensorId id, Seat seat, const Lease& lease, const Context& context) const;

  // These are in seat_handovers.cpp.
  bool has_ended_itself(const Lease& lease, SensorId sensor, const View& view) const;
  Handovers handovers_to(Key key, const View& view) const;
  void recall_handovers(const SeatedLease& terms, const Handovers& handovers, const Context& context);
  Round end_of_settled_repeats(const Lease& giver, SensorId sensor, const Context& context) const;
  // Frees its rounds from `end` on, as far as they are known to be empty. Returns its new end.
  Round shorten_seat(const Lease& giver, SensorId sensor, const Seat& seat, Round end);

  // These are in seat_remnants.cpp.
  bool takes_remnants(Key key, const View& view) const;
  void take_remnants(Key key, const SeatReport& report, const Context& context);
  void await_other_remnants(JournalId journal, const View& view);
  bool must_remnant_wait(Key key, const SeatedLease& terms, const Context& context) const;
  // How far the seat can be prolonged.
  Round end_of_room(JournalId journal, SensorId sensor, const Seat& seat, const View& view) const;
  void revive(Key key, SeatedLease terms, const Context& context);

  std::map<Key, Account> accounts_;
  std::set<JournalId> retired_;
  std::set<Key> returned_;  // They were retired, and have been heard since, so a copy is left.
  // They were retired in a lost log, which had more of them. Each has its newest lease, if known.
  std::map<Key, Revision> with_remnants_;
  std::set<Key> awaited_;
  // By id: the rounds that ended seats and other sources may have filled.
  std::map<SensorId, RoundSet> used_;
  std::vector<Vacancy> vacancies_;
  std::uint64_t last_offer_ = last_converted_offer.number;
  SensorId lost_ids_end_ = 0;
  std::optional<SensorId> known_ids_end_ = 0;  // As in a LostLog, if all of that is known.
  RoundSet repeated_;                          // The ids of the sensors whose values have ever been held.
  Unheard unheard_;
  std::set<JournalId> unsure_;
  std::set<JournalId> trusted_;  // In this history.
  // Those that could not report while they were unsure, or have reported for only some of their segments.
  std::set<JournalId> due_;
  // A lost history may have had the rounds before this as final, and a backup of it may yet be restored.
  Round once_final_below_ = 0;
  HandoverNotes notes_;
  // Earlier releases settled a lease's repeats as it ended, sealed or not. Those all lie before this round.
  Round converted_repeats_end_ = 0;

  // Not stored.
  std::map<JournalId, std::vector<SegmentId>> segments_of_;
  SeatWaits waits_;
};

}  // namespace grove
