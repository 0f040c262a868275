#include "gateway/mqtt/mqtt_input.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <random>
#include <utility>

#include "gateway/mqtt/kept_session.h"

namespace grove::gateway {
namespace {

constexpr int ticks_between_connections = 5;
constexpr Micros seat_patience = second;
constexpr Micros loss_notice_time = 3600 * second;
constexpr Micros notable_outage = 2 * second;
constexpr Micros min_reconnection_gap = 60 * second;
constexpr Micros disconnect_timeout = 2 * second;
// A broker that sends and does not read gets no further.
constexpr std::size_t max_unsent_bytes = VerdictOutbox::max_bytes * 4;

Micros steady_now() {
  const auto now = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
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
    : context_(std::move(context)),
      outbox_(outbox),
      tls_(load_broker_tls(settings.broker)),
      reader_(std::move(settings), context_.table()->mappings(), std::random_device()()) {
  context_.intake.with_admission([&](Admission& admission) {
    last_loss_ = {keep_session(admission, reader_.settings().broker), steady_now()};
    if (!last_loss_.how.empty()) spdlog::warn("the broker {} {}", reader_.address(), last_loss_.how);
    reader_.restore(admission);
  });
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      keep_connected(stop);
    } catch (...) {
      context_.fail(std::current_exception());
    }
    while (reader_.kept().owes_verdicts()) refuse_kept_before(never);
    connected_ = false;
    has_left_ = true;
  });
}

bool MqttInput::is_caught_up() const {
  return connected_ && steady_now() - caught_up_at_ < Sealer::backlog_pause;
}

std::vector<Trouble> MqttInput::troubles() const {
  const std::scoped_lock lock(troubles_mutex_);
  std::vector<Trouble> troubles = doubts_;
  if (!outage_.how.empty() && steady_now() - outage_.at > notable_outage)
    troubles.push_back({"broker_away", 1,
                        fmt::format("cannot read from the broker {}: {}", reader_.address(), outage_.how)});
  if (!last_loss_.how.empty() && steady_now() - last_loss_.at <= loss_notice_time) {
    troubles.push_back(
        {"broker_drops", std::max<std::uint64_t>(dropped_, 1),
         fmt::format("reads from the broker {}, which {}", reader_.address(), last_loss_.how)});
  }
  return troubles;
}

void MqttInput::note_outage(const std::string& error) {
  const std::scoped_lock lock(troubles_mutex_);
  if (outage_.how.empty()) outage_.at = steady_now();
  if (std::exchange(outage_.how, error) != error)
    spdlog::warn("no connection to the broker {}, still trying: {}", reader_.address(), error);
}

void MqttInput::note_subscribed() {
  connected_ = true;
  spdlog::info("subscribed at the broker {}", reader_.address());
  const std::scoped_lock lock(troubles_mutex_);
  outage_ = {};
}

void MqttInput::review_doubts() {
  if (steady_now() < next_review_) return;
  next_review_ = steady_now() + second;
  std::vector<Trouble> doubts = context_.intake.with_admission(
      [&](const Admission& admission) { return reader_.doubts(admission, steady_now()); });
  const std::scoped_lock lock(troubles_mutex_);
  doubts_ = std::move(doubts);
}

bool MqttInput::goes_on(const std::stop_token& stop) const { return !stop.stop_requested() && !is_leaving_; }

void MqttInput::stop_all(std::list<MqttInput>& inputs) {
  for (MqttInput& input : inputs) input.thread_.request_stop();
  const Micros deadline = steady_now() + disconnect_timeout + second;
  while (!std::ranges::all_of(inputs, &MqttInput::has_left) && steady_now() < deadline)
    std::this_thread::sleep_for(BrokerConnection::tick / 10);
}

// A sensor that gets its seat during a connection has its untimed readings refused until a mark. And a
// backlog is better read by the newest campus, since it may be larger than what can be kept.
void MqttInput::await_seats(const std::stop_token& stop) const {
  const auto expects_news = [](const Host& host) {
    return host.admission().seats.expects_seats() || host.expects_campus();
  };
  const Micros deadline = steady_now() + seat_patience;
  while (goes_on(stop) && steady_now() < deadline && context_.intake.with_host(expects_news))
    std::this_thread::sleep_for(BrokerConnection::tick / 10);
}

