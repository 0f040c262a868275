#include "gateway/host/uplink.h"

#include <fmt/format.h>

#include "gateway/admission/succession.h"
#include "gateway/host/former_journal.h"

namespace grove::gateway {
namespace {

// A report is repeated so often while a seat is on its way, and while another keeps it.
constexpr Micros eager_gap = 200 * millisecond;
constexpr Micros patient_gap = second;
// And so often while writers bring sensors that another keeps.
constexpr Micros writers_gap = 50 * millisecond;
// Each step of the previews is a command in the log.
constexpr Micros preview_step = 100 * millisecond;
// Each edit leaves a lease open for the lateness, and a relay takes only so many connections. Beside the one
// with the rows, the oldest go first: so many with news, and as many that only have rounds to seal.
constexpr int sessions_of_each_kind = 6;

SourceConfig line_config(const Campus& campus, SegmentId segment) {
  return {.relays = relays_of(campus, segment), .mbps = campus.segments[segment].mbps};
}

}  // namespace

Uplink::Session::Session(const SpooledLease& lease, SegmentId way, Host& host, Transport& transport)
    : admission(host.admission()),
      feed(lease, admission.spool, {*admission.seats.history(), host.role().roster},
           admission.settings.lateness, *this, transport,
           admission.seats.heard(lease.terms().segment).leases.at(lease.token()).old_leases, way) {
  feed.confine_to(admission.seats.heard(lease.terms().segment).leases.at(lease.token()).seats, lease);
}

void Uplink::Session::on_answered(const SpooledLease& lease, const RowStore::Slice& readings,
                                  Verdict verdict) {
  if (verdict == Verdict::saved) return admission.report.add(lease, readings, verdict);
  readings.for_each_reading([&](const Addition& reading) { on_answered(lease, {&reading, 1}, verdict); });
}

void Uplink::Session::on_answered(const SpooledLease& lease, std::span<const Addition> additions,
                                  Verdict verdict) {
  admission.report.add(lease, additions, verdict);
  for (const Addition& each : additions) {
    if (verdict == Verdict::saved || !each.has_verdict()) continue;
    admission.spool.add_refused({each.rounds.first, lease.sensors()[each.position], each.steps,
                                 admission.spool.collector()->clock.start_of(each.rounds.first)});
  }
}

Uplink::Uplink(SegmentId segment, SegmentId way, const Campus& campus, Host& host, Transport& transport)
    : segment_(segment),
      way_(way),
      host_(host),
      transport_(transport),
      line_(line_config(campus, way), transport) {}

void Uplink::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  line_.on_connected(connection, peer, now);
  for (auto& [token, session] : sessions_) session.feed.source().on_connected(connection, peer, now);
}

void Uplink::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  line_.on_bytes(connection, bytes, now);
  for (auto& [token, session] : sessions_) session.feed.source().on_bytes(connection, bytes, now);
}

void Uplink::on_closed(ConnectionId connection, Micros now) {
  line_.on_closed(connection, now);
  for (auto& [token, session] : sessions_) session.feed.source().on_closed(connection, now);
}

Micros Uplink::exchange(Instant now, bool passes_rounds) {
  awaits_write_ = false;
  const auto follow_era = [&] {
    const auto era = host_.leads() ? std::pair(host_.admission().term, host_.admission().seats.history())
                                   : decltype(era_)();
    if (std::exchange(era_, era) != era) drop_sessions(now.steady);
  };
  follow_era();
  take_replies(now);
  follow_era();

  line_.stay_connected(host_.asks_through(segment_));
  if (host_.asks_through(segment_)) host_.membership.note_way(line_.has_way());
  const std::optional<Membership::Question>& question = host_.membership.question();
  if (!question || !host_.asks_through(segment_) || host_.role().roster == former_copys_roster) {
    line_.withdraw<HostReport>();
    host_question_ = 0;
  } else if (std::exchange(host_question_, question->number) != question->number) {
    line_.ask(question->number, {segment_, question->report});
  }
  const std::optional<CampusRequest> request = host_.campus_request(segment_);
  if (const std::uint64_t number = request ? request->number : 0;
      std::exchange(campus_question_, number) != number)
    line_.ask_about_campus(request);
  if (!host_.leads() || !host_.admission().spool.accounts().contains(segment_)) return never;

  Micros wake = host_.admission().holds.tend(now);
  if (!host_.asks_through(segment_)) wake = never;
  if (!host_.admission().spool.has_unread_backlog()) {
    wake = std::min(wake, tend_leases(now, passes_rounds));
    wake = std::min(wake, ask_for_seats(now));
  }
  host_.report.flush();
  host_.request_write();
  return wake;
}

