#pragma once

#include "clients/devices/bacnet/session.h"

namespace grove::bacnet {

class Listener {
 public:
  virtual ~Listener() = default;
  virtual void on_value(const PolledSensor& sensor, Value value, Micros time) = 0;
  // What was read before `since` is no longer known to be true.
  virtual void on_death(std::span<const PolledSensor> sensors, const std::string& cause, Micros since) = 0;
  virtual void on_return(const DeviceKey& device) = 0;
  virtual void on_warning(const std::string& text) = 0;
};

// One device's life: it is sought if its address is not given, has a session until that fails, and is then
// dead until another one succeeds.
class Device : Session::Listener {
 public:
  // Keeps the references. There is at least one sensor, and they are in the order of their objects.
  Device(Client& client, std::vector<PolledSensor> sensors, Micros round, Micros start,
         bacnet::Listener& listener);

  const std::vector<PolledSensor>& sensors() const { return sensors_; }
  bool is_dead() const { return is_dead_; }
  Micros unsure_from() const { return session_ && !is_dead_ ? session_->unsure_from() : never; }
  bool is_sought() const { return !key().address && !session_ && alarm_.due() == never; }

  // A Who-Is for it has left.
  void on_sought();
  void on_i_am(const Address& source, std::uint32_t instance);
  void on_notification(const Address& source, ObjectId object);

 private:
  void on_greeted() override;
  void on_value(const PolledSensor& sensor, Value value, Micros time) override;
  void on_refused_subscription(const PolledSensor& sensor, Failure failure) override;
  void on_end(const std::string& cause, Micros since) override;

  const DeviceKey& key() const { return sensors_.front().point.device; }
  void begin_session();

  Client& client_;
  const std::vector<PolledSensor> sensors_;
  const Micros round_;
  bacnet::Listener& listener_;
  std::set<Address> claimants_;  // Those that have answered the Who-Is. Two are enough.
  std::optional<Session> session_;
  bool is_dead_ = false;
  bool has_warned_ = false;
  Micros last_time_ = -never;
  Agenda::Alarm alarm_;
};

}  // namespace grove::bacnet
