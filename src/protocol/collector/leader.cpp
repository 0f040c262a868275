#include "protocol/collector/leader.h"

#include "base/release.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr std::size_t target_entry_bytes = std::size_t{2} << 20;
// For each record of the largest window.
constexpr std::size_t arrived_bytes_per_record = 216;
// The log codes a partial anew if it has waited without its coding.
constexpr std::size_t max_coding_bytes = std::size_t{128} << 20;
constexpr Micros room_check_gap = 100 * millisecond;
constexpr Micros shortest_grace_check_gap = 10 * millisecond;

}  // namespace

Leader::Leader(std::uint64_t term, const Surroundings& surroundings, Micros now)
    : term_(term),
      around_(surroundings),
      feed_(term, around_.committed, around_.log, around_.host),
      flow_(term),
      epochs_(term, around_.mesh, around_.plans, around_.host, flow_, *this),
      feedback_(around_.mesh),
      grace_(now),
      questions_(around_.committed, feed_, around_.mesh, around_.host, grace_),
      campus_desk_(now) {
  epochs_.inherit(inheritance_from(around_.committed, term, around_.replica_started));
  if (epochs_.inheritance()) update_credit(now);
}

void Leader::submit(Command command, std::stop_token withdrawal) {
  // A revocation waits for no lease.
  if (ahead().campus() && !std::holds_alternative<ChangeToken>(command))
    return questions_.add({std::move(command), std::move(withdrawal)});
  feed_.add(std::move(command));
}

const Campus& Leader::newest_campus() const {
  const Campus* newest = ahead().campus().get();
  for (const auto& [command, withdrawal] : questions_.commands()) {
    const auto* const edit = std::get_if<SetCampus>(&command);
    if (edit != nullptr && !withdrawal.stop_requested()) newest = edit->campus.get();
  }
  return *newest;
}

void Leader::on_partial(LinkId link, Partial partial, std::unique_ptr<const PartialCoding> coding) {
  require_format(epochs_.carries_data(), "data before any orders");
  const Feedback::Origin origin = feedback_.on_partial(link);
  if (arrived_bytes_ > most_window_records(ahead().campus()->series.size()) * arrived_bytes_per_record)
    return around_.mesh.raise(Alarm::Cause::overflow);
  arrived_bytes_ += partial.size_bytes();
  arrivals_.push_back({std::move(partial), origin});
  if (!coding || coding_bytes_ + coding->size_bytes() > max_coding_bytes) return;
  coding_bytes_ += coding->size_bytes();
  arrivals_.back().coding = std::move(coding);
}

// A child that has used up the last leader's credit sends no partial by which it would be known.
void Leader::on_link_live() {
  if (epochs_.inheritance()) feedback_.set_children(epochs_.inheritance()->own);
}

void Leader::on_message(LinkId link, MessageType type, ByteReader& in, Micros now) {
  if (type == MessageType::mark) return flow_.on_mark(link, decoded<Mark>(in), now);
  if (type == MessageType::trouble_news) return troubles_.post(decoded<TroubleNews>(in), now);
  // A gateway that has just come back asks for its lease before it has news.
  if (ByteReader copy = in; type == MessageType::request) {
    if (const auto request = decoded<Request>(copy); request.binding)
      troubles_.note_alive(request.attach.token, now);
  }
  if (ByteReader copy = in; type == MessageType::gateway_request)
    note_report(decoded<GatewayRequest>(copy).report, now);
  if (type == MessageType::campus_request) return answer(decoded<CampusRequest>(in), now);
  if (type == MessageType::segment_news) {
    if (ahead().campus()) segments_.post(decoded<SegmentNews>(in), *ahead().campus());
    return;
  }
  questions_.on_message(link, type, in, now);
}

void Leader::note_report(const GatewayReport& report, Micros now) {
  campus_desk_.note_report(std::visit([](const auto& content) { return content.journal; }, report.content),
                           ahead(), now);
  // A gateway that a restore keeps waiting only reports its leases.
  const auto* const of_seats = std::get_if<SeatReport>(&report.content);
  if (of_seats == nullptr || !ahead().seats().awaits_gateways()) return;
  for (const SeatedLease& lease : of_seats->leases) troubles_.note_alive(lease.token, now);
}

