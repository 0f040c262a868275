#pragma once

#include <algorithm>
#include <vector>

#include "model/moments/round_set.h"
#include "model/moments/supplement.h"
#include "protocol/seats/reports.h"
#include "protocol/tuning.h"
#include "protocol/wire/ailment.h"
#include "protocol/wire/trouble.h"

namespace grove {

// A relay serves only the sources and the gateways that have its own versions.
inline constexpr std::uint32_t protocol_version = 8;
// A gateway's. It covers reports, their answers, and the messages between hosts.
inline constexpr std::uint32_t gateway_protocol_version = 8;
// Of the messages between nodes, which must all have the same.
inline constexpr std::uint32_t mesh_version = 9;

// A frame is its length, one of these, and the message's fields. docs/dev/protocol.md describes them all.
enum class MessageType : std::uint8_t {
  // On every connection.
  ping = 0,
  received = 1,
  padding = 2,
  // Between a source and its relay.
  hello = 3,
  welcome = 4,
  readings = 5,
  progress = 6,
  no_route = 7,
  // Between neighbours.
  survey = 8,
  echo = 9,
  alarm = 10,
  orders = 11,
  request = 12,
  reply = 13,
  partial = 14,
  mark = 15,
  ack = 16,
  credit = 17,
  challenge = 18,
  rate_news = 19,
  supplement_request = 20,
  supplement_reply = 21,
  use_news = 22,
  reset = 23,
  reset_done = 24,
  drained = 25,
  inquiry = 26,
  finding = 27,
  recall = 28,
  recalled = 29,
  // Between a source with a binding lease and its relay.
  late_readings = 30,
  late_answer = 31,
  // From a source to its relay.
  coded_readings = 32,
  // From a gateway to its relay, and on to the leader.
  trouble_news = 33,
  // From a binding source to its relay, before the coded_readings whose rows carry it.
  wave_readings = 34,
  // From each relay to the next, up to the leader.
  sample_news = 35,
  // From a source to its relay.
  refusing = 36,
  // From a relay to the leader.
  segment_news = 37,
  // From a relay to its source.
  lease_rounds = 38,
  wrong_version = 39,
  // Between a gateway and the leader, through its relay.
  gateway_reply = 40,
  gateway_request = 41,
  campus_request = 42,
  campus_reply = 43,
  // Between neighbours, one of which may be slow.
  check = 44,
  check_answer = 45,
  // From a slow relay or its neighbour to the leader.
  complaint = 46,
  last = complaint,
};

// Asks for a Received at once.
struct Ping {
  static constexpr auto type = MessageType::ping;
  GROVE_FIELDS()
};

struct Received {
  static constexpr auto type = MessageType::received;
  std::uint64_t bytes = 0;  // Since the last Received.
  GROVE_FIELDS(bytes)
};

// A source sends no readings from its Hello until the Welcome that carries the same serial.
struct Hello {
  static constexpr auto type = MessageType::hello;
  std::uint32_t version = protocol_version;
  std::uint64_t serial = 0;
  Attach attach;
  Trailing<RoundRange> gap;  // Rounds that it skips, after readings that have no verdict yet.
  Trailing<bool> binding;    // Only after a gap, which may be empty.
  Trailing<Dating> dating;
  Trailing<Pass> pass;  // From a gateway, after a dating.

