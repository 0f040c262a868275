#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/round_clock.h"
#include "protocol/rosters/roster.h"
#include "protocol/seats/seats.h"

namespace grove {

// What gateways tell the collector beside their readings, and its answers. Any may be lost, repeated or late.

// Of a gateway's name, and of each part of a host's entry.
inline constexpr std::size_t max_report_text_bytes = 256;

// A journal's part in a segment that a person has given up. Hosts remind a restored log of these.
struct RetiredPart {
  SegmentId segment = 0;
  JournalId journal = 0;

  auto operator<=>(const RetiredPart&) const = default;
  GROVE_FIELDS(segment, journal)
};

struct LeaseStanding;

// How far a copy of a journal has one lease.
struct LeaseReach {
  Round passed_below = 0;
  Round sealed_below = 0;
  std::uint64_t additions = 0;
  std::uint64_t open_seats = 0;  // 0 if it is converted, since the log may end those by itself.

  // If not, the log has had more from a later copy.
  bool covers(const LeaseStanding& standing) const;
  GROVE_FIELDS(passed_below, sealed_below, additions, open_seats)
};

inline std::uint64_t open_seats_in(const Seats& seats) {
  std::uint64_t count = 0;
  seats.for_each([&](SensorId, const Seat& seat) { count += seat.is_open() ? 1 : 0; });
  return count;
}

struct CopyReach {
  std::map<SegmentId, std::uint64_t> serials;  // As in a SeatReport.
  std::map<std::uint64_t, LeaseReach> leases;  // By token.

  GROVE_FIELDS(serials, leases)
};

// From each host: which journal is it part of, and who else is?
struct HostReport {
  JournalId journal = 0;   // 0 if it has none.
  JournalId proposal = 0;  // Random, for a journal that it may have to begin.
  // Hosts that agree in either of these two are of one gateway.
  std::string gateway;
  std::uint64_t sensors_digest = 0;
  journal::HostEntry host;
  journal::RosterRequest roster;
  bool is_primary = false;
  bool is_free = false;                 // Nothing depends on its copy, so it may be sent to another journal.
  bool is_doubtful = false;             // It has been away, and wants to hear how far the log has its leases.
  std::vector<journal::HostName> gone;  // Spares that are to be struck off, perhaps itself.
  std::set<RetiredPart> predecessors;   // As answers have named them.
  journal::Position copy_end;
  CopyReach reach;           // Empty unless it is a spare that has lost its primary.
  bool was_retired = false;  // It has heard that of its journal, which a restore may have undone.

  // A primary also does if it needs another roster, and a member has not confirmed this one since a restore.
  bool waits_for_host() const {
    return is_doubtful ||
           (is_primary && !roster.wanted.empty() && roster.roster.revision.history < roster.history);
  }

  GROVE_FIELDS(journal, proposal, gateway, sensors_digest, host, roster, is_primary, is_free, is_doubtful,
               gone, predecessors, copy_end, reach, was_retired)
};

// By sensor: the values of writes without timestamps whose answers may have been lost. 0 stands for any,
// and no digest for those of its next write.
using UnansweredDigests = std::map<SensorId, std::set<std::uint32_t>>;
inline constexpr std::size_t max_unanswered_digests = 4;  // For each sensor of a report.

// A gateway's queue at its MQTT brokers.
struct BrokerQueue {
  std::string client_id;  // Empty if it has none.
  std::uint64_t sensors_digest = 0;
  bool is_left = false;  // For good.

  bool operator==(const BrokerQueue&) const = default;
  GROVE_FIELDS(client_id, sensors_digest, is_left)
};

// The delivered readings of one segment that a journal no longer has.
struct Forgotten {
  // A lease's first row and first addition that are left.
  struct Start {
    Round row = 0;
    std::uint64_t addition = 0;

    GROVE_FIELDS(row, addition)
  };

  std::map<std::uint64_t, Start> starts;  // By token. Other leases are whole, or gone whole.
  Revision newest_lease;                  // These two are of the leases that are gone whole.
  Round leases_end = 0;

  GROVE_FIELDS(starts, newest_lease, leases_end)
};

// From a primary: what its journal has committed about one segment.
struct SeatReport {
  JournalId journal = 0;
  Pass pass;
  std::uint64_t serial = 0;  // It rises with each change of what follows.
  SensorSet wanted;
  std::uint64_t wanted_digest = 0;
  Micros origin_unix = 0;           // Of its leases' rounds.
  std::vector<SeatedLease> leases;  // In order. Those that it has delivered in this history are left out.
  UnansweredDigests unanswered;     // Of the sensors that it gives up.
  BrokerQueue queue;
  // The segment that it is about, if it comes through another: that has been removed, or its key is gone.
  std::optional<SegmentId> former_segment;
  std::map<std::uint64_t, Handovers> handovers;  // By the tokens of its leases from before a restore.
  Revision newest_lease;  // The order of the last that it has, even if that is delivered.
  Forgotten forgotten;    // Only after a restore.
  // All those in which it has leases from before a restore to deliver. The log may know of none of them.
  std::set<SegmentId> segments_to_replay;
  // From a copy that 0.8.0 has put aside, which does not know its journal's id and makes one up: the tokens
  // of all its leases, by which the log can tell the true one.
  std::vector<std::uint64_t> tokens_of_nameless;

