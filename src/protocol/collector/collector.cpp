#include "protocol/collector/collector.h"

#include <fmt/core.h>

#include "model/campus/removal.h"
#include "model/campus/restored_ids.h"
#include "protocol/collector/later_history.h"
#include "protocol/ledger/edit_kinds.h"

namespace grove {
namespace {

bool is_in(const Campus& campus, SegmentId id) {
  return id < campus.segments.size() && !campus.segments[id].relays.empty();
}

// A gateway that is left with no segment could not deliver again what a restore has lost.
void require_detours(const Campus& next, const Ledger& ledger) {
  const SeatBook& seats = ledger.seats();
  for (const auto& [key, account] : seats.accounts()) {
    const bool is_due =
        account.holds_rounds() || seats.awaited().contains(key) || seats.is_unsure(key.journal);
    const bool is_new = key.segment >= ledger.campus()->segments.size() && key.segment < next.segments.size();
    if (!is_due || !(is_new || is_in(*ledger.campus(), key.segment)) ||
        std::ranges::any_of(seats.segments_of(key.journal), [&](SegmentId id) { return is_in(next, id); }))
      continue;
    throw UserError(fmt::format(
        "the edit removes the segment \"{}\", whose gateway has yet to send its readings again: keep the "
        "segment until that has handed over once more, or give them up with `grove retire`",
        next.segments[key.segment].name));
  }
}

// Without the lost log, any segment may have been the only one of a gateway that is away.
void require_ways_for_unheard(const Campus& next, const Ledger& ledger, bool is_redone) {
  if (ledger.seats().knows_lost_log()) return;
  const Campus& present = *ledger.campus();
  const Unheard& unheard = ledger.seats().unheard();
  for (SensorId id = 0; id < next.sensors.size(); ++id) {
    const SegmentId segment = next.sensors[id].segment;
    if (is_in(next, segment)) continue;
    const bool is_awaited =
        is_in(present, segment) && unheard.awaits_person() && (is_redone || unheard.has(id));
    if (!is_awaited && !(is_redone && id >= present.sensors.size())) continue;
    throw UserError(fmt::format(
        "the edit removes the segment \"{}\", through which a gateway may have to send its readings again: "
        "keep the segment, with any gateway that it had, until you have run `grove retire --unheard`",
        next.segments[segment].name));
  }
}

}  // namespace

Collector::Collector(std::shared_ptr<const Campus> first_campus, Transport& transport, ReplicatedLog& log,
                     CollectorHost& host)
    : first_campus_(std::move(first_campus)),
      log_(log),
      host_(host),
      mesh_(collector_node, transport, *this),
      plans_(host) {}

void Collector::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  follow_campus(now);
  mesh_.on_connected(connection, peer, now);
}

void Collector::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  mesh_.on_bytes(connection, bytes, now);
}

void Collector::on_closed(ConnectionId connection, Micros now) { mesh_.on_closed(connection, now); }

void Collector::follow_campus(Micros now) {
  const std::shared_ptr<const Campus>& campus = ledger_.campus() ? ledger_.campus() : first_campus_;
  if (campus == linked_campus_) return;
  linked_campus_ = campus;
  mesh_.set_neighbours(neighbours_of(*campus, collector_node, 0), now);
}

Micros Collector::poll(Micros now) {
  started_ = std::min(started_, now);
  follow_campus(now);
  if (!leads()) leader_.reset();
  if (!leader_ && log_.leading_term() != 0) {
    leader_.emplace(log_.leading_term(), Leader::Surroundings{ledger_, log_, mesh_, plans_, host_, started_},
                    now);
    if (!ledger_.campus()) leader_->submit(SetCampus{first_campus_});
    if (const HistoryId last = ledger_.roll_call().history();
        ledger_.campus() && last < history_of(leader_->term()))
      leader_->begin_history(host_.lost_log(last));
    if (const auto& own = ledger_.campus();
        own && history_of(leader_->term()) != 0 && first_campus_->version > own->version &&
        (has_new_ways(*own, *first_campus_) || has_changed_hands(*own, *first_campus_)))
      leader_->await_edit(first_campus_->version);
  }
  Micros wake = mesh_.tend(now);
  if (leader_) wake = std::min(wake, leader_->poll(now));
  return std::min(wake, mesh_.flush(now));
}

