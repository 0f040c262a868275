#include "clients/devices/bacnet/session.h"

#include <fmt/format.h>

namespace grove::bacnet {
namespace {

// So many share one check of the device's number, even if they need several requests.
constexpr std::size_t least_polls_together = 8;
// The check that ends one poll also begins the next, if that follows at once.
constexpr Micros fresh_check = 10 * millisecond;
// Each Who-Is of any workstation brings an I-Am, and each of those a renewal.
constexpr Micros shortest_renewal = 5 * second;
constexpr Micros longest_renewal = 300 * second;
constexpr int renewals_in_lifetime = 3;
// A device that ignores subscriptions must be left time for its polls.
constexpr Micros pause_after_ignored_subscription = 10 * second;
// An object that a live device ignores holds up its other objects whenever it is tried.
constexpr Micros mute_object_period = 600 * second;
constexpr int max_mute_polls = 3;
// Rounds wait while a device is in doubt.
constexpr Micros longest_wait_of_probe = 10 * second;

Micros timeout_of(std::span<const PolledSensor> sensors) {
  std::optional<Micros> longest;
  for (const PolledSensor& sensor : sensors) longest = std::max(longest, sensor.point.timeout);
  return longest.value_or(default_timeout);
}

Micros renewal_period(const Point& point) {
  return std::clamp(point.period, shortest_renewal, longest_renewal);
}

Property identity_of(std::uint32_t instance) {
  return {ObjectId::of_device(instance), PropertyId::object_identifier};
}

}  // namespace

Session::Session(Client& client, const Address& address, std::span<const PolledSensor> sensors, Micros round,
                 Listener& listener)
    : client_(client),
      sensors_(sensors),
      round_(round),
      listener_(listener),
      instance_(sensors.front().point.device.instance),
      reader_(client, address, timeout_of(sensors), timeout_of(sensors) + longest_wait_of_probe),
      states_(sensors.size()),
      polls_(sensors.size()),
      renewals_(sensors.size()),
      alarm_(client.agenda(), [this] {
        is_asking_ = true;
        polls_.first_due() <= std::max(renewals_.first_due(), next_subscription_) ? poll() : subscribe();
      }) {
  greet();
}

// The value is asked for because some devices ignore a request for any_instance.
void Session::greet() {
  std::vector<Property> properties;
  if (instance_) properties.push_back(identity_of(*instance_));
  properties.push_back({sensors_.front().point.object, PropertyId::present_value});
  properties.push_back(
      {ObjectId::of_device(instance_.value_or(ObjectId::any_instance)), PropertyId::max_apdu_length});
  reader_.read_singly(std::move(properties), [this, since = client_.now()](const auto& values) {
    if (!check_device(values, since)) return;
    listener_.on_greeted();
    begin_polls(client_.now());
  });
}

void Session::begin_polls(Micros first) {
  for (std::size_t place = 0; place < sensors_.size(); ++place) {
    polls_.set(place, first);
    if (sensors_[place].point.subscribes) renewals_.set(place, first);
  }
  is_asking_ = false;
  plan();
}

// Ends the session unless the right device has answered. Addresses get swapped, and all devices of a model
// have the same objects.
bool Session::check_device(const std::optional<std::vector<PropertyValue>>& values, Micros since) {
  if (values && (!instance_ || values->front().datum == Datum(ObjectId::of_device(*instance_)))) return true;
  const std::optional<Failure> failure = values ? values->front().failure : Failure{};
  const bool is_another = !failure || failure->is_unknown_object();
  listener_.on_end(is_another ? "a device of another number has its address" : describe(*failure), since);
  return false;
}

void Session::plan() {
  if (!is_asking_)
    alarm_.set(std::min(polls_.first_due(), std::max(renewals_.first_due(), next_subscription_)));
}

// The address may pass to another device between two requests, so several have a check on either side.
void Session::poll() {
  std::vector<Property> properties;
  const bool begins_with_check =
      instance_ && std::exchange(checked_at_, -never) + fresh_check < client_.now();
  if (begins_with_check) properties.push_back(identity_of(*instance_));
  std::vector<Poll> polls = take_due_polls(properties);
  polling_since_ = polls.front().due;
  const auto read = was_mute(polls.front().place) ? &PropertyReader::read_singly : &PropertyReader::read;
  (reader_.*read)(std::move(properties), [this, begins_with_check, polls = std::move(polls),
                                          earlier_requests = reader_.request_count()](auto values) {
    if ((begins_with_check || !values) && !check_device(values, polling_since_)) return;
    if (begins_with_check) values->erase(values->begin());
    if (!instance_ || (begins_with_check && reader_.request_count() == earlier_requests + 1))
      return finish_polls(polls, *values);
    reader_.read_singly({identity_of(*instance_)},
                        [this, polls, values = std::move(*values)](const auto& identity) {
                          if (!check_device(identity, polling_since_)) return;
                          checked_at_ = client_.now();
                          finish_polls(polls, values);
                        });
  });
}

void Session::finish_polls(std::span<const Poll> polls, std::span<const PropertyValue> values) {
  for (const Poll& poll : polls) {
    report(poll, value_of(values.first(poll.property_count)));
    values = values.subspan(poll.property_count);
  }
  polling_since_ = never;
  is_asking_ = false;
  plan();
}

// The longest overdue, as far as one request holds them. One that was mute goes alone.
std::vector<Session::Poll> Session::take_due_polls(std::vector<Property>& properties) {
  std::vector<Poll> polls;
  while (polls_.first_due() <= client_.now()) {
    const auto [due, place] = polls_.first();
    if (!polls.empty() && (was_mute(place) || was_mute(polls.front().place))) break;
    const std::size_t before = properties.size();
    add_properties_of(sensors_[place].point.object, properties);
    if (polls.size() >= least_polls_together && reader_.count_in_request(properties) < properties.size()) {
      properties.resize(before);
      break;
    }
    polls.push_back({place, due, properties.size() - before});
    polls_.set(place, never);
  }
  return polls;
}

// Times stay on the grid of `due`, so that jitter never puts two values in one round. Nothing is made up for.
void Session::report(const Poll& poll, Value value) {
  State& state = states_[poll.place];
  const PolledSensor& sensor = sensors_[poll.place];
  const Micros time = poll.due + (value.asked_at - poll.due) / round_ * round_;
  Micros period = std::min(sensor.point.period, state.is_refused ? longest_unsubscribed_period : never);
  state.mute_polls = value.is_mute ? state.mute_polls + 1 : 0;
  if (state.mute_polls >= max_mute_polls) period = std::max(period, mute_object_period);
  const Micros next_poll = poll.due + ((time - poll.due) / period + 1) * period;
  // After a missed poll, the grid would date it into the outage.
  const Micros read_at = time - poll.due > period ? value.asked_at : time;
  state.next_round = read_at + round_;
  // A notification may have made it due meanwhile.
  polls_.set(poll.place, std::max(state.next_round, std::min(next_poll, polls_.due(poll.place))));
  listener_.on_value(sensor, std::move(value), read_at);
}

void Session::subscribe() {
  const std::size_t place = renewals_.first().second;
  const Point& point = sensors_[place].point;
  states_[place].subscribed_at = client_.now();
  renewals_.set(place, client_.now() + renewal_period(point));
  reader_.ask(subscribe_request(point.object, renewals_in_lifetime * renewal_period(point)),
              [this, place](const Answer& answer) { on_subscription(place, answer.failure); });
}

void Session::poll_instead(std::size_t place) {
  states_[place].is_refused = true;
  polls_.hasten(place, std::max(client_.now(), states_[place].next_round));
}

void Session::on_subscription(std::size_t place, const std::optional<Failure>& failure) {
  State& state = states_[place];
  if (failure) {
    if (!state.is_refused) listener_.on_refused_subscription(sensors_[place], *failure);
    poll_instead(place);
  }
  if (failure == Failure{}) {
    // The others' turns may now come after their subscriptions have run out, or only after hours.
    for (std::size_t other = 0; was_ignored_ && other < sensors_.size(); ++other) {
      if (sensors_[other].point.subscribes && !states_[other].is_refused) poll_instead(other);
    }
    next_subscription_ = client_.now() + (was_ignored_ ? pause_after_ignored_subscription : 0);
    renewals_.hasten(place, next_subscription_);
  }
  was_ignored_ = failure == Failure{};
  state.is_refused = failure.has_value();
  is_asking_ = false;
  plan();
}

void Session::on_notification(ObjectId object) {
  const auto object_of = [](const PolledSensor& sensor) { return sensor.point.object; };
  for (const PolledSensor& sensor : std::ranges::equal_range(sensors_, object, {}, object_of)) {
    const auto place = static_cast<std::size_t>(&sensor - sensors_.data());
    if (sensor.point.subscribes) polls_.hasten(place, std::max(client_.now(), states_[place].next_round));
  }
  plan();
}

void Session::on_i_am() {
  for (std::size_t place = 0; place < sensors_.size(); ++place) {
    if (sensors_[place].point.subscribes)
      renewals_.hasten(place, std::max(client_.now(), states_[place].subscribed_at + shortest_renewal));
  }
  plan();
}

}  // namespace grove::bacnet