void Uplink::drop_sessions(Micros now) {
  while (!sessions_.empty()) drop_session(sessions_.begin()->first, now);
  line_.withdraw<SeatReport>();
  asked_serial_.reset();
  told_serial_ = 0;
}

void Uplink::drop_session(std::uint64_t token, Micros now) {
  if (auto session = sessions_.extract(token)) session.mapped().feed.source().abandon(now);
}

void Uplink::take_replies(Instant now) {
  for (const CampusReply& reply : line_.take_campus_replies()) host_.hear(reply, now.steady);
  for (const ReportLine::Reply& reply : line_.take_replies()) {
    if (std::holds_alternative<HostAnswer>(reply.answer.content)) {
      host_.hear(reply.number, reply.answer, now);
    } else if (host_.leads() && asked_serial_ && reply.number == last_number_) {
      told_serial_ = *std::exchange(asked_serial_, std::nullopt);
      const bool lacked_cargo = host_.admission().spool.lacks_cargo();
      host_.hear_seats(segment_, reply.answer, now);
      const auto& answer = std::get<SeatAnswer>(reply.answer.content);
      note_answer(answer, lacked_cargo);
      if (answer.is_taken) host_.admission().seats.heard(segment_).asked_at = asked_at_;
      const Micros lacked_for = now.steady - host_.admission().seats.heard(segment_).lacks_seats_since;
      next_report_ =
          now.steady + (lacked_for >= 0 && lacked_for < Admission::stall_time ? eager_gap : patient_gap);
    }
  }
}

void Uplink::note(std::string_view text) const {
  host_.around.note(fmt::format("{}: {}", host_.campus()->segments[segment_].name, text));
}

void Uplink::note_answer(const SeatAnswer& answer, bool lacked_cargo) {
  const auto has = [&](LeaseStanding::State state) {
    return std::ranges::count(answer.leases, state, &LeaseStanding::state) > 0;
  };
  std::string_view text;
  if (has(LeaseStanding::State::retired)) {
    text = "the lease was ended (refused:retired)";
  } else if (has(LeaseStanding::State::waiting)) {
    text =
        "the collector was restored, and takes these readings once it has the newest campus and has heard "
        "the gateway that had the sensors before";
  } else if (!lacked_cargo && host_.admission().spool.lacks_cargo()) {
    text = "the collector was restored, and has lost readings that it had saved. They are sent again";
  } else if (answer.awaits_others) {
    text =
        "the collector was restored, and gives out no further sensors until it has heard the other gateways";
  } else if (!answer.held.empty()) {
    text = "standing by for the sensors that another gateway or a binding sender has";
  }
  if (std::exchange(noted_, text) != text && !text.empty()) note(text);
}

