#include "clients/gateway/leases/uplink.h"

#include <fmt/format.h>

#include <utility>

#include "base/assert.h"
#include "protocol/ledger/succession.h"

namespace grove::gateway {
namespace {

using Answer = Ownership::Answer;

// After a refusal that a newer campus may cure.
constexpr Micros lease_retry_pause = 2 * second;
// Whether a lease may be asked for depends on the other segments, which do not wake this one.
constexpr Micros claim_poll = 50 * millisecond;
// A goodbye goes ahead of other data on each link, so the proofs of retries may take only this long to send.
constexpr Micros bequest_time = 200 * millisecond;
constexpr double min_bequest_bytes = 2 << 10;
constexpr double max_bequest_bytes = 256 << 10;
// With the held values and the estate, this still fits a relay's limit on a frame.
constexpr std::size_t max_cell_bytes = std::size_t{512} << 10;
constexpr std::size_t max_delivery_bytes = std::size_t{64} << 10;
// How often it asks whether a moved sensor is free. Each question is an entry of the log.
constexpr Micros move_poll = second;
constexpr Micros successor_poll = second;
constexpr Micros contest_poll = 3 * second;

// Of the thinnest link on the best way from the segment to the collector.
double path_mbps(const Campus& campus, SegmentId id) {
  const Segment& segment = campus.segments[id];
  std::vector<double> reached(campus.nodes.size());
  for (const NodeId relay : segment.relays) reached[relay] = segment.mbps;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const Link& link : campus.links) {
      const double across = std::min(std::max(reached[link.a], reached[link.b]), link.mbps);
      for (const NodeId end : {link.a, link.b}) {
        has_changed |= across > reached[end];
        reached[end] = std::max(reached[end], across);
      }
    }
  }
  return reached[collector_node];
}

Estate estate_in(ByteView inheritance, HistoryId history) {
  const LastWord last = LastWord::in(inheritance);
  const std::optional<OpenRounds> open =
      OpenRounds::from_note(last.incarnation != 0 ? last.note : inheritance);
  if (open && open->estate) return *open->estate;
  return last.incarnation != 0 ? Estate{{last.incarnation, 0, history}} : Estate{};
}

}  // namespace

void Uplink::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  if (session_) source().on_connected(connection, peer, now);
}

void Uplink::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (session_) source().on_bytes(connection, bytes, now);
}

void Uplink::on_closed(ConnectionId connection, Micros now) {
  if (session_) source().on_closed(connection, now);
}

Micros Uplink::poll(Micros now) {
  const Micros wake = exchange(now);
  return std::min(wake, transmit(now));
}

Micros Uplink::exchange(Micros now) {
  const Micros wake = tend_lease({now, host_.unix_time()});
  admission_.open_to_tell([this] { return host_.new_token(); }, {now, host_.unix_time()});
  Ownership::Title& title = admission_.ownership.title(segment_, now);
  title.is_connected = session_ && source().relay();
  title.has_route = session_ && source().has_route();
  admission_.report.flush();
  if (admission_.spool.writes_needed() > admission_.spool.writes_ended()) host_.request_write();
  return wake;
}

Micros Uplink::transmit(Micros now) {
  if (!session_) return never;
  const Micros wake = source().poll(now);
  return session_->feed.has_verdicts() ? now : wake;
}

