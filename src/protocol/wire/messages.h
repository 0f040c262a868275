#pragma once

#include <vector>

#include "model/moments/supplement.h"

namespace grove {

inline constexpr std::uint32_t protocol_version = 2;
// Relays still serve sources that were written for this one.
inline constexpr std::uint32_t first_protocol_version = 1;

// A frame is its length, one of these, and the message's fields. docs/protocol.md describes them all.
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
  doubt = 18,
  rate_news = 19,
  supplement_request = 20,
  supplement_reply = 21,
  use_news = 22,
  // Between a source with a binding lease and its relay.
  late_readings = 30,
  late_answer = 31,
  last = late_answer,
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
  GROVE_FIELDS(version, serial, attach, gap, binding)
};

// Also sent unasked, with each new epoch. The source resends from grant.frontier.
struct Welcome {
  static constexpr auto type = MessageType::welcome;
  std::uint64_t serial = 0;
  std::uint64_t generation = 0;  // Readings that carry an older one are dropped.
  Round window = 0;
  Round credit_end = 0;
  Grant grant;
  GROVE_FIELDS(serial, generation, window, credit_end, grant)
};

struct Progress {
  static constexpr auto type = MessageType::progress;
  Round saved_below = 0;
  Round credit_end = 0;
  GROVE_FIELDS(saved_below, credit_end)
};

// The committed answer to late readings or a seal.
struct LateAnswer {
  static constexpr auto type = MessageType::late_answer;
  bool active = false;  // If not, a Hello will tell what became of the lease.
  BindingState state;
  GROVE_FIELDS(active, state)
};

// The relay has no way to the collector, so the source should try another.
struct NoRoute {
  static constexpr auto type = MessageType::no_route;
  GROVE_FIELDS()
};

// One survey, one plan and one attempt at all unsaved readings. What belongs to an older epoch is dropped.
struct Epoch {
  std::uint64_t term = 0;
  std::uint64_t number = 0;
  auto operator<=>(const Epoch&) const = default;
  GROVE_FIELDS(term, number)
};

// What the sender can read beyond the first release, whose nodes neither write this nor look for it.
// It must come last in its message.
struct Features {
  static constexpr std::uint64_t absentees = 1;
  std::uint64_t bits = absentees;
};
inline void encode(ByteWriter& out, Features features) { out.number(features.bits); }
inline void decode(ByteReader& in, Features& features) { features.bits = in.done() ? 0 : in.number(); }

// Flooded by the leader. A relay's control parent is the neighbour from which it first hears it.
struct Survey {
  static constexpr auto type = MessageType::survey;
  std::uint32_t version = protocol_version;
  Epoch epoch;
  NodeId suspect = collector_node;  // A relay that went silent and is not worth a long wait, if any.
  Features features;
  GROVE_FIELDS(version, epoch, suspect, features)
};

struct SlowLink {
  NodeId neighbour = 0;
  std::uint64_t bits_per_s = 0;
  GROVE_FIELDS(neighbour, bits_per_s)
};

struct LinkReport {
  NodeId node = 0;
  std::vector<NodeId> neighbours;  // Those that answered.
  std::vector<SlowLink> slow_links;
  GROVE_FIELDS(node, neighbours, slow_links)
};

// The answer to the control parent, for the relay and all below it.
struct Echo {
  static constexpr auto type = MessageType::echo;
  Epoch epoch;
  std::vector<LinkReport> reports;
  Features features;
  GROVE_FIELDS(epoch, reports, features)
};

// Asks for a new epoch.
struct Alarm {
  static constexpr auto type = MessageType::alarm;
  // From the mildest to the gravest.
  enum class Cause : std::uint8_t {
    link_returned,
    spare_link_lost,
    stalled,
    overflow,
    conflict,
    link_closed,
    link_silent,
    collector_lost,
    last = collector_lost,
  };
  Cause cause = Cause::link_returned;
  NodeId reporter = 0;
  NodeId neighbour = 0;  // The link's other end, if a link is the cause.