Micros Uplink::ask_for_seats(Instant now) {
  SeatKeeper& seats = host_.admission().seats;
  const Spool::Account& account = host_.admission().spool.accounts().at(segment_);
  const SeatKeeper::Heard& heard = seats.heard(segment_);
  if (asked_serial_ == account.serial) return never;
  if (told_serial_ == account.serial && asked_queue_ == host_.queue()) {
    const auto is_unsettled = [&](const SpooledLease& lease) {
      const auto known = heard.leases.find(lease.token());
      return seats.is_undelivered(lease) &&
             (known == heard.leases.end() || known->second.state != LeaseStanding::State::open);
    };
    // Rounds wait for an offer, and a late copy of an answered report can bring one about.
    const auto is_due_successor = [](const SpooledLease& lease) {
      return lease.rows_end() == no_round && !std::ranges::all_of(lease.seats(), &Seat::is_open);
    };
    const bool has_news = heard.serial != account.serial || heard.lacks_seats_since != never ||
                          !heard.held.empty() || host_.polls_seats(now.steady) ||
                          std::ranges::any_of(account.leases, is_unsettled) ||
                          std::ranges::any_of(account.leases, is_due_successor);
    line_.stay_connected(has_news || host_.asks_through(segment_));
    if (!has_news) return never;
    if (heard.doubted_at >= asked_at_) next_report_ = std::min(next_report_, asked_at_ + writers_gap);
    if (now.steady < next_report_) return next_report_;
  }
  const bool awaits_keys = host_.withholds(segment_) && account.leases.empty() && !account.wanted.empty();
  std::optional<SeatReport> report = awaits_keys ? std::nullopt : seats.report(segment_);
  if (!report) {
    line_.stay_connected(true);
    return never;
  }
  report->journal = host_.membership.record().journal;
  report->pass.roster = host_.role().roster;
  if (const Spool& spool = host_.admission().spool;
      report->pass.is_of_former_copy() && report->journal == made_up_id(spool))
    spool.for_each_lease(
        [&](const SpooledLease& lease) { report->tokens_of_nameless.push_back(lease.token()); });
  report->unanswered = unanswered_in(*report, host_.admission(), now.steady);
  report->queue = asked_queue_ = host_.queue();
  if (way_ != segment_) report->former_segment = segment_;
  asked_serial_ = report->serial;
  asked_at_ = now.steady;
  line_.ask(++last_number_, {segment_, std::move(*report)});
  return never;
}

Micros Uplink::tend_leases(Instant now, bool passes_rounds) {
  SeatKeeper& seats = host_.admission().seats;
  Micros wake = never;
  bool has_turn = true;
  int with_news = 0;
  int without_news = 0;
  for (SpooledLease& lease : host_.admission().spool.leases_in(segment_)) {
    const auto& standings = seats.heard(segment_).leases;
    const auto known = standings.find(lease.token());
    const bool is_open = seats.is_undelivered(lease) && known != standings.end() &&
                         known->second.state == LeaseStanding::State::open;
    const bool has_rows_left = is_open && lease.progress().answered.row < lease.rows_end();
    const auto begun = sessions_.find(lease.token());
    if (is_open) seats.tend(lease, now, begun != sessions_.end() ? begun->second.feed.full_below() : 0);
    int& of_its_kind = lease.has_cargo() || lease.terms().is_closed ? with_news : without_news;
    if (is_open && !lease.lacks_cargo() &&
        (has_rows_left ? has_turn : ++of_its_kind <= sessions_of_each_kind) &&
        (sessions_.contains(lease.token()) || lease.has_durable_answers())) {
      Session& session = sessions_.try_emplace(lease.token(), lease, way_, host_, transport_).first->second;
      wake = std::min(wake, tend(lease, session, now, passes_rounds));
    } else {
      drop_session(lease.token(), now.steady);
    }
    has_turn &= !has_rows_left || lease.progress().answered.row >= lease.rows_end();
  }
  return wake;
}

Micros Uplink::tend(SpooledLease& lease, Session& session, Instant now, bool passes_rounds) {
  Admission& admission = host_.admission();
  RoundFeed& feed = session.feed;
  const Source& source = feed.source();
  // Only a report can tell why.
  if (source.held() || source.stopped()) {
    admission.seats.heard(segment_).leases.erase(lease.token());
    drop_session(lease.token(), now.steady);
    return never;
  }
  Micros wake = never;
  if (source.attached()) {
    if (!session.heard_at && lease.rows_end() == no_round)
      note(fmt::format("the collector granted {} sensors", lease.sensors().size()));
    if (std::exchange(session.heard_at, source.heard_at()) != source.heard_at()) {
      admission.seats.heard(segment_).in_touch_at = now.steady;
      host_.note_campus_version(source.campus_version());
    }
    // A successor may have delivered that, and this host is then about to hear of it.
    if (feed.is_behind_log(lease)) {
      if (host_.role().members == 1) throw OldSpool();
      admission.seats.heard(segment_).leases.erase(lease.token());
      drop_session(lease.token(), now.steady);
      return never;
    }
    admission.sealer.note_collector_time(source.collector_time(now.steady), now);
    feed.take_verdicts(lease);
    if (passes_rounds) wake = pass_and_seal(lease, feed, now);
    const LeaseProgress& durable = lease.durable().progress;
    awaits_write_ |= durable.passed_below != lease.progress().passed_below ||
                     durable.promised_below != lease.progress().promised_below;
  }
  feed.feed_source(lease);
  if (feed.has_delivered_all(lease)) {
    admission.seats.mark_delivered(lease);
    drop_session(lease.token(), now.steady);
  }
  return wake;
}

