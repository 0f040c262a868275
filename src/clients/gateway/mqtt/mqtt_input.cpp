#include "clients/gateway/mqtt/mqtt_input.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <numeric>
#include <random>
#include <utility>

#include "clients/devices/mqtt/topics.h"
#include "clients/gateway/mqtt/mqtt_message.h"
#include "io/net/byte_queue.h"

namespace grove::gateway {
namespace {

constexpr int ticks_between_connections = 5;
constexpr auto sparkplug_key_prefix = "sparkplug ";
constexpr auto wills_key_prefix = "wills ";
constexpr std::string_view own_root = "grove/";
constexpr Micros loss_notice_time = 3600 * second;
constexpr Micros disconnect_timeout = 2 * second;
// A broker that sends and does not read gets no further.
constexpr std::size_t max_unsent_bytes = VerdictOutbox::max_bytes * 4;

Micros steady_now() {
  const auto now = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
}

// Waits for the broker to hang up, and so to read the last PUBACKs, whose messages it would send again.
void disconnect(BrokerConnection& broker, ByteQueue& unsent, std::span<std::uint8_t> scratch) {
  mqtt::write_disconnect(unsent.tail());
  for (const Micros deadline = steady_now() + disconnect_timeout; steady_now() < deadline;) {
    unsent.consume(broker.write(unsent.bytes()));
    broker.wait(true, !unsent.empty());
    broker.read(scratch);
  }
}

mqtt::SubscriberSettings subscriber_settings(const BrokerSettings& broker, const Mappings& mappings) {
  mqtt::SubscriberSettings settings{
      {broker.client_id, broker.user, broker.password}, broker.filters, broker.only_retained_changes_count};
  for (const Mapping::Will& will : mappings.wills()) settings.state_filters.push_back(will.topic);
  return settings;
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

// The messages that share one sync.
class MqttInput::Burst final : public mqtt::Subscriber::Listener {
 public:
  Burst(MqttInput& input, Micros now) : table(input.context_.table()), batch(*table, now), input_(input) {}

  void on_message(const mqtt::Subscriber::Message& message) override {
    if (message.topic == input_.settings_.verdict_topic) return;  // A shared filter brings back our own.
    const std::uint64_t earlier_faults = faults();
    if (!message.topic.starts_with(sparkplug::topic_prefix)) {
      parse(message);
    } else if (message.doubt.cause.empty()) {
      input_.sparkplug_.read(
          {message.topic, message.payload, message.is_at_qos_0, message.was_backlog, message.is_too_large},
          {table, batch, steady_now()});
    } else {
      // A copy would upset its node's sequence. If it is none, the gap that it leaves will show.
      batch.add_doubtful(message.topic, message.doubt.cause);
    }
    messages_.push_back({message.number, batch.offers.size(), faults() > earlier_faults});
  }
  // One batch describes only so many refusals.
  bool is_full() const override { return batch.refusals.size() >= Batch::max_described / 2; }
  void on_warning(const std::string& warning) override {
    spdlog::warn("the broker {}: {}", input_.address_, warning);
  }
  void on_loss(const std::string& how) override {
    spdlog::warn("the broker {} {}", input_.address_, how);
    {
      const std::scoped_lock lock(input_.loss_mutex_);
      input_.last_loss_ = {how, steady_now()};
    }
    input_.sparkplug_.note_loss({table, batch, steady_now()});
  }

  bool has_messages() const { return !messages_.empty(); }
  void tell_refusals(const Refusals& refusals, mqtt::Subscriber& subscriber) {
    if (messages_.empty()) return;
    for (const std::size_t offer : refusals.offers)
      std::ranges::upper_bound(messages_, offer, {}, &Parsed::end_offer)->is_refused = true;
    for (const Parsed& message : messages_) {
      if (message.is_refused) subscriber.refuse(message.number);
    }
  }

  std::shared_ptr<const SensorTable> table;
  Batch batch;

 private:
  struct Parsed {
    std::size_t number = 0;
    std::size_t end_offer = 0;
    bool is_refused = false;
  };

  // A field that names no sensor, such as a battery level, is no fault of a message that has readings.
  std::uint64_t faults() const {
    return std::reduce(batch.refused_counts.begin(), batch.refused_counts.end(), batch.loss_count) -
           batch.refused_counts[static_cast<std::size_t>(Verdict::unknown_sensor)];
  }

  void parse(const mqtt::Subscriber::Message& message) {
    const bool names_segment = input_.settings_.topics_name_segments && message.topic.starts_with(own_root);
    const std::string device =
        device_of_topic(names_segment ? "grove/SEGMENT/#" : message.filter, message.topic);
    const std::string_view payload = trim_payload(message.payload);
    const Wills::Kind will =
        message.is_too_large ? Wills::Kind::none : input_.wills_.take(message.topic, payload, batch);
    if (will != Wills::Kind::none && !may_hold_readings(message.topic)) return;

    std::string_view levels = message.topic.substr(names_segment ? own_root.size() : message.topic.size());
    batch.provenance = {mqtt::take_level(levels), message.doubt.cause};
    if (will == Wills::Kind::death || (will == Wills::Kind::other_word && is_sign_of_life(payload)) ||
        matches(batch.mappings().for_topic(message.topic).ignore_topics, message.topic)) {
      take_availability(message.topic, device, payload, batch);
    } else if (message.is_too_large) {
      batch.add_malformed(device, "it is larger than 1 MiB");
    } else {
      const std::size_t first_offer = batch.offers.size();
      const std::size_t first_refusal = batch.refusals.size();
      parse_payload(message.topic, device, message.payload, batch);
      input_.wills_.note_source(message.topic, batch, first_offer);
      if (message.doubt.may_be_news) end_holds_of_doubted(first_refusal);
    }
    batch.provenance = {};
  }

  // Their states are no longer known.
  void end_holds_of_doubted(std::size_t first_refusal) {
    for (const Batch::Refusal& refusal : std::span(batch.refusals).subspan(first_refusal)) {
      const SensorTable::Name* const name = table->find_name(refusal.name);
      if (name != nullptr && refusal.cause == batch.provenance.doubt)
        batch.end_hold(name->sensor, batch.arrival());
    }
  }

  bool may_hold_readings(std::string_view topic) const {
    return std::ranges::any_of(input_.settings_.broker.filters, [&](const std::string& filter) {
      return mqtt::matches(mqtt::without_share(filter), topic);
    });
  }

  MqttInput& input_;
  std::vector<Parsed> messages_;
};

MqttInput::MqttInput(MqttSettings settings, InputContext context, VerdictOutbox& outbox)
    : settings_(std::move(settings)),
      context_(std::move(context)),
      outbox_(outbox),
      address_(fmt::format("{}:{}", settings_.broker.host, settings_.broker.port)),
      note_key_(session_name(settings_.broker)),
      tls_(load_broker_tls(settings_.broker)),
      subscriber_(subscriber_settings(settings_.broker, context_.table()->mappings()),
                  std::random_device()()) {
  mqtt::check_topic(settings_.verdict_topic);
  subscriber_.restore(context_.intake.notes(note_key_), context_.intake.receipts());
  sparkplug_.host.restore(context_.intake.notes(sparkplug_key_prefix + note_key_));
  wills_.restore(context_.intake.notes(wills_key_prefix + note_key_));
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      keep_connected(stop);
    } catch (...) {
      context_.fail(std::current_exception());
    }
  });
}