void MqttInput::keep_connected(const std::stop_token& stop) {
  await_seats(stop);
  while (goes_on(stop)) {
    // A gateway that does not serve would take the session, and the messages, from the one that does.
    if (!context_.intake.has_room(reader_.term())) {
      std::this_thread::sleep_for(BrokerConnection::tick);
      continue;
    }
    bool has_greeted = false;
    try {
      BrokerConnection broker(reader_.settings().broker, tls_, stop);
      has_greeted = true;
      serve(broker, stop);
      connected_ = false;
      continue;
    } catch (const mqtt::BrokerError& error) {
      // It may have been a successor.
      if (dynamic_cast<const mqtt::SessionTakenOver*>(&error) != nullptr) context_.intake.doubt();
      const bool may_be_too_old =
          has_greeted && !reader_.subscriber().accepted() && error.what() == BrokerConnection::closed;
      if (!stop.stop_requested())
        note_outage(error.what() +
                    std::string(may_be_too_old ? " unanswered, as one that lacks MQTT 5 may" : ""));
    }
    connected_ = false;
    for (int ticks = 0; ticks < ticks_between_connections && goes_on(stop); ++ticks) {
      std::this_thread::sleep_for(BrokerConnection::tick);
      tend_kept_messages();
    }
  }
}

void MqttInput::serve(BrokerConnection& broker, const std::stop_token& stop) {
  constexpr std::size_t capacity = mqtt::Subscriber::max_packet_bytes;
  const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(capacity);
  std::size_t filled = 0;
  ByteQueue unsent;
  const bool may_be_retired = context_.intake.with_host([&](const Host& host) {
    reader_.prepare(host.admission());
    return host.may_be_retired(Intake::now().steady);
  });
  reader_.connect(steady_now(), unsent.tail(), may_be_retired);
  // From here on, a crash can lose messages at QoS 0.
  Burst opening = new_burst();
  store(opening);
  while (goes_on(stop)) {
    unsent.consume(broker.write(unsent.bytes()));
    // Without room, messages stay unread and so remain the broker's.
    const auto has_room = [&] {
      return context_.intake.has_room(reader_.term()) && unsent.size() < max_unsent_bytes;
    };
    const bool holds_message = reader_.subscriber().awaits_room();
    if (!holds_message || !has_room()) broker.wait(!holds_message, !unsent.empty());
    if (!holds_message) filled += broker.read({buffer.get() + filled, capacity - filled});
    const std::size_t consumed = take_burst({buffer.get(), filled}, has_room());
    filled -= consumed;
    std::memmove(buffer.get(), buffer.get() + consumed, filled);

    if (connected_ && reader_.needs_tending() && has_room()) tend_sparkplug(unsent.tail());
    if (connected_ && unsent.empty()) publish_verdicts(unsent.tail());
    context_.intake.with_admission([&](Admission& admission) {
      reader_.follow_seats(admission);
      reader_.follow_absences(admission, Intake::now());
    });
    reader_.acknowledge(steady_now(), unsent.tail());
    caught_up_at_ = std::min(steady_now(), reader_.subscriber().waits_since());
    has_read_queue_ = reader_.subscriber().has_emptied_queue();
    if (!connected_ && reader_.subscriber().subscribed()) note_subscribed();
    review_doubts();
    tend_kept_messages();
    if (reader_.subscriber().needs_new_connection() && steady_now() >= next_reconnection_) {
      spdlog::info("connecting to the broker {} anew, since it may hold back part of a long backlog",
                   reader_.address());
      next_reconnection_ = steady_now() + min_reconnection_gap;
      break;
    }
  }
  if (reader_.subscriber().accepted()) disconnect(broker, unsent, {buffer.get(), capacity}, filled);
}