Micros Uplink::pass_and_seal(SpooledLease& lease, RoundFeed& feed, Instant now) {
  Admission& admission = host_.admission();
  Sealer& sealer = admission.sealer;
  const RoundClock& clock = admission.spool.collector()->clock;
  const Round ended = clock.round_at(sealer.ended_before(now));
  lease.note_ended(ended);
  // While the journal is behind, readings wait at their senders and need their rounds.
  const bool has_kept_up = lease.has_kept_up() && host_.role().can_write;
  if (has_kept_up) sealer.note_running(now);
  const Micros repeatable = sealer.repeatable_before(now);
  const Round repeats_end = lease.repeats_end(ended + 1);
  // A backlog may end any value, so none is repeated past the newest that has come.
  const Round repeated =
      sealer.awaits_backlog(now)
          ? lease.receipts_end()
          : clock.round_at(repeatable - (clock.period < preview_step ? repeatable % preview_step : 0));
  // Repeats fill rounds too, and a refused writer may bring the values that should replace them.
  const bool awaits_values = sealer.kept_open_from() != never && !admission.spool.holds().empty();
  const Round complete =
      awaits_values ? std::min(ended + 1, clock.round_at(sealer.kept_open_from())) : ended + 1;
  const RoundLimits limits{.ended = ended,
                           .quiet = has_kept_up ? clock.round_at(sealer.empty_before(now)) : 0,
                           .sealable = has_kept_up ? std::min(clock.round_at(sealer.sealable_before(now)),
                                                              admission.holds.told_below())
                                                   : 0,
                           // A sensor that moves in needs the rounds that are not overdue.
                           .complete = admission.seats.expects_seats() ? 0 : complete,
                           .ceded = admission.seats.first_ceded_round(lease),
                           .repeated = std::min(std::max(repeated, lease.receipts_end()), repeats_end)};
  const Round sealed_before = lease.progress().sealed_below;
  const Round due = feed.pass_and_seal(lease, limits, now.steady);
  if (const Round sealed = lease.progress().sealed_below; sealed > sealed_before)
    admission.holds.settle(lease, sealed);
  lease.forget_cells_below(clock.round_at(sealer.overdue_before(now)));

  Micros wait = sealer.time_to_next_step(now);
  if (due != no_round) wait = std::min(wait, clock.start_of(due) - sealer.ended_before(now));
  if (repeats_end > lease.progress().repeated_below) {
    wait = std::min(wait, clock.period < preview_step ? preview_step - repeatable % preview_step
                                                      : clock.start_of(ended + 1) - sealer.ended_before(now));
  }
  return now.steady + wait;
}

Micros Uplink::transmit(Micros now) {
  Micros wake = line_.poll(now);
  for (auto& [token, session] : sessions_) wake = std::min(wake, session.feed.source().poll(now));
  return has_verdicts() ? now : wake;
}

bool Uplink::has_verdicts() const {
  return std::ranges::any_of(sessions_, [](const auto& each) { return each.second.feed.has_verdicts(); });
}

bool Uplink::awaits_relay() const {
  const auto is_served = [](const auto& each) { return each.second.feed.source().is_served(); };
  return sessions_.empty() ? line_.unanswered_since() != never : std::ranges::none_of(sessions_, is_served);
}

bool Uplink::tell_troubles(const std::vector<Trouble>& troubles) {
  bool is_told = false;
  for (auto& [token, session] : sessions_)
    is_told |= session.feed.source().tell_troubles(is_told ? std::vector<Trouble>() : troubles);
  return is_told;
}

}  // namespace grove::gateway
