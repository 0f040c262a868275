#include "clients/devices/sparkplug/host.h"

#include <fmt/format.h>

#include <ranges>
#include <utility>

namespace grove::sparkplug {
namespace {

constexpr std::uint64_t sequence_count = 256;
// A birth can be large, so a node that keeps owing one is asked ever less often.
constexpr Micros first_request_pause = second;
constexpr Micros max_request_pause = 60 * second;
constexpr Micros doubt_time = 3600 * second;
constexpr std::size_t max_strangers = 10'000;
constexpr std::size_t max_stranger_bytes = 256;

std::optional<std::uint64_t> session_of(const Payload& payload) {
  const auto metric = std::ranges::find(payload.metrics, "bdSeq", &Metric::name);
  const auto* const number =
      metric == payload.metrics.end() ? nullptr : get_if<std::uint64_t>(&metric->value);
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

// Some nodes count in seconds or in microseconds. A time that no reading could have is passed over, or it
// would put every later death in the future.
Micros time_of(std::optional<std::uint64_t> stated, Micros arrival) {
  const Micros latest = arrival + 60 * second;
  for (const Micros unit : {second, millisecond, Micros{1}}) {
    if (!stated || *stated > static_cast<std::uint64_t>(latest / unit)) continue;
    const Micros time = static_cast<Micros>(*stated) * unit;
    if (time > arrival / 2) return time;
    break;
  }
  return arrival;
}

// Nothing unless the message says that it was sent before it arrived.
std::optional<Micros> time_sent(std::string_view bytes, Micros arrival) try {
  const Micros time = time_of(read_payload(bytes).unix_ms, arrival);
  return time < arrival ? std::optional(time) : std::nullopt;
} catch (const MalformedInput&) {
  return std::nullopt;
}

std::string publisher_of(const Topic& topic) {
  return topic.device.empty() ? topic.node : topic.node + '/' + topic.device;
}

}  // namespace

void Host::receive(const Message& message, Now now, Listener& listener) {
  using enum Topic::Kind;
  const std::optional<Topic> topic = read_topic(message.topic);
  if (!topic) return;
  Payload payload;
  try {
    require_format(!message.is_too_large, "it is larger than 1 MiB");
    payload = read_payload(message.bytes);
  } catch (const MalformedInput&) {
    on_unreadable(*topic, listener);
    throw;
  }
  const bool is_of_node = topic->device.empty();
  const std::string name = publisher_of(*topic);
  // No sensor has their names, so they only get their verdicts.
  const auto pass_on_strays = [&] {
    if (topic->kind == death) return;
    Definitions().for_each_value(payload, [&](const Value& value) { listener.on_value({name}, value); });
  };
  if (!nodes_.contains(topic->node) && !listener.has_sensors_under(topic->node)) {
    if (strangers_.size() < max_strangers && topic->node.size() <= max_stranger_bytes)
      strangers_.insert(topic->node);
    return pass_on_strays();
  }

  NodeEntry& entry = *nodes_.try_emplace(topic->node).first;
  Node& node = entry.second;
  moved_.insert(topic->node);
  node.silent_since = never;
  const Micros sent_at = payload.unix_ms ? time_of(payload.unix_ms, now.unix_time) : 0;
  check_absence(entry, message.is_at_qos_0,
                message.is_at_qos_0 && !message.is_live && was_queued(node, sent_at, now), listener);
  const std::optional<Micros> gap_from = just_after_last_message(node);
  node.sent_at = sent_at;
  node.arrived_at = now.unix_time;
  if (is_of_node && topic->kind == death) return on_node_death(entry, session_of(payload), listener);
  if (is_of_node && topic->kind == birth) {
    if (const Publisher* const own = own_of(entry); own == nullptr || own->session != session_of(payload))
      give_up_suspensions(entry);
    // Devices that are still alive are born again right after it.
    bury_all(entry, time_of(payload.unix_ms, now.unix_time), listener);
    end_doubts(entry);
    node.owes_birth = false;
    node.next_sequence = (payload.sequence.value_or(0) + 1) % sequence_count;
    node.unread_count = 0;
  } else {
    check_sequence(entry, payload, gap_from, listener);
  }
  if (!node.publishers.contains(name) && !listener.has_sensors_under(name)) return pass_on_strays();

  PublisherEntry& publisher = *node.publishers.try_emplace(name).first;
  if (topic->kind == birth) return on_birth(entry, publisher, message, payload, now, listener);
  suspended_.erase(name);
  if (topic->kind == data) return on_data(entry, publisher, payload, now, listener);
  const Micros died_at = time_of(payload.unix_ms, now.unix_time);
  if (publisher.second.birth.empty()) listener.on_stranger_dead(name, died_at);
  bury(publisher, died_at, listener);
  doubted_.erase(name);
}

void Host::on_unreadable(const Topic& topic, Listener& listener) {
  const auto entry = nodes_.find(topic.node);
  if (entry == nodes_.end()) return;
  ++entry->second.unread_count;
  end_births(*entry, topic, std::nullopt, listener);
}

bool Host::can_follow(std::string_view topic_name) {
  const std::optional<Topic> topic = read_topic(topic_name);
  if (topic && topic->kind == Topic::Kind::birth && topic->device.empty()) followed_.insert(topic->node);
  return topic && followed_.contains(topic->node);
}

std::optional<Micros> Host::last_heard(std::string_view topic_name) const {
  const std::optional<Topic> topic = read_topic(topic_name);
  const auto node = topic ? nodes_.find(topic->node) : nodes_.end();
  if (node == nodes_.end() || node->second.sent_at == 0) return std::nullopt;
  return std::min(node->second.sent_at, node->second.arrived_at);
}

// The sequence starts again at a birth, so no gap need show that one was passed over.
void Host::pass_over(const Message& message, Now now, Listener& listener) {
  const std::optional<Topic> topic = read_topic(message.topic);
  const auto entry = topic ? nodes_.find(topic->node) : nodes_.end();
  if (entry == nodes_.end()) return;
  const std::string name = publisher_of(*topic);
  const auto publisher = entry->second.publishers.find(name);
  const bool is_known = publisher != entry->second.publishers.end();
  if (is_known && publisher->second.birth == message.bytes) return;
  // If it is news, the values before it were over when it was sent. A will's time says nothing.
  const bool is_will = topic->kind == Topic::Kind::death && topic->device.empty();
  const std::optional<Micros> sent_at = is_will ? std::nullopt : time_sent(message.bytes, now.unix_time);
  // A will just before it has ended them only as it arrived.
  const bool was_buried = !is_known || publisher->second.epoch == 0;
  if (topic->kind == Topic::Kind::birth && was_buried && sent_at && listener.on_unread(name, sent_at))
    peers_.ask_others(topic->node);
  end_births(*entry, *topic, sent_at, listener);
}

// The topic of a message that is not read still tells what has ended.
void Host::end_births(NodeEntry& entry, const Topic& topic, std::optional<Micros> unix_time,
                      Listener& listener) {
  give_up_suspensions(entry);
  if (topic.kind == Topic::Kind::data) {
    if (listener.on_unread(publisher_of(topic), unix_time)) want_birth(entry);
    return;
  }
  if (topic.device.empty()) return bury_all(entry, unix_time, listener);
  const auto publisher = entry.second.publishers.find(publisher_of(topic));
  if (publisher != entry.second.publishers.end()) bury(*publisher, unix_time, listener);
}

// Whether the node sent this before the connection began. Its clock need not agree with ours.
bool Host::was_queued(const Node& node, Micros sent_at, Now now) const {
  constexpr Micros jitter = 200 * millisecond;
  const Micros absence = now.unix_time - (now.steady - connected_at_) - node.arrived_at;
  return node.sent_at != 0 && sent_at >= node.sent_at && sent_at - node.sent_at < absence - jitter;
}

// The sequence starts again at each birth, so it may fit though one was missed. A birth at QoS 0 can be lost
// with any connection, unless that ended cleanly and the broker is seen to have queued such messages since.
void Host::check_absence(NodeEntry& node, bool is_at_qos_0, bool is_from_queue, Listener& listener) {
  if (!std::exchange(node.second.was_unwatched, false)) return;
  if (are_losses_told_ && node.second.may_resume && is_from_queue) return;
  const Publisher* const own = own_of(node);
  const auto is_kept = [&](const Publisher& publisher) {
    return publisher.qos == Qos::unknown ? !is_at_qos_0 : publisher.qos == Qos::one;
  };
  const bool ends_all = !are_losses_told_ || own == nullptr || !is_kept(*own);
  for (PublisherEntry& publisher : node.second.publishers) {
    if (!ends_all && is_kept(publisher.second)) continue;
    note_unheard(node, publisher.second);
    bury(publisher, std::nullopt, listener);
  }
  if (ends_all) bury_all(node, std::nullopt, listener);
}

void Host::note_unheard(NodeEntry& node, Publisher& publisher) {
  if (publisher.epoch == 0) return;
  publisher.was_unheard = true;
  node.second.unheard_since = never;  // tend() has the time.
  unsettled_.insert(node.first);
}

void Host::give_up_absence(NodeEntry& node, bool is_silent, Listener& listener) {
  for (const PublisherEntry& publisher : node.second.publishers) {
    if (!publisher.second.was_unheard && (!is_silent || publisher.second.epoch == 0)) continue;
    publisher.second.definitions.for_each_name([&](std::string_view metric) {
      if (!peers_.has_moved(publisher.first, metric)) listener.on_unheard(publisher.first, metric);
    });
  }
  node.second.unheard_since.reset();
}

bool Host::awaits_births() const {
  return std::ranges::any_of(unsettled_, [&](const std::string& name) {
    const Node& node = nodes_.at(name);
    const auto lives = [](const PublisherEntry& publisher) { return publisher.second.epoch != 0; };
    return node.unheard_since || (node.silent_since != never && std::ranges::any_of(node.publishers, lives));
  });
}

// A change that was lost may have come at any time after it.
std::optional<Micros> Host::just_after_last_message(const Node& node) {
  const Micros time = node.sent_at != 0 ? node.sent_at : node.arrived_at;
  return time != 0 ? std::optional(time + 1) : std::nullopt;
}

void Host::check_sequence(NodeEntry& entry, const Payload& payload, std::optional<Micros> gap_from,
                          Listener& listener) {
  Node& node = entry.second;
  const std::optional<std::uint64_t> expected = node.next_sequence;
  // Some encoders leave out a 0, and some nodes number nothing but their births.
  if (!payload.sequence && expected != 0) return;
  const std::uint64_t sequence = payload.sequence.value_or(0) % sequence_count;
  node.next_sequence = (sequence + 1) % sequence_count;
  const std::uint64_t unread_count = std::exchange(node.unread_count, 0);
  if (expected && (sequence_count + sequence - *expected) % sequence_count <= unread_count) return;
  if (expected) {
    listener.on_warning(
        fmt::format("the Sparkplug node {} sent message {} where {} was due, so some are lost", entry.first,
                    sequence, *expected));
  }
  doubt_living(entry);
  give_up_suspensions(entry);
  bury_after_gap(entry, gap_from, listener);
  want_birth(entry);
}

const Host::Publisher* Host::own_of(const NodeEntry& node) {
  const auto own = node.second.publishers.find(node.first);
  return own == node.second.publishers.end() ? nullptr : &own->second;
}

void Host::set_birth(NodeEntry& node, PublisherEntry& entry, std::string_view bytes, const Payload& payload) {
  auto& [name, publisher] = entry;
  const Publisher* const own = name == node.first ? nullptr : own_of(node);
  publisher.definitions = Definitions(payload, own != nullptr ? &own->definitions : nullptr);
  publisher.birth = bytes;
  publisher.session = session_of(payload);
  publisher.born_unix_ms = payload.unix_ms;
}

void Host::on_birth(NodeEntry& node, PublisherEntry& entry, const Message& message, const Payload& payload,
                    Now now, Listener& listener) {
  auto& [name, publisher] = entry;
  if (name != node.first) {
    // A metric that it no longer has is dead.
    bury(entry, time_of(payload.unix_ms, now.unix_time), listener);
    const Publisher* const own = own_of(node);
    if ((own == nullptr || own->epoch != node.second.epoch) &&
        std::ranges::any_of(payload.metrics, &Metric::is_template)) {
      want_birth(node);
      throw MalformedInput("it has templates, and the birth of its node is not known");
    }
  }
  set_birth(node, entry, message.bytes, payload);
  publisher.qos = message.is_at_qos_0 ? Qos::zero : Qos::one;
  publisher.epoch = node.second.epoch;
  log(Change::birth, name, static_cast<std::uint8_t>(publisher.qos), message.bytes);
  log(Change::epoch, name, publisher.epoch);
  peers_.note_birth(name, publisher.born_unix_ms, publisher.definitions, false);
  publisher.was_unheard |= peers_.lives_elsewhere(name);
  if (name == node.first) {
    for (const auto& [former, metric] : peers_.left_behind(name))
      listener.on_dead(former, metric, time_of(payload.unix_ms, now.unix_time));
  }
  pass_on(node, entry, payload, true, now, listener);
}

void Host::on_data(NodeEntry& node, PublisherEntry& entry, const Payload& payload, Now now,
                   Listener& listener) {
  if (payload.metrics.empty()) return;
  if (entry.second.waiting_count > 0 || !entry.second.definitions.fits(payload.metrics))
    bury(entry, std::nullopt, listener);
  if (entry.second.epoch != node.second.epoch) {
    want_birth(node);
    note_doubt(entry.first);
    peers_.ask_others(node.first);
    listener.on_unread(entry.first, time_of(payload.unix_ms, now.unix_time));
    throw MalformedInput("the birth that describes it is not known, so its node is asked for a rebirth");
  }
  pass_on(node, entry, payload, false, now, listener);
}

// A will is written at connection, so its time says nothing.
void Host::on_node_death(NodeEntry& entry, std::optional<std::uint64_t> session, Listener& listener) {
  Node& node = entry.second;
  give_up_suspensions(entry);
  const Publisher* const own = own_of(entry);
  const bool is_known = session && own != nullptr && own->session && own->epoch == node.epoch;
  const bool is_of_another = is_known && own->session != session;
  // The will of a later session shows that the known one is over, and that its own will was lost.
  if (is_of_another && (*own->session - *session) % sequence_count < sequence_count / 2) {
    // But some nodes number each birth one above its own will. A living one answers.
    end_living_holds(entry, listener);
    return want_birth(entry);
  }
  end_doubts(entry);
  if (own == nullptr || own->birth.empty()) listener.on_stranger_dead(entry.first, std::nullopt);
  bury_all(entry, std::nullopt, listener);
  peers_.ask_others(entry.first);
  node.next_sequence.reset();
  // Some nodes give every session the number 0, and then the will may be that of an earlier one.
  if (is_of_another || session.value_or(0) == 0) want_birth(entry);
}

void Host::bury_after_gap(NodeEntry& node, std::optional<Micros> gap_from, Listener& listener) {
  for (const PublisherEntry& publisher : node.second.publishers) {
    if (!gap_from || publisher.second.epoch == 0) continue;
    publisher.second.definitions.for_each_name([&](std::string_view metric) {
      if (!peers_.has_moved(publisher.first, metric)) listener.on_gap(publisher.first, metric, *gap_from);
    });
  }
  bury_all(node, gap_from, listener);
}

void Host::bury_all(NodeEntry& node, std::optional<Micros> unix_time, Listener& listener) {
  for (PublisherEntry& publisher : node.second.publishers) bury(publisher, unix_time, listener);
  ++node.second.epoch;
  moved_.insert(node.first);
}

void Host::bury(PublisherEntry& entry, std::optional<Micros> unix_time, Listener& listener) {
  const std::size_t waiting_count = std::exchange(entry.second.waiting_count, 0);
  if (std::exchange(entry.second.epoch, 0) == 0 && waiting_count == 0) return;
  log(Change::epoch, entry.first, 0);
  end_holds(entry, unix_time, listener);
  peers_.note_end(entry.first);
  for (std::size_t told = 0; told < waiting_count; ++told)
    listener.on_refused(entry.first,
                        "an earlier release kept it for a later birth, which may number its aliases anew");
}

void Host::end_holds(const PublisherEntry& entry, std::optional<Micros> unix_time, Listener& listener) const {
  entry.second.definitions.for_each_name([&](std::string_view metric) {
    if (!peers_.has_moved(entry.first, metric)) listener.on_dead(entry.first, metric, unix_time);
  });
}

void Host::pass_on(NodeEntry& entry, PublisherEntry& publisher, const Payload& payload, bool is_birth,
                   Now now, Listener& listener) {
  Origin origin{
      .publisher = publisher.first, .is_birth = is_birth, .born_unix_ms = publisher.second.born_unix_ms};
  doubted_.erase(publisher.first);
  origin.follows_deafness = is_birth && std::exchange(publisher.second.was_unheard, false);
  // A device whose death was lost is born much later.
  if (const auto own = suspended_.extract(publisher.first);
      own && now.steady - own.mapped().since.steady < birth_patience)
    origin.suspension = {own.mapped().since.unix_time, own.mapped().heard_until,
                         now.steady - possible_loss_at_};
  const auto was_unheard = [](const PublisherEntry& other) { return other.second.was_unheard; };
  if (origin.follows_deafness && std::ranges::none_of(entry.second.publishers, was_unheard))
    entry.second.unheard_since.reset();
  if (payload.unix_ms.value_or(0) != 0) origin.sent_unix_ms = payload.unix_ms;
  const auto visit = [&](const Value& value) {
    if (!value.problem.empty() && !is_birth) want_birth(entry);
    listener.on_value(origin, value);
  };
  for (const auto& [metric, unit] : publisher.second.definitions.for_each_value(payload, visit))
    log(Change::unit, publisher.first, metric.size(), metric + unit);
}

void Host::give_up_suspensions(const NodeEntry& node) {
  for (const auto& [name, publisher] : node.second.publishers) suspended_.erase(name);
}

void Host::want_birth(NodeEntry& node) {
  node.second.owes_birth = true;
  unsettled_.insert(node.first);
}

// The births stand, so later data can be read. The holds of a buried publisher have ended, and any since then
// are of a birth at another broker.
void Host::end_living_holds(const NodeEntry& node, Listener& listener) {
  doubt_living(node);
  for (const PublisherEntry& publisher : node.second.publishers) {
    if (publisher.second.epoch != 0) end_holds(publisher, std::nullopt, listener);
  }
}

void Host::doubt_living(const NodeEntry& node) {
  for (const auto& [name, publisher] : node.second.publishers) {
    if (publisher.epoch != 0) note_doubt(name);
  }
}

void Host::end_doubts(const NodeEntry& node) {
  for (const auto& [name, publisher] : node.second.publishers) doubted_.erase(name);
}

std::vector<std::string> Host::doubted(Micros steady_now) {
  std::vector<std::string> publishers;
  for (auto& [name, since] : doubted_) {
    since = std::min(since, steady_now);
    if (steady_now - since < doubt_time) publishers.push_back(name);
  }
  return publishers;
}

void Host::connect(Micros steady_now, bool are_losses_told) {
  are_losses_told_ = are_losses_told;
  connected_at_ = steady_now;
  suspended_.clear();
  for (NodeEntry& entry : nodes_) {
    Node& node = entry.second;
    node.silent_since = steady_now;
    node.was_unwatched = true;
    node.may_resume = std::exchange(node.was_left_cleanly, false);
    if (node.may_resume) moved_.insert(entry.first);
    node.next_request = node.request_pause = 0;
    want_birth(entry);
  }
}

void Host::note_clean_leave() {
  for (auto& [name, node] : nodes_) {
    node.was_left_cleanly = !node.was_unwatched;
    moved_.insert(name);
  }
}

void Host::note_loss(Listener& listener) {
  suspended_.clear();
  for (NodeEntry& node : nodes_) {
    doubt_living(node);
    if (node.second.was_unwatched) {
      for (auto& [name, publisher] : node.second.publishers) note_unheard(node, publisher);
    }
    bury_after_gap(node, node.second.was_unwatched ? std::nullopt : just_after_last_message(node.second),
                   listener);
    want_birth(node);
  }
}

void Host::note_possible_loss(Now now, Listener& listener) {
  std::map<std::string, Suspended> suspended = std::exchange(suspended_, {});
  for (const auto& [node_name, node] : nodes_) {
    const std::optional<Micros> heard_until = just_after_last_message(node);
    for (const auto& [name, publisher] : node.publishers) {
      if (heard_until && !node.was_unwatched && publisher.epoch != 0) suspended[name] = {now, *heard_until};
    }
  }
  note_loss(listener);
  suspended_ = std::move(suspended);
  possible_loss_at_ = now.steady;
}

Micros Host::suspended_since(Micros steady_now) const {
  Micros earliest = never;
  if (steady_now - possible_loss_at_ >= birth_patience) return earliest;
  for (const auto& [name, each] : suspended_) {
    if (steady_now - each.since.steady < birth_patience) earliest = std::min(earliest, each.since.steady);
  }
  return earliest;
}

void Host::ask_all(Listener& listener) {
  for (const std::string& name : strangers_) {
    if (listener.has_sensors_under(name) && nodes_.try_emplace(name).second) moved_.insert(name);
  }
  for (NodeEntry& node : nodes_) want_birth(node);
}

std::vector<std::string> Host::nodes() const {
  const auto names = std::views::keys(nodes_);
  return {names.begin(), names.end()};
}

std::vector<std::string> Host::tend(Now now, Listener& listener) {
  for (const std::string& publisher : peers_.take_requests()) want_birth(*nodes_.find(node_of(publisher)));
  std::vector<std::string> to_ask;
  std::erase_if(unsettled_, [&](const std::string& name) {
    NodeEntry& entry = *nodes_.find(name);
    Node& node = entry.second;
    for (PublisherEntry& publisher : node.publishers) {
      if (publisher.second.waiting_count > 0) bury(publisher, std::nullopt, listener);
    }
    if (now.steady - birth_patience >= node.silent_since) {
      node.silent_since = never;
      // Its birth may still hold, since a long backlog can be ahead of its next message.
      end_living_holds(entry, listener);
      give_up_absence(entry, true, listener);
    }
    if (node.unheard_since) {
      node.unheard_since = std::min(*node.unheard_since, now.steady);
      if (now.steady - birth_patience >= *node.unheard_since) give_up_absence(entry, false, listener);
    }
    if (now.steady < node.next_request) return false;
    if (!std::exchange(node.owes_birth, false)) {
      node.request_pause = 0;
      return node.silent_since == never && !node.unheard_since;
    }
    node.request_pause = std::clamp(2 * node.request_pause, first_request_pause, max_request_pause);
    node.next_request = now.steady + node.request_pause;
    if (listener.has_sensors_under(name)) to_ask.push_back(name);
    return false;
  });
  return to_ask;
}

}  // namespace grove::sparkplug
