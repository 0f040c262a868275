#include "gateway/host/host.h"

#include <fmt/ranges.h>

#include "gateway/admission/input_notes.h"
#include "gateway/admission/succession.h"
#include "gateway/admission/takeover_notes.h"
#include "gateway/host/journal_campus.h"
#include "gateway/journal/timing.h"
#include "model/campus/slice.h"
#include "protocol/brief_absence.h"
#include "protocol/seats/sensors_digest.h"

namespace grove::gateway {
namespace {

// Senders wait for their answers through a change of the roster, and are turned away only after this.
constexpr Micros longest_pause = 4 * second;
// Each lease hears from the collector more often than this.
constexpr Micros touch_time = enquiry_gap + second;
// For the other hosts to hear of a dismissal. Two that are dismissed together must not count on each other.
constexpr Micros notice_time = second;
// For a standby that is dismissed too to leave. Its takeover would leave the brokers unread for seconds.
constexpr Micros standbys_leave = 6 * second;
constexpr Micros farewell_time = 2 * second;

bool has_relays(const Campus& campus, SegmentId id) {
  return id < campus.segments.size() && !campus.segments[id].is_foreign() &&
         !campus.segments[id].relays.empty();
}

// A seat lasts until the clock has reached its early readings.
bool awaits_clock(const Admission& admission, Instant now) {
  bool awaits = false;
  admission.spool.for_each_lease([&](const SpooledLease& lease) {
    const Round soon =
        admission.spool.collector()->clock.round_at(admission.sealer.present(now) + second) + 1;
    for (const Seat& seat : lease.seats())
      awaits |= !lease.terms().is_closed && !seat.is_open() && seat.cells().end() > soon;
  });
  return awaits;
}

std::string leave_key(SegmentId segment) { return fmt::format("leave of segment {}", segment); }

}  // namespace

std::string_view to_string(Phase phase) {
  static constexpr std::array names{"standby", "confirming", "serving", "handing_over", "retired"};
  return names.at(static_cast<std::size_t>(phase));
}

Host::Host(HostSettings given, HostRecord record, std::shared_ptr<const Campus> campus, Micros absence,
           Surroundings surroundings, Instant now)
    : settings(std::move(given)),
      around(std::move(surroundings)),
      report(settings.intake.reported, around.verdict_lines),
      membership(std::move(record)),
      campus_(std::move(campus)),
      proposal_(around.random()),
      has_fresh_copy_(absence < brief_absence),
      admission_(std::make_unique<Admission>(settings.intake, Spool(), report, 0, now)),
      followed_at_(now.steady) {
  admission_->serve(campus_, {}, now);
  membership.doubt(now.steady, absence);
  serve(now);
}

Phase Host::phase(Instant now) {
  membership.note_running(now);
  if (was_retired_) return Phase::retired;
  if (is_leaving_) return Phase::handing_over;
  if (!leads_) return role_.is_member && !role_.is_following ? Phase::confirming : Phase::standby;
  return admission_->seats.has_any_seat() ? phase_with_seats(now.steady) : Phase::standby;
}

Phase Host::phase_with_seats(Micros now) {
  if (admission_->seats.has_other_rounds()) return Phase::confirming;
  const bool may_write = !is_stalled && (role_.can_write || now - could_write_at_ < longest_pause);
  return may_write && membership.allows_service(now) ? Phase::serving : Phase::confirming;
}

Phase Host::intake_phase(Instant now) {
  const Phase own = phase(now);
  const bool has_seats = own == Phase::standby && leads_ && admission_->seats.has_only_ended_seats();
  return has_seats ? phase_with_seats(now.steady) : own;
}

// A broker drops what is refused, so a queue that may have readings for seats yet to come stays unread.
bool Host::reads_brokers() const {
  const SeatKeeper& seats = admission_->seats;
  return !seats.has_only_ended_seats() || !(seats.wants_any() || seats.may_regain_sensors());
}

std::vector<SensorId> Host::departed_sensors() const {
  return leads_ ? admission_->seats.departed_from(settings.choice.in(*campus_)) : std::vector<SensorId>();
}

std::string Host::describe(Instant now) {
  switch (phase(now)) {
    case Phase::serving:
      if (role_.goes_on_alone) return "serving with one copy, since the other host has stopped in order";
      return role_.members > 1 ? "serving, with a second copy" : "serving";
    case Phase::handing_over:
      if (leads_ && is_closing_ && awaits_clock(*admission_, now))
        return "handing over: no more readings are taken. It waits up to 60 s for the rounds of readings "
               "that "
               "are ahead of the clock";
      if (leads_ && is_closing_ && admission_->seats.history() > 0U)
        return "handing over: no more readings are taken. After a restore the collector may take the last "
               "ones "
               "only once `grove retire --unheard` has been run: see `grove status`";
      if (!leads_ && role_.is_member && !role_.is_following)
        return "handing over: it waits for the other copy, since this one may be needed. If that machine has "
               "left or is lost for good, run `grove retire` for these segments";
      return "handing over: no more readings are taken";
    case Phase::retired:
      return "this gateway has been retired: it takes no more readings until it has new leases";
    case Phase::confirming:
      if (role_.awaits_spare)
        return "confirming: readings are taken once the spare has answered, since its copy may be newer. If "
               "that machine is lost for good, run `grove retire` for these segments";
      return role_.members > 1 && !role_.is_current
                 ? "confirming: readings are taken once the other copy has answered, since this one may be "
                   "old. If that machine is lost for good, run `grove retire` for these segments"
                 : "confirming: readings are taken once the collector or the other copy has answered";
    case Phase::standby:
      break;
  }
  if (role_.has_caught_up && (role_.is_member || role_.members > 1))
    return role_.is_member ? "standing by, as the second copy" : "standing by, as a spare";
  const auto is_held = [](const auto& each) { return !each.second.held.empty(); };
  if (leads_ && std::ranges::any_of(admission_->seats.all_heard(), is_held))
    return "standing by, since another gateway or a binding sender has the sensors";
  const bool is_orphan = !leads_ && !role_.is_member && membership.record().journal != 0 &&
                         now.steady - followed_at_ > Membership::asking_time;
  return is_orphan && role_.members > 0 ? "standing by for a gateway that does not answer, with no copy that "
                                          "is sure to have all its readings"
                                        : "";
}

bool Host::has_room(Instant now, std::optional<std::uint64_t> term) {
  if (intake_phase(now) != Phase::serving || (term && (term != admission_->term || !reads_brokers())))
    return false;
  if (!role_.has_room) admission_->await_senders(now);
  return role_.has_room && admission_->has_room(now, term ? Sender::broker : Sender::hears_refusals);
}

void Host::note_refused_write(const Batch& batch) {
  refused_writes.note_refused(batch, [&](const Batch::Offer& offer) {
    return !leads_ || admission_->writers.can_count(batch.table(), offer);
  });
}

void Host::note_taken_write(const Batch& batch) {
  if (!refused_writes.empty()) admission_->writers.add_all(std::exchange(refused_writes, {}));
  admission_->writers.note_taken(batch);
}

void Host::review_writers(Instant now) {
  const bool serves = intake_phase(now) == Phase::serving;
  // Until then its journal may not take the note, and another host may become the primary.
  if (serves && role_.can_write && !refused_writes.empty())
    admission_->writers.add_all(std::exchange(refused_writes, {}));
  const bool takes_writes =
      serves && settings.has_all_inputs() && role_.has_room && admission_->would_have_room(now);
  admission_->writers.review(takes_writes, role_.has_room, now.steady);
}

bool Host::is_in_touch(bool everywhere, Micros now) const {
  for (const auto& [segment, heard] : admission_->seats.all_heard()) {
    if (!admission_->spool.accounts().at(segment).wanted.empty() &&
        (now - heard.in_touch_at < touch_time) != everywhere)
      return !everywhere;
  }
  return everywhere;
}

bool Host::may_be_retired(Micros now) const {
  return role_.copies() < 2 && !membership.has_lately_heard(now) &&
         !(admission_->seats.history() && is_in_touch(false, now));
}

void Host::follow(std::shared_ptr<const Campus> campus, Instant now) {
  campus_ = leads_ ? campus_for(admission_->spool, std::move(campus)) : std::move(campus);
  serve(now);
}

bool Host::wants_sensors() const {
  if (is_closing_ || gives_way_) return false;
  // If it lacks inputs, it only keeps the place of a host that has served, and takes that of no other
  // gateway.
  return settings.has_all_inputs() || admission_->seats.wants_any();
}

void Host::serve(Instant now) {
  const std::vector<SensorId> sensors = settings.choice.in(*campus_);
  SensorSet set;
  for (const SensorId id : sensors) set.append(id);
  sensors_digest_ = sensors_digest(*campus_, set);
  task_ = {settings.gateway, settings.choice, campus_->version, sensors.size()};
  fit_ = {task_, role_.tasks, *campus_};
  gives_way_ = membership.has_elder();
  list_withheld();
  const bool wants = wants_sensors();
  admission_->seats.set_awaits_departed(wants);
  if (leads_) admission_->serve(campus_, wants ? sensors : std::span<const SensorId>(), now);
  review_queue();
  list_segments();
  request_write();
}

void Host::review_queue() {
  const std::vector<std::string>& sessions = settings.intake.sessions;
  if (sessions.empty()) return;
  const BrokerQueue queue{noted_client_id(admission_->spool, sessions.front()).used, sensors_digest_,
                          is_closing_};
  if (std::exchange(queue_, queue) != queue) std::ranges::for_each(segments_, around.wake_uplink);
}

// Until the log has heard that a segment is not wanted, an offer or a lease there may hold up all rounds.
bool Host::has_taken_leave_of(SegmentId segment) const {
  const std::vector<Bytes> notes = admission_->spool.notes(leave_key(segment));
  if (notes.empty()) return false;
  ByteReader in(notes.back());
  const std::optional<HistoryId>& history = admission_->seats.history();
  return in.number() == admission_->spool.accounts().at(segment).serial &&
         (!history || in.number() == *history);
}

bool Host::has_left_no_seat(Micros now) const {
  const auto is_heard = [&](SegmentId segment) {
    return !admission_->spool.accounts().contains(segment) || has_taken_leave_of(segment);
  };
  if (membership.is_outdated()) return true;
  return is_closing_ && admission_->seats.has_delivered_all(now) &&
         (membership.is_retired() || std::ranges::all_of(segments_, is_heard));
}

void Host::note_leaves() {
  for (const auto& [segment, account] : admission_->spool.accounts()) {
    if (!account.wanted.empty() || !admission_->seats.history() ||
        admission_->seats.heard(segment).serial != account.serial || has_taken_leave_of(segment))
      continue;
    InputNote note{leave_key(segment), true};
    ByteWriter out(note.bytes);
    encode_all(out, account.serial, *admission_->seats.history());
    admission_->spool.add_note(note);
  }
}

void Host::list_segments() {
  std::set<SegmentId> before = std::exchange(segments_, {});
  for (const SegmentId id : SegmentIndex(*campus_).matching(settings.choice.segments)) segments_.insert(id);
  for (const auto& [segment, account] : admission_->spool.accounts()) {
    if (leads_ && (!account.leases.empty() || !has_taken_leave_of(segment) || before.contains(segment)))
      segments_.insert(segment);
  }
  list_detours();
  std::erase_if(segments_, [&](SegmentId id) { return !has_relays(*campus_, id) && !detours_.contains(id); });
  if (!segments_.empty() && !segments_.contains(asking_segment_)) asking_segment_ = *segments_.begin();
  std::ranges::for_each(segments_, around.wake_uplink);
}

void Host::set_gained_segments(std::set<std::string> names) {
  gained_segments_ = std::move(names);
  const std::set<SegmentId> before = withheld_;
  list_withheld();
  for (const SegmentId segment : before) {
    if (!withholds(segment)) around.wake_uplink(segment);
  }
}

void Host::list_withheld() {
  if (!gained_segments_) return;
  withheld_ = SegmentIndex(*campus_).matching(settings.choice.segments);
  std::erase_if(withheld_, [&](SegmentId id) {
    return !has_relays(*campus_, id) || gained_segments_->contains(campus_->segments[id].name);
  });
  if (!leads_) return;
  admission_->keep_out_of_journal(*campus_, withheld_);
  if (!withheld_.empty()) around.wake_scribe();
}

void Host::list_detours() {
  const std::map<SegmentId, SegmentId> before = std::exchange(detours_, {});
  if (!leads_ || admission_->seats.history().value_or(0) == 0) return;
  const auto is_in_reach = [&](SegmentId id) {
    // Its key may have been replaced since it left, which it is not told.
    const SeatKeeper& seats = admission_->seats;
    if (seats.is_former(id) && (before.contains(id) || seats.is_shut_out(id))) return false;
    return has_relays(*campus_, id) && around.has_key(campus_->segments[id].name);
  };
  std::optional<SegmentId> way;
  std::vector<SegmentId> former;
  for (const auto& [segment, account] : admission_->spool.accounts()) {
    if (!segments_.contains(segment)) continue;
    if (!is_in_reach(segment)) {
      if (account.wanted.empty()) former.push_back(segment);
      // A relay takes larger frames from a larger segment.
    } else if (!way || campus_->segments[segment].sensors.size() > campus_->segments[*way].sensors.size()) {
      way = segment;
    }
  }
  for (const SegmentId segment : former) {
    if (way) detours_[segment] = *way;
  }
}

void Host::set_address(std::string segment, std::string address, std::string machine) {
  entry_ = {{}, std::move(segment), std::move(address), std::move(machine)};
}

void Host::set_role(Role role, Micros now) {
  if (role.tasks != role_.tasks) fit_ = {task_, role.tasks, *campus_};
  is_parting_ |= fit_.is_of_other_gateway;
  role_ = std::move(role);
  if (role_.has_witness && role_.members > 1) membership.note_witness();
  if (role_.can_write) could_write_at_ = now;
  if (role_.is_following || role_.is_member) followed_at_ = now;
  std::erase_if(absent_since_,
                [&](const auto& each) { return std::ranges::count(role_.absent, each.first) == 0; });
  for (const journal::HostName& host : role_.absent) absent_since_.try_emplace(host, now);
}

void Host::lead(Spool spool, Instant now) {
  const std::uint32_t last_version = spool.campus() ? spool.campus()->version : 0;
  if (const std::shared_ptr<const Campus>& own = spool.campus()) {
    // Another host has cut that, perhaps without some segment that this one has chosen.
    if (own->version > campus_->version) around.request_campus();
    try {
      campus_ = own->version > campus_->version ? with_segments_of(*own, *campus_) : campus_;
      campus_ = campus_for(spool, campus_);
    } catch (const UserError& error) {
      around.note(error.what());
      campus_ = own;
    }
  }
  admission_ =
      std::make_unique<Admission>(settings.intake, std::move(spool), report, admission_->term + 1, now);
  leads_ = true;
  was_retired_ |= admission_->seats.was_retired();
  serve(now);
  if (!settings.lacks_inputs)
    take_over_sessions(admission_->spool, membership.record().name, settings.intake.sessions);
  const SensorChoice& choice = settings.choice;
  note_takeovers_at_start(*admission_, fmt::format("{} {}", choice.segments, choice.sensors), last_version);
  told_version_ = 0;  // The journal's campus may be from before a restore.
  if (news_) hear(news_->first, news_->second);
  review(now);
}

void Host::step_down() {
  membership.forget_old_copy();
  if (std::exchange(leads_, false)) list_segments();
}

void Host::request_write() const {
  if (leads_ && admission_->spool.writes_needed() > admission_->spool.writes_ended()) around.wake_scribe();
}

void Host::note_campus_version(std::uint32_t version) {
  // After a restore, an equal version may be another campus.
  const bool may_differ = version != campus_->version || (news_ && news_->first.history != 0);
  if ((std::exchange(told_version_, version) != version && may_differ) || version > campus_->version)
    around.request_campus();
}

void Host::miss_campus() {
  missed_version_ = told_version_;
  if (missed_campus() == 0) return;
  std::set<SegmentId> in_reach = segments_;
  std::erase_if(in_reach, [&](SegmentId id) { return detours_.contains(id); });
  enquiry.fetch(told_version_, std::move(in_reach));
}

void Host::note_inputs_version(std::uint32_t version, Micros now) {
  if (!leads_) return;
  const bool is_new_term = std::exchange(enquiry_term_, admission_->term) != admission_->term;
  if (is_new_term || version != enquiry.version_in_use()) enquiry.note_version_in_use(version, now);
}

void Host::check_campus_after(Micros time, Micros now) {
  enquiry.check_after(time);
  review_enquiry(now);
}

SegmentId Host::segment_of_enquiry() const {
  return enquiry.question() && enquiry.question()->piece ? enquiry.question()->piece->first : asking_segment_;
}

std::optional<CampusRequest> Host::campus_request(SegmentId segment) const {
  const std::optional<CampusEnquiry::Question>& question = enquiry.question();
  if (!question || segment != segment_of_enquiry()) return std::nullopt;
  return CampusRequest{.number = question->number,
                       .journal = leads_ ? membership.record().journal : 0,
                       .version_in_use = enquiry.version_in_use(),
                       .offset = question->piece ? std::optional(question->piece->second) : std::nullopt};
}

void Host::hear(const CampusReply& reply, Micros now) {
  if (std::vector<std::string> slices = enquiry.hear(reply); !slices.empty())
    around.offer_slices(std::move(slices));
  if (reply.version > campus_->version) note_campus_version(reply.version);
  review_enquiry(now);
}

bool Host::hear(const CollectorNews& news, Instant now) {
  if (leads_) {
    const std::optional<HistoryId> history = admission_->seats.history();
    if (!admission_->seats.hear(news)) return false;
    admission_->sealer.note_collector_time(news.unix_time, now, news.unsettled_leap);
    if (history != news.history) list_segments();
  }
  if (news_ && news_->first.history != news.history) {
    told_version_ = 0;
    membership.on_restore();
    around.note("the collector was restored");
  }
  news_ = {news, now};
  membership.note_history(news.history);
  note_campus_version(news.campus_version);
  return true;
}

void Host::hear(std::uint64_t number, const GatewayAnswer& answer, Instant now) {
  const JournalId journal = membership.record().journal;
  const bool is_other_log = std::get<HostAnswer>(answer.content).journal == 0;
  if (!std::exchange(meets_other_log_, is_other_log) && is_other_log) {
    around.note(
        "the collector has begun again with nothing, so the spool waits for `grove restore`. To go on "
        "without the old results, empty the replicas and run `grove bootstrap`");
  }
  if (is_other_log || !hear(answer.news, now) ||
      !membership.hear(number, std::get<HostAnswer>(answer.content), now.steady))
    return;
  if (is_parting_ && !is_leaving_ && membership.has_said_goodbye()) membership.forget_journal(now.steady);
  if (membership.record().journal != journal) {
    step_down();
    set_role({}, now.steady);
    if (membership.record().journal == proposal_) membership.note_founding(answer.news.history);
    proposal_ = around.random();
    is_closing_ = was_retired_ = is_parting_ = false;
  }
  around.wake_scribe();
  review(now);
}

// A log that is ahead of this spool may have had that from the other member, which this one is about to hear
// of.
void Host::unless_deposed(const std::function<void()>& compare) try { compare(); } catch (const OldSpool&) {
  const bool was_outdated = membership.is_outdated();
  if (!membership.note_old_copy() && role_.members == 1) throw;
  if (membership.is_outdated() && !was_outdated)
    around.note("this spool is older than what the collector has had from it, so the gateway begins anew");
}

void Host::hear_seats(SegmentId segment, const GatewayAnswer& answer, Instant now) {
  if (!hear(answer.news, now)) return;
  const auto& seats = std::get<SeatAnswer>(answer.content);
  if (seats.is_retired) {
    was_retired_ |= !seats.leases.empty();
    if (!membership.is_retired()) membership.doubt(now.steady, never);
  }
  note_takeovers(*admission_, seats.held);
  inherit(seats, *admission_, sensors_digest_, now.steady);
  for (const BrokerQueue& left : seats.left_queues)
    around.note(fmt::format("the gateway before had the MQTT client id {}", left.client_id));
  unless_deposed([&] { admission_->seats.hear(segment, seats, around.random(), now); });
  admission_->decide_waiting(seats, now);
}

void Host::review(Instant now) {
  membership.note_running(now);
  if (leads_) review_primary(now);
  finished_at_ = has_finished(now) ? std::min(finished_at_, now.steady) : never;
  review_question(now);
  review_enquiry(now.steady);
}

void Host::review_enquiry(Micros now) {
  if (enquiry.review(now)) around.wake_uplink(segment_of_enquiry());
}

void Host::review_primary(Instant now) {
  Admission& admission = *admission_;
  for (const LeaseStanding& standing : membership.take_open_leases())
    unless_deposed([&] { admission.seats.check(standing); });
  if (membership.is_retired()) {
    admission.spool.for_each_lease(
        [&](const SpooledLease& lease) { was_retired_ |= admission.seats.is_undelivered(lease); });
    if (!admission.spool.has_unread_backlog())
      admission.seats.give_up_out_of_reach(membership.given_up(), now);
  }
  // A partner that has signed the journal over may only be restarting.
  const bool is_alone =
      !role_.another_stays && (role_.members == 1 || (role_.can_write && !role_.goes_on_alone));
  const bool is_last = is_leaving_ && is_alone && (!awaits_successor || has_successor(now.steady));
  if (!is_closing_ && (was_retired_ || is_last)) {
    is_closing_ = true;
    forget_receipts(admission.spool);
    serve(now);
  }
  if (gives_way_ != membership.has_elder()) serve(now);
  admission.seats.note_time(now.steady);
  const auto needs_detour = [&](SegmentId id) {
    return admission.seats.is_former(id) && !detours_.contains(id) && admission.seats.is_shut_out(id);
  };
  if (std::ranges::any_of(segments_, needs_detour)) list_segments();
  note_leaves();
  review_queue();
  if (phase(now) == Phase::confirming) admission.await_senders(now);
  review_writers(now);
  follow_clock_lead(admission.spool, admission.sealer, membership.record().name, now);
  request_write();
}

bool Host::is_free(Instant now) const {
  if (is_leaving_) return false;
  if (membership.is_outdated()) return true;
  if (leads_) return admission_->seats.has_delivered_all(now.steady) && admission_->seats.history();
  return now.steady - followed_at_ > Membership::asking_time;
}

void Host::review_question(Instant now) {
  // The first roster after a restore leaves a primary in office, but not current.
  const bool awaits_partner = !(leads_ && role_.is_current) && role_.is_member && !role_.is_following;
  HostReport own{
      .proposal = proposal_,
      .gateway = settings.gateway.size() <= max_report_text_bytes ? settings.gateway : "",
      .sensors_digest = sensors_digest_,
      .host = entry_,
      .is_primary = leads_,
      .is_free = is_free(now),
      .is_doubtful = awaits_partner || (membership.is_retired() && !role_.is_current && !role_.is_following)};
  own.copy_end = role_.copy_end;
  own.was_retired = was_retired_ || membership.is_outdated();
  if (!is_leaving_) own.reach = role_.reach;
  for (const auto& [host, since] : absent_since_) {
    if (role_.is_current && now.steady - since > journal::spare_memory) own.gone.push_back(host);
  }
  const bool says_goodbye = finished_at_ != never;
  if (says_goodbye) own.gone.push_back(membership.record().name);
  // The keeper would take the next gateway with its former sensors for a standby of this one.
  const bool has_other_sensors = leads_ && reported_digest_ != sensors_digest_;
  const bool is_urgent = own.is_free || awaits_partner || says_goodbye || has_other_sensors ||
                         (leads_ && !is_in_touch(true, now.steady));
  // The collector looks for its partner's journal only in a segment whose key it has shown.
  const bool seeks_partner = leads_ && own.is_free && now.steady - asking_since_ >= Membership::asking_time;
  bool is_new = membership.review(std::move(own), is_urgent, now.steady);
  if (is_new) reported_digest_ = leads_ ? std::optional(sensors_digest_) : std::nullopt;

  const Micros unanswered_since = std::min(membership.unanswered_since(), enquiry.unanswered_since());
  const bool is_unanswered = now.steady - std::max(asking_since_, unanswered_since) >= second;
  if (!segments_.empty() && (is_unanswered || (seeks_partner && is_new))) {
    around.wake_uplink(asking_segment_);
    const auto next = segments_.upper_bound(asking_segment_);
    asking_segment_ = next == segments_.end() ? *segments_.begin() : *next;
    asking_since_ = now.steady;
    is_new = true;
  }
  if (is_new) around.wake_uplink(asking_segment_);
}

bool Host::withdraw(Instant now) {
  bool has_lease = false;
  admission_->spool.for_each_lease(
      [&](const SpooledLease& lease) { has_lease |= admission_->seats.is_undelivered(lease); });
  if (!leads_ || (has_lease && (admission_->seats.wants_any() || is_closing_))) return false;
  is_leaving_ |= !has_lease;
  is_closing_ = true;
  serve(now);
  return true;
}

bool Host::has_finished(Instant now) const {
  // Its primary has all once it feeds a mere spare.
  if (!is_leaving_) return is_parting_ && !role_.is_member && (role_.has_caught_up || finished_at_ != never);
  // A spare may have become a member since it was alone, and would wait for this copy.
  if (leads_ && role_.members > 1 && !membership.is_retired()) return false;
  return leads_ ? has_left_no_seat(now.steady) : !role_.is_member || membership.waits_in_vain();
}

bool Host::has_left(Instant now) const {
  // A spare may have been made a member unawares, and either of the two would then wait for the other.
  const bool may_be_awaited = leads_ ? !membership.record().others.empty() : role_.members > 0;
  const Micros patience = may_be_awaited ? journal::spare_memory : farewell_time;
  return finished_at_ != never && (now.steady - finished_at_ >= patience || membership.has_said_goodbye());
}

void Host::sign_off(Micros now) {
  // A host that may have been retired has no right to pass on.
  if (role_.members != 2 || !role_.is_current || !membership.allows_service(now)) return;
  signs_off_ = true;
  role_.may_stop = false;
  around.wake_scribe();
}

bool Host::leaves_journal(Micros now) const {
  if (is_parting_) return true;
  const bool has_heir = leads_ ? role_.another_stays : role_.another_has_inputs;
  return is_leaving_ && (!role_.is_member || has_heir || has_left_no_seat(now));
}

journal::Intent Host::intent() const {
  return {.has_inputs = settings.has_all_inputs(),
          .tenure = tenure_,
          .was_long_away = membership.was_long_away() || membership.is_retired(),
          .has_some_inputs = !settings.lacks_inputs,
          .lacks_sensors = fit_.lacks_sensors,
          .has_unserved_sensors = fit_.has_unserved_sensors && !is_parting_,
          .task = fit_.coded};
}

void Host::refuse_clashing_sensors() const {
  // The hosts that the campus lists get their options one after the other, and agree once all are installed.
  if (!fit_.clashes_with_primary || tenure_ != journal::Tenure::stays || !entry_.machine.empty() ||
      std::ranges::count(campus_->gateways, settings.gateway, &GatewayEntry::name) > 0)
    return;
  throw UserError(
      "this host and the one that serves the gateway each have sensors that the other lacks, so this one's "
      "would not be served. Give both the same segments and --sensors, or give this one another --name and "
      "no "
      "sensor of the other. To change a gateway's sensors, stop both hosts first");
}

void Host::set_tenure(journal::Tenure tenure, Micros now) {
  if (std::exchange(tenure_, tenure) == tenure) return;
  dismissed_at_ = std::min(dismissed_at_, now);
  around.wake_scribe();
}

bool Host::has_successor(Micros now) {
  const bool has_given_notice = now - dismissed_at_ >= notice_time;
  if (!leads_)
    return !settings.has_all_inputs() ||
           (has_given_notice && (role_.has_willing_primary || !(role_.is_member || role_.is_following)));
  if (has_given_notice && role_.has_heir) return true;
  if (role_.another_has_inputs && now - dismissed_at_ < standbys_leave) return false;
  if (std::exchange(polls_seats_until_, now + 2 * second) <= now)
    std::ranges::for_each(segments_, around.wake_uplink);
  return std::ranges::any_of(admission_->seats.all_heard(),
                             [](const auto& each) { return each.second.is_contested; });
}

}  // namespace grove::gateway