void Leader::answer(const CampusRequest& request, Micros now) {
  Channel* const channel = around_.mesh.channel_down_to(request.ticket.relay);
  if (channel != nullptr && around_.committed.campus())
    channel->send(campus_desk_.answer(request, around_.committed, now));
}

std::vector<EditProgress> Leader::edit_progress(const SegmentIds& segments, Micros now) const {
  const Ledger& ledger = around_.committed;
  if (!ledger.campus()) return {};
  const auto is_attended = [&](SegmentId segment) {
    return segment < ledger.campus()->segments.size() &&
           (!around_.mesh.surveyed() ||
            segments_.most_attended(segment, *ledger.campus(), around_.mesh.findings().members) > 0);
  };
  return campus_desk_.progress_in(segments, ledger, troubles_, is_attended, now);
}

void Leader::on_applied(std::vector<Ledger::Outcome> outcomes) {
  log_has_moved_ = true;
  feed_.on_applied(std::move(outcomes), [this](const Feedback::Origin& origin, bool was_taken) {
    was_taken ? feedback_.answer(origin) : refuse(origin);
  });
}

// What was proposed still commits, ahead of a restart's grants, which is how sources learn of it.
void Leader::on_survey(Survey& survey, bool restarts) {
  questions_.on_survey(survey, restarts);
  if (!restarts) return;
  feed_.forget_waiters();
  arrivals_.clear();
  arrived_bytes_ = coding_bytes_ = arrivals_before_orders_ = 0;
}

Credit Leader::on_orders(const Orders& own, Micros now) {
  arrivals_before_orders_ = arrivals_.size();
  questions_.on_orders(*ahead().campus());
  if (epochs_.inheritance()) questions_.inherit_leases();
  feedback_.set_children(own);
  update_credit(now);
  return flow_.credit();
}

void Leader::update_credit(Micros now) {
  flow_.update(ahead(), {epochs_.tempo(), epochs_.is_crippled(), around_.mesh.own_lag(), log_queue_.time()},
               now);
  around_.mesh.set_credit(flow_.credit());
}

Micros Leader::poll(Micros now) {
  for (auto last = arrivals_.rbegin(); last != arrivals_.rend() && last->time == never; ++last)
    last->time = now;
  const Micros riders_due = questions_.give_up_on_rows(now);
  Micros wake = now + room_check_gap;
  if (around_.log.has_room()) {
    // The links change when an edit commits, and a survey that straddles that must begin again.
    const std::shared_ptr<const Campus>& campus = around_.committed.campus();
    wake = feed_log(now);
    if (campus && ahead().campus()->version == campus->version)
      wake = std::min(wake, epochs_.poll(ahead(), now));
    if (epochs_.carries_data()) wake = std::min(wake, follow_sources(now));
  } else {
    grace_.restart(now);
    // Readers wait for a history's first entry.
    if (feed_.is_idle() && around_.committed.campus() &&
        around_.committed.roll_call().history() < history_of(term_))
      feed_.propose(now);
  }
  return std::min({wake, riders_due, feedback_.send(flow_.credit(), now)});
}

// Other sources' readings may have merged into it. The relays will sort those out.
void Leader::refuse(const Feedback::Origin& origin) {
  ++refused_partials_;
  feedback_.answer(origin, RoundSet({0, no_round}));
}

void Leader::feed_arrivals(Micros now) {
  for (std::size_t bytes = 0; bytes < target_entry_bytes && !arrivals_.empty(); arrivals_.pop_front()) {
    auto& [partial, origin, coding, time] = arrivals_.front();
    bytes += partial.size_bytes();
    arrived_bytes_ -= partial.size_bytes();
    if (coding) coding_bytes_ -= coding->size_bytes();
    if (arrivals_before_orders_ > 0) --arrivals_before_orders_;
    if (!feed_.add(std::move(partial), origin, std::move(coding))) refuse(origin);
  }
  log_queue_.observe(arrivals_.empty() ? 0 : now - arrivals_.front().time, now);
}

