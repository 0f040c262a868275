#include "clients/gateway/mqtt_input.h"

#include <isa-l/crc64.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "clients/gateway/mqtt_message.h"

namespace grove::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto tick = 100ms;
constexpr auto reconnect_pause = 500ms;

std::uint64_t receipt_of(const BrokerConnection::Message& message) {
  std::uint64_t receipt = message.packet_id;
  for (const ByteView part : {as_bytes(message.topic), as_bytes(message.payload)}) {
    receipt = crc64_ecma_refl(receipt, part.data(), part.size());
  }
  return receipt;
}

}  // namespace

void VerdictOutbox::put(std::string_view lines) {
  const std::scoped_lock lock(mutex_);
  if (lines_.size() + lines.size() <= max_bytes) {
    lines_ += lines;
  } else {
    dropped_ += std::ranges::count(lines, '\n');
  }
}

std::string VerdictOutbox::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(lines_, {});
}

MqttInput::MqttInput(MqttSettings settings, InputContext context, VerdictOutbox& outbox)
    : settings_(std::move(settings)), context_(std::move(context)), outbox_(outbox) {
  for (const std::string& filter : settings_.broker.filters) check_topic_filter(filter);
  if (!settings_.verdict_topic.empty()) check_topic(settings_.verdict_topic);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      keep_connected(stop);
    } catch (...) {
      context_.fail(std::current_exception());
    }
  });
}

void MqttInput::keep_connected(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      BrokerConnection broker(settings_.broker, max_receipts);
      serve(broker, stop);
    } catch (const BrokerError& error) {
      connected_ = false;
      if (std::exchange(last_error_, error.what()) != error.what()) {
        spdlog::warn("no connection to the broker {}:{}, still trying: {}", settings_.broker.host,
                     settings_.broker.port, error.what());
      }
      std::this_thread::sleep_for(reconnect_pause);
    }
  }
}

void MqttInput::serve(BrokerConnection& broker, const std::stop_token& stop) {
  const std::vector<std::uint64_t> receipts = context_.intake.receipts();
  maybe_unacknowledged_ = {receipts.begin(), receipts.end()};
  while (!stop.stop_requested()) {
    // Without room, messages stay unread and so remain with the broker.
    const bool has_room = context_.intake.has_room();
    if (!has_room || !more_to_read_) broker.wait(tick, has_room);
    if (has_room) take_burst(broker);
    if (!connected_ && broker.subscribed()) {
      connected_ = true;
      last_error_.clear();
      spdlog::info("subscribed at the broker {}:{}", settings_.broker.host, settings_.broker.port);
    }
    broker.acknowledge();
    if (connected_ && !broker.has_unsent()) publish_verdicts(broker);
  }
}

void MqttInput::take_burst(BrokerConnection& broker) {
  const Micros now = unix_now();
  Batch batch(context_.table, now);
  const BrokerConnection::OnMessage add = [&](const BrokerConnection::Message& message) {
    add_message(message, broker.resumed_session(), batch);
  };
  std::size_t count = 0;
  try {
    while (count < max_receipts && broker.read(add)) ++count;
  } catch (const BrokerError&) {
    if (count > 0) context_.intake.take(batch, now);  // Those of QoS 0 would not come again.
    throw;
  }
  more_to_read_ = count > 0;
  if (count > 0) context_.intake.take(batch, now);
}

void MqttInput::add_message(const BrokerConnection::Message& message, bool may_be_resent, Batch& batch) {
  if (message.packet_id != 0) {
    // A message that was spooled but not acknowledged comes again, before any new one. Without a time of its
    // own it would fall in another round and count twice.
    const std::uint64_t receipt = receipt_of(message);
    if (may_be_resent && maybe_unacknowledged_.erase(receipt) > 0) {
      ++redelivered_;
      return;
    }
    if (!maybe_unacknowledged_.empty()) maybe_unacknowledged_.clear();
    batch.receipts.push_back(receipt);
  }
  for (const std::string& filter : settings_.broker.filters) {
    if (topic_matches(filter, message.topic)) {
      return parse_payload(device_of_topic(filter, message.topic), message.payload, batch);
    }
  }
  // The session still holds a subscription from an earlier run.
  parse_payload(message.topic, message.payload, batch);
}

void MqttInput::publish_verdicts(BrokerConnection& broker) {
  const std::string lines = outbox_.take();
  for (std::string_view rest = lines; !rest.empty(); rest.remove_prefix(rest.find('\n') + 1)) {
    broker.publish(settings_.verdict_topic, rest.substr(0, rest.find('\n')));
  }
}

}  // namespace grove::gateway