Micros Uplink::tend_lease(Instant now) {
  SpooledLease* lease = admission_.spool.find(segment_);
  // An answer that was on its way before the doubt proves nothing.
  if (session_ && (lease == nullptr || session_->doubts != admission_.ownership.doubts())) drop_session(now);
  if (lease == nullptr) {
    if (!admission_.is_wanted(segment_) || admission_.ownership.phase() > Phase::yielding) return never;
    if (admission_.duty(segment_).empty()) return now.steady + claim_poll;
    lease = &admission_.open(segment_, host_.new_token(), now);
  }
  if (!session_ && !start_session(*lease, now))
    return next_request_at_ > now.steady ? next_request_at_ : never;
  if (meets_new_founding(*lease)) {
    drop_session(now);
    if (!std::exchange(has_met_new_founding_, true))
      host_.note(
          segment_,
          "the collector has begun again with nothing, so the spool waits for `grove restore`. To go on "
          "without the old results, empty the replicas and run `grove bootstrap`");
    return next_request_at_ = now.steady + lease_retry_pause;
  }
  if (const auto& remarks = source().claim_answer().remarks)
    admission_.spool.set_founding(remarks->founded_unix);
  admission_.hear_of_history(source().claim_answer().history);
  if (lease->terms().lineage.only_tells) return tell(*lease, now);
  if (was_left_by_another_copy(*lease)) throw_old_spool();
  if (source().rewind()) {
    follow_restore(*lease, now);
    return now.steady;
  }
  const bool was_withdrawing = lease->terms().leaving && !lease->terms().binds();
  source().attached() ? follow_grant(*lease, now) : follow_refusal(*lease, now);
  if (is_disinherited(*lease)) {
    drop_session(now);
    // The collector may know the token as a standby's.
    admission_.start_over(*lease, lease->terms().token, now);
    return now.steady;
  }
  // This source is about to say goodbye, and would take what the lease has inherited with it.
  if (was_withdrawing && lease->terms().binds()) {
    drop_session(now);
    return now.steady;
  }
  // The readings of a lease that the collector has forgotten stay in the spool, for the next.
  if (!is_lost(*lease)) {
    const std::size_t unanswered = lease->reading_count();
    session_->feed.take_verdicts(*lease);
    admission_.holds.note_answered(*lease, unanswered - lease->reading_count());
  }
  if (source().stopped()) {
    end_lease(*lease, now);
    return now.steady;
  }

  leave_if_due(*lease, now);
  const LeaseTerms& terms = lease->terms();
  Claim claim = admission_.claim_for(*lease);
  if (claim.aim == Claim::Aim::ask && takes_to_pass_on(terms)) claim.aim = Claim::Aim::take;
  source().set_claim(claim);
  const Micros wake = source().attached() ? pass_and_seal(*lease, now)
                      : terms.binds()     ? never
                                          : now.steady + claim_poll;
  session_->feed.feed_source(*lease);
  if (lease->durable().leaving && !session_->has_bequeathed && lease->reading_count() == 0 &&
      HoldKeeper::lets_go(*lease)) {
    if (!admission_.has_reached_last_row(*lease, now) || awaits_successor(*lease, now) ||
        !has_settled_repeats(*lease) || !has_ruled_out_return(*lease))
      return std::min(wake, now.steady + claim_poll);
    say_goodbye(*lease);
  }
  return wake;
}

// A goodbye that nobody waits for seals the open rounds and ends the holds.
bool Uplink::awaits_successor(const SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  if (!terms.binds() || terms.heir != 0 || !host_.has_named_successor(terms)) return false;
  if (!source().attached() || source().is_asking()) return true;
  // An earlier answer may tell of a standby that has long gone.
  if (std::exchange(session_->has_asked_for_successor, true)) {
    if (source().claim_answer().is_awaited) return false;
    if (!std::exchange(session_->has_awaited_successor, true))
      host_.note(segment_, "waiting for the gateway that the campus names: install its bundle");
    if (now.steady < session_->asked_at + successor_poll) return true;
  }
  session_->asked_at = now.steady;
  source().ask_again();
  return true;
}

// Once a goodbye may be on its way, another gateway may get the sensors. A successor needs all the segments
// of a gateway that ends.
bool Uplink::has_ruled_out_return(const SpooledLease& lease) {
  const bool ends_service = admission_.ownership.gives_up_leases();
  for (const auto& [segment, each] : admission_.spool.leases()) {
    if (!each.terms().may_return || (segment != segment_ && !ends_service)) continue;
    LeaseTerms terms = each.terms();
    terms.may_return = false;
    terms.lineage.ends_service = ends_service;
    admission_.spool.set_terms(terms);
  }
  return !lease.durable().may_return;
}

// An edit has given the sensors back, so their open rounds and held values go to this gateway's next lease.
void Uplink::return_if_wanted(const SpooledLease& lease) {
  const auto is_wanted = [&](SensorId id) {
    return std::ranges::binary_search(admission_.duty(segment_), id);
  };
  if (!lease.terms().may_return || std::ranges::none_of(lease.terms().sensors, is_wanted)) return;
  LeaseTerms terms = lease.terms();
  terms.may_return = false;
  terms.heir = host_.new_token();
  admission_.spool.set_terms(terms);
}

// The collector confirms the provisional repeats that nobody takes over, but for those that 0.5.0 has logged.
bool Uplink::has_settled_repeats(SpooledLease& lease) {
  if (!lease.terms().binds() || !admission_.holds.has_provisional_repeats(lease)) return true;
  if (!source().attached()) return false;
  return admission_.holds.confirm_before(lease, source().claim_answer().remarked().unnamed_repeats_end);
}

