#include "gateway/mqtt/broker_reader.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "clients/devices/mqtt/topics.h"
#include "gateway/admission/input_notes.h"
#include "gateway/mqtt/mqtt_message.h"

namespace grove::gateway {
namespace {

constexpr auto strays_key_prefix = "strays ";
constexpr auto watch_key_prefix = "births watched ";
constexpr Micros watch_noting_period = 4 * second;  // Just under the ping period.
constexpr std::string_view own_root = "grove/";

mqtt::SubscriberSettings subscriber_settings(const BrokerSettings& broker, const Mappings& mappings) {
  mqtt::SubscriberSettings settings{
      {broker.client_id, broker.user, broker.password}, broker.filters, broker.retained_repeats};
  for (const Mapping::Will& will : mappings.wills()) settings.state_filters.push_back(will.topic);
  // A gateway needs every message of its sensors. Another member of the group would get some, and Mosquitto
  // forgets such a subscription when it restarts.
  for (std::vector<std::string>* const filters : {&settings.filters, &settings.state_filters}) {
    for (std::string& filter : *filters) {
      mqtt::check_filter(filter);
      filter = std::string(mqtt::without_share(filter));
    }
  }
  return settings;
}

void write_rebirth_requests(const std::vector<std::string>& nodes, Micros unix_time, Bytes& out) {
  for (const std::string& node : nodes)
    mqtt::write_publish(out, sparkplug::command_topic(node),
                        sparkplug::rebirth_request(unix_time / millisecond));
}

}  // namespace

TopicNames MqttSettings::names_in(std::string_view filter, std::string_view topic) const {
  if (!topics_name_segments || !topic.starts_with(own_root)) return {device_of_topic(filter, topic)};
  std::string_view levels = topic.substr(own_root.size());
  return {device_of_topic("grove/SEGMENT/#", topic), mqtt::take_level(levels)};
}

BrokerReader::BrokerReader(MqttSettings settings, const Mappings& mappings, std::uint64_t seed)
    : settings_(std::move(settings)),
      address_(fmt::format("{}:{}", settings_.broker.host, settings_.broker.port)),
      note_key_(session_name(settings_.broker)),
      subscriber_(subscriber_settings(settings_.broker, mappings), seed) {
  mqtt::check_topic(settings_.verdict_topic);
  sparkplug_.host.set_peers(settings_.peers);
}

void BrokerReader::restore(const Admission& admission) {
  const auto notes = [&](const std::string& prefix) {
    std::vector<Bytes> stored = admission.spool.notes(prefix + note_key_);
    std::erase(stored, Bytes());  // It stands for those that the admission has cleared.
    return stored;
  };
  term_ = admission.term;
  std::vector<std::uint64_t> first_receipts;
  for (const Bytes& note : admission.spool.notes(first_receipts_key)) {
    if (ByteReader in(note); notes("").empty()) decode(in, first_receipts);
  }
  subscriber_.restore(notes(""), first_receipts);
  const KeptClientId id = kept_client_id(admission.spool, settings_.broker);
  subscriber_.set_client_id(id.used);
  subscriber_.set_host(host_of_sessions(admission.spool));
  // Brokers may be bridged, and an earlier gateway may have read only the others.
  if (id.had_other_session || admission.settings.sessions.size() > 1) subscriber_.note_other_session();
  if (const std::vector<Bytes> stored = notes(served_key_prefix); !stored.empty()) {
    ByteReader in(stored.back());
    served_ = decoded<Served>(in);
    if (!in.done()) decode(in, noted_newcomers_);
    newcomers_.restore(*served_, noted_newcomers_);
  }
  subscriber_.set_round(admission.campus().round_period);
  sparkplug_.host.restore(notes(sparkplug_key_prefix));
  if (notes("").empty() && notes(sparkplug_key_prefix).empty()) consider(admission.former_sessions);
  for (const Bytes& note : notes(watch_key_prefix)) births_watched_until_ = ByteReader(note).number<Micros>();
  wills_.restore(notes(wills_key_prefix), admission.campus());
  orphans_.restore(notes(orphans_key_prefix), admission.campus());
  strays_.restore(notes(strays_key_prefix));
  admission.for_each_present_value([&](SensorId sensor, const Batch::Offer& value, Micros) {
    const std::string& name = admission.campus().sensors[sensor].name;
    if (!wills_.knows_source(name)) return;
    strays_.recall_own(name, value);
    returns_.note_held(name, {value.unix_time, value.value.steps});
  });
  absent_ = absent_sessions_of(admission);
  detours_.restore(admission.spool, note_key_, absent_.left_out);
}

// Only the births are taken. The other host may have counted later messages without answering them, so the
// receipts would pass those for new.
void BrokerReader::consider(std::span<const SparkplugSession> former_sessions) {
  std::vector<mqtt::Bookmark> bookmarks;
  for (const SparkplugSession& session : former_sessions) {
    if (const std::optional<mqtt::Bookmark> bookmark = mqtt::Subscriber::bookmark_in(session.receipts)) {
      bookmarks.push_back(*bookmark);
      former_births_.push_back(session.births);
    }
  }
  subscriber_.set_former_bookmarks(std::move(bookmarks));
}

void BrokerReader::prepare(const Admission& admission) {
  starts_with_mark_ = needs_mark(admission);
  held_at_connection_.clear();
  suspended_in_connection_.clear();
  // Repeats go on while a connection is dead, and stand still for any backlog. So they date only a restart.
  const bool is_restart = !std::exchange(has_connected_, true);
  if (!is_restart && !sparkplug_.host.awaits_births()) {
    sparkplug_.forget_absence();
    has_noted_absence_ = false;
  }
  admission.for_each_present_value([&](SensorId sensor, const Batch::Offer& value, Micros repeated_until) {
    const std::string& name = admission.campus().sensors[sensor].name;
    held_at_connection_.emplace(name, value.unix_time);
    well_until_[name] = std::max(is_restart ? repeated_until : well_until_[name], value.unix_time);
    if (wills_.source_of(name) != sparkplug::topic_prefix) return;
    const HoldWays& ways = admission.ways();
    const Micros heard_until = std::min(subscriber_.listened_until(),
                                        ways.way_of(name) ? ways.watched_until(name, note_key_) : never);
    sparkplug_.note_held(name, value.value.steps, value.unix_time,
                         is_restart ? std::max(repeated_until, births_watched_until_)
                                    : std::max(heard_until, value.unix_time + 1));
  });
}

void BrokerReader::connect(Micros now, Bytes& out, bool may_be_retired) {
  subscriber_.connect(now, out, may_be_retired);
  if (starts_with_mark_) subscriber_.mark_start();
  sparkplug_.host.connect(now, subscriber_.is_told_of_starts());
  if (mark_ == EditMark::set) mark_ = EditMark::owed;
}

void BrokerReader::ask_for_births(Micros unix_time, Bytes& out) const {
  write_rebirth_requests(sparkplug_.host.nodes(), unix_time, out);
}

bool BrokerReader::needs_mark(const Admission& admission) {
  const bool has_newcomers = newcomers_.find_leased(admission);
  return takeovers_.find_leased(admission) || has_newcomers;
}

void BrokerReader::follow_seats(const Admission& admission) {
  if (subscriber_.awaits_mark() || (!needs_mark(admission) && mark_ != EditMark::owed)) return;
  subscriber_.set_mark();
  if (mark_ == EditMark::owed) mark_ = EditMark::set;
}

// A possible loss holds up only the rounds that were open at its time, so a bridge that flaps stops none for
// good.
void BrokerReader::await_births(Admission& admission, Instant now) const {
  const Micros since = sparkplug_.host.suspended_since(now.steady);
  const Micros open_from =
      since == never ? never : admission.sealer.overdue_before(now) - (now.steady - since);
  admission.sealer.await_outcome(this, sparkplug_.host.awaits_births() ? 0 : open_from, now);
}

void BrokerReader::follow_absences(Admission& admission, Instant now) {
  await_births(admission, now);
  const bool awaits_births = sparkplug_.host.awaits_births();
  if (subscriber_.has_emptied_queue()) admission.note_watch(note_key_, subscriber_.listened_until());
  // The nodes of another broker that is away may be born here.
  const bool is_away = awaits_births || admission.sealer.awaits_backlog(now);
  if (admission.settings.sessions.size() < 2 || std::exchange(has_noted_absence_, is_away) == is_away) return;
  if (!is_away) return sparkplug_.forget_absence();
  admission.for_each_present_value([&](SensorId sensor, const Batch::Offer& value, Micros repeated_until) {
    const std::string& name = admission.campus().sensors[sensor].name;
    const Micros heard_until = std::max(admission.ways().watched_until(name, note_key_), value.unix_time + 1);
    sparkplug_.note_held(name, value.value.steps, value.unix_time, std::min(repeated_until, heard_until));
  });
}

std::vector<Trouble> BrokerReader::doubts(const Admission& admission, Micros now) {
  const std::shared_ptr<const SensorTable> table = table_.lock();
  if (!table) return {};
  const auto is_held = [&](const std::string& name) {
    const std::optional<Slot> sensor = table->held_sensor(name);
    return sensor && admission.present_value(table->id_of(*sensor));
  };
  const auto is_ended = [&](const std::string& name) { return table->held_sensor(name) && !is_held(name); };
  std::vector<Trouble> troubles;
  const auto add = [&](const char* kind, const std::vector<std::string>& names, const char* what,
                       const char* why) {
    if (names.empty()) return;
    const std::string more = names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "";
    troubles.push_back({kind, names.size(), fmt::format("{} {:.40}{}{}", what, names.front(), more, why)});
  };
  add("doubted_births", sparkplug_.host.doubted(now), "awaits a Sparkplug birth of",
      ", and meanwhile counts no value that is in doubt; the node must answer requests for a rebirth");
  add("doubted_holds", ended_in_doubt_.review(now, is_ended), "counts nothing for",
      " until a new value comes, since it cannot tell whether the last one still holds");
  if (subscriber_.lacks_marker(now)) {
    troubles.push_back(
        {"missing_mark", 1,
         fmt::format("refuses untimed readings that another gateway may have counted, until its "
                     "own message comes back from the broker {:.100}. Let it publish and "
                     "subscribe to {}#",
                     address_, mqtt::Marker::topic_prefix)});
  }
  return troubles;
}

BrokerReader::Burst::Burst(BrokerReader& reader, std::shared_ptr<const SensorTable> sensors, Instant now)
    : table(std::move(sensors)), batch(*table, now.unix_time), reader_(reader), steady_now_(now.steady) {
  batch.session = reader.note_key_;
  reader.returns_.begin(now.unix_time);
  reader.newcomers_.follow(table);
  batch.newcomers = &reader.newcomers_.slots();
  reader.takeovers_.follow(table);
  batch.takeovers = &reader.takeovers_.slots();
  if (std::exchange(reader.table_, table).lock() == table) return;
  if (reader.served_ && table->has_own_moves(*reader.served_)) reader.mark_ = EditMark::owed;
  std::exchange(reader.orphans_, {}).end_all_holds(batch);
  clears_orphans_ = !batch.hold_ends.empty();
  doubt_ends_from(0);
  reader.strays_.end_holds(batch);
}

std::size_t BrokerReader::Burst::receive(ByteView input, bool has_room) {
  has_room_ = has_room;
  reader_.subscriber_.set_clock_offset(batch.arrival() - steady_now_);
  return reader_.subscriber_.receive(input, has_room, steady_now_, *this);
}

void BrokerReader::Burst::tend(Bytes& out) {
  write_rebirth_requests(reader_.sparkplug_.tend({table, batch, steady_now_}), batch.arrival(), out);
}

void BrokerReader::Burst::on_message(const mqtt::Subscriber::Message& message) {
  if (message.topic == reader_.settings_.verdict_topic) return;  // A shared filter brings back our own.
  const std::uint64_t earlier_faults = faults();
  if (message.doubt.cause.empty() || message.doubt.is_unseen) {
    first_doubted_end_.reset();
  } else if (!first_doubted_end_) {
    first_doubted_end_ = batch.hold_ends.size();
  }
  const std::size_t earlier_ends = batch.hold_ends.size();
  const std::size_t earlier_offers = batch.offers.size();
  bool is_kept = false;
  if (!message.topic.starts_with(sparkplug::topic_prefix)) {
    const std::size_t earlier_refusals = batch.refusals.size();
    parse(message, is_in_backlog(message));
    is_kept = keep(message, earlier_refusals, batch.offers.size() > earlier_offers);
    for (const Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(earlier_ends)) {
      has_buried_offer_ =
          has_buried_offer_ ||
          (message.doubt.cause.empty() && std::ranges::any_of(batch.offers, [&](const Batch::Offer& offer) {
             return offer.sensor == end.sensor && offer.unix_time == batch.arrival();
           }));
    }
    follow_returns(message, faults() > earlier_faults, earlier_ends, earlier_offers);
    if (message.may_equal_last || message.doubt.may_be_redelivered || detours_for(message) != nullptr)
      mark_as_repeats(message, earlier_ends, earlier_offers);
  } else if (message.doubt.cause.empty() ||
             (message.doubt.is_others_resend && reader_.sparkplug_.host.can_follow(message.topic))) {
    batch.provenance = {.doubt = message.doubt.cause, .detours = detours_for(message)};
    reader_.sparkplug_.read(
        {message.topic, message.payload, message.is_at_qos_0, message.is_too_large, message.is_live},
        {table, batch, steady_now_});
    reader_.wills_.note_source(sparkplug::topic_prefix, batch, earlier_offers);
    has_sparkplug_offers_ = has_sparkplug_offers_ || batch.offers.size() > earlier_offers;
    batch.provenance = {};
  } else {
    // A copy would upset its node's sequence.
    if (message.doubt.is_unseen)
      reader_.sparkplug_.pass_over({message.topic, message.payload}, {table, batch, steady_now_});
    batch.add_doubtful(message.topic, message.doubt.cause);
  }
  const std::optional<Micros> since = waited_since(message);
  note_signs_of_life(earlier_offers, since.has_value());
  if (since) date_queued_ends(message, earlier_ends, *since);
  if (message.doubt.ends_repetition && first_doubted_end_) batch.hold_ends.resize(*first_doubted_end_);
  const mqtt::Reply failure = is_kept ? mqtt::Reply::undecided : mqtt::Reply::refused;
  messages_.push_back(
      {message.number, batch.offers.size(), faults() > earlier_faults ? failure : mqtt::Reply::success});
}

bool BrokerReader::Burst::keep(const mqtt::Subscriber::Message& message, std::size_t first_refusal,
                               bool has_offers) {
  std::vector<Batch::Refusal> unknown = KeptMessages::withhold_unknown(batch, first_refusal);
  const bool has_unknown = !unknown.empty();
  if (!has_unknown && !reader_.kept_.has_unknown()) return false;
  reader_.kept_.add({.arrival = {steady_now_, batch.arrival()},
                     .filter = std::string(message.filter),
                     .topic = std::string(message.topic),
                     .payload = std::string(message.payload),
                     .doubt = std::string(message.doubt.cause),
                     .is_too_large = message.is_too_large,
                     .may_have_waited = is_in_backlog(message),
                     .has_offers = has_offers,
                     .unknown = std::move(unknown)},
                    table);
  return has_unknown;
}

void BrokerReader::read_again(const std::shared_ptr<const SensorTable>& table,
                              const std::function<void(Burst&)>& admit) {
  const std::shared_ptr<const SensorTable> earlier = kept_.table();
  std::deque<KeptMessages::Message> messages = kept_.take_all();
  std::set<Slot> placed;
  for (; !messages.empty(); messages.pop_front()) {
    Burst burst(*this, table, messages.front().arrival);
    burst.read_again(std::move(messages.front()), *earlier, placed);
    const Batch& batch = burst.batch;
    if (!batch.offers.empty() || !batch.hold_ends.empty() || !batch.refusals.empty()) admit(burst);
  }
}

void BrokerReader::Burst::read_again(KeptMessages::Message message, const SensorTable& earlier,
                                     std::set<Slot>& placed) {
  const TopicNames names = reader_.settings_.names_in(message.filter, message.topic);
  parse({.filter = message.filter,
         .topic = message.topic,
         .payload = message.payload,
         .is_too_large = message.is_too_large,
         .doubt = {message.doubt, !message.doubt.empty()}},
        message.may_have_waited);
  keep_only_news(batch, message, earlier, names.segment, placed);
  reader_.kept_.add(std::move(message), table);
}

std::optional<Micros> BrokerReader::Burst::waited_since(const mqtt::Subscriber::Message& message) const {
  if (may_have_waited(message)) return reader_.subscriber_.listened_until();
  const Micros since = reader_.subscriber_.stalled_since();
  return since == never ? std::nullopt : std::optional(since);
}

// A value that has waited, and has no time of its own, may be as old as the absence.
void BrokerReader::Burst::note_signs_of_life(std::size_t first_offer, bool has_waited) {
  for (const Batch::Offer& offer : std::span(batch.offers).subspan(first_offer)) {
    if (!table->is_held(offer.sensor) || (has_waited && offer.unix_time >= batch.arrival())) continue;
    Micros& until = reader_.well_until_[table->sensors()[offer.sensor].name];
    until = has_waited ? std::max(until, offer.unix_time) : offer.unix_time;
  }
}

// A will or a bad value without a time may have waited since its device was last known to be well.
void BrokerReader::Burst::date_queued_ends(const mqtt::Subscriber::Message& message, std::size_t first_end,
                                           Micros since) {
  using enum Batch::HoldEnd::Kind;
  // The next birth settles what Sparkplug's other messages leave in doubt.
  if (message.topic.starts_with(sparkplug::topic_prefix) &&
      message.topic.find("DEATH/") == std::string_view::npos)
    return;
  if (!message.doubt.cause.empty()) return;
  for (std::size_t next = first_end, count = batch.hold_ends.size(); next < count; ++next) {
    const Batch::HoldEnd end = batch.hold_ends[next];
    const auto well = reader_.well_until_.find(table->sensors()[end.sensor].name);
    if ((end.kind != unstamped && end.kind != repeated) || well == reader_.well_until_.end()) continue;
    const Micros from = std::max(since, well->second);
    if (from >= batch.arrival()) continue;
    const Micros time = std::clamp(end.stated_time.value_or(0), from, batch.arrival() - 1);
    batch.hold_ends.push_back({end.sensor, time, batch.offers.size(), past, batch.arrival()});
    batch.hold_ends.back().is_backdated = true;
    batch.hold_ends.back().reach = end.reach;
  }
}

void BrokerReader::Burst::on_warning(const std::string& warning) {
  spdlog::warn("the broker {}: {}", reader_.address_, warning);
}

void BrokerReader::Burst::on_loss(const std::string& how) {
  spdlog::warn("the broker {} {}", reader_.address_, how);
  loss = how;
  reader_.sparkplug_.note_loss({table, batch, steady_now_});
}

// The moved sensors' holds have ended at the other gateway, and a birth starts them again.
void BrokerReader::Burst::on_mark() {
  if (reader_.mark_ == EditMark::set) reader_.mark_ = EditMark::passed;
  const bool had_newcomers = reader_.newcomers_.pass_mark();
  if (reader_.takeovers_.pass_mark() || had_newcomers)
    reader_.sparkplug_.ask_all({table, batch, steady_now_});
}

void BrokerReader::Burst::on_new_session() {
  const std::size_t first_end = batch.hold_ends.size();
  reader_.wills_.end_all_holds(batch);
  doubt_ends_from(first_end);
}

void BrokerReader::Burst::on_bookmark(std::size_t index) {
  reader_.sparkplug_.host.inherit(std::exchange(reader_.former_births_, {}).at(index));
}

void BrokerReader::Burst::on_old_state(std::string_view topic, std::string_view payload, Micros absence) {
  // The device may have died again, after a value that is kept.
  keep({.filter = topic, .topic = topic, .payload = payload}, batch.refusals.size(), false);
  Batch if_new(*table, batch.arrival());
  reader_.wills_.take(topic, trim_payload(payload), if_new);
  const std::size_t first_end = batch.hold_ends.size();
  for (const Batch::HoldEnd& end : if_new.hold_ends) {
    // The device may have died again as soon as nobody was listening.
    const auto held = reader_.held_at_connection_.find(table->sensors()[end.sensor].name);
    if (held != reader_.held_at_connection_.end())
      batch.end_hold(end.sensor, std::max(batch.arrival() - absence, held->second + 1));
    // Nothing shows whether a value in the backlog came before or after the will.
    batch.end_hold(end.sensor, batch.arrival());
  }
  doubt_ends_from(first_end);
}

void BrokerReader::Burst::doubt_ends_from(std::size_t first_end) {
  for (const Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(first_end))
    reader_.ended_in_doubt_.add(table->sensors()[end.sensor], steady_now_);
}

void BrokerReader::Burst::follow_returns(const mqtt::Subscriber::Message& message, bool is_faulty,
                                         std::size_t first_end, std::size_t first_offer) {
  Returns& returns = reader_.returns_;
  const bool tells_of_life = !is_faulty && batch.offers.size() == first_offer;
  if (tells_of_life && message.doubt.cause.empty() && is_sign_of_life(message.payload))
    returns.note_online(message.topic);
  for (const Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(first_end)) {
    const std::string& name = table->sensors()[end.sensor].name;
    tells_of_life ? returns.note_death(name, message.topic) : returns.forget(name);
  }
  for (std::size_t place = first_offer; place < batch.offers.size(); ++place) {
    const Batch::Offer& offer = batch.offers[place];
    if (!table->is_held(offer.sensor)) continue;
    const GatewaySensor& sensor = table->sensors()[offer.sensor];
    const Returns::Kind kind = returns.take(sensor.name, {offer.unix_time, offer.value.steps});
    if (kind == Returns::Kind::returned)
      batch.announce(place, Batch::HoldEnd::Kind::restart, batch.arrival());
    kind == Returns::Kind::doubtful ? reader_.ended_in_doubt_.add(sensor, steady_now_)
                                    : reader_.ended_in_doubt_.remove(sensor.name);
    if (is_faulty) returns.forget(sensor.name);  // A bad value may follow it in the message.
  }
}

void BrokerReader::Burst::on_possible_loss() {
  reader_.sparkplug_.note_possible_loss({table, batch, steady_now_});
}

// A field that names no sensor, such as a battery level, is no fault of a message that has readings.
std::uint64_t BrokerReader::Burst::faults() const {
  return std::reduce(batch.refused_counts.begin(), batch.refused_counts.end(), batch.loss_count) -
         batch.refused_counts[static_cast<std::size_t>(Verdict::unknown_sensor)];
}

void BrokerReader::Burst::parse(const mqtt::Subscriber::Message& message, bool is_of_backlog) {
  const TopicNames names = reader_.settings_.names_in(message.filter, message.topic);
  const std::string& device = names.device;
  const std::string_view payload = trim_payload(message.payload);
  const Wills::Kind will =
      message.is_too_large ? Wills::Kind::none : reader_.wills_.take(message.topic, payload, batch);
  if (will != Wills::Kind::none && !may_hold_readings(message.topic)) return;

  batch.provenance = {names.segment, message.doubt.cause};
  batch.provenance.detours = detours_for(message);
  const std::size_t first_offer = batch.offers.size();
  if (reader_.served_ && reader_.mark_ != EditMark::passed) batch.provenance.before_edit = &*reader_.served_;
  if (reader_.served_ && is_of_backlog) batch.provenance.served = &*reader_.served_;
  if (will == Wills::Kind::death || (will == Wills::Kind::other_word && is_sign_of_life(payload)) ||
      matches(batch.mappings().for_topic(message.topic).ignore_topics, message.topic)) {
    const auto earlier_ends = std::ssize(batch.hold_ends);
    if (!take_availability(message.topic, device, payload, batch) && will == Wills::Kind::none)
      pass_over_topic(message.topic, device, batch);
    // A name may begin with that of another device. Where a value's topic is known, the will has decided.
    const auto is_decided = [&](const Batch::HoldEnd& end) {
      return will == Wills::Kind::death && reader_.wills_.knows_source(table->sensors()[end.sensor].name);
    };
    batch.hold_ends.erase(
        std::remove_if(batch.hold_ends.begin() + earlier_ends, batch.hold_ends.end(), is_decided),
        batch.hold_ends.end());
  } else if (message.is_too_large) {
    refuse_unreadable(device, "it is larger than 1 MiB", batch);
  } else {
    const std::size_t first_refusal = batch.refusals.size();
    parse_payload(message.topic, device, message.payload, batch);
    reader_.wills_.note_source(message.topic, batch, first_offer);
    if (message.doubt.may_be_news) end_holds_of_doubted(first_refusal);
  }
  const std::string_view segment = std::exchange(batch.provenance, {}).segment;
  note_strays(segment, first_offer);
}

// A device does not change its topic at the moment at which the gateway reads an edit. If it is behind, it
// may still end the value that it has sent. If it is ahead, the edit does that.
void BrokerReader::Burst::note_strays(std::string_view segment, std::size_t first_offer) {
  for (const Batch::Offer& offer : std::span(batch.offers).subspan(first_offer)) {
    if (table->is_held(offer.sensor)) reader_.strays_.note_own(table->sensors()[offer.sensor].name, offer);
  }
  for (const auto& [sensor, offer] : std::exchange(batch.out_of_reach, {})) {
    const std::string& name = table->sensors()[sensor].name;
    if (reader_.wills_.source_of(name).starts_with(fmt::format("{}{}/", own_root, segment))) {
      batch.end_hold(sensor, batch.arrival());
    } else if (!offer || !reader_.strays_.take_repeat(name, segment, *offer, batch.arrival())) {
      reader_.strays_.note(name, segment, batch.arrival());
    }
  }
}

// A will and the value behind it may both come again, and must then leave that value held. They come in one
// connection then. A broker that has returned to an old state may send the value without the will behind it.
void BrokerReader::Burst::mark_as_repeats(const mqtt::Subscriber::Message& message, std::size_t first_end,
                                          std::size_t first_offer) {
  using enum Batch::HoldEnd::Kind;
  for (Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(first_end)) {
    if (end.kind != unstamped) continue;
    end.kind = repeated;
    reader_.suspended_in_connection_.insert(table->sensors()[end.sensor].name);
  }
  // A bridge publishes a dead device's retained value again.
  if (message.is_retained && !message.doubt.may_be_redelivered) return;
  for (std::size_t offer = first_offer; offer < batch.offers.size(); ++offer) {
    const Micros time = batch.offers[offer].unix_time;
    if (time != batch.arrival() &&
        reader_.suspended_in_connection_.contains(table->sensors()[batch.offers[offer].sensor].name))
      batch.announce(offer, before_repeat, time);
  }
}

// Their states are no longer known.
void BrokerReader::Burst::end_holds_of_doubted(std::size_t first_refusal) {
  const std::size_t first_end = batch.hold_ends.size();
  for (const Batch::Refusal& refusal : std::span(batch.refusals).subspan(first_refusal)) {
    const SensorTable::Name* const name = table->find_name(refusal.name);
    if (name != nullptr && refusal.cause == batch.provenance.doubt)
      batch.end_hold(name->sensor, batch.arrival());
  }
  doubt_ends_from(first_end);
}

bool BrokerReader::Burst::may_hold_readings(std::string_view topic) const {
  return std::ranges::any_of(reader_.settings_.broker.filters, [&](const std::string& filter) {
    return mqtt::matches(mqtt::without_share(filter), topic);
  });
}

void BrokerReader::Burst::tell_refusals(const Refusals& refusals) {
  if (messages_.empty()) return;
  const auto message_of = [&](std::size_t offer) {
    return std::ranges::upper_bound(messages_, offer, {}, &Parsed::end_offer);
  };
  for (const std::size_t offer : refusals.offers) message_of(offer)->reply = mqtt::Reply::refused;
  for (const std::size_t offer : refusals.undecided) message_of(offer)->reply = mqtt::Reply::undecided;
  for (const Parsed& message : messages_) {
    if (message.reply != mqtt::Reply::success) reader_.subscriber_.refuse(message.number, message.reply);
  }
}

bool BrokerReader::Burst::has_new_sensors() const {
  return has_room_ && reader_.subscriber_.has_read_backlog() && reader_.mark_ == EditMark::passed &&
         (reader_.served_ != table->served() ||
          !std::ranges::equal(reader_.noted_newcomers_, reader_.newcomers_.names()));
}

bool BrokerReader::Burst::is_in_backlog(const mqtt::Subscriber::Message& message) const {
  return !message.is_live && !reader_.subscriber_.has_read_backlog();
}

bool BrokerReader::Burst::may_have_waited(const mqtt::Subscriber::Message& message) const {
  return !message.is_live && !reader_.subscriber_.has_emptied_queue();
}

const std::set<std::string>* BrokerReader::Burst::detours_for(
    const mqtt::Subscriber::Message& message) const {
  return may_have_waited(message) && !reader_.detours_.own().empty() ? &reader_.detours_.own() : nullptr;
}

bool BrokerReader::Burst::ends_detours() const {
  return has_room_ && !reader_.detours_.own().empty() && reader_.subscriber_.has_emptied_queue();
}

// While a birth is awaited, an earlier absence may yet lose its repeats.
Micros BrokerReader::Burst::unnoted_watch() const {
  const Micros time = reader_.subscriber_.listened_until() - reader_.births_watched_until_;
  return time != 0 && reader_.sparkplug_.has_held_values() && reader_.subscriber_.has_emptied_queue() &&
                 !reader_.sparkplug_.host.awaits_births()
             ? time
             : 0;
}

bool BrokerReader::Burst::needs_storing() const {
  return (has_room_ && unnoted_watch() >= watch_noting_period) || !messages_.empty() ||
         !batch.hold_ends.empty() || has_new_sensors() || ends_detours() || reader_.takeovers_.has_note() ||
         reader_.subscriber_.has_note() || reader_.sparkplug_.host.has_note();
}

std::vector<InputNote> BrokerReader::Burst::take_notes(const Refusals& refusals) {
  tell_refusals(refusals);
  std::vector<InputNote> notes;
  if (std::optional<mqtt::Subscriber::Note> note = reader_.subscriber_.take_note())
    notes.push_back({reader_.note_key_, note->replaces, std::move(note->bytes)});
  if (reader_.sparkplug_.host.has_note()) {
    sparkplug::Host::Note note = reader_.sparkplug_.host.take_note();
    notes.push_back({sparkplug_key_prefix + reader_.note_key_, note.replaces, std::move(note.bytes)});
  }
  if (std::abs(unnoted_watch()) >= second / 10) {
    ByteWriter(notes.emplace_back(watch_key_prefix + reader_.note_key_, true).bytes)
        .number(reader_.births_watched_until_ = reader_.subscriber_.listened_until());
  }
  if (has_new_sensors()) {
    reader_.served_ = table->served();
    ByteWriter out(notes.emplace_back(served_key_prefix + reader_.note_key_, true).bytes);
    encode(out, *reader_.served_);
    reader_.noted_newcomers_.assign(reader_.newcomers_.names().begin(), reader_.newcomers_.names().end());
    encode(out, reader_.noted_newcomers_);
  }
  if (reader_.takeovers_.has_note()) notes.push_back(reader_.takeovers_.take_note());
  if (reader_.strays_.has_note())
    notes.push_back({strays_key_prefix + reader_.note_key_, true, reader_.strays_.take_note()});
  if (clears_orphans_) notes.push_back({orphans_key_prefix + reader_.note_key_, true, {}});
  if (!batch.offers.empty())
    std::ranges::move(std::exchange(reader_.absent_.notes, {}), std::back_inserter(notes));
  if (has_sparkplug_offers_)
    std::ranges::move(std::exchange(reader_.absent_.notes_for_sparkplug, {}), std::back_inserter(notes));
  reader_.detours_.note(batch, notes);
  if (ends_detours()) reader_.detours_.end_own(notes);
  if (reader_.wills_.has_note()) {
    Wills::Note note = reader_.wills_.take_note();
    notes.push_back({wills_key_prefix + reader_.note_key_, note.replaces, std::move(note.bytes)});
  }
  return notes;
}

}  // namespace grove::gateway