  GROVE_FIELDS(version, serial, attach, gap, binding, dating, pass)
};

// The answer to a source of another release, before its connection is closed. Nothing becomes of its lease,
// so it keeps its readings. No release may change this, or that a source's first message begins with its
// version.
struct WrongVersion {
  static constexpr auto type = MessageType::wrong_version;
  std::string text;  // For the source's user.
  GROVE_FIELDS(text)
};

// Before a Welcome, if the lease has reported or skipped rounds past the grant's frontier, or another run
// has passed any that the source may offer.
struct LeaseRounds {
  static constexpr auto type = MessageType::lease_rounds;
  RoundSet rounds;
  Trailing<std::vector<Stint>> stints;  // Only to a source that names its run.
  GROVE_FIELDS(rounds, stints)
};

// Also sent unasked, if the relay has had to drop what it held. The source resends from grant.frontier.
struct Welcome {
  static constexpr auto type = MessageType::welcome;
  std::uint64_t serial = 0;
  std::uint64_t generation = 0;  // Readings that carry an older one are dropped.
  Round window = 0;
  Round credit_end = 0;
  Grant grant;
  GROVE_FIELDS(serial, generation, window, credit_end, grant)
};

struct LiveProgress {
  Round past_saved = 0;  // How far the rounds from the source's last leap are saved past saved_below.
  Round window = 0;
  Round front = 0;  // Where most sources are, if this one is well behind that, and otherwise 0.
  GROVE_FIELDS(past_saved, window, front)
};

// On busy machines a source ends its frames on multiples of `stride`, so that each relay wakes once for them
// all. No round waits longer than `linger_ms` for that.
struct Framing {
  std::uint32_t stride = 1;
  std::uint32_t linger_ms = 0;
  // In overload, a large campus moves in convoys, a stride at a time. Credit then ends on a multiple of the
  // stride, and each link carries one frame up and one answer down in about the time of `linger_ms`.
  bool is_convoy = false;

  Micros linger() const { return Micros{linger_ms} * millisecond; }
  // For how long a healthy peer may have nothing to say.
  Micros quiet_time() const { return is_convoy ? linger() : 0; }
  bool operator==(const Framing&) const = default;
  GROVE_FIELDS(stride, linger_ms, is_convoy)
};

struct Progress {
  static constexpr auto type = MessageType::progress;
  Round saved_below = 0;
  Round credit_end = 0;
  Trailing<LiveProgress> live;  // Only when it says something.
  Trailing<Framing> framing;    // Only when it has changed.
  GROVE_FIELDS(saved_below, credit_end, live, framing)
};

// The committed answer to late readings or a seal.
struct LateAnswer {
  static constexpr auto type = MessageType::late_answer;
  bool active = false;  // If not, a Hello will tell what became of the lease.
  BindingState state;
  bool is_outdated = false;  // An edit has retired some of the lease's ids.
  GROVE_FIELDS(active, state, is_outdated)
};

// The relay has no way to the collector, so the source should try another.
struct NoRoute {
  static constexpr auto type = MessageType::no_route;
  GROVE_FIELDS()
};

// One survey of the links, and the orders that follow from it. Data flows on meanwhile.
struct Epoch {
  std::uint64_t term = 0;
  std::uint64_t number = 0;
  auto operator<=>(const Epoch&) const = default;
  GROVE_FIELDS(term, number)
};

struct LocalScope {
  RoundSet to_visit;
  RoundSet cut_off;  // Members that may not know yet that they have lost their place.
  bool sender_has_moved = false;
  bool sender_was_orphan = false;  // And it keeps what it holds.
  GROVE_FIELDS(to_visit, cut_off, sender_has_moved, sender_was_orphan)
};

// In a whole survey every relay moves: it takes the neighbour from which it first hears it for its control
// parent, and asks all the others. In a local one, only relays that have lost their place do. The rest keep
// their parents, and pass it on only towards alarms and the relays to visit.
struct Survey {
  static constexpr auto type = MessageType::survey;
  std::uint32_t version = mesh_version;
  Epoch epoch;
  NodeId suspect = collector_node;  // A relay that went silent and is not worth a long wait, if any.
  std::uint64_t since_orders = 0;   // How many epochs ago orders were last given.
  // The nodes that had answered then. Any other has been repaired around, so it drops all that it holds.
  RoundSet members;
  std::string release;               // The leader's.
  std::uint32_t last_ms = 0;         // How long the last survey took.
  RoundSet passed_over;              // Slow relays. No node takes a link to one for working.
  Trailing<std::uint32_t> round_ms;  // It may be left out if it is too short to lengthen any wait.
  Trailing<LocalScope> local;