// Turns the clocks into rounds for the feed. Returns when to call it again.
Micros Uplink::pass_and_seal(SpooledLease& lease, Instant now) {
  Sealer& sealer = admission_.sealer;
  const RoundClock& clock = lease.terms().clock;
  const bool is_leaving = lease.terms().leaving;
  // The present round cannot grow any more under a lease that is leaving.
  const Round head_start = is_leaving ? 1 : 0;
  Round ended = std::max(clock.round_at(sealer.ended_before(now)) + head_start, lease.terms().leaves_at);
  lease.note_ended(ended);
  // Rows ahead of the clock are not sealed even if they are full, since a sensor may yet move in.
  const Round sealable_if_full = std::max(ended, clock.round_at(sealer.ended_before(now)) + 1);
  if (is_leaving) ended = std::max(ended, admission_.rows_to_hasten(lease, now));
  // While the disk is behind, and while the lease leaves, readings wait at their senders and need their
  // rounds.
  const bool has_kept_up = lease.has_kept_up();
  if (has_kept_up) sealer.note_running(now);
  const HoldKeeper::Limits held = admission_.holds.fill(lease, ended, admission_.is_full(lease), now);
  const auto by_clock = [&](Micros time, Round limit) {
    return has_kept_up && !is_leaving ? std::min(clock.round_at(time), limit) : 0;
  };
  const RoundLimits limits{
      .ended = ended,
      .quiet = std::max(held.pass_below, by_clock(sealer.empty_before(now), held.awaited_from)),
      .sealable = by_clock(sealer.sealable_before(now), held.unfilled_from),
      .complete = std::min(held.amendable_from, sealable_if_full)};
  Round due =
      session_->feed.pass_and_seal(lease, admission_.with_room_for_parked(limits, clock, now), now.steady);
  lease.forget_cells_below(clock.round_at(sealer.overdue_before(now)));

  if (held.unfilled_from != no_round) due = std::min(due, std::max(held.unfilled_from, ended) + 1);
  Micros wait = sealer.time_to_next_step(now);
  if (due != no_round) wait = std::min(wait, clock.start_of(due - head_start) - sealer.ended_before(now));
  return now.steady + wait;
}

bool Uplink::start_session(SpooledLease& lease, Instant now) {
  if (now.steady < next_request_at_ && !lease.terms().leaving && !admission_.should_leave(lease, now))
    return false;
  next_request_at_ = 0;
  leave_if_due(lease, now);
  // A token that a crash could take back might leave a lease that nobody can end. Nor may supplements go out
  // under numbers that it could.
  const SpooledLease::Durable& durable = lease.durable();
  if (!durable.exists || durable.leaving != lease.terms().leaving || durable.rewinds != lease.rewinds())
    return false;
  session_.emplace(lease, admission_, transport_);
  return true;
}

void Uplink::drop_session(Instant now) {
  source().abandon(now.steady);
  session_.reset();
}

// To withdraw a request would seal what has just been left to it, though the campus names another gateway.
// So it awaits one more answer, and takes any bequest in order to pass it on.
bool Uplink::may_end_bequest(const SpooledLease& lease, Instant now) {
  const LeaseTerms& terms = lease.terms();
  if (terms.binds() || admission_.has_withdrawn() || !admission_.duty(segment_).empty() ||
      !host_.has_named_successor(terms))
    return false;
  if (unwanted_.first != terms.token) unwanted_ = {terms.token, now.steady};
  return answered_at_ <= unwanted_.second || takes_to_pass_on(terms);
}

// Only a lease can pass a bequest on.
bool Uplink::takes_to_pass_on(const LeaseTerms& terms) const {
  return !terms.leaving && admission_.duty(segment_).empty() &&
         admission_.ownership.titles().at(segment_).has_bequest;
}

void Uplink::note_answer(bool has_bequest, Instant now) {
  answered_at_ = now.steady;
  admission_.ownership.title(segment_, now.steady).has_bequest = has_bequest;
}

