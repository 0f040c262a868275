#include "clients/devices/mqtt/subscriber.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "clients/devices/mqtt/topics.h"

namespace grove::mqtt {
namespace {

using Kind = Subscriptions::Request::Kind;

// Well above the ping period, so that a gateway that stalls keeps its connection.
constexpr std::uint16_t keep_alive_s = 60;
// Mosquitto's bridges publish "1" below this, at both ends, before anything else.
constexpr std::string_view bridge_notices = "$SYS/broker/connection/";
// Mosquitto retains this and never changes it, so subscribing brings exactly one message. It also publishes
// it whenever it starts, which marks that place in our queue.
constexpr std::string_view probe_topic = "$SYS/broker/version";
constexpr Micros probe_period = 5 * second;
// Fewer may be chance.
constexpr int max_hang_ups_at_sys = 3;
// For up to ten filters. More take longer.
constexpr Micros renewal_period = second;
// Mosquitto needs no marker, and has usually said its name by then.
constexpr Micros marker_delay = 500 * millisecond;
// Just under the ping period. An absence can seem longer by that.
constexpr Micros noting_period = 4 * second;
// One request is out at a time.
constexpr PacketId request_id = 1;
// Notes are merged into one when they have grown by this much more than its size.
constexpr std::size_t note_slack_bytes = std::size_t{1} << 20;
constexpr std::uint8_t session_taken_over = 0x8e;

std::vector<std::string> joined(std::vector<std::string> first, const std::vector<std::string>& rest) {
  first.insert(first.end(), rest.begin(), rest.end());
  return first;
}

}  // namespace

Subscriber::Subscriber(SubscriberSettings settings, std::uint64_t seed)
    : login_(std::move(settings.login)),
      filters_(std::move(settings.filters)),
      state_filters_(std::move(settings.state_filters)),
      subscriptions_(joined(filters_, state_filters_), seed),
      marker_(seed),
      retained_(settings.retained_repeats) {
  if (std::max({login_.client_id.size(), login_.user.size(), login_.password.size()}) > max_text_bytes) {
    throw UserError("an MQTT client id, user name or password has 65,535 bytes at most");
  }
}

void Subscriber::restore(std::span<const Bytes> notes, std::span<const std::uint64_t> format_1_receipts) {
  bool is_mosquitto = false;
  for (const Bytes& note : notes) {
    ByteReader in(note);
    subscriptions_.load(in);
    receipts_.load(in);
    retained_.load(in);
    if (!in.done()) last_messages_.load(in);  // A note of format 2 ends before it.
    receipts_.load_reach(in, subscriptions_.next_id());
    // Those releases subscribed to the broker's version too.
    is_assumed_told_ = in.done() && !receipts_.reuses_ids();
    is_told_of_starts_ = !in.done() && in.number<bool>();
    subscriptions_.load_awaited_copies(in);
    is_mosquitto = !in.done() && in.number<bool>();
    may_have_missed_states_ = in.done() || in.number<bool>();
    if (!in.done()) retained_.load_rhythms(in);
    has_others_backlog_ = !in.done() && in.number<bool>();
    subscriptions_.load_lags(in);
    listened_until_ = in.done() ? 0 : in.number<Micros>(never / 4);
    if (!in.done()) in.number();  // This field is unused.
    // 0.8.0 noted only its last ids.
    in.done() ? drained_.drain_below(subscriptions_.next_id() - subscriptions_.filter_count())
              : decode(in, drained_);
    later_note_bytes_ += note.size();
  }
  if (is_mosquitto) receipts_.note_mosquitto();
  had_session_ = !notes.empty();
  format_1_receipts_ = {format_1_receipts.begin(), format_1_receipts.end()};
}

void Subscriber::refuse(std::size_t number, Reply reply) {
  Answer& answer = link_.answers.at(number);
  answer.reply = reply;
  if (answer.receipt) receipts_.note_reply(*answer.receipt, reply);
}

bool Subscriber::has_note() const {
  const bool has_listened = !state_filters_.empty() && listened_until_ >= noted_until_ + noting_period;
  return has_listened || subscriptions_.has_changed() || receipts_.has_changed() || retained_.has_changed() ||
         last_messages_.has_changed();
}

std::optional<Subscriber::Note> Subscriber::take_note() {
  if (!has_note()) return std::nullopt;
  return write_note(later_note_bytes_ > whole_note_bytes_ + note_slack_bytes);
}

Subscriber::Note Subscriber::write_note(bool replaces) {
  Note note{.replaces = replaces};
  ByteWriter out(note.bytes);
  subscriptions_.save(out, note.replaces);
  receipts_.save(out, note.replaces);
  retained_.save(out, note.replaces);
  last_messages_.save(out, note.replaces);
  receipts_.save_reach(out);
  out.number(is_told_of_starts_);
  subscriptions_.save_awaited_copies(out, note.replaces);
  out.number(receipts_.is_mosquitto());
  out.number(may_have_missed_states_);
  retained_.save_rhythms(out, note.replaces);
  out.number(has_others_backlog_);
  subscriptions_.save_lags(out);
  out.number(noted_until_ = listened_until_);
  out.number(0);
  encode(out, drained_);
  if (note.replaces) whole_note_bytes_ = note.bytes.size();
  later_note_bytes_ = note.replaces ? 0 : later_note_bytes_ + note.bytes.size();
  return note;
}

void Subscriber::connect(Micros now, Bytes& out, bool may_have_session) {
  // Some brokers hang up on a client that asks for what it may not read.
  if (link_.request_is_sent && link_.requests.front().filter.starts_with("$SYS/") &&
      ++hang_ups_at_sys_ == max_hang_ups_at_sys)
    watches_bridges_ = false;
  link_ = {.heard_at = now,
           .pinged_at = now,
           .wary_until = may_have_session && had_session_ ? now + rival_patience : 0};
  marker_.begin_connection(login_.client_id, now);
  write_connect(out, login_, keep_alive_s);
}

std::size_t Subscriber::receive(ByteView input, bool has_room, Micros now, Listener& listener) {
  watch_for_stall(now);
  link_.awaits_room = false;
  std::size_t consumed = 0;
  try {
    while (const std::size_t size = receive_packet(input.subspan(consumed), has_room, now, listener)) {
      consumed += size;
    }
  } catch (const MalformedInput& error) {
    throw BrokerError(std::string("it does not speak MQTT 5: ") + error.what());
  }
  // While we do not listen, the broker is not silent.
  if (consumed > 0 || link_.awaits_room) link_.heard_at = now;
  if (!link_.awaits_room) link_.read_at = now + clock_offset_;
  if (has_room && !link_.is_leaving) renew_ids(now);
  return consumed;
}

// Unix time also goes on while a machine sleeps.
void Subscriber::watch_for_stall(Micros now) {
  const bool was_frozen = now + clock_offset_ - max_stall > link_.read_at;
  if (!was_frozen && now - max_stall <= waits_since()) return;
  // A ping that is due has not been answered, so the last turns may have listened to a dead line.
  if (link_.stalled_since == never) link_.stalled_since = link_.fences.empty() ? link_.read_at : 0;
  link_.stalled_until = now;
}

std::size_t Subscriber::receive_packet(ByteView input, bool has_room, Micros now, Listener& listener) {
  if (link_.bytes_to_skip > 0) {
    const std::size_t skipped = std::min(link_.bytes_to_skip, input.size());
    link_.bytes_to_skip -= skipped;
    return skipped;
  }
  const std::optional<FixedHeader> header = read_fixed_header(input);
  if (!header) return 0;
  require_format(link_.accepted != (header->type == PacketType::connack), "a CONNACK must come first, once");
  const std::size_t body_size = std::min(header->body_size, max_body_bytes);
  link_.awaits_room = header->type == PacketType::publish && (!has_room || listener.is_full());
  if (link_.awaits_room || input.size() < header->size + body_size) return 0;
  if (header->type == PacketType::publish && link_.owes_survey && !survey_backlog(input)) return 0;
  const ByteView body = input.subspan(header->size, body_size);
  link_.bytes_to_skip = header->body_size - body_size;
  switch (header->type) {
    case PacketType::publish:
      read_publish(*header, body, publish_);
      on_publish(link_.bytes_to_skip > 0, now, listener);
      break;
    case PacketType::connack:
      on_connack(read_connack(body), listener);
      break;
    case PacketType::suback:
    case PacketType::unsuback:
      on_request_answered(read_suback_or_unsuback(body), listener);
      break;
    case PacketType::puback:
      marker_.on_puback();  // Only its return shows anything.
      break;
    case PacketType::pingresp:
      on_pingresp(listener);
      break;
    case PacketType::disconnect: {
      const Reason reason = read_disconnect(body);
      const std::string cause = "it ended the connection: " + reason.text();
      if (reason.code == session_taken_over) throw SessionTakenOver(cause);
      throw BrokerError(cause);
    }
    default:
      throw MalformedInput("a packet is not one that a subscriber gets");
  }
  return header->size + body_size;
}

void Subscriber::on_connack(const Connack& connack, Listener& listener) {
  if (connack.reason.code != 0) throw BrokerError(connack.reason.text());
  const bool has_old_options = connack.session_present && !had_session_ && !format_1_receipts_.empty();
  using enum Receipts::Session;
  const bool was_ours = std::exchange(had_session_, true);
  if (was_ours && !connack.session_present)
    listener.on_loss("has lost our session, and any messages that it kept for us");
  if (!was_ours && !connack.session_present) listener.on_new_session();
  if (!connack.session_present) {
    format_1_receipts_.clear();
    is_told_of_starts_ = false;
  }
  is_assumed_told_ = false;
  link_.accepted = true;
  link_.has_subscription_ids = connack.has_subscription_ids;
  if (!connack.session_present || !connack.has_subscription_ids) link_.wary_until = 0;
  if (connack.keep_alive_s.value_or(0) > 0) {
    link_.ping_period = std::min(link_.ping_period, *connack.keep_alive_s * second / 2);
  }
  receipts_.begin_connection(!connack.session_present ? lost
                                                      : (was_ours || has_old_options ? kept : foreign));
  if (connack.session_present && !may_have_missed_states_) link_.unbroken_filters = subscriptions_.filters();
  if (link_.mark) link_.mark = Mark{false, subscriptions_.next_id(), link_.heard_at + clock_offset_};
  if (!connack.session_present && std::exchange(link_.mark, std::nullopt)) listener.on_mark();
  link_.requests = subscriptions_.begin_connection(connack, has_old_options);
  link_.fetching_below = subscriptions_.next_id();
  link_.first_id = subscriptions_.next_id() - subscriptions_.filter_count();
  if (!connack.session_present) drained_.drain_below(link_.first_id);
  if (std::ranges::any_of(link_.requests, std::bind_front(&Subscriber::wants_retained, this)))
    link_.next_renewal = 0;
  has_others_backlog_ = connack.session_present && (has_others_backlog_ || receipts_.is_foreign());
  // Without subscription ids, only the answer to a ping shows the end of that backlog.
  if (has_others_backlog_ && !connack.has_subscription_ids) link_.pinged_at -= link_.ping_period;
  if (was_ours && (!connack.session_present || !subscriptions_.are_as_before()))
    may_have_missed_states_ = true;
  // Brokers without subscription ids are the clouds' own, which have no $SYS either.
  link_.can_probe = watches_bridges_ && connack.has_subscription_ids;
  if (link_.can_probe) link_.requests.push_back({Kind::watch_bridges, std::string(bridge_notices) + '#'});
  link_.owes_survey = receipts_.is_foreign() && link_.can_probe && !had_other_session_;
  if (link_.owes_survey) {
    link_.requests.push_front({Kind::probe, std::string(probe_topic)});
    link_.pinged_at -= link_.ping_period;
  } else if (link_.can_probe && !is_told_of_starts_) {
    link_.requests.push_back({Kind::probe, std::string(probe_topic)});
  }
}

// Without the session's receipts, only the mark of the broker's start shows that it may have loaded an old
// queue. That mark is behind the queue, so nothing is taken until the answer to our probe, which is behind
// both and shows that the broker makes such marks. If the ping after the probe is answered first, all of the
// backlog stays in doubt. False if neither has come yet.
bool Subscriber::survey_backlog(ByteView input) {
  std::uint64_t count = 0;
  bool is_answered = link_.requests.empty() || link_.requests.front().kind != Kind::probe;
  bool has_ended = input.size() >= max_body_bytes;
  for (ByteView rest = input; const std::optional<FixedHeader> header = read_fixed_header(rest);) {
    if (header->type != PacketType::publish && header->type != PacketType::suback) has_ended = true;
    if (header->type == PacketType::pingresp || rest.size() < header->size + header->body_size) break;
    if (header->type == PacketType::publish) {
      read_publish(*header, rest.subspan(header->size, header->body_size), publish_);
      if (publish_.topic == probe_topic && !publish_.retain) link_.old_queue_end = count;
      // An earlier client's probe may be in the queue too, but that is before our SUBACK.
      if (publish_.topic == probe_topic && publish_.retain && is_answered) link_.has_surveyed = true;
      ++count;
    }
    is_answered = is_answered || header->type == PacketType::suback;
    rest = rest.subspan(header->size + header->body_size);
  }
  link_.owes_survey = !has_ended && !link_.has_surveyed;
  return !link_.owes_survey;
}

void Subscriber::on_request_answered(const Reason& reason, Listener& listener) {
  require_format(link_.request_is_sent, "it answered a request that we did not make");
  const Subscriptions::Request& request = link_.requests.front();
  if (request.kind == Kind::marker) {
    marker_.on_suback(reason);
  } else if (reason.failed()) {
    const std::string refusal = std::string("it refused to ") +
                                (request.kind == Kind::unsubscribe ? "end" : "start") +
                                " the subscription to '" + request.filter + "': " + reason.text();
    if (request.kind == Kind::subscribe && !is_for_states(request.filter)) throw BrokerError(refusal);
    if (request.kind == Kind::watch_bridges) watches_bridges_ = false;
    if (request.filter.starts_with("$SYS/")) link_.can_probe = is_told_of_starts_ = false;
    listener.on_warning(refusal);
  } else if (request.kind == Kind::subscribe && reason.code == 0) {
    listener.on_warning("it grants only QoS 0 for '" + request.filter +
                        "', so messages are lost whenever the connection or the gateway is down");
  }
  if (request.kind == Kind::probe) hang_ups_at_sys_ = 0;
  // Without a stand-in, messages would fall in the gap.
  if (reason.failed() && request.kind == Kind::stand_in) link_.requests.pop_front();
  link_.requests.pop_front();
  link_.request_is_sent = false;
}

// A survey's probe goes before the subscriptions.
bool Subscriber::subscribed() const {
  const auto next =
      std::ranges::find_if(link_.requests, [](const auto& each) { return each.kind != Kind::probe; });
  return link_.accepted &&
         (next == link_.requests.end() || next->kind == Kind::renew || next->kind == Kind::marker);
}

void Subscriber::set_mark() {
  GROVE_ASSERT(!link_.mark);
  link_.mark = Mark{};
  marker_.renew();
  for (Fence& fence : link_.fences) fence.follows_mark = false;
}

void Subscriber::pass_mark(Listener& listener) {
  if (!link_.mark || !receipts_.is_mosquitto() || !link_.has_read_backlog || needs_new_connection()) return;
  link_.mark.reset();
  listener.on_mark();
}

bool Subscriber::lacks_marker(Micros now) const {
  return link_.mark && !receipts_.is_mosquitto() &&
         now + clock_offset_ - Marker::retry_period > link_.mark->set_at;
}

void Subscriber::send_marker(Micros now, Bytes& out) {
  if (!link_.mark || receipts_.is_mosquitto() || !subscribed() ||
      now + clock_offset_ - marker_delay < link_.mark->set_at || !marker_.begin_step(now))
    return;
  marker_.has_subscription() ? marker_.write(out) : link_.requests.push_back({Kind::marker, marker_.topic()});
}

void Subscriber::on_marker(Listener& listener) {
  if (!link_.mark || !marker_.is(publish_) || receipts_.is_mosquitto()) return;
  link_.mark.reset();
  note_backlog_read();
  listener.on_mark();
}

void Subscriber::on_pingresp(Listener& listener) {
  require_format(!link_.fences.empty(), "it answered a ping that we did not send");
  link_.owes_survey = false;
  const Fence fence = link_.fences.front();
  link_.fences.pop_front();
  receipts_.confirm(fence.receipts);
  if (fence.follows_mark && fence.count_at_qos_1 == link_.count_at_qos_1) pass_mark(listener);
  // Under load no ping finds the queue empty. But a broker with a backlog would have used all its room.
  const std::uint64_t in_flight = link_.count_at_qos_1 - fence.count_at_qos_1;
  const bool has_room_to_spare = in_flight < link_.most_in_flight;
  if (!link_.has_subscription_ids && has_room_to_spare) {
    link_.had_room_to_spare = true;
    has_others_backlog_ = false;
  }
  if (has_room_to_spare && subscribed() && !needs_new_connection())
    listened_until_ = std::max<Micros>(fence.unix_time, 0);
  if (has_room_to_spare && fence.sent_at >= link_.stalled_until) link_.stalled_since = never;
  link_.most_in_flight = std::max(link_.most_in_flight, in_flight);
  if (fence.delivery_count != link_.delivery_count) return;
  subscriptions_.note_idle();
  if (link_.requests.empty()) {
    note_backlog_read();
    tell_mishaps(listener);
    may_have_missed_states_ = may_have_missed_states_ && link_.has_lost_messages;
  }
  if (fence.followed_silence) {
    receipts_.end_resends();
    receipts_.confirm(receipts_.position());
  }
}

void Subscriber::note_backlog_read() {
  link_.is_past_backlog = true;
  drained_.drain_below(link_.first_id);
  if (needs_new_connection()) return;
  link_.has_read_backlog = true;
  receipts_.end_backlog();
  has_others_backlog_ = false;
}

void Subscriber::on_publish(bool is_too_large, Micros now, Listener& listener) {
  if (now < link_.wary_until && subscriptions_.is_foreign(publish_))
    throw SessionTakenOver(
        "another client has subscribed in our session, and may be this gateway's successor");
  if (link_.is_leaving && publish_.packet_id != 0) return;
  if (!publish_.subscription_ids.empty()) link_.wary_until = 0;
  follow_bookmarks(listener);
  ++link_.delivery_count;
  link_.answers.push_back({publish_.packet_id});
  const Digest topic = digest_of(publish_.topic);
  const Digest content = digest_of(publish_.payload, topic + publish_.topic.size());
  const bool may_equal_last = last_messages_.match(topic, content) != LastMessages::Match::differs;
  const std::optional<Doubt> doubt = judge(topic, content, now, listener);
  link_.owes_probe = publish_.topic != probe_topic;
  if (publish_.packet_id != 0 && subscriptions_.is_of_connection(publish_)) note_backlog_read();
  if (subscriptions_.was_backlog(publish_)) {
    ++link_.backlog_count;
    link_.had_backlog_at_qos_0 = link_.had_backlog_at_qos_0 || publish_.packet_id == 0;
  }
  link_.is_past_backlog = link_.is_past_backlog || subscriptions_.is_of_connection(publish_);
  if (publish_.packet_id != 0) {
    ++link_.count_at_qos_1;
    const auto is_after_mark = [&](SubscriptionId id) {
      return link_.mark && !link_.mark->owes_renewal && id >= link_.mark->first_id &&
             subscriptions_.is_current(id);
    };
    if (std::ranges::any_of(publish_.subscription_ids, is_after_mark)) pass_mark(listener);
  }
  if (publish_.topic.starts_with(Marker::topic_prefix)) return on_marker(listener);
  if (publish_.topic == probe_topic) return on_version(doubt.has_value(), listener);
  if (publish_.topic.starts_with(bridge_notices)) {
    if (publish_.payload != "1") return;
    retained_.note_bridge_connected(now);
    if (doubt) listener.on_possible_loss();  // Of what was published while it was down.
  } else if (!doubt) {
    ++repeat_count_;
  } else if (const std::optional<std::string_view> filter = subscriptions_.filter_of(publish_.topic)) {
    listener.on_message({*filter, publish_.topic, publish_.payload, is_too_large, link_.answers.size() - 1,
                         publish_.packet_id == 0, *doubt, may_equal_last, publish_.retain,
                         subscriptions_.is_of_connection(publish_)});
  }
}

std::optional<Bookmark> Subscriber::bookmark_in(std::span<const Bytes> notes) {
  Subscriber former({.filters = {"#"}}, 0);
  former.restore(notes, {});
  const std::optional<PacketId> last_id = former.receipts_.last_live_id();
  if (!last_id || !former.receipts_.is_mosquitto() || !former.is_told_of_starts_) return std::nullopt;
  return Bookmark{*last_id, former.subscriptions_.first_id(), former.subscriptions_.next_id()};
}

void Subscriber::follow_bookmarks(Listener& listener) {
  const std::vector<Bookmark> bookmarks = std::exchange(former_bookmarks_, {});
  const auto followed =
      std::ranges::find_if(bookmarks, [&](const Bookmark& each) { return each.is_followed_by(publish_); });
  if (followed != bookmarks.end()) {
    link_.due_id = publish_.packet_id;
    listener.on_bookmark(followed - bookmarks.begin());
  }
  if (link_.due_id == 0 || publish_.packet_id == 0 || receipts_.is_mosquitto()) return;
  if (std::exchange(link_.due_id, Bookmark::id_after(publish_.packet_id)) != publish_.packet_id)
    listener.on_possible_loss();
}

std::optional<Subscriber::Doubt> Subscriber::judge(Digest topic, Digest content, Micros now,
                                                   Listener& listener) {
  using enum Receipts::Novelty;
  const bool is_fetched = publish_.retain && publish_.subscription_ids.size() == 1 &&
                          link_.fetching_ids.contains(publish_.subscription_ids.front());
  const bool may_be_copy = !is_fetched && subscriptions_.may_be_copy(publish_, content);
  Receipts::Novelty novelty = fresh;
  if (publish_.packet_id != 0) {
    // The subscription id tells apart equal messages that were queued in different connections.
    const SubscriptionId origin = publish_.subscription_ids.empty() ? 0 : publish_.subscription_ids.front();
    const Receipts::Delivery delivery{publish_.packet_id,
                                      content ^ (Digest{origin} << 32),
                                      publish_.dup,
                                      subscriptions_.was_backlog(publish_),
                                      origin,
                                      subscriptions_.next_id(),
                                      subscriptions_.is_current(origin),
                                      may_hold_back()};
    const std::uint64_t receipt = receipts_.end();
    novelty = receipts_.take(delivery);
    if (receipts_.end() > receipt) link_.answers.back().receipt = receipt;
    if (novelty == resent) link_.answers.back().reply = receipts_.reply_to(delivery);
  }
  tell_mishaps(listener);
  if (is_fetched) {
    take_fetched_state(topic, content, now, listener);
    return std::nullopt;
  }
  const bool is_repeated = publish_.packet_id != 0 && !link_.answers.back().receipt;
  using Copy = Subscriptions::Copy;
  const Copy copy = subscriptions_.as_copy(publish_, content, is_repeated, subscribed());
  if (novelty == resent || (publish_.packet_id != 0 && is_resent_after_upgrade()) || copy == Copy::yes)
    return std::nullopt;
  const auto is_ours = [&](SubscriptionId id) { return subscriptions_.is_current(id); };
  // What the survey has cleared, and all that follows it, stays so in the next connection.
  if (link_.has_surveyed && link_.delivery_count > link_.old_queue_end) has_others_backlog_ = false;
  const bool is_of_old_queue = link_.delivery_count <= link_.old_queue_end ||
                               (has_others_backlog_ && !link_.has_surveyed && publish_.topic != probe_topic &&
                                std::ranges::none_of(publish_.subscription_ids, is_ours));
  if (novelty != fresh || is_of_old_queue) return doubt_of(novelty, topic, content);
  if (!link_.is_past_backlog && drained_.is_of_other_queue(publish_, subscriptions_.next_id())) {
    Doubt doubt = doubt_of(novelty, topic, content);
    doubt.cause = "the gateway's other host may have counted it from another broker";
    return doubt;
  }
  if (is_state_fetched_again(topic, content)) {
    if (publish_.packet_id == 0) tell_old_state(now, listener);
    return std::nullopt;
  }
  if (may_be_copy) return Doubt{"it may be a copy for a former filter"};
  using Match = LastMessages::Match;
  if (copy == Copy::perhaps) {
    link_.next_renewal = std::min(link_.next_renewal, now + renewal_period);
    return Doubt{"it may be a copy for another filter",
                 last_messages_.match(topic, content) != Match::equals};
  }
  const Match match = publish_.retain ? last_messages_.match(topic, content) : Match::differs;
  // It may be of any age, since what was retained before our first subscription has never come.
  const bool may_be_old = !last_messages_.knows(topic) && retained_.may_be_old(topic, now);
  last_messages_.note(topic, content, publish_.retain || retained_.knows(topic) || !receipts_.is_mosquitto());
  if (!publish_.retain ||
      retained_.take(topic, as_retained(content), match != Match::differs || may_be_old, now))
    return Doubt{};
  return Doubt{"it may be its topic's retained message, which a bridge publishes again",
               match == Match::forgotten || may_be_old};
}

// It tells only of a death. A reading in it would count again at each connection.
void Subscriber::take_fetched_state(Digest topic, Digest content, Micros now, Listener& listener) {
  const bool is_known = is_known_state(topic, content);
  if (!is_known) retained_.take(topic, as_retained(content), false, now);
  if (!is_known || publish_.packet_id == 0) tell_old_state(now, listener);
}

void Subscriber::tell_old_state(Micros now, Listener& listener) const {
  listener.on_old_state(publish_.topic, publish_.payload, std::abs(now + clock_offset_ - listened_until_));
}

// A state with another QoS has been published anew.
Digest Subscriber::as_retained(Digest content) const {
  const auto covers_it = [&](const std::string& filter) { return matches(filter, publish_.topic); };
  return publish_.packet_id == 0 && std::ranges::any_of(state_filters_, covers_it) ? ~content : content;
}

// A subscription brings its retained messages before any other, and one that we have had is no news. If it
// was published again since the last connection, the queue has it, as far as the broker queues its QoS.
bool Subscriber::is_state_fetched_again(Digest topic, Digest content) {
  if (!subscriptions_.is_of_connection(publish_) || publish_.subscription_ids.front() >= link_.fetching_below)
    return false;
  const bool is_fetched = std::ranges::any_of(state_filters_, [&](const std::string& filter) {
    // RabbitMQ fetches nothing for wildcards, and gives its backlog the new subscription id.
    if (receipts_.have_ids_restarted() && !receipts_.is_mosquitto() && filter != publish_.topic) return false;
    return matches(filter, publish_.topic) && filter == without_share(filter) && is_for_states(filter) &&
           !shares_topics_with_readings(filter);
  });
  return is_fetched && link_.fetched_topics.emplace(topic, publish_.subscription_ids.front()).second &&
         publish_.retain && is_known_state(topic, content);
}

bool Subscriber::is_known_state(Digest topic, Digest content) {
  const auto covers_it = [&](const std::string& filter) {
    return matches(filter, publish_.topic) && filter == without_share(filter);
  };
  const bool was_watched =
      !may_have_missed_states_ ||
      (!link_.has_lost_messages && std::ranges::any_of(link_.unbroken_filters, covers_it));
  return was_watched && retained_.is_last(topic, as_retained(content));
}

Subscriber::Doubt Subscriber::doubt_of(Receipts::Novelty novelty, Digest topic, Digest content) const {
  return {.cause = "the broker may have sent it before",
          .may_be_news = last_messages_.match(topic, content) != LastMessages::Match::equals,
          .is_unseen = novelty == Receipts::Novelty::forgotten || link_.answers.back().receipt.has_value(),
          .is_others_resend = link_.answers.back().receipt.has_value(),
          .ends_repetition = receipts_.ends_repetition(),
          .may_be_redelivered = true};
}

void Subscriber::tell_mishaps(Listener& listener) {
  const auto [dropped, ids_have_jumped, went_back] = receipts_.take_mishaps();
  if (dropped > 0 || ids_have_jumped || went_back) may_have_missed_states_ = link_.has_lost_messages = true;
  if (ids_have_jumped) listener.on_possible_loss();
  if (went_back) listener.on_loss("has returned to an old state, and lost what it had taken for us since");
  if (dropped == 0) return;
  drop_count_ += dropped;
  listener.on_loss(
      fmt::format("has dropped {} of our messages, as when max_queued_messages is reached, or "
                  "given them to another client with our id",
                  dropped));
}

// Only the answer to a probe has the retain flag.
void Subscriber::on_version(bool is_new, Listener& listener) {
  is_told_of_starts_ = true;
  if (publish_.payload.starts_with("mosquitto version")) receipts_.note_mosquitto();
  if (is_new && !publish_.retain) listener.on_possible_loss();
}

// A full queue would drop the probe too, so it waits until the broker has nothing on its way.
void Subscriber::probe(Micros now) {
  if (!link_.can_probe || !link_.owes_probe || now < link_.next_probe || !link_.requests.empty()) return;
  link_.requests.push_back({Kind::probe, std::string(probe_topic)});
  link_.owes_probe = false;
  link_.next_probe = now + probe_period;
}

// A broker that reuses packet ids gives no sign of a return to an old state. So each backlog must be told
// from all earlier messages under its subscription id, and those are kept few. Where packet ids count up, it
// is enough to keep them within the receipts: that tells skipped ids from a queue of before a wrap.
void Subscriber::renew_ids(Micros now) {
  if (!link_.has_subscription_ids) return;
  if (link_.mark && link_.mark->owes_renewal && link_.requests.empty()) {
    link_.mark = Mark{false, subscriptions_.next_id(), link_.mark->set_at};
    link_.requests = subscriptions_.renew();
    return;
  }
  if (link_.next_renewal == never && !receipts_.reuses_ids() &&
      link_.delivery_count - link_.renewed_count < Receipts::history / 8)
    return;
  if (link_.next_renewal == never && !link_.answers.empty())
    link_.next_renewal = now + renewal_period * static_cast<Micros>((subscriptions_.filter_count() + 9) / 10);
  if (now < link_.next_renewal || !link_.requests.empty()) return;
  link_.requests = subscriptions_.renew();
  link_.next_renewal = never;
  link_.renewed_count = link_.delivery_count;
}

bool Subscriber::is_resent_after_upgrade() {
  if (format_1_receipts_.empty()) return false;
  if (!publish_.dup) format_1_receipts_.clear();
  return format_1_receipts_.erase(
             digest_of(publish_.payload, digest_of(publish_.topic, publish_.packet_id))) > 0;
}

void Subscriber::acknowledge(Micros now, Bytes& out) {
  GROVE_ASSERT(!subscriptions_.has_changed() && !receipts_.has_changed());
  if (now - link_.heard_at > max_silence) throw BrokerError("it has not answered for 15 s");
  if (!link_.accepted) return;
  for (const Answer& answer : link_.answers) {
    if (answer.packet_id != 0) write_puback(out, answer.packet_id, answer.reply);
  }
  link_.answers.clear();
  if (link_.fences.empty() && link_.delivery_count == link_.fenced_count) probe(now);
  send_marker(now, out);
  if (!link_.requests.empty() && now >= link_.wary_until && !std::exchange(link_.request_is_sent, true)) {
    const Subscriptions::Request& request = link_.requests.front();
    if (request.kind == Kind::unsubscribe) {
      write_unsubscribe(out, request_id, request.filter);
    } else {
      if (request.kind == Kind::subscribe && wants_retained(request) &&
          shares_topics_with_readings(request.filter))
        link_.fetching_ids.insert(request.id);
      write_subscribe(out, request_id, request.filter, request.id, wants_retained(request),
                      request.kind != Kind::probe, request.kind == Kind::marker);
    }
  }
  ping(now, out);
}

bool Subscriber::is_for_states(const std::string& filter) const {
  return std::ranges::count(state_filters_, filter) > 0 && std::ranges::count(filters_, filter) == 0;
}

bool Subscriber::shares_topics_with_readings(const std::string& filter) const {
  return std::ranges::any_of(filters_, [&](const std::string& other) { return overlap(other, filter); });
}

// A retained reading would count again at each connection, unless its subscription id tells it apart.
bool Subscriber::wants_retained(const Subscriptions::Request& request) const {
  if (request.kind == Kind::renew) return false;
  const bool has_id = link_.has_subscription_ids && request.kind == Kind::subscribe;
  return request.kind == Kind::probe ||
         (is_for_states(request.filter) && (has_id || !shares_topics_with_readings(request.filter)));
}

void Subscriber::ping(Micros now, Bytes& out) {
  const bool has_acknowledged = link_.delivery_count > link_.fenced_count;
  const bool is_due = now - link_.pinged_at >= link_.ping_period;
  const bool follows_stall = link_.stalled_since != never && link_.fences.empty();
  if (link_.mark) link_.mark->set_at = std::min(link_.mark->set_at, now + clock_offset_);
  const bool seeks_mark = link_.mark && receipts_.is_mosquitto() && link_.fences.empty() &&
                          link_.requests.empty() && !needs_new_connection();
  if (!has_acknowledged && !is_due && !seeks_mark && !follows_stall) return;
  write_pingreq(out);
  link_.fences.push_back({receipts_.position(), link_.delivery_count, !has_acknowledged && is_due, now,
                          link_.mark.has_value(), link_.count_at_qos_1, now + clock_offset_});
  link_.fenced_count = link_.delivery_count;
  link_.pinged_at = now;
}

}  // namespace grove::mqtt
