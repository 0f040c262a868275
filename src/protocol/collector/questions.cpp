#include "protocol/collector/questions.h"

#include <fmt/core.h>

#include "protocol/collector/later_history.h"

namespace grove {
namespace {

// Each costs time for every sensor or reading, and a leader that is busy for long passes for dead.
constexpr std::size_t target_entry_sensors = std::size_t{1} << 14;
constexpr std::size_t target_entry_supplements = std::size_t{1} << 16;
// A supplement that only seals costs as much as this many readings.
constexpr std::size_t least_supplement_readings = 64;

// Stands for the last grant to any other source or run from which the request would take a sensor. 0 if there
// is none. A gateway's pass says by itself whether it is out of date.
std::uint64_t challenge_for(const Request& request, const Ledger& ledger) {
  const Attach& attach = request.attach;
  const auto grant_of = [](const Lease* lease) -> std::uint64_t {
    return lease != nullptr && lease->state <= LeaseState::lapsed && !lease->seating ? lease->incarnation + 1
                                                                                     : 0;
  };
  if (request.pass) return 0;
  if (const Lease* const own = ledger.leases().find(attach.token))
    return own->stints.run() == request.dating.run ? 0 : grant_of(own);
  if (attach.goodbye || attach.resuming || attach.sensors.end_id() > ledger.campus()->sensors.size())
    return 0;
  std::uint64_t last = 0;
  attach.sensors.for_each([&](SensorId id) {
    const Lease* const holder = ledger.leases().last_holder_of(id);
    if (holder != nullptr && !holder->binding) last = std::max(last, grant_of(holder));
  });
  return last;
}

}  // namespace

template <class Answer>
void Questions::send(const Answer& answer) {
  if (Channel* channel = mesh_.channel_down_to(answer.ticket.relay)) channel->send(answer);
}

void Questions::on_message(LinkId link, MessageType type, ByteReader& in, Micros now) {
  require_format(
      requests_.size() + supplements_.size() + reports_.size() + inquiries_.size() + early_drains_.size() <
          max_sensor_ids,
      "more questions than there can be sources");
  switch (type) {
    case MessageType::request:
      return on_request(decoded<Request>(in));
    case MessageType::gateway_request:
      return reports_.add(decoded<GatewayRequest>(in));
    case MessageType::inquiry:
      return inquiries_.push_back({decoded<Inquiry>(in), now});
    case MessageType::drained:
      // It may overtake the end of the survey.
      return early_drains_.push_back(decoded<Drained>(in));
    case MessageType::recalled:
      return barrier_.on_recalled(decoded<Recalled>(in));
    default:
      require_format(type == MessageType::supplement_request, "a message that is not for the collector");
  }
  on_supplement(link, decoded<SupplementRequest>(in), now);
}

void Questions::on_supplement(LinkId link, SupplementRequest request, Micros now) {
  Supplement& supplement = request.supplement;
  supplement.segment = committed_.segment_of(supplement.token, supplement.segment);
  require_format(supplement.token != 0, "a supplement has no lease");
  request.note_link(link);
  request.ride ? riders_.add(std::move(request), now) : take(std::move(request));
}

// One with no news only asks how things stand, which needs no command.
bool Questions::has_news(const Supplement& supplement) const {
  const Lease* const lease = committed_.leases().find(supplement.token);
  return lease == nullptr || supplement.end != supplement.first || supplement.seal > lease->seal ||
         supplement.repeated_below > lease->repeated_below;
}

void Questions::take(SupplementRequest request) {
  if (!has_news(request.supplement))
    return answer_supplement(request.ticket, request.supplement.token, request.way);
  supplements_.push_back(std::move(request));
}

bool Questions::has_rows_of(const SupplementRequest& rider) const {
  const Lease* const lease = feed_.ahead().leases().find(rider.supplement.token);
  return lease != nullptr && lease->frontier(feed_.ahead().frontiers()) >= rider.ride->rows_end;
}

// The rows stand earlier in the log than this seal will, so no replica ever has the seal without them.
void Questions::take_with_rows(SupplementRequest& rider) {
  if (!has_rows_of(rider)) return take(std::move(rider));
  Seal& seal = rider.supplement.seal;
  if (seal.trails) seal.below = std::max(seal.below, rider.ride->sealed_below);
  if (has_news(rider.supplement)) return supplements_.push_back(std::move(rider));
  feed_.after_commit([this, ticket = rider.ticket, token = rider.supplement.token, way = rider.way] {
    answer_supplement(ticket, token, way);
  });
}

Micros Questions::give_up_on_rows(Micros now) {
  return riders_.release([](const SupplementRequest&) { return false; },
                         [&](SupplementRequest& rider) { take(std::move(rider)); }, now);
}

// The readings that an earlier request waits for may have been refused.
void Questions::on_request(Request request) {
  const std::uint64_t token = request.attach.token;
  if (with_gaps_.erase(token) > 0) {
    for (Request& earlier : requests_) {
      if (earlier.attach.token == token) earlier.gap = {};
    }
  }
  if (!request.gap.empty()) with_gaps_.insert(token);
  requests_.push_back(std::move(request));
}

void Questions::on_survey(Survey& survey, bool restarts) {
  if (!survey.local) requests_.clear();
  for (const auto& [inquiry, since] : std::exchange(inquiries_, {})) {
    if (survey.local) survey.local->to_visit.add({inquiry.ticket.relay, Round{inquiry.ticket.relay} + 1});
  }
  early_drains_.clear();
  answered_in_survey_.clear();
  if (!restarts) return;
  supplements_.clear();
  riders_.clear();
  barrier_.on_restart();
}

// Supplements do not wait for a survey to end, but the routes of their answers may have been broken.
void Questions::on_orders(const Campus& campus) {
  barrier_.on_surveyed(campus);
  const Echo& findings = mesh_.findings();
  std::erase_if(requests_, [&](const Request& request) {
    return !findings.members.contains(request.ticket.relay) ||
           (findings.local && findings.local->moved.contains(request.ticket.relay));
  });
  for (const auto& [ticket, token] : std::exchange(answered_in_survey_, {})) answer_supplement(ticket, token);
}

void Questions::inherit_leases() {
  const Ledger& ahead = feed_.ahead();
  for (const auto& [token, lease] : ahead.leases().active())
    barrier_.presume_granted(token, ahead.campus()->segments[lease.segment].relays);
}

void Questions::answer_supplement(const Ticket& ticket, std::uint64_t token, Way way) {
  if (way.empty() && !mesh_.surveyed() && !mesh_.survey_is_local())
    answered_in_survey_.emplace_back(ticket, token);
  SupplementReply reply{ticket, {}, std::move(way)};
  if (const Lease* lease = committed_.leases().find(token)) {
    reply.answer = {lease->binds(), lease->binding_state(*committed_.campus(), host_.unix_time())};
    reply.answer.is_outdated = committed_.prepared_campus()->retired.overlaps(lease->sensors);
  }
  if (Channel* const channel = next_channel_of(reply, mesh_)) channel->send(reply);
}

void Questions::answer_supplements(Micros now) {
  riders_.release(std::bind_front(&Questions::has_rows_of, this),
                  std::bind_front(&Questions::take_with_rows, this), now);
  for (std::uint64_t readings = 0; readings < target_entry_supplements && !supplements_.empty();
       supplements_.pop_front()) {
    auto& [ticket, supplement, ride, way] = supplements_.front();
    readings += supplement.reading_count() + supplement.repeats.size() + least_supplement_readings;
    LogFeed::Answer answer = [this, ticket = ticket, token = supplement.token, way = std::move(way)](
                                 Ledger::Outcome&) { answer_supplement(ticket, token, way); };
    feed_.add(std::move(supplement), std::move(answer));
  }
}

void Questions::answer_reports() {
  for (GatewayRequest& request : reports_.take_for_entry()) {
    answer(std::move(request.report),
           [this, ticket = request.ticket, number = request.number](GatewayAnswer given) {
             send(GatewayReply{ticket, number, std::move(given)});
           });
  }
}

void Questions::answer(GatewayReport report, std::function<void(GatewayAnswer)> on_answer) {
  const Ledger& ahead = feed_.ahead();
  if (!ahead.campus()) return;
  // This log would take its leases for forged.
  if (const HistoryId known = history_known_to(report); must_outrank(known, ahead, host_.unix_time())) {
    later_history_ = std::max(later_history_, known);
    return;
  }
  if (auto* const of_seats = std::get_if<SeatReport>(&report.content))
    of_seats->journal = ahead.journal_of(*of_seats);
  const std::optional<SegmentId> segment = ahead.segment_of(report);
  if (!segment) return;
  report.segment = *segment;
  if (std::optional<Survivor> survivor = waiting_members_.note(report, ahead, host_.unix_time()))
    feed_.add(std::move(*survivor));
  const auto give = [this, on_answer = std::move(on_answer)](GatewayAnswer given) {
    given.news.unix_time = host_.unix_time();
    given.news.unsettled_leap = host_.unsettled_leap();
    given.news.backup_age = host_.backup_age();
    on_answer(std::move(given));
  };
  if (std::optional<GatewayAnswer> known = ahead.peek(report, host_.unix_time()))
    return feed_.after_commit([give, known = std::move(*known)] { give(known); });
  feed_.add(std::move(report),
            [give](Ledger::Outcome& outcome) { give(std::get<GatewayAnswer>(std::move(outcome))); });
}

bool Questions::have_passed(const std::set<std::uint64_t>& tokens, Micros now) {
  // All are recalled at once.
  return std::ranges::count_if(tokens, [&](std::uint64_t token) {
           return !barrier_.has_passed(token, std::nullopt, now);
         }) == 0;
}

std::set<std::uint64_t> Questions::ended_by(const Command& command) const {
  const Leases& leases = feed_.ahead().leases();
  if (const auto* expire = std::get_if<Expire>(&command); expire != nullptr && !expire->only_unheard)
    return leases.holders_of(expire->sensors);
  if (!std::holds_alternative<SetCampus>(command)) return {};
  SensorSet retired;
  std::get<SetCampus>(command).with_preparation().prepared->retired.for_each([&](SensorId id) {
    if (leases.binder_of(id) == nullptr) retired.append(id);
  });
  return leases.holders_of(retired);
}

void Questions::end_leases(Command command, const std::set<std::uint64_t>& tokens) {
  feed_.add(std::move(command));
  for (const std::uint64_t token : tokens) {
    if (!feed_.ahead().leases().active().contains(token)) barrier_.on_ended(token);
  }
}

bool Questions::expire(const SensorSet& sensors, Micros now) {
  const Leases& leases = feed_.ahead().leases();
  Expire command;
  sensors.for_each([&](SensorId id) {
    const Lease* lease = leases.active_holder_of(id);
    if (lease == nullptr || barrier_.has_passed(lease->token, std::nullopt, now)) command.sensors.append(id);
  });
  if (command.sensors.empty()) return false;
  host_.note(fmt::format("{} sensors have used up their grace, the first being {}", command.sensors.size(),
                         feed_.ahead().campus()->sensors[command.sensors.ranges().front().first].name));
  end_leases(command, ended_by(command));
  return command.sensors == sensors;
}

// They need no findings, and may correct the very link that keeps a survey from ending.
void Questions::pass_edits_that_end_no_lease() {
  for (drop_withdrawn(); !commands_.empty(); commands_.pop_front()) {
    Command& next = commands_.front().command;
    if (!std::holds_alternative<SetCampus>(next) || !ended_by(next).empty()) return;
    feed_.add(std::move(next));
  }
}

// They need no barrier, since this leader has applied all that an earlier one can ever commit.
void Questions::answer_inquiries_about_old_leaders() {
  std::erase_if(inquiries_, [&](const WaitingInquiry& waiting) {
    const Inquiry& inquiry = waiting.inquiry;
    if (!inquiry.went_to_old_leader || mesh_.channel_down_to(inquiry.ticket.relay) == nullptr) return false;
    answer(inquiry);
    return true;
  });
}

Micros Questions::answer_inquiries(Micros patience, Micros now) {
  for (const Drained& drained : std::exchange(early_drains_, {})) barrier_.on_drained(drained);
  std::erase_if(inquiries_, [&](const WaitingInquiry& waiting) {
    const auto& [inquiry, since] = waiting;
    if (now < since + patience && !barrier_.has_passed(inquiry.ticket.relay, inquiry.lost_parent))
      return false;
    answer(inquiry);
    return true;
  });
  return inquiries_.empty() ? never : inquiries_.front().since + patience;
}

void Questions::answer_the_rest(Micros now) {
  if (requests_.empty()) with_gaps_.clear();
  // No request overtakes these, or a recalled source could take its lease up again for ever.
  for (drop_withdrawn(); !commands_.empty(); commands_.pop_front()) {
    const std::set<std::uint64_t> tokens = ended_by(commands_.front().command);
    if (!have_passed(tokens, now)) return;
    end_leases(std::move(commands_.front().command), tokens);
  }
  std::size_t sensors = 0;
  for (std::size_t left = requests_.size(); left > 0 && sensors < target_entry_sensors; --left) {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    const std::size_t size = request.attach.sensors.size() + 1;
    if (try_to_answer(request, now)) {
      sensors += size;
    } else {
      requests_.push_back(std::move(request));
    }
  }
}

void Questions::answer(const Inquiry& inquiry) {
  Finding finding{inquiry.ticket};
  // A cover whose sources differ is sent again, to be refused and taken apart.
  for (const auto& [cover, rounds] : inquiry.items)
    finding.held.push_back(feed_.ahead().frontiers().held_of(cover, rounds).value_or(RoundSet()));
  feed_.after_commit([this, finding = std::move(finding)] { send(finding); });
}

bool Questions::try_to_answer(Request& request, Micros now) {
  const Ledger& ahead = feed_.ahead();
  const NodeId relay = request.ticket.relay;
  const std::uint64_t token = request.attach.token;
  request.segment = ahead.segment_of(token, request.segment);
  const std::vector<Tree>& trees = ahead.plan().trees;
  // A relay without a path has no orders. If an edit has emptied the plan, a survey is about to begin.
  if (trees.empty()) return false;
  if (relay >= trees.front().parent.size() || trees.front().parent[relay] == no_node) return true;
  // A request can outlive its source, in a relay that is cut off or frozen, and must not undo a later one.
  if (const std::uint64_t challenge = challenge_for(request, ahead);
      challenge != 0 && challenge != request.challenge) {
    send(Challenge{request.ticket, challenge});
    return true;
  }
  if (const auto lease = ahead.leases().active().find(token); lease == ahead.leases().active().end()) {
    request.gap = {};
  } else if (!request.gap.empty() && ahead.frontier(lease->second.first_starter) < request.gap.first) {
    return false;
  }

  const AttachSource command{request.segment, request.attach, request.binding, request.dating,
                             request.binding ? std::optional<Pass>(request.pass) : std::nullopt};
  const std::set<std::uint64_t> disturbed = ahead.disturbed_by(command);
  if (disturbed.contains(token) ? !barrier_.has_passed(token, relay, now) : !have_passed(disturbed, now))
    return false;
  const bool was_held = command.pass && !ahead.may_deliver(command);
  if (!request.gap.empty()) {
    // The answer is to the request as it was made, so that it names every late round since its start.
    AttachSource past_gap = command;
    past_gap.attach.offered = {request.gap.end, request.gap.end};
    feed_.add(std::move(past_gap));
  }
  feed_.add(command, [this, ticket = request.ticket, token, run = request.dating.run,
                      first = request.attach.offered.first](Ledger::Outcome& outcome) {
    Reply reply{ticket, {}, std::get<Grant>(std::move(outcome))};

    const auto lease = committed_.leases().active().find(token);
    if (lease != committed_.leases().active().end())
      reply.held = committed_.frontiers().rounds_of(lease->second.first_starter);
    if (const Lease* const own = committed_.leases().find(token); own != nullptr && run != 0) {
      reply.stints = own->stints.told_to(run, first, own->passed(committed_.frontiers()));
      if (own->earlier && own->stints.has_had_only(run)) reply.stints = own->earlier->as_stints();
    } else if (run != 0 && !reply.grant.runs.empty()) {
      // This very entry has forgotten the lease, and with it whose rows counted.
      reply.stints = {{0, RoundSet({0, reply.grant.frontier})}};
    }
    send(reply);
  });
  for (const std::uint64_t each : disturbed) barrier_.on_ended(each);
  if (const Lease* lease = ahead.leases().find(token);
      lease != nullptr && lease->has_track() && lease->segment == request.segment && !was_held)
    barrier_.on_granted(token, relay);
  grace_.on_attach(ahead, command.attach, now);
  return true;
}

}  // namespace grove