void Collector::on_link_live(MeshLink& /*link*/) {
  if (leader_) leader_->on_link_live();
}

void Collector::on_session_end(MeshLink& link, Micros /*now*/) {
  if (leader_) leader_->on_session_end(link.id);
}

void Collector::on_partial(MeshLink& link, Route /*route*/, const Partial& /*partial*/, Micros /*now*/) {
  if (leads() && mesh_.epoch().term == leader_->term())
    leader_->on_partial(link.id, mesh_.take_partial(), mesh_.take_coding());
}

void Collector::on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) {
  if (type == MessageType::sample_news)
    return samples_.post(decoded<SampleNews>(in), linked_campus_->sensors.size(), now);
  if (leads() && mesh_.epoch().term == leader_->term()) leader_->on_message(link.id, type, in, now);
}

bool Collector::is_ready_for(ByteView entry) {
  const std::string_view stored = campus_at_head_of(entry);
  const auto known = expected_campus_.lock();
  if (stored.empty() || (known && known->stored == stored)) return true;
  const auto prepared = host_.prepared(stored);
  if (prepared) expected_campus_ = next_campus_ = *prepared;
  return prepared.has_value();
}

std::function<Bytes()> Collector::draft_checkpoint() const {
  host_.on_work();
  return draft();
}

void Collector::apply(LogIndex index, ByteView bytes) {
  host_.on_work();
  auto [entry, applied, outcomes] = apply_entry(
      index, bytes, [this] { detours_.on_plan(ledger_.plan()); },
      leader_ ? leader_->next_to_apply() : nullptr);
  next_campus_.reset();
  host_.on_applied(applied, entry, ledger_);
  if (leader_ && leader_->term() == entry.term) leader_->on_applied(std::move(outcomes));
}

void Collector::restore(LogIndex index, ByteView checkpoint) {
  leader_.reset();
  load(checkpoint);
  detours_ = {};
  detours_.on_plan(ledger_.plan());
  host_.on_restored(index, ledger_);
}

bool Collector::propose_token(ChangeToken change) {
  if (!leads()) return false;
  if (change.kind == ChangeToken::Kind::add || change.kind == ChangeToken::Kind::resume) {
    if (ledger_.roll_call().history() != history_of(leader_->term())) return false;
    unknown_owners().require_edits_back(*ledger_.campus(), *first_campus_);
  }
  leader_->submit(std::move(change), {});
  return true;
}

bool Collector::propose_campus(std::shared_ptr<const Campus> next_version, std::stop_token withdrawal,
                               SensorId lost_ids_end, std::optional<Round> lost_round,
                               std::shared_ptr<const PreparedCampus> prepared) {
  if (!leads()) return false;
  // An edit that waits may do so for the very link that this one corrects.
  const Campus& logged = *leader_->ahead().campus();
  const bool replaces = next_version->version == logged.version + 1;
  const Campus& present = replaces ? logged : leader_->newest_campus();
  if (next_version->version != present.version + 1 || next_version->sensors.size() < present.sensors.size()) {
    throw UserError("the campus has changed since this edit was prepared: apply it again");
  }
  if (next_version->round_period != present.round_period) {
    throw UserError(
        "round_ms cannot change once a deployment has started, since it fixes every round's time");
  }
  // A gateway that had followed the edit before the restore delivers through another segment.
  const auto is_restored = [&](Revision order) {
    return lost_ids_end != 0 && order.history < leader_->ahead().roll_call().history();
  };
  if (lost_ids_end != 0) require_detours(*next_version, leader_->ahead());
  require_ways_for_unheard(*next_version, leader_->ahead(), lost_ids_end != 0);
  // The search by name is slow, and a segment that stays mostly keeps its id.
  const auto require_stays = [&](SegmentId id) {
    const std::string& name = present.segments[id].name;
    if (!is_in(*next_version, id) || next_version->segments[id].name != name)
      require_segment_stays(*next_version, name);
  };
  const Leases& leases = leader_->ahead().leases();
  for (const Leases::ByToken* some : {&leases.active(), &leases.off_track()}) {
    for (const auto& [token, lease] : *some) {
      if (lease.binding && !(lease.seating && is_restored(lease.seating->order)))
        require_stays(lease.segment);
    }
  }
  // A gateway acknowledges under an offer before the log hears that it has adopted it.
  for (const auto& [key, account] : leader_->ahead().seats().accounts()) {
    if (account.offer && !is_restored(account.offer->order)) require_stays(key.segment);
  }
  // A log that has lost nothing was begun after that edit, and may have numbered the rounds anew.
  const bool is_first_history =
      forks_.empty() && ledger_.roll_call().history() == history_of(leader_->term());
  if (lost_round && is_first_history && !present.origin) lost_round = 0;
  if (replaces) leader_->drop_waiting_edits();
  SetCampus edit =
      SetCampus{std::move(next_version), lost_ids_end, lost_round, std::move(prepared)}.with_preparation();
  expected_campus_ = edit.prepared;
  leader_->submit(std::move(edit), std::move(withdrawal));
  return true;
}