void Uplink::leave_if_due(SpooledLease& lease, Instant now) {
  return_if_wanted(lease);
  if (lease.terms().leaving || !admission_.should_leave(lease, now) || may_end_bequest(lease, now)) return;
  LeaseTerms terms = lease.terms();
  terms.leaving = true;
  terms.may_return =
      terms.binds() && !gives_way_ && admission_.duty(segment_).empty() && host_.has_named_successor(terms);
  terms.lineage.ends_service = terms.binds() && admission_.ownership.gives_up_leases() && !terms.may_return;
  if (terms.binds()) terms.leaves_at = terms.clock.round_at(admission_.sealer.ended_before(now)) + 1;
  if (!std::exchange(gives_way_, false) && !admission_.duty(segment_).empty()) terms.heir = host_.new_token();
  // A held value from just before the lease's first round must still count once.
  for (const HeldReading& report :
       terms.binds() && terms.heir == 0 ? HoldKeeper::unanswered(lease) : std::vector<HeldReading>())
    terms.leaves_at = std::max(terms.leaves_at, lease.open_from(report.position) + 1);
  if (terms.heir != 0 || admission_.any_retired(terms.sensors)) lease.avoid_waves();
  admission_.spool.set_terms(terms);
}

void Uplink::follow_refusal(SpooledLease& lease, Instant now) {
  if (std::exchange(session_->put_off_at, source().put_off_at()) == source().put_off_at()) return;
  const ClaimAnswer& answer = source().claim_answer();
  note_answer(!source().held() && answer.rival != 0, now);
  if (answer.awaits_roll_call) {
    if (!std::exchange(session_->has_awaited_roll_call, true))
      host_.note(segment_, "the collector was restored, and first hears the gateways that were serving then");
    // One that is in charge goes on with its other segments.
    if (lease.terms().binds() || lease.terms().goes_on() || admission_.ownership.is_sure())
      return admission_.ownership.stop_presuming(segment_, now.steady);
    admission_.ownership.hear(segment_, Answer::rival, now.steady);
    return admission_.review(now);
  }
  if (lease.terms().binds()) return;
  // A mere question gets no word on them.
  if (source().held() || answer.campus_version != 0) admission_.hear_of_moves(segment_, answer, now);
  if (source().held() && falls_back(lease)) return;
  const Answer before = admission_.ownership.title(segment_, now.steady).answer;
  if (source().held()) {
    if (before != Answer::rival)
      host_.note(segment_,
                 "standing by: another gateway holds these sensors until it hands over or is retired");
    admission_.stand_by(lease, answer, now);
  } else if (before != Answer::free || !(lease.terms().is_heir() || admission_.ownership.holds_any())) {
    // Its grant may be lost on the way, and then in a restore.
    if (before != Answer::free && !lease.terms().goes_on())
      admission_.add_to_pedigree(lease, answer.history, answer.last_incarnation);
    // A claim that is put off again and again waits for another gateway, and counts as stalled.
    admission_.ownership.hear(segment_, Answer::free, now.steady);
  }
  admission_.review(now);
}

// An heir has acknowledged readings of the sensors that were left to it. If another source has one of the
// rest, it withdraws for an heir that asks without those.
bool Uplink::falls_back(SpooledLease& lease) {
  LeaseTerms terms = lease.terms();
  const ClaimAnswer& answer = source().claim_answer();
  const auto new_count = std::ranges::count(terms.lineage.open_from, no_round);
  if (!answer.is_heir || new_count == 0 || new_count == std::ssize(terms.sensors)) return false;
  if (terms.leaving) return true;
  gives_way_ = !answer.remarked().senders_sensors.overlaps(terms.sensor_set());
  terms.leaving = true;
  terms.heir = host_.new_token();
  admission_.spool.set_terms(terms);
  return true;
}

void Uplink::follow_grant(SpooledLease& lease, Instant now) {
  const Source& granted = source();
  note_answer(false, now);
  admission_.sealer.note_collector_time(
      granted.collector_time(now.steady), now,
      granted.claim_answer().remarks.value_or(ClaimRemarks{}).unsettled_leap);
  const bool is_outdated = granted.campus_version() > admission_.campus().version;
  if (is_outdated) host_.request_campus();
  admission_.ownership.note_campus(segment_, is_outdated, now.steady);
  if (granted.is_recalled()) admission_.ownership.finish_leaving();
  const HistoryId history = granted.claim_answer().history;
  if (!lease.terms().binds()) {
    std::vector<Round> starts(lease.terms().sensors.size());
    for (std::uint32_t position = 0; position < starts.size(); ++position)
      starts[position] = granted.start_of(position);
    const ClaimRemarks remarks = granted.claim_answer().remarked();
    admission_.bind(
        lease,
        {*granted.clock(), std::move(starts), granted.committed_seal(),
         OpenRounds::from_note(granted.inheritance()), history, granted.incarnation(), granted.runs(),
         estate_in(granted.inheritance(), history), granted.claim_answer().untouched_since,
         granted.legacies(), remarks.new_ids_from, remarks.former_holds, remarks.logged},
        now);
  } else if (lease.terms().lineage.pedigree.leases.empty()) {  // It is from a spool of format 2.
    admission_.add_to_pedigree(lease, history, granted.incarnation());
  }
  refuse_stale_spool(lease);
  if (const ClaimAnswer& answer = granted.claim_answer();
      answer.remarks &&
      std::exchange(session_->removals_version, answer.campus_version) != answer.campus_version)
    admission_.hear_of_removals(lease, answer.remarks->removals);
  if (const auto& remarks = granted.claim_answer().remarks)
    admission_.holds.restate_before(lease, remarks->unnamed_repeats_end);
  follow_moves(now);
  follow_contest(now);
  admission_.ownership.hear(segment_, Answer::granted, granted.heard_at());
  if (std::exchange(session_->was_attached, true)) return;
  admission_.review(now);
  host_.note(segment_, fmt::format("the collector granted {} sensors", lease.terms().sensors.size()));
}

