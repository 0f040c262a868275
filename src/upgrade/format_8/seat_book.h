#pragma once

#include <map>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "upgrade/format_8/handover_notes.h"
#include "upgrade/format_8/leases.h"
#include "upgrade/format_8/reports.h"
#include "upgrade/format_8/stand_ins.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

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
  void follow_edit(const Context& context);
  void begin_history(const View& view);
  // The lost history may have had this campus. So may gateways that the log has never heard of.
  void note_lost_campus(SensorId ids_end, const View& view);
  void give_up_unheard(SegmentId segment) { unheard_.erase(segment); }
  void expire(Micros unix_time);
  void forget_below(Round final_below);

  const std::map<Key, Account>& accounts() const { return accounts_; }
  auto accounts_in(SegmentId segment) const {
    return std::ranges::subrange(accounts_.lower_bound({segment, 0}),
                                 accounts_.upper_bound({segment, ~JournalId{0}}));
  }
  // Those that a retirement of these sensors is meant for. Any that a restore waits for go first, and alone.
  std::vector<Key> accounts_for(const SensorSet& sensors, const View& view) const;
  // Those that rounds wait for since a restore.
  const std::set<Key>& awaited() const { return awaited_; }
  // They also wait for these, since the campus names a gateway there that has yet to speak.
  auto unheard_segments() const { return std::views::keys(unheard_); }
  bool awaits_gateways() const { return !awaited_.empty() || !unheard_.empty(); }
  const std::vector<SegmentId>& segments_of(JournalId journal) const { return segments_of_.at(journal); }
  bool holds_rounds(JournalId journal) const;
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

  void review_unheard(SegmentId segment, const View& view);
  // False if the lease must wait.
  bool learn(Key key, SeatedLease terms, const Context& context);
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

  std::map<Key, Account> accounts_;
  std::set<JournalId> retired_;
  std::set<Key> awaited_;
  // By id: the rounds that ended seats and other sources may have filled.
  std::map<SensorId, RoundSet> used_;
  std::vector<Vacancy> vacancies_;
  std::uint64_t last_offer_ = last_converted_offer.number;
  SensorId lost_ids_end_ = 0;
  // By segment: how many gateways the campus names for it, until as many have spoken since the restore.
  std::map<SegmentId, std::uint32_t> unheard_;
  HandoverNotes notes_;

  // Not stored.
  std::map<JournalId, std::vector<SegmentId>> segments_of_;
  SeatWaits waits_;
};

}  // namespace grove::format_8