bool Collector::propose_expiry(Expire command, std::stop_token withdrawal) {
  if (!leads()) return false;
  const Campus& campus = *leader_->ahead().campus();
  const SensorSet& sensors = command.sensors;
  for (const auto& [token, lease] : leader_->ahead().leases().active()) {
    if (command.only_unheard || command.only_journals ||
        (lease.seating && !command.journals.contains(lease.seating->journal)))
      continue;
    bool any_named = false;
    bool all_named = true;
    lease.sensors.for_each([&](SensorId id) {
      any_named |= sensors.contains(id);
      all_named &= sensors.contains(id) || campus.sensors[id].retired();
    });
    if (!lease.binding || !any_named || all_named) continue;
    throw UserError(
        fmt::format("a gateway speaks for these and other sensors of the segment \"{}\". Rounds wait for "
                    "the gateway, not for its silent sensors: retire all of them or none",
                    campus.segments[lease.segment].name));
  }
  leader_->submit(std::move(command), std::move(withdrawal));
  return true;
}

std::vector<SignOfLife> Collector::signs_of_life(const SensorSet& sensors, const NamedGateway& named) const {
  if (!leads()) return {};
  return grove::signs_of_life(sensors, leader_->ahead(), leader_->troubles(), leader_->waiting_members(),
                              host_.unix_time(), named);
}

bool Collector::propose_copy(KeepCopy command, std::stop_token withdrawal) {
  if (leads()) leader_->submit(std::move(command), std::move(withdrawal));
  return leads();
}

bool Collector::propose_loss(AcceptLoss command, std::stop_token withdrawal) {
  if (leads()) leader_->submit(std::move(command), std::move(withdrawal));
  return leads();
}

bool Collector::answer(GatewayReport report, std::function<void(GatewayAnswer)> on_answer) {
  const bool can = leads() && log_.has_room();
  if (can) leader_->answer(std::move(report), std::move(on_answer));
  return can;
}

std::optional<std::vector<EditProgress>> Collector::edit_progress(const SegmentIds& segments,
                                                                  Micros now) const {
  return leads() ? std::optional(leader_->edit_progress(segments, now)) : std::nullopt;
}

bool Collector::note_other_release(SegmentId segment, JournalId journal, Micros now) {
  if (leads()) leader_->post(news_of_other_release(segment, journal), now);
  return leads();
}

std::string Collector::link_use() const {
  if (!leads()) return {};
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto& [node, news] : mesh_.link_use()) encode(out, news);
  return std::string(as_text(bytes));
}

std::optional<HistoryId> Collector::history_to_outrank() const {
  if (!leads() || ledger_.roll_call().history() != history_of(leader_->term())) return std::nullopt;
  const HistoryId known = std::max(leader_->later_history(), mesh_.later_history());
  return must_outrank(known, ledger_, host_.unix_time()) ? std::optional(known) : std::nullopt;
}

LeaderStatus Collector::leader_status() const {
  LeaderStatus status = leads() ? leader_->status() : LeaderStatus{};
  status.epochs_started = epochs_started_;
  status.restarts = restarts_;
  if (!leads()) return status;
  status.findings.is_overloaded = leader_->is_overloaded();
  status.findings.segments_with_survivor =
      leader_->waiting_members().segments_with_survivor(ledger_, host_.unix_time());
  status.findings.awaited_spares =
      leader_->waiting_members().copies().awaited_spares(ledger_, host_.unix_time());
  return status;
}

}  // namespace grove