  Micros round_period() const { return Micros{round_ms.value_or(0)} * millisecond; }
  Epoch last_ordered() const { return {epoch.term, epoch.number - std::min(since_orders, epoch.number)}; }
  GROVE_FIELDS(version, epoch, suspect, since_orders, members, release, last_ms, passed_over, round_ms, local)
};

struct SlowLink {
  NodeId neighbour = 0;
  std::uint64_t bits_per_s = 0;
  GROVE_FIELDS(neighbour, bits_per_s)
};

// What is amiss at one node.
struct LinkReport {
  NodeId node = 0;
  std::vector<NodeId> down;  // Neighbours that did not answer.
  std::vector<SlowLink> slow_links;
  std::vector<NodeId> draining;  // Neighbours whose link was lost while what they sent is still on its way.
  std::vector<NodeId> twins;     // Relays of which two are running.
  std::string release;           // Empty if it is the leader's.

  bool empty() const {
    return down.empty() && slow_links.empty() && draining.empty() && twins.empty() && release.empty();
  }
  GROVE_FIELDS(node, down, slow_links, draining, twins, release)
};

// A tree's position in its plan, plus max_trees for each plan before that.
using TreeId = std::uint32_t;
inline constexpr TreeId max_first_tree = TreeId{1} << 30;

struct LocalEcho {
  RoundSet unasked;  // They are below, and no members of the echo. Their last reports stand.
  RoundSet moved;    // Their orders and answers may have been lost.
  GROVE_FIELDS(unasked, moved)
};

// The answer to the control parent, for the relay and all below it. It names only what is amiss, so that an
// epoch costs a thin link a few bytes. The sets hold nodes' ids.
struct Echo {
  static constexpr auto type = MessageType::echo;
  Epoch epoch;
  RoundSet members;
  RoundSet without_orders;
  RoundSet newly_ordered;  // Those whose orders are from the last epoch that gave any.
  std::vector<LinkReport> reports;
  // Past the id of every tree that is known to a relay which has yet to get orders in this term.
  TreeId old_trees_end = 0;
  Trailing<LocalEcho> local;  // If the survey is.
  GROVE_FIELDS(epoch, members, without_orders, newly_ordered, reports, old_trees_end, local)
};

// All that crossed the link and has no ack is in doubt, and partials are numbered from 0 again.
struct Reset {
  static constexpr auto type = MessageType::reset;
  GROVE_FIELDS()
};

// What follows was sent after the Reset was heard.
struct ResetDone {
  static constexpr auto type = MessageType::reset_done;
  GROVE_FIELDS()
};

// Asks for a new epoch.
struct Alarm {
  static constexpr auto type = MessageType::alarm;
  // From the mildest to the gravest.
  enum class Cause : std::uint8_t {
    link_returned,
    spare_link_lost,
    link_closed,
    link_silent,
    collector_lost,
    stalled,
    overflow,
    last = overflow,
  };
  Cause cause = Cause::link_returned;
  NodeId reporter = 0;
  NodeId neighbour = 0;  // The link's other end, if a link is the cause.

