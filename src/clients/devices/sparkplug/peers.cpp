#include "clients/devices/sparkplug/peers.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

namespace grove::sparkplug {

struct Peers::Shared {
  struct Birth {
    std::uint64_t arrival = 0;  // Its place among all brokers' births.
    std::optional<std::uint64_t> unix_ms;
    std::set<std::string, std::less<>> metrics;

    // A backlog may bring an old birth late, and a node's clock may go back, so both orders must agree.
    bool follows(const Birth& other) const {
      return unix_ms && other.unix_ms ? *unix_ms > *other.unix_ms && arrival >= other.arrival
                                      : arrival > other.arrival;
    }
  };

  struct Broker {
    std::map<std::string, Birth> births;  // By publisher.
    std::set<std::string> requests;

    const Birth* birth_of(const std::string& publisher) const {
      const auto found = births.find(publisher);
      return found == births.end() ? nullptr : &found->second;
    }
  };

  std::mutex mutex;
  std::vector<Broker> brokers;
  std::uint64_t birth_count = 0;
};

std::vector<Peers> Peers::among(std::size_t count) {
  std::vector<Peers> all(count);
  if (count < 2) return all;
  const auto shared = std::make_shared<Shared>();
  shared->brokers.resize(count);
  for (std::size_t index = 0; index < count; ++index) {
    all[index].shared_ = shared;
    all[index].own_ = index;
  }
  return all;
}

void Peers::note_birth(const std::string& publisher, std::optional<std::uint64_t> unix_ms,
                       const Definitions& definitions, bool is_restored) {
  if (!shared_) return;
  Shared::Birth birth{.unix_ms = unix_ms};
  definitions.for_each_name([&](std::string_view metric) { birth.metrics.emplace(metric); });
  const std::scoped_lock lock(shared_->mutex);
  birth.arrival = is_restored ? 0 : ++shared_->birth_count;
  shared_->brokers[own_].births.insert_or_assign(publisher, std::move(birth));
  for (Shared::Broker& broker : shared_->brokers) {
    const Shared::Birth* const other = broker.birth_of(publisher);
    if (!is_restored && unix_ms && other != nullptr && other->unix_ms > unix_ms)
      broker.requests.insert(publisher);
  }
}

void Peers::note_end(const std::string& publisher) {
  if (!shared_) return;
  const std::scoped_lock lock(shared_->mutex);
  shared_->brokers[own_].births.erase(publisher);
}

bool Peers::lives_elsewhere(const std::string& publisher) const {
  if (!shared_) return false;
  const std::scoped_lock lock(shared_->mutex);
  return std::ranges::any_of(shared_->brokers, [&](const Shared::Broker& broker) {
    return &broker != &shared_->brokers[own_] && broker.birth_of(publisher) != nullptr;
  });
}

bool Peers::has_moved(const std::string& publisher, std::string_view metric) const {
  if (!shared_) return false;
  const std::scoped_lock lock(shared_->mutex);
  const Shared::Birth* const own = shared_->brokers[own_].birth_of(publisher);
  return own != nullptr && std::ranges::any_of(shared_->brokers, [&](const Shared::Broker& broker) {
           const Shared::Birth* const other = broker.birth_of(publisher);
           return other != nullptr && other->follows(*own) && other->metrics.contains(metric);
         });
}

std::vector<std::pair<std::string, std::string>> Peers::left_behind(const std::string& node) const {
  std::vector<std::pair<std::string, std::string>> metrics;
  if (!shared_) return metrics;
  const std::scoped_lock lock(shared_->mutex);
  const Shared::Birth* const own = shared_->brokers[own_].birth_of(node);
  for (const Shared::Broker& broker : shared_->brokers) {
    if (own == nullptr || &broker == &shared_->brokers[own_]) continue;
    for (auto other = broker.births.lower_bound(node);
         other != broker.births.end() && other->first.starts_with(node); ++other) {
      const auto& [publisher, birth] = *other;
      if ((publisher != node && publisher[node.size()] != '/') || !own->follows(birth)) continue;
      for (const std::string& metric : birth.metrics) {
        if (publisher != node || !own->metrics.contains(metric)) metrics.emplace_back(publisher, metric);
      }
    }
  }
  return metrics;
}

void Peers::ask_others(const std::string& node) {
  if (!shared_) return;
  const std::scoped_lock lock(shared_->mutex);
  for (Shared::Broker& broker : shared_->brokers) {
    if (&broker != &shared_->brokers[own_] && broker.births.contains(node)) broker.requests.insert(node);
  }
}

bool Peers::is_asked() const {
  if (!shared_) return false;
  const std::scoped_lock lock(shared_->mutex);
  return !shared_->brokers[own_].requests.empty();
}

std::set<std::string> Peers::take_requests() {
  if (!shared_) return {};
  const std::scoped_lock lock(shared_->mutex);
  return std::exchange(shared_->brokers[own_].requests, {});
}

}  // namespace grove::sparkplug