  bool data_was_lost() const { return cause >= Cause::stalled; }
  GROVE_FIELDS(cause, reporter, neighbour)
};

// A relay's slow links have changed since its echo. It needs no epoch: the old plan still works.
struct RateNews {
  static constexpr auto type = MessageType::rate_news;
  NodeId node = 0;
  std::vector<SlowLink> slow_links;
  GROVE_FIELDS(node, slow_links)
};

struct LinkUse {
  std::uint32_t id = 0;                // Of the neighbour or the segment.
  std::uint64_t wire_bytes_per_s = 0;  // With all control, and the headers of TLS, TCP, IP and Ethernet.
  std::uint64_t data_bytes_per_s = 0;  // Partials or readings alone, which grow with the rate of rounds.
  GROVE_FIELDS(id, wire_bytes_per_s, data_bytes_per_s)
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

// Flooded by whoever finds a link slow. Others may be too, unnoticed because they carry little, so every
// link is tried once before a new plan leans on it.
struct Doubt {
  static constexpr auto type = MessageType::doubt;
  GROVE_FIELDS()
};

struct TreeRole {
  std::uint32_t turns = 0;  // The tree's weight in the schedule.
  NodeId parent = 0;
  std::vector<NodeId> children;
  std::uint32_t height = 0;
  std::uint32_t hold_ms = 0;  // How long to wait for stragglers when the load is light.
  GROVE_FIELDS(turns, parent, children, height, hold_ms)
};

inline constexpr std::uint32_t max_window_rounds = 1 << 16;
inline constexpr std::uint32_t max_window_ms = 600'000;

// What all nodes of an epoch share.
struct Tempo {
  std::uint32_t block_rounds = 1;
  std::uint32_t window_rounds = 1;
  std::uint32_t window_ms = 1;  // How long a window lasts at the planned rate.
  GROVE_FIELDS(block_rounds, window_rounds, window_ms)
};

// One relay's part of the plan.
struct Orders {
  static constexpr auto type = MessageType::orders;
  NodeId relay = 0;
  Tempo tempo;
  Round floor = 0;
  std::vector<TreeRole> trees;
  GROVE_FIELDS(relay, tempo, floor, trees)
};

// A source's Attach on its way up the control tree.
struct Request {
  static constexpr auto type = MessageType::request;
  NodeId relay = 0;
  std::uint64_t ticket = 0;
  SegmentId segment = 0;
  Attach attach;
  RoundRange gap;
  bool binding = false;
  GROVE_FIELDS(relay, ticket, segment, attach, gap, binding)
};

struct Reply {
  static constexpr auto type = MessageType::reply;
  NodeId relay = 0;
  std::uint64_t ticket = 0;
  Grant grant;
  GROVE_FIELDS(relay, ticket, grant)
};

struct SupplementRequest {
  static constexpr auto type = MessageType::supplement_request;
  NodeId relay = 0;
  std::uint64_t ticket = 0;
  Supplement supplement;
  GROVE_FIELDS(relay, ticket, supplement)
};

struct SupplementReply {
  static constexpr auto type = MessageType::supplement_reply;
  NodeId relay = 0;
  std::uint64_t ticket = 0;
  LateAnswer answer;
  GROVE_FIELDS(relay, ticket, answer)
};

// The child has sent all that it waited for on this tree before `round`.
struct Mark {
  static constexpr auto type = MessageType::mark;
  std::uint32_t tree = 0;
  Round round = 0;
  GROVE_FIELDS(tree, round)
};

// The first `partials` that this link carried for the tree in this epoch are committed.
struct Ack {
  static constexpr auto type = MessageType::ack;
  std::uint32_t tree = 0;
  std::uint64_t partials = 0;
  GROVE_FIELDS(tree, partials)
};

// The round of the slowest source that keeps up. All may send up to a window past it.
struct Credit {
  static constexpr auto type = MessageType::credit;
  std::uint64_t serial = 0;
  Round floor = 0;
  GROVE_FIELDS(serial, floor)
};

}  // namespace grove