// The log lacks it, or has ended it on the word of a later holder while this gateway went on acknowledging.
bool Uplink::is_lost(const SpooledLease& lease) {
  const std::optional<Verdict> reason = source().stop_reason();
  return reason == Verdict::expired ||
         (reason == Verdict::fenced && admission_.ownership.is_sure() && lease.reading_count() > 0 &&
          source().claim_answer().history != lease.terms().lineage.pedigree.history());
}

// Replacement machines start as the first ones did. The restore that follows would discard all that they
// took.
bool Uplink::meets_new_founding(const SpooledLease& lease) {
  const ClaimAnswer& answer = source().claim_answer();
  if (!answer.remarks || answer.history != 0) return false;
  if (const std::optional<Micros> known = admission_.spool.founding())
    return *known != answer.remarks->founded_unix;
  // An earlier release wrote the spool.
  return lease.terms().binds() && source().stop_reason() == Verdict::expired &&
         answer.remarks->knows_every_lease;
}

// An heir's predecessor was retired or lost while it waited, so it can promise no more readings a cell.
bool Uplink::is_disinherited(const SpooledLease& lease) {
  const bool is_put_off = source().stopped() ? source().stop_reason() == Verdict::not_allowed
                                             : source().put_off_at() && !source().held();
  return lease.terms().is_heir() && is_put_off && !source().claim_answer().is_heir;
}

void Uplink::follow_moves(Instant now) {
  admission_.hear_of_moves(segment_, source().claim_answer(), now);
  const BlockedMoves* const moves = admission_.awaited_moves(segment_);
  if (moves == nullptr) return;
  if (!moves->senders_sensors.empty() && !std::exchange(session_->has_named_senders, true))
    host_.note(segment_, "a binding sender has some of these sensors, so the gateway goes on without them");
  const bool is_new_edit =
      std::exchange(session_->asked_for_version, admission_.campus().version) != admission_.campus().version;
  // The longer a move has waited, the less it is in a hurry.
  const Micros pause = moves->sensors.empty()
                           ? move_poll
                           : std::clamp((now.steady - moves->since) / 4, move_poll / 4, 10 * move_poll);
  if (!is_new_edit && now.steady < session_->asked_at + pause) return;
  session_->asked_at = now.steady;
  source().ask_again();
}

void Uplink::follow_contest(Instant now) {
  const bool is_split = admission_.ownership.is_split();
  admission_.ownership.title(segment_, now.steady).is_contested =
      source().claim_answer().remarked().is_contested;
  if (!is_split || now.steady < session_->asked_at + contest_poll) return;
  session_->asked_at = now.steady;
  source().ask_again();
}

// It asks until the roll call has let it speak.
Micros Uplink::tell(SpooledLease& lease, Instant now) {
  source().set_claim(admission_.claim_for(lease));
  const std::optional<Micros> answered_at = source().put_off_at();
  if (answered_at) admission_.ownership.title(segment_, now.steady).heard_at = *answered_at;
  if (!source().stopped() && (!answered_at || source().claim_answer().awaits_roll_call))
    return now.steady + claim_poll;
  drop_session(now);
  admission_.close(lease, Verdict::retired, now);
  return now.steady;
}