  bool data_was_lost() const { return cause >= Cause::link_closed; }
  // No repair in one place will do, so every relay must drop what it holds.
  bool needs_restart() const { return cause >= Cause::stalled; }
  GROVE_FIELDS(cause, reporter, neighbour)
};

// A relay's slow links have changed since its echo. It needs no epoch: the old plan still works.
struct RateNews {
  static constexpr auto type = MessageType::rate_news;
  NodeId node = 0;
  std::vector<SlowLink> slow_links;
  GROVE_FIELDS(node, slow_links)
};

// A relay has found that it is far slower than its neighbours. It is repeated for as long as that is so.
struct Complaint {
  static constexpr auto type = MessageType::complaint;
  static constexpr Micros repeat_period = second;
  // The leader begins to pass the relay over within this time of one, or not at all.
  static constexpr Micros effect_time = 3 * repeat_period;
  NodeId relay = 0;
  Ailment ailment = Ailment::none;
  RoundSet unheard;        // Its neighbours that are gone.
  bool is_needed = false;  // It is passed over, but some of its sources have found no other relay.
  GROVE_FIELDS(relay, ailment, unheard, is_needed)
};

// Asks for a CheckAnswer at once, whatever the link's state.
struct Check {
  static constexpr auto type = MessageType::check;
  bool wants_comparison = false;       // The neighbour should measure itself too.
  std::optional<Complaint> complaint;  // For the leader, to which the sender may have no way.
  GROVE_FIELDS(wants_comparison, complaint)
};

struct CheckAnswer {
  static constexpr auto type = MessageType::check_answer;
  // These are absent unless the sender has measured them.
  std::optional<Delays> stalls;
  std::optional<Delays> waits;  // On its other links.
  GROVE_FIELDS(stalls, waits)
};

struct LinkUse {
  std::uint32_t id = 0;                // Of the neighbour or the segment.
  std::uint64_t wire_bytes_per_s = 0;  // With all control, and the headers of TLS, TCP, IP and Ethernet.
  std::uint64_t data_bytes_per_s = 0;  // Partials or readings alone, which grow with the rate of rounds.
  std::uint64_t item_millibits = 0;    // The mean size of a record or a reading.
  std::uint8_t loss_percent = 0;       // Of the packets that the node sends. 0 unless that is harmful.
  GROVE_FIELDS(id, wire_bytes_per_s, data_bytes_per_s, item_millibits, loss_percent)
};

// What a node has lately sent on each link and got from each segment, unless it is idle. It is only for
// the operator.
struct UseNews {
  static constexpr auto type = MessageType::use_news;
  NodeId node = 0;
  std::vector<LinkUse> links;
  std::vector<LinkUse> segments;
  GROVE_FIELDS(node, links, segments)
};

// The source has lately refused readings for lack of room.
struct Refusing {
  static constexpr auto type = MessageType::refusing;
  GROVE_FIELDS()
};

// How many sensors of a segment are leased to sources that are connected, and answer.
struct Attendance {
  SegmentId segment = 0;
  std::uint32_t sensors = 0;

  bool operator==(const Attendance&) const = default;
  GROVE_FIELDS(segment, sensors)
};

// What only a segment's relay can see. It goes at each change, and again after a survey.
struct SegmentNews {
  static constexpr auto type = MessageType::segment_news;
  NodeId relay = 0;
  std::vector<Attendance> attended;
  std::vector<SegmentId> refusing;

  bool operator==(const SegmentNews&) const = default;
  GROVE_FIELDS(relay, attended, refusing)
};

// All that troubles one gateway now. It is repeated while there is any, and only for the operator.
struct TroubleNews {
  static constexpr auto type = MessageType::trouble_news;
  std::vector<Trouble> troubles;
  // The relay fills these in.
  SegmentId segment = 0;
  std::uint64_t token = 0;
  GROVE_FIELDS(troubles, segment, token)
};

// A relay whose release is not the leader's.
struct OtherRelease {
  NodeId node = 0;
  std::string release;
  GROVE_FIELDS(node, release)
};

struct TreeRole {
  std::uint32_t turns = 0;  // The tree's weight in the schedule.
  NodeId parent = 0;
  std::vector<NodeId> children;
  std::uint32_t height = 0;
  std::uint32_t hold_ms = 0;  // How long to wait for stragglers when the load is light.
  GROVE_FIELDS(turns, parent, children, height, hold_ms)
};

inline constexpr std::uint32_t min_window_rounds = 16;
inline constexpr std::uint32_t max_window_rounds = 1 << 16;
inline constexpr std::uint32_t max_window_ms = 600'000;

// How many records the tempo's window may hold, with so many series. Limits on memory follow from it.
inline std::size_t most_window_records(std::size_t series) {
  constexpr std::size_t rounds = 128;
  return rounds * std::clamp<std::size_t>(series, 20'000, 200'000);
}

// What all nodes share.
struct Tempo {
  std::uint32_t block_rounds = 1;
  std::uint32_t window_rounds = 1;
  std::uint32_t window_ms = 1;  // How long a window lasts at the planned rate.