bool MqttInput::is_caught_up() const {
  return connected_ && steady_now() - caught_up_at_ < Sealer::backlog_pause;
}

std::optional<Trouble> MqttInput::trouble() const {
  const std::scoped_lock lock(loss_mutex_);
  if (last_loss_.how.empty() || steady_now() - last_loss_.at > loss_notice_time) return std::nullopt;
  return Trouble{"broker_drops", std::max<std::uint64_t>(dropped_, 1),
                 fmt::format("reads from the broker {}, which {}", address_, last_loss_.how)};
}

bool MqttInput::goes_on(const std::stop_token& stop) const { return !stop.stop_requested() && !is_leaving_; }

void MqttInput::keep_connected(const std::stop_token& stop) {
  while (goes_on(stop)) {
    // A gateway that does not serve would take the session, and the messages, from the one that does.
    if (!context_.intake.has_room()) {
      std::this_thread::sleep_for(BrokerConnection::tick);
      continue;
    }
    try {
      BrokerConnection broker(settings_.broker, tls_, stop);
      serve(broker, stop);
    } catch (const mqtt::BrokerError& error) {
      // It may have been a successor.
      if (dynamic_cast<const mqtt::SessionTakenOver*>(&error) != nullptr) context_.intake.doubt();
      if (!stop.stop_requested() && std::exchange(last_error_, error.what()) != error.what()) {
        spdlog::warn("no connection to the broker {}, still trying: {}", address_, error.what());
      }
    }
    connected_ = false;
    for (int ticks = 0; ticks < ticks_between_connections && goes_on(stop); ++ticks) {
      std::this_thread::sleep_for(BrokerConnection::tick);
    }
  }
  if (is_leaving_ && subscriber_.knows_session()) {
    Burst nothing(*this, unix_now());
    store(nothing, true);
  }
  has_left_ = true;
}