void Uplink::follow_restore(SpooledLease& lease, Instant now) {
  session_->feed.take_verdicts(lease);
  const Source::Rewind collector = *source().rewind();
  const ClaimAnswer answer = source().claim_answer();
  drop_session(now);
  admission_.report.flush();
  if (!lease.terms().binds()) return;
  admission_.add_to_pedigree(lease, answer.history, collector.incarnation);
  if (!collector.is_behind) return;
  host_.note(
      segment_,
      "the collector was restored, and has lost readings that it had saved. Going on from where it stands");
  admission_.rewind(lease,
                    {.passed_below = answer.readings_end,
                     .sealed_below = collector.closed_below,
                     .answered_below = collector.frontier,
                     .answered_supplements = collector.supplements},
                    answer.remarks && answer.remarks->logged ? answer.remarks->logged->rows : RoundSet());
}

// The collector's word that a round is saved would then be about somebody else's readings.
void Uplink::refuse_stale_spool(const SpooledLease& lease) {
  const LeaseProgress& progress = lease.progress();
  if (source().settled_below() <= progress.passed_below &&
      source().committed_supplements() <= progress.answered_supplements + lease.supplements().size()) {
    return;
  }
  throw_old_spool();
}

// Until a restore, only a goodbye fences a binding lease, and the spool records one before it is sent. After
// one a successor's word does too, even once the holder has compared its spool with the new history.
bool Uplink::was_left_by_another_copy(const SpooledLease& lease) {
  const LeaseTerms& terms = lease.terms();
  const Pedigree& pedigree = terms.lineage.pedigree;
  return source().stop_reason() == Verdict::fenced && terms.binds() && !terms.leaving &&
         !pedigree.leases.empty() && source().claim_answer().history == 0;
}

void Uplink::throw_old_spool() const {
  throw UserError(fmt::format(
      "the collector has had more from this spool than it holds, so it is an old copy, or a copy of it is in "
      "use. Go on with the newer one, or start with an empty spool after `grove retire` of the segment '{}'",
      admission_.campus().segments[segment_].name));
}

void Uplink::say_goodbye(SpooledLease& lease) {
  // A restart that found supplements unanswered would take the goodbye for a fence, and drop the heir.
  if (lease.durable().progress.answered_supplements != lease.progress().answered_supplements) {
    admission_.spool.set_terms(LeaseTerms(lease.terms()));
    return;
  }
  Bequest bequest{lease.terms().heir};
  session_->has_bequeathed = lease.terms().binds();
  if (session_->has_bequeathed) {
    const auto bytes = static_cast<std::size_t>(std::clamp(
        path_mbps(admission_.campus(), segment_) * bequest_time / 8, min_bequest_bytes, max_bequest_bytes));
    OpenRounds open = OpenRounds::of(lease, max_cell_bytes);
    std::vector<std::string> left_behind;
    if (bequest.heir == 0) open.estate = admission_.estate_for(segment_, bytes, left_behind);
    if (open.estate) open.add_deliveries(lease, std::min(bytes, max_delivery_bytes));
    for (const std::string& part : left_behind)
      host_.note(segment_, fmt::format("too large to hand over, so the successor starts without: {}", part));
    bequest.note = open.note();
  }
  source().say_goodbye(std::move(bequest));
}

void Uplink::end_lease(SpooledLease& lease, Instant now) {
  const std::optional<Verdict> reason = source().stop_reason();
  const bool starts_over = is_lost(lease);
  note_answer(false, now);
  drop_session(now);
  admission_.report.flush();
  GROVE_ASSERT(reason || lease.reading_count() == 0);
  const LeaseTerms& terms = lease.terms();
  // A goodbye whose answer a crash lost is reported as a fence.
  const bool said_goodbye = !reason || (reason == Verdict::fenced && terms.leaving &&
                                        lease.reading_count() + lease.waiting_reports() == 0);
  if (reason == Verdict::not_allowed && !terms.token_was_granted) {
    host_.note(segment_,
               "no lease (refused:not_allowed); asking again with the newest campus. After a restore, `grove "
               "apply` it again");
    host_.request_campus();
    next_request_at_ = now.steady + lease_retry_pause;
    // The collector may know the token as a standby's, and must then hear it withdraw.
    if (lease.reading_count() == 0) return;
  } else if (said_goodbye) {
    if (terms.token_was_granted)
      host_.note(segment_, "every reading is delivered, and the lease is given up");
    if (terms.heir != 0) return admission_.succeed(lease, now);
  } else {
    host_.note(segment_, fmt::format("the lease was ended ({}); asking for a new one", to_string(*reason)));
    if (starts_over) return admission_.start_over(lease, host_.new_token(), now);
    // Whoever retired this lease may have retired the others.
    admission_.ownership.doubt(now.steady);
  }
  admission_.close(lease, said_goodbye ? std::nullopt : reason, now);
}

}  // namespace grove::gateway