// Waits for the broker to hang up, and so to read the last PUBACKs, whose messages it would send again. It
// will not do that with those at QoS 0, so they are taken until then.
void MqttInput::disconnect(BrokerConnection& broker, ByteQueue& unsent, std::span<std::uint8_t> buffer,
                           std::size_t filled) {
  if (is_leaving_ && context_.intake.with_host([](const Host& host) { return !host.role().another_stays; }))
    reader_.ask_for_births(unix_now(), unsent.tail());
  reader_.disconnect(unsent.tail());
  bool takes_all = true;
  for (const Micros deadline = steady_now() + disconnect_timeout; steady_now() < deadline;) {
    takes_all = takes_all && context_.intake.has_room(reader_.term());
    const std::size_t consumed = takes_all && filled > 0 ? take_burst(buffer.first(filled), true) : filled;
    filled -= consumed;
    std::memmove(buffer.data(), buffer.data() + consumed, filled);
    if (filled > 0 && consumed > 0) continue;
    try {
      unsent.consume(broker.write(unsent.bytes()));
      broker.wait(true, !unsent.empty());
      filled += broker.read(buffer.subspan(filled));
    } catch (const mqtt::BrokerError&) {
      // Another host could not time the absence, since its clock is another.
      const auto is_alone = [](const Host& host) { return host.membership.record().others.empty(); };
      if (!takes_all || filled > 0 || !unsent.empty() || is_leaving_ || !context_.intake.with_host(is_alone))
        return;
      reader_.note_clean_leave();
      Burst closing = new_burst();
      return store(closing);
    }
  }
}

// Kept messages go first, since later ones may end or replace their values.
std::shared_ptr<const SensorTable> MqttInput::current_table() {
  std::shared_ptr<const SensorTable> table = context_.table();
  if (!reader_.must_read_again(table)) return table;
  // This one has what the edit itself ends, at the present time.
  Burst first(reader_, table, {steady_now(), unix_now()});
  store(first);
  reader_.read_again(table, [&](Burst& burst) {
    context_.intake.offer(burst.batch, reader_.term(), std::bind_front(&Burst::take_notes, &burst));
  });
  return table;
}

MqttInput::Burst MqttInput::new_burst() {
  std::shared_ptr<const SensorTable> table = current_table();
  return {reader_, std::move(table), {steady_now(), unix_now()}};
}

// The collector's word is about a table that was in use when it was asked, so that is read first.
void MqttInput::tend_kept_messages() {
  KeptMessages& kept = reader_.kept();
  if (!kept.owes_verdicts()) return;
  const Micros checked_at =
      context_.intake.with_host([&](Host& host) { return kept.await_word(host, Intake::now()); });
  if (reader_.must_read_again(context_.table()) && !context_.intake.has_room(reader_.term())) return;
  if (kept.table() == current_table() || !kept.has_unknown()) refuse_kept_before(checked_at);
}

void MqttInput::refuse_kept_before(Micros time) {
  context_.intake.with_host([&](Host& host) { reader_.kept().refuse_before(time, host.report); });
}

// Returns how much of the input is dealt with, durably.
std::size_t MqttInput::take_burst(ByteView input, bool has_room) {
  Burst burst = new_burst();
  std::size_t consumed = 0;
  try {
    consumed = burst.receive(input, has_room);
  } catch (const mqtt::BrokerError&) {
    store(burst);  // The subscriber will not pass these on again.
    throw;
  }
  store(burst);
  return consumed;
}

void MqttInput::store(Burst& burst) {
  if (!burst.loss.empty()) {
    const std::scoped_lock lock(troubles_mutex_);
    last_loss_ = {burst.loss, steady_now()};
  }
  if (std::ranges::any_of(burst.batch.hold_ends, &Batch::HoldEnd::is_revocable))
    context_.intake.with_admission(
        [&](Admission& admission) { reader_.await_births(admission, Intake::now()); });
  if (burst.needs_storing())
    context_.intake.take(burst.batch, burst.batch.arrival(), std::bind_front(&Burst::take_notes, &burst),
                         reader_.term());
  redelivered_ = reader_.subscriber().repeat_count();
  dropped_ = reader_.subscriber().drop_count();
}

void MqttInput::tend_sparkplug(Bytes& out) {
  Burst burst = new_burst();
  burst.tend(out);
  store(burst);
}

void MqttInput::publish_verdicts(Bytes& out) {
  if (reader_.settings().verdict_topic.empty()) return;
  const std::string lines = outbox_.take();
  for (std::string_view rest = lines; !rest.empty(); rest.remove_prefix(rest.find('\n') + 1)) {
    mqtt::write_publish(out, reader_.settings().verdict_topic, rest.substr(0, rest.find('\n')));
  }
}

}  // namespace grove::gateway
