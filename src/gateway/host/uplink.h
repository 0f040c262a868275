#pragma once

#include <map>

#include "gateway/admission/round_feed.h"
#include "gateway/host/host.h"
#include "protocol/source/report_line.h"

namespace grove::gateway {

// A host's connections to one segment's relays: a line for reports, and a feed for each lease that the log
// lacks some of. It does no I/O.
class Uplink {
 public:
  // Keeps the host and the transport, and does not use them yet.
  Uplink(SegmentId segment, SegmentId way, const Campus& campus, Host& host, Transport& transport);

  void on_connected(ConnectionId connection, const Peer& peer, Micros now);
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now);
  void on_closed(ConnectionId connection, Micros now);
  // The two halves of a poll. Only the first uses the host. It throws OldSpool.
  // Without `passes_rounds` it only takes verdicts and sends what is committed. Its time then says nothing of
  // rounds that are due.
  Micros exchange(Instant now, bool passes_rounds = true);
  Micros transmit(Micros now);
  // Whether the last exchange left rows or a seal that can go once the spool's next write has ended.
  bool awaits_write() const { return awaits_write_; }

  // Whether an exchange would find verdicts to take.
  bool has_verdicts() const;
  bool awaits_relay() const;
  // As for a Source. Poll it afterwards.
  bool tell_troubles(const std::vector<Trouble>& troubles);

 private:
  struct Session final : FeedListener {
    Session(const SpooledLease& lease, SegmentId way, Host& host, Transport& transport);

    void on_answered(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict) override;
    void on_answered(const SpooledLease& lease, std::span<const Addition> additions,
                     Verdict verdict) override;

    Admission& admission;  // Only while its term lasts.
    RoundFeed feed;
    std::optional<Micros> heard_at;
  };

  void take_replies(Instant now);
  void note(std::string_view text) const;
  void note_answer(const SeatAnswer& answer, bool lacked_cargo);
  Micros ask_for_seats(Instant now);
  Micros tend_leases(Instant now, bool passes_rounds);
  Micros tend(SpooledLease& lease, Session& session, Instant now, bool passes_rounds);
  Micros pass_and_seal(SpooledLease& lease, RoundFeed& feed, Instant now);
  void drop_session(std::uint64_t token, Micros now);
  void drop_sessions(Micros now);

  const SegmentId segment_;
  SegmentId way_;  // Whose key and relays it uses.
  Host& host_;
  Transport& transport_;
  ReportLine line_;
  std::uint64_t host_question_ = 0;
  std::uint64_t campus_question_ = 0;
  bool awaits_write_ = false;

  // These are of one term and one history.
  std::pair<std::uint64_t, std::optional<HistoryId>> era_;
  std::map<std::uint64_t, Session> sessions_;  // By token.
  std::uint64_t last_number_ = 0;              // Of its reports on seats.
  std::optional<std::uint64_t> asked_serial_;  // While that one is unanswered.
  Micros asked_at_ = 0;
  std::uint64_t told_serial_ = 0;
  BrokerQueue asked_queue_;
  Micros next_report_ = 0;
  std::string_view noted_;
};

}  // namespace grove::gateway