  Micros window_time() const { return window_ms * millisecond; }
  double rounds_per_s() const { return 1000.0 * window_rounds / std::max(window_ms, 1U); }
  bool operator==(const Tempo&) const = default;
  GROVE_FIELDS(block_rounds, window_rounds, window_ms)
};

// The leader's flow control. All may send up to `window` past the floor.
struct Credit {
  static constexpr auto type = MessageType::credit;
  std::uint64_t serial = 0;
  Round floor = 0;
  Round lead = 0;  // How far past the floor the log holds most sensors' rounds.
  std::uint32_t window = 1;
  bool is_loaded = false;    // More is offered than the campus can carry.
  std::uint32_t lag_ms = 0;  // What waiting for processors adds to the way to the log.
  Framing framing;
  // The leader's, counted from the start of its history. Each leader's serials begin at 1.
  std::uint32_t term = 0;

  bool is_newer_than(const Credit& other) const {
    return std::pair(term, serial) > std::pair(other.term, other.serial);
  }
  Round front() const { return floor + lead; }
  Round end() const { return floor + window - (framing.is_convoy ? (floor + window) % framing.stride : 0); }
  Micros lag() const { return Micros{lag_ms} * millisecond; }
  // In convoys a frame is one block, or a few if it is too long for a partial.
  std::uint32_t block_rounds(const Tempo& tempo) const {
    return std::max(tempo.block_rounds, framing.is_convoy ? std::min(framing.stride, max_partial_rounds) : 1);
  }
  // A deadline that suits a campus with room, made long enough for this one's load.
  Micros stretched(Micros time) const {
    return (time + patience_per_lag * lag()) * (is_loaded ? overload_patience : 1);
  }
  bool is_in_range() const {
    return floor < no_round && lead < no_round && window > 0 && window <= max_window_rounds &&
           lag_ms <= max_window_ms && framing.stride > 0 && framing.linger_ms <= max_window_ms &&
           (!framing.is_convoy || framing.stride <= window);
  }
  bool operator==(const Credit&) const = default;
  GROVE_FIELDS(serial, floor, lead, window, is_loaded, lag_ms, framing, term)
};

// One relay's part of the plan. It is sent only when that part changes.
struct Orders {
  static constexpr auto type = MessageType::orders;
  NodeId relay = 0;
  Tempo tempo;
  std::vector<TreeRole> trees;
  TreeId first_tree = 0;  // It rises with each new plan, and stays when a plan is only mended.
  Epoch epoch;
  Credit credit;
  std::vector<SegmentId> guests;   // Segments that the plan expects here because their own relay is gone.
  std::uint32_t parent_links = 1;  // Of the parent that has most. They share its memory.
  GROVE_FIELDS(relay, tempo, trees, first_tree, epoch, credit, guests, parent_links)
};

// Names a relay's question to the leader, and its answer. A question is repeated after each survey.
struct Ticket {
  NodeId relay = 0;
  std::uint32_t life = 0;  // Random for each run of the relay, so that it takes no other run's answers.
  std::uint64_t serial = 0;
  GROVE_FIELDS(relay, life, serial)
};

// A source's Attach on its way up the control tree.
struct Request {
  static constexpr auto type = MessageType::request;
  Ticket ticket;
  SegmentId segment = 0;
  Attach attach;
  RoundRange gap;
  bool binding = false;
  Dating dating;
  Trailing<Pass> pass;
  std::uint64_t challenge = 0;  // The last, if the source has been heard since.

