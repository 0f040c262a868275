#pragma once

#include "clients/devices/bacnet/property_reader.h"
#include "clients/devices/bacnet/schedule.h"
#include "clients/devices/bacnet/values.h"

namespace grove::bacnet {

struct PolledSensor {
  std::string name;
  Point point;

  bool operator==(const PolledSensor&) const = default;
};

// Polls one device at one address and keeps its subscriptions, for as long as it answers.
//
// A notification only makes its object due. It has no time and no number, so its own value might be an old
// one, and it says nothing of the unit or the reliability.
class Session {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_greeted() = 0;
    // `time` is less than a round before the request left. A sensor's times are at least a round apart.
    virtual void on_value(const PolledSensor& sensor, Value value, Micros time) = 0;
    virtual void on_refused_subscription(const PolledSensor& sensor, Failure failure) = 0;
    // It may destroy the session. `since` is when the request that failed was due.
    virtual void on_end(const std::string& cause, Micros since) = 0;
  };

  // Keeps the references and the view. There is at least one sensor, and they are in the order of their
  // objects.
  Session(Client& client, const Address& address, std::span<const PolledSensor> sensors, Micros round,
          Listener& listener);

  const Address& address() const { return reader_.device(); }
  // When the oldest poll that has no outcome yet is due. A death would date from then.
  Micros unsure_from() const { return std::min(polling_since_, polls_.first_due()); }
  void on_notification(ObjectId object);
  // The device may have restarted.
  void on_i_am();

 private:
  struct State {
    Micros next_round = 0;  // It is not read again before.
    Micros subscribed_at = -never;
    bool is_refused = false;  // Its subscription.
    int mute_polls = 0;       // In a row.
  };

  struct Poll {
    std::size_t place = 0;
    Micros due = 0;
    std::size_t property_count = 0;
  };

  void greet();
  void begin_polls(Micros first);
  bool check_device(const std::optional<std::vector<PropertyValue>>& values, Micros since);
  void plan();
  void poll();
  void finish_polls(std::span<const Poll> polls, std::span<const PropertyValue> values);
  std::vector<Poll> take_due_polls(std::vector<Property>& properties);
  bool was_mute(std::size_t place) const { return states_[place].mute_polls > 0; }
  void report(const Poll& poll, Value value);
  void subscribe();
  void poll_instead(std::size_t place);
  void on_subscription(std::size_t place, const std::optional<Failure>& failure);

  Client& client_;
  const std::span<const PolledSensor> sensors_;
  const Micros round_;
  Listener& listener_;
  const std::optional<std::uint32_t> instance_;
  PropertyReader reader_;
  std::vector<State> states_;
  Schedule polls_;
  Schedule renewals_;
  bool is_asking_ = true;
  Micros polling_since_ = never;
  Micros checked_at_ = -never;  // The device's number, after a poll.
  bool was_ignored_ = false;    // The last subscription.
  Micros next_subscription_ = 0;
  Agenda::Alarm alarm_;
};

}  // namespace grove::bacnet
