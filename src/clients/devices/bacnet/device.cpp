#include "clients/devices/bacnet/device.h"

#include <fmt/format.h>

namespace grove::bacnet {
namespace {

constexpr Micros dead_pause = second;
constexpr Micros i_am_wait = 3 * second;

}  // namespace

Device::Device(Client& client, std::vector<PolledSensor> sensors, Micros round, Micros start,
               bacnet::Listener& listener)
    : client_(client),
      sensors_(std::move(sensors)),
      round_(round),
      listener_(listener),
      alarm_(client.agenda(), [this] { begin_session(); }) {
  if (key().address) alarm_.set(start);
}

void Device::on_sought() {
  claimants_.clear();
  alarm_.set(client_.now() + i_am_wait);
}

void Device::begin_session() {
  if (!key().address && claimants_.empty()) return on_end("nothing answers a Who-Is for it", client_.now());
  if (claimants_.size() > 1) {
    return on_end(fmt::format("both {} and {} have its number", describe(*claimants_.begin()),
                              describe(*claimants_.rbegin())),
                  client_.now());
  }
  Session::Listener& self = *this;
  session_.emplace(client_, key().address ? *key().address : *claimants_.begin(), sensors_, round_, self);
}

void Device::on_i_am(const Address& source, std::uint32_t instance) {
  if (session_ && session_->address() == source) return session_->on_i_am();
  if (key().address || key().instance != instance) return;
  if (session_) return on_end(fmt::format("{} has its number too", describe(source)), client_.now());
  if (claimants_.size() < 2) claimants_.insert(source);
}

void Device::on_notification(const Address& source, ObjectId object) {
  if (session_ && session_->address() == source) session_->on_notification(object);
}

void Device::on_greeted() {
  if (std::exchange(is_dead_, false)) listener_.on_return(key());
}

void Device::on_value(const PolledSensor& sensor, Value value, Micros time) {
  last_time_ = std::max(last_time_, time);
  if (!value.is_good)
    value.text = fmt::format("{} of {}: {}", spelling_of(sensor.point.object), describe(key()), value.text);
  listener_.on_value(sensor, std::move(value), time);
}

void Device::on_refused_subscription(const PolledSensor& sensor, Failure failure) {
  if (std::exchange(has_warned_, true)) return;
  listener_.on_warning(fmt::format("{} took no subscription for {}: {}. Such points are polled until it does",
                                   describe(key()), sensor.name, describe(failure)));
}

void Device::on_end(const std::string& cause, Micros since) {
  session_.reset();
  if (!std::exchange(is_dead_, true)) listener_.on_death(sensors_, cause, std::max(since, last_time_ + 1));
  if (key().address) alarm_.set(std::max(client_.now() + dead_pause, last_time_ + round_));
}

}  // namespace grove::bacnet