  GROVE_FIELDS(ticket, segment, attach, gap, binding, challenge, dating, pass)
};

// In place of a Reply that would take a sensor from another source or run. The relay asks again, with this
// number, once the source has shown that it still lives.
struct Challenge {
  static constexpr auto type = MessageType::challenge;
  Ticket ticket;
  std::uint64_t number = 0;
  GROVE_FIELDS(ticket, number)
};

struct Reply {
  static constexpr auto type = MessageType::reply;
  Ticket ticket;
  RoundSet held;  // The lease's rounds in the log, which may go on past the grant's frontier.
  Grant grant;
  std::vector<Stint> stints;
};

// Few replies have stints, so a number that is no grant's state announces them.
inline constexpr std::uint64_t stints_mark = 127;

inline void encode(ByteWriter& out, const Reply& reply) {
  encode(out, reply.ticket);
  encode(out, reply.held);
  if (!reply.stints.empty()) {
    out.number(stints_mark);
    encode(out, reply.stints);
  }
  encode(out, reply.grant);
}

inline void decode(ByteReader& in, Reply& reply) {
  decode(in, reply.ticket);
  decode(in, reply.held);
  reply.stints.clear();
  if (ByteReader ahead = in; ahead.number() == stints_mark) decode(in = ahead, reply.stints);
  decode(in, reply.grant);
}

// A supplement has left its source right behind a frame of rows, and is to stay with them on their way.
struct Ride {
  Round rows_end = 0;
  // The seal may move up to here, but only once the log has all of the lease's rows before `rows_end`.
  Round sealed_below = 0;

  bool operator==(const Ride&) const = default;
};
inline void encode(ByteWriter& out, const Ride& ride) {
  encode_all(out, ride.rows_end - 1, ride.rows_end - ride.sealed_below);
}
inline void decode(ByteReader& in, Ride& ride) {
  ride.rows_end = in.number(no_round - 2) + 1;
  ride.sealed_below = ride.rows_end - in.number(ride.rows_end);
}

// The links by which a rider has come, each as the node at its upper end numbers it, and the lowest first.
using Way = std::vector<std::uint32_t>;

struct SupplementRequest {
  static constexpr auto type = MessageType::supplement_request;
  Ticket ticket;
  Supplement supplement;
  std::optional<Ride> ride;
  Way way;

  void leave_ride() { std::tie(ride, way) = std::pair(std::nullopt, Way()); }
  // While orders change, relays can disagree about the trees so that a rider goes in a circle.
  void note_link(std::uint32_t link) {
    constexpr std::size_t longest_way = 64;
    ride&& way.size() < longest_way ? way.push_back(link) : leave_ride();
  }
  GROVE_FIELDS(ticket, supplement, ride, way)
};

struct SupplementReply {
  static constexpr auto type = MessageType::supplement_reply;
  Ticket ticket;
  LateAnswer answer;
  Way way;  // What is left of its request's. If that had none, it takes the control tree.
  GROVE_FIELDS(ticket, answer, way)
};

// The gateway repeats it until it is answered. Its relay fills in the ticket and the segment.
struct GatewayRequest {
  static constexpr auto type = MessageType::gateway_request;
  Ticket ticket;
  std::uint64_t number = 0;
  GatewayReport report;
  std::uint32_t version = gateway_protocol_version;

  GROVE_FIELDS(version, ticket, number, report)
};

struct GatewayReply {
  static constexpr auto type = MessageType::gateway_reply;
  Ticket ticket;
  std::uint64_t number = 0;
  GatewayAnswer answer;

  GROVE_FIELDS(ticket, number, answer)
};

// A gateway says which version of the campus it uses, and asks which is the newest. It repeats that until it
// is answered. Its relay fills in the ticket and the segment. Nothing of it goes into the log.
struct CampusRequest {
  static constexpr auto type = MessageType::campus_request;
  Ticket ticket;
  SegmentId segment = 0;
  std::uint64_t number = 0;
  JournalId journal = 0;  // 0 unless it is its journal's primary.
  std::uint32_t version_in_use = 0;
  // A host that cannot reach the API also asks for the segment's slice of the campus, from this byte on.
  std::optional<std::uint64_t> offset;

  GROVE_FIELDS(ticket, segment, number, journal, version_in_use, offset)
};

struct CampusReply {
  static constexpr auto type = MessageType::campus_reply;
  // No credit covers a piece, so it must not hold up the thinnest link for long.
  static constexpr std::size_t max_piece_bytes = 4096;
  Ticket ticket;
  std::uint64_t number = 0;
  std::uint32_t version = 0;
  std::uint64_t slice_bytes = 0;  // These two are empty unless the request has an offset.
  std::string piece;

