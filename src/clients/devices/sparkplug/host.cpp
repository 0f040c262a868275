#include "clients/devices/sparkplug/host.h"

#include <fmt/format.h>

#include <utility>

namespace grove::sparkplug {
namespace {

constexpr std::uint64_t sequence_count = 256;
// A birth can be large, so a node that keeps owing one is asked ever less often.
constexpr Micros first_request_pause = second;
constexpr Micros max_request_pause = 60 * second;

std::optional<std::uint64_t> session_of(const Payload& payload) {
  const auto metric = std::ranges::find(payload.metrics, "bdSeq", &Metric::name);
  const auto* const number =
      metric == payload.metrics.end() ? nullptr : get_if<std::uint64_t>(&metric->value);
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

// A time that no reading could have is passed over, or it would put every later death in the future.
Micros time_of(std::optional<std::uint64_t> unix_ms, Micros arrival) {
  const auto latest = static_cast<std::uint64_t>((arrival + 60 * second) / millisecond);
  return unix_ms.value_or(0) != 0 && unix_ms <= latest ? static_cast<Micros>(*unix_ms) * millisecond
                                                       : arrival;
}

}  // namespace

void Host::receive(const Message& message, Now now, Listener& listener) {
  using enum Topic::Kind;
  const std::optional<Topic> topic = read_topic(message.topic);
  if (!topic) return;
  const Payload payload = read_payload(message.bytes);
  const bool is_of_node = topic->device.empty();
  const std::string name = is_of_node ? topic->node : topic->node + '/' + topic->device;
  const auto pass_on_strays = [&] {
    Node stranger;
    Definitions none;
    if (topic->kind != death) pass_on(stranger, none, payload, {name, {}, now.unix_time}, listener);
  };
  if (!listener.has_sensors_under(topic->node)) return pass_on_strays();

  NodeEntry& entry = *nodes_.try_emplace(topic->node).first;
  Node& node = entry.second;
  moved_.insert(topic->node);
  node.silent_since = never;
  if (is_of_node && topic->kind == death) return on_node_death(entry, payload, listener);
  if (is_of_node && topic->kind == birth) {
    // Devices that are still alive are born again right after it.
    for (auto& [other, publisher] : node.publishers) {
      publisher.definitions.for_each_name([&, &other = other](std::string_view metric) {
        listener.on_dead(other, metric, time_of(payload.unix_ms, now.unix_time));
      });
    }
    ++node.epoch;
    node.owes_birth = false;
  } else {
    check_sequence(entry, payload, listener);
  }
  node.next_sequence.reset();
  if (payload.sequence) node.next_sequence = (*payload.sequence + 1) % sequence_count;
  if (!listener.has_sensors_under(name)) return pass_on_strays();

  PublisherEntry& publisher = *node.publishers.try_emplace(name).first;
  if (topic->kind == birth) return on_birth(node, publisher, message.bytes, payload, now, listener);
  if (topic->kind == data) return on_data(entry, publisher, message, payload, now, listener);
  bury(node, publisher, std::max(node.newest_time, time_of(payload.unix_ms, now.unix_time)), listener);
}

void Host::check_sequence(NodeEntry& node, const Payload& payload, Listener& listener) {
  const std::optional<std::uint64_t> expected = node.second.next_sequence;
  if (!payload.sequence || *payload.sequence % sequence_count == expected) return;
  if (expected) {
    listener.on_warning(
        fmt::format("the Sparkplug node {} sent message {} where {} was due, so some are lost", node.first,
                    *payload.sequence, *expected));
  }
  ++node.second.epoch;
  want_birth(node);
}

void Host::set_birth(Publisher& publisher, std::string_view bytes, const Payload& payload) {
  publisher.birth = bytes;
  publisher.ignores_requests = false;
  publisher.definitions = Definitions(payload);
  publisher.session = session_of(payload);
}

void Host::on_birth(Node& node, PublisherEntry& publisher, std::string_view bytes, const Payload& payload,
                    Now now, Listener& listener) {
  set_birth(publisher.second, bytes, payload);
  log(Change::birth, publisher.first, 0, bytes);
  settle(node, publisher, listener);
  pass_on(node, publisher.second.definitions, payload, {publisher.first, {}, now.unix_time, true}, listener);
}

void Host::on_data(NodeEntry& node, PublisherEntry& entry, const Message& message, const Payload& payload,
                   Now now, Listener& listener) {
  auto& [name, publisher] = entry;
  if (payload.metrics.empty()) return;
  const std::string_view bytes = message.bytes;
  const bool knows_aliases = publisher.definitions.has_aliases_of(payload.metrics);
  const bool is_clear = publisher.epoch == node.second.epoch && publisher.waiting.empty() && knows_aliases;
  if (!is_clear) want_birth(node);
  if (!knows_aliases) listener.on_doubt();
  require_format(knows_aliases || !publisher.birth.empty() || !message.wants_answer,
                 "it has aliases, and their birth has not come");
  if (!is_clear && !publisher.ignores_requests) {
    if (waiting_bytes_ + bytes.size() <= max_waiting_bytes) {
      if (publisher.waiting.empty()) publisher.waits_since = now.steady;
      publisher.waiting.push_back({std::string(bytes), now.unix_time});
      waiting_bytes_ += bytes.size();
      listener.on_doubt();
      return log(Change::waiting, name, now.unix_time, bytes);
    }
    require_format(!publisher.birth.empty(),
                   "its birth has not come, and 16 MiB of data already wait for one");
    settle(node.second, entry, listener);
  }
  pass_on(node.second, publisher.definitions, payload, {name, {}, now.unix_time}, listener);
}

// A will is written at connection, so its time says nothing. Nor does its arrival, if it was queued.
void Host::on_node_death(NodeEntry& entry, const Payload& payload, Listener& listener) {
  Node& node = entry.second;
  const auto own = node.publishers.find(entry.first);
  const std::optional<std::uint64_t> session = session_of(payload);
  const bool is_known = session && own != node.publishers.end() && own->second.session;
  if (is_known && own->second.session != session) return;
  for (PublisherEntry& publisher : node.publishers) bury(node, publisher, node.newest_time, listener);
  node.next_sequence.reset();
  // Some nodes give every session the number 0, and then the will may be that of an earlier one.
  if (session.value_or(0) == 0) want_birth(entry);
}

void Host::bury(Node& node, PublisherEntry& entry, Micros unix_time, Listener& listener) {
  // No birth can follow that is of the same session as the waiting data.
  if (!entry.second.birth.empty() && !entry.second.waiting.empty()) settle(node, entry, listener);
  entry.second.definitions.for_each_name([&](std::string_view metric) {
    listener.on_dead(entry.first, metric, std::max(unix_time, node.newest_time));
  });
}

void Host::settle(Node& node, PublisherEntry& entry, Listener& listener) {
  auto& [name, publisher] = entry;
  for (const Waiting& waiting : publisher.waiting)
    pass_on(node, publisher.definitions, read_payload(waiting.bytes), {name, {}, waiting.arrival}, listener);
  forget_waiting(publisher);
  publisher.epoch = node.epoch;
  log(Change::settled, name, node.epoch);
}

void Host::forget_waiting(Publisher& publisher) {
  for (const Waiting& waiting : std::exchange(publisher.waiting, {})) waiting_bytes_ -= waiting.bytes.size();
}

void Host::pass_on(Node& node, Definitions& definitions, const Payload& payload, Origin origin,
                   Listener& listener) {
  if (payload.unix_ms.value_or(0) != 0) origin.sent_unix_ms = payload.unix_ms;
  node.newest_time = std::max(node.newest_time, time_of(payload.unix_ms, origin.arrival));
  definitions.for_each_value(payload, [&](const Value& value) {
    if (value.unix_ms) node.newest_time = std::max(node.newest_time, time_of(value.unix_ms, origin.arrival));
    listener.on_value(origin, value);
  });
}

void Host::want_birth(NodeEntry& node) {
  node.second.owes_birth = true;
  unsettled_.insert(node.first);
}

void Host::connect(Micros steady_now) {
  for (NodeEntry& entry : nodes_) {
    Node& node = entry.second;
    node.silent_since = steady_now;
    node.next_request = node.request_pause = 0;
    for (auto& [name, publisher] : node.publishers) publisher.waits_since = steady_now;
    want_birth(entry);
  }
}

std::vector<std::string> Host::tend(Now now, Listener& listener) {
  std::vector<std::string> to_ask;
  std::erase_if(unsettled_, [&](const std::string& name) {
    NodeEntry& entry = *nodes_.find(name);
    Node& node = entry.second;
    const bool has_waiting = end_waits(entry, now, listener);
    if (now.steady < node.next_request) return false;
    if (!std::exchange(node.owes_birth, false) && !has_waiting) {
      node.request_pause = 0;
      return node.silent_since == never;
    }
    node.request_pause = std::clamp(2 * node.request_pause, first_request_pause, max_request_pause);
    node.next_request = now.steady + node.request_pause;
    if (listener.has_sensors_under(name)) to_ask.push_back(name);
    return false;
  });
  return to_ask;
}

// Returns whether data still waits.
bool Host::end_waits(NodeEntry& entry, Now now, Listener& listener) {
  Node& node = entry.second;
  const bool is_dead = now.steady - birth_patience >= node.silent_since;
  if (is_dead) node.silent_since = never;
  bool has_waiting = false;
  for (PublisherEntry& named : node.publishers) {
    auto& [name, publisher] = named;
    const Micros patience = publisher.birth.empty() ? first_birth_patience : birth_patience;
    if (!publisher.waiting.empty() && now.steady - publisher.waits_since >= patience) {
      listener.on_warning(
          fmt::format("the Sparkplug publisher {} did not answer requests for a rebirth", name));
      settle(node, named, listener);
      publisher.ignores_requests = true;
    }
    if (is_dead) bury(node, named, node.newest_time, listener);
    has_waiting |= !publisher.waiting.empty();
  }
  return has_waiting;
}

}  // namespace grove::sparkplug