void MqttInput::serve(BrokerConnection& broker, const std::stop_token& stop) {
  constexpr std::size_t capacity = mqtt::Subscriber::max_packet_bytes;
  const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(capacity);
  std::size_t filled = 0;
  ByteQueue unsent;
  subscriber_.connect(steady_now(), unsent.tail());
  sparkplug_.host.connect(steady_now());
  while (goes_on(stop)) {
    unsent.consume(broker.write(unsent.bytes()));
    // Without room, messages stay unread and so remain the broker's.
    const auto has_room = [&] { return context_.intake.has_room() && unsent.size() < max_unsent_bytes; };
    const bool holds_message = subscriber_.awaits_room();
    if (!holds_message || !has_room()) broker.wait(!holds_message, !unsent.empty());
    if (!holds_message) filled += broker.read({buffer.get() + filled, capacity - filled});
    const std::size_t consumed = take_burst({buffer.get(), filled}, has_room());
    filled -= consumed;
    std::memmove(buffer.get(), buffer.get() + consumed, filled);

    if (connected_ && sparkplug_.host.needs_tending() && has_room()) tend_sparkplug(unsent.tail());
    if (connected_ && unsent.empty()) publish_verdicts(unsent.tail());
    subscriber_.acknowledge(steady_now(), unsent.tail());
    caught_up_at_ = std::min(steady_now(), subscriber_.waits_since());
    if (!connected_ && subscriber_.subscribed()) {
      connected_ = true;
      last_error_.clear();
      spdlog::info("subscribed at the broker {}", address_);
    }
  }
  if (subscriber_.accepted()) disconnect(broker, unsent, {buffer.get(), capacity});
}

// Returns how much of the input is dealt with, durably.
std::size_t MqttInput::take_burst(ByteView input, bool has_room) {
  Burst burst(*this, unix_now());
  std::size_t consumed = 0;
  try {
    consumed = subscriber_.receive(input, has_room, steady_now(), burst);
  } catch (const mqtt::BrokerError&) {
    store(burst);  // The subscriber will not pass these on again.
    throw;
  }
  store(burst);
  return consumed;
}

void MqttInput::store(Burst& burst, bool is_last) {
  const auto make_notes = [&](const Refusals& refusals) {
    burst.tell_refusals(refusals, subscriber_);
    std::vector<InputNote> notes;
    if (std::optional<mqtt::Subscriber::Note> note =
            is_last ? subscriber_.take_last_note() : subscriber_.take_note())
      notes.push_back({note_key_, note->replaces, std::move(note->bytes)});
    if (is_last || sparkplug_.host.has_note()) {
      sparkplug::Host::Note note = sparkplug_.host.take_note(is_last);
      notes.push_back({sparkplug_key_prefix + note_key_, note.replaces, std::move(note.bytes)});
    }
    if (wills_.has_note()) {
      Wills::Note note = wills_.take_note();
      notes.push_back({wills_key_prefix + note_key_, note.replaces, std::move(note.bytes)});
    }
    return notes;
  };
  const bool has_notes = is_last || subscriber_.has_note() || sparkplug_.host.has_note();
  if (burst.has_messages() || has_notes || !burst.batch.hold_ends.empty())
    context_.intake.take(burst.batch, burst.batch.arrival(), make_notes);
  redelivered_ = subscriber_.repeat_count();
  dropped_ = subscriber_.drop_count();
}

void MqttInput::tend_sparkplug(Bytes& out) {
  Burst burst(*this, unix_now());
  for (const std::string& node : sparkplug_.tend({burst.table, burst.batch, steady_now()})) {
    mqtt::write_publish(out, sparkplug::command_topic(node),
                        sparkplug::rebirth_request(burst.batch.arrival() / millisecond));
  }
  store(burst);
}

void MqttInput::publish_verdicts(Bytes& out) {
  if (settings_.verdict_topic.empty()) return;
  const std::string lines = outbox_.take();
  for (std::string_view rest = lines; !rest.empty(); rest.remove_prefix(rest.find('\n') + 1)) {
    mqtt::write_publish(out, settings_.verdict_topic, rest.substr(0, rest.find('\n')));
  }
}

}  // namespace grove::gateway