Micros Leader::feed_log(Micros now) {
  if (now < feed_.next_entry()) return feed_.next_entry();
  feed_arrivals(now);
  questions_.answer_inquiries_about_old_leaders();
  questions_.answer_supplements(now);
  questions_.answer_reports();
  const bool knows_all = epochs_.state() == Epochs::State::ordered && arrivals_before_orders_ == 0;
  const bool judges_grace = knows_all && arrivals_.empty();
  if (judges_grace && now >= next_grace_check_) check_grace(now);
  const Micros inquiries_due = knows_all ? questions_.answer_inquiries(barrier_patience(), now) : never;
  // The last findings still hold for the relays that a local survey leaves in place, and the others do not
  // ask.
  const bool knows_askers =
      around_.mesh.survey_is_local() && epochs_.has_orders() && arrivals_before_orders_ == 0;
  if (knows_all || knows_askers) questions_.answer_the_rest(now);
  if (epochs_.state() == Epochs::State::surveying) questions_.pass_edits_that_end_no_lease();
  feed_.propose(now);
  // Refused partials make no entry whose commit would wake the leader.
  return std::min({judges_grace ? next_grace_check_ : never, inquiries_due,
                   feed_.is_idle() && !arrivals_.empty() ? now : never});
}

// Judged with all that is proposed, so that a source whose return is on its way into the log is not expired.
void Leader::check_grace(Micros now) {
  const Micros grace = ahead().campus()->grace;
  reached_ = around_.mesh.findings().members;
  const auto [overdue, excused] = grace_.overdue(ahead(), flow_.stretched(epochs_.tempo()), reached_,
                                                 segments_, now, around_.host.unix_time());
  if (!excused.sensors.empty()) feed_.add(excused);
  troubles_.expire(now);
  slow_sources_.observe(ahead(), flow_.front(), now);
  const bool is_done = overdue.empty() || questions_.expire(overdue, now);
  next_grace_check_ =
      now + (is_done ? std::clamp(grace / 16, shortest_grace_check_gap, second) : shortest_grace_check_gap);
  if (feed_.is_idle() &&
      ahead().has_overdue_finality(around_.host.unix_time(), around_.host.unsettled_leap()))
    feed_.after_commit([] {});
}

Micros Leader::follow_sources(Micros now) {
  // No source can move while nothing commits.
  if (!feed_.is_idle() && now - log_moved_at_ > ahead().campus()->grace / 2) grace_.restart(now);
  if (log_has_moved_ || feed_.is_idle()) log_moved_at_ = now;
  const Micros due = std::max(next_floor_, log_has_moved_ ? now : flow_.next_change());
  if (now < due) return due;
  update_credit(now);
  log_has_moved_ = false;
  next_floor_ = now + floor_gap + static_cast<Micros>(ahead().leases().active().size());
  return std::max(next_floor_, flow_.next_change());
}

// After several failures in one place, relays can each be waiting for the other's partials to drain.
Micros Leader::barrier_patience() const {
  return flow_.credit().stretched(2 * (epochs_.survey_time() + epochs_.tempo().window_time()));
}

LeaderStatus Leader::status() const {
  return {.leading = true,
          .epoch = epochs_.number(),
          .refused_partials = refused_partials_,
          .surveying = epochs_.state() != Epochs::State::ordered,
          .planning = around_.plans.planning() || epochs_.wants_change(),
          .credit_end = epochs_.carries_data() ? flow_.credit().end() : 0,
          .findings = {epochs_.twins(),
                       slow_sources_.segments(),
                       segments_.refusing(reached_),
                       grace_.is_paused(),
                       release(),
                       around_.mesh.other_releases(),
                       {},
                       {},
                       troubles_.all(),
                       false,
                       epochs_.slow_relays().all()}};
}

}  // namespace grove