  GROVE_FIELDS(ticket, number, version, slice_bytes, piece)
};

struct CoverRounds {
  CoverRef cover;
  RoundSet rounds;
};
inline void encode(ByteWriter& out, const CoverRounds& item) {
  encode(out, *item.cover);
  encode(out, item.rounds);
}
inline void decode(ByteReader& in, CoverRounds& item) { item = {decode_cover(in), decoded<RoundSet>(in)}; }

// Which of the partials that went over a link that was lost does the log hold?
struct Inquiry {
  static constexpr auto type = MessageType::inquiry;
  Ticket ticket;
  NodeId lost_parent = 0;
  std::vector<CoverRounds> items;
  // They went straight to the leader of an earlier term, so none of them can still be on its way.
  bool went_to_old_leader = false;
  GROVE_FIELDS(ticket, lost_parent, items, went_to_old_leader)
};

struct Finding {
  static constexpr auto type = MessageType::finding;
  Ticket ticket;
  std::vector<RoundSet> held;  // For each item of the inquiry. The rest will never arrive.
  GROVE_FIELDS(ticket, held)
};

// All that the relay took from this neighbour, which its echo named as draining, is committed.
struct Drained {
  static constexpr auto type = MessageType::drained;
  Epoch epoch;
  NodeId relay = 0;
  NodeId neighbour = 0;
  GROVE_FIELDS(epoch, relay, neighbour)
};

// The lease is about to end or to move, so the relay must take no more of its readings.
struct Recall {
  static constexpr auto type = MessageType::recall;
  NodeId relay = 0;
  std::uint64_t token = 0;
  GROVE_FIELDS(relay, token)
};

// All that the relay took under the lease is committed.
struct Recalled {
  static constexpr auto type = MessageType::recalled;
  NodeId relay = 0;
  std::uint64_t token = 0;
  GROVE_FIELDS(relay, token)
};

// It comes before each partial on a link.
struct Route {
  TreeId tree = 0;
  bool aside = false;  // It is out of step with the others: nobody waits for it, and it takes spare capacity.
  bool alone = false;  // It was refused along with others, so it merges with nothing any more.
};
inline void encode(ByteWriter& out, Route route) {
  out.number(std::uint64_t{route.tree} * 3 + (route.alone ? 2 : route.aside ? 1 : 0));
}
inline void decode(ByteReader& in, Route& route) {
  const auto code = in.number<std::uint32_t>();
  route = {code / 3, code % 3 == 1, code % 3 == 2};
}

// How long the rounds of a subtree stand waiting for links and processors, added up along their way. Waits
// for siblings are no part of it, so holding rounds never passes for load.
struct Strain {
  std::uint16_t worst_queue_ms = 0;  // On the worst path, of rounds that are in step.
  std::uint16_t usual_queue_ms = 0;  // On the path of most sensors.
  std::uint16_t lag_ms = 0;          // Likewise, for processors.
  bool has_any_queue = false;  // Some link has a standing queue, if only of rounds that are out of step.
  bool wants_credit = false;   // Most sources have sent about all that they may.

  bool operator==(const Strain&) const = default;
  GROVE_FIELDS(worst_queue_ms, usual_queue_ms, lag_ms, has_any_queue, wants_credit)
};

// The child has sent all that it waited for on this tree before `round`.
struct Mark {
  static constexpr auto type = MessageType::mark;
  TreeId tree = 0;
  Round round = 0;
  Trailing<Strain> strain;  // If there is any.
  GROVE_FIELDS(tree, round, strain)
};

// These rounds of a partial will not reach the log, since they or others that they had merged with repeat a
// cell or are stale.
struct Refusal {
  std::uint64_t partial = 0;
  RoundSet rounds;
  GROVE_FIELDS(partial, rounds)
};

// These partials are committed but for the refusals. They go by their numbers on this link since its last
// Reset.
struct Ack {
  static constexpr auto type = MessageType::ack;
  RoundSet partials;
  Trailing<std::vector<Refusal>> refusals;
  GROVE_FIELDS(partials, refusals)
};

}  // namespace grove