  GROVE_FIELDS(journal, pass, serial, wanted, wanted_digest, origin_unix, leases, unanswered, queue,
               former_segment, handovers, newest_lease, forgotten, segments_to_replay, tokens_of_nameless)
};

struct GatewayReport {
  SegmentId segment = 0;  // From the sender's certificate or token, not from the sender.
  std::variant<HostReport, SeatReport> content;

  GROVE_FIELDS(segment, content)
};

// What a log of an earlier release had of a binding lease when it was converted. It never changes.
struct OldLease {
  std::uint64_t token = 0;  // After its goodbye, that of its heir.
  HistoryId history = 0;    // The last in which its holder was heard.
  std::uint64_t incarnation = 0;
  SensorSet sensors;
  RoundSet rows;
  std::uint64_t supplements = 0;
  Round closed_below = 0;

  GROVE_FIELDS(token, history, incarnation, sensors, rows, supplements, closed_below)
};

// What the log has of a seated lease.
struct LeaseStanding {
  enum class State : std::uint8_t {
    open,
    delivered,
    retired,
    waiting,  // For an edit that a restore has undone, or for the gateway that had its sensors before.
    last = waiting
  };

  std::uint64_t token = 0;
  State state = State::waiting;
  RoundSet rows;
  std::uint64_t supplements = 0;
  Round closed_below = 0;
  Round first_round = 0;  // After a restore, the log may take none of its earlier rounds.
  // If it is converted: those that had its sensors, which they name by its own ids.
  std::vector<OldLease> old_leases;
  Seats seats;  // If it is from before a restore, and has ended. The log takes no cell past these.
  bool is_forgotten = false;  // It ended long ago, and the rest says nothing.

  GROVE_FIELDS(token, state, rows, supplements, closed_below, first_round, old_leases, seats, is_forgotten)
};

inline bool LeaseReach::covers(const LeaseStanding& standing) const {
  return standing.supplements <= additions &&
         standing.rows.end() <= std::max(passed_below, standing.first_round) &&
         standing.closed_below <= std::max({sealed_below, passed_below, standing.first_round});
}

struct HostAnswer {
  JournalId journal = 0;  // 0 if the host's journal is of another log.
  bool is_retired = false;
  std::vector<journal::HostEntry> hosts;
  std::optional<journal::RosterAnswer> roster;  // Unless it is sent to another journal.
  std::vector<LeaseStanding> open_leases;       // If it was doubtful.
  // Hosts of its gateway have begun an earlier journal through another segment. This one is to give way.
  bool has_elder = false;
  std::set<RetiredPart> predecessors;  // Of the other journals of its segments.
  bool is_unsure = false;  // Since a restore, only a person can tell that it was not retired or outdated.
  std::set<SegmentId> given_up;         // If it is retired: where the log takes nothing more of it.
  std::set<SegmentId> leased_segments;  // Where it has had a lease, or has an offer.
  bool is_idle = false;  // It has no seat and no offer, and the log has all that it has acknowledged.

  GROVE_FIELDS(journal, is_retired, hosts, roster, open_leases, has_elder, predecessors, is_unsure, given_up,
               leased_segments, is_idle)
};

struct SensorsFrom {
  SensorSet sensors;
  Round round = 0;

  GROVE_FIELDS(sensors, round)
};

struct SeatAnswer {
  std::uint64_t serial = 0;  // The highest that the journal has reported.
  bool is_taken = false;     // If not, the report was outdated, and the rest says nothing.
  bool is_retired = false;
  std::vector<LeaseStanding> leases;
  // It stands until a report with a higher serial, and only a journal that is at this serial may adopt it.
  std::optional<SeatOffer> offer;
  std::vector<SensorsFrom> removals;  // The ids of its open seats that are out of service, and since when.
  SensorSet held;                     // Those that it wants, and that another means to keep.
  bool is_contested = false;          // Another gateway wants some of its sensors.
  bool awaits_others = false;         // Since a restore. It gets no further sensors meanwhile.
  // From the gateways that had the offer's sensors.
  UnansweredDigests unanswered;
  SensorSet orphans;  // Theirs was retired, so nobody knows which of its answers were lost.
  std::vector<BrokerQueue> left_queues;
  Handovers handovers;

  GROVE_FIELDS(serial, is_taken, is_retired, leases, offer, removals, held, is_contested, awaits_others,
               unanswered, orphans, left_queues, handovers)
};

// Part of every answer.
struct CollectorNews {
  HistoryId history = 0;
  Micros founded_unix = 0;
  RoundClock clock;
  std::uint32_t campus_version = 0;
  Micros unix_time = 0;
  Micros unsettled_leap = 0;  // How much of that time the replicas cannot vouch for.
  Micros backup_age = 0;      // The backups have all that was saved this long ago. It is 0 if there are none.

  GROVE_FIELDS(history, founded_unix, clock, campus_version, unix_time, unsettled_leap, backup_age)
};

struct GatewayAnswer {
  CollectorNews news;
  std::variant<HostAnswer, SeatAnswer> content;

  GROVE_FIELDS(news, content)
};

}  // namespace grove
