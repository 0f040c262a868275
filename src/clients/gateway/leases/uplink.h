#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "clients/gateway/leases/admission.h"

namespace grove::gateway {

// What the uplinks need from the process or the simulator around them.
class UplinkHost {
 public:
  virtual ~UplinkHost() = default;

  virtual Micros unix_time() = 0;
  virtual std::uint64_t new_token() = 0;
  // The spool needs a write. Once that has ended, the uplinks whose leases it changed must be polled.
  virtual void request_write() = 0;
  // The collector's campus is, or may be, newer than the gateway's.
  virtual void request_campus() = 0;
  virtual void note(SegmentId segment, const std::string& text) = 0;
  // Whether the campus gives some of a leaving lease's sensors to another gateway. It may use the admission.
  virtual bool has_named_successor(const LeaseTerms& /*terms*/) { return false; }
};

// Holds one segment's leases, one after another: it asks for each, tells the ownership what the collector
// answers, and gives each up. It does no I/O.
class Uplink final : public Machine {
 public:
  // Keeps the references.
  Uplink(SegmentId segment, Admission& admission, UplinkHost& host, Transport& transport)
      : segment_(segment), admission_(admission), host_(host), transport_(transport) {}

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

  // The two halves of poll(). Only the first uses the admission. It throws UserError if the collector has had
  // more under the lease than the spool knows of.
  Micros exchange(Micros now);
  Micros transmit(Micros now);
  bool awaits_relay() { return session_ && !source().is_served() && !source().stopped(); }
  // As for a Source. Poll it afterwards.
  bool tell_troubles(const std::vector<Trouble>& troubles) {
    return session_ && source().tell_troubles(troubles);
  }

 private:
  // What lasts as long as one Source.
  struct Session {
    Session(const SpooledLease& lease, Admission& admission, Transport& transport)
        : feed(lease, admission.spool, admission.campus(), admission.settings.lateness, admission, transport),
          doubts(admission.ownership.doubts()) {}

    RoundFeed feed;
    std::uint64_t doubts;  // The ownership's, when it began.
    std::optional<Micros> put_off_at;
    bool has_awaited_roll_call = false;
    std::uint32_t asked_for_version = 0;  // Of the campus, and when, about moved sensors.
    Micros asked_at = 0;
    std::uint32_t removals_version = 0;  // Of the campus whose removals the lease has heard of.
    bool was_attached = false;
    bool has_named_senders = false;
    bool has_asked_for_successor = false;
    bool has_awaited_successor = false;
    bool has_bequeathed = false;
  };

  Source& source() { return session_->feed.source(); }
  Micros tend_lease(Instant now);
  Micros pass_and_seal(SpooledLease& lease, Instant now);
  bool start_session(SpooledLease& lease, Instant now);
  void drop_session(Instant now);
  bool may_end_bequest(const SpooledLease& lease, Instant now);
  bool takes_to_pass_on(const LeaseTerms& terms) const;
  void note_answer(bool has_bequest, Instant now);
  void leave_if_due(SpooledLease& lease, Instant now);
  void follow_refusal(SpooledLease& lease, Instant now);
  void follow_grant(SpooledLease& lease, Instant now);
  bool is_lost(const SpooledLease& lease);
  bool is_disinherited(const SpooledLease& lease);
  Micros tell(SpooledLease& lease, Instant now);
  bool meets_new_founding(const SpooledLease& lease);
  void follow_moves(Instant now);
  bool falls_back(SpooledLease& lease);
  void follow_contest(Instant now);
  void follow_restore(SpooledLease& lease, Instant now);
  void refuse_stale_spool(const SpooledLease& lease);
  bool was_left_by_another_copy(const SpooledLease& lease);
  [[noreturn]] void throw_old_spool() const;
  bool awaits_successor(const SpooledLease& lease, Instant now);
  bool has_settled_repeats(SpooledLease& lease);
  bool has_ruled_out_return(const SpooledLease& lease);
  void return_if_wanted(const SpooledLease& lease);
  void say_goodbye(SpooledLease& lease);
  void end_lease(SpooledLease& lease, Instant now);

  SegmentId segment_;
  Admission& admission_;
  UplinkHost& host_;
  Transport& transport_;
  bool has_met_new_founding_ = false;
  bool gives_way_ = false;  // Another gateway has kept an heir out, so the next lease leaves without one.
  Micros next_request_at_ = 0;
  Micros answered_at_ = 0;
  std::pair<std::uint64_t, Micros> unwanted_;  // A request's token, and since when it is to be withdrawn.
  std::optional<Session> session_;
};

}  // namespace grove::gateway
