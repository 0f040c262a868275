#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "clients/devices/sparkplug/definitions.h"

namespace grove::sparkplug {

// What one host knows of the births that hold at its gateway's other brokers. A node that fails over is born
// at the next broker long before the last one notices, and publishes its will.
//
// Each is for one thread.
class Peers {
 public:
  // Of a gateway with one broker.
  Peers() = default;
  // One for each broker.
  static std::vector<Peers> among(std::size_t count);

  // Of a node or a device. A birth that `is_restored` came before all that are not.
  void note_birth(const std::string& publisher, std::optional<std::uint64_t> unix_ms,
                  const Definitions& definitions, bool is_restored);
  void note_end(const std::string& publisher);
  // Whether a birth of it still holds at another broker.
  bool lives_elsewhere(const std::string& publisher) const;
  // Whether a later birth at another broker has taken the metric over from the one here.
  bool has_moved(const std::string& publisher, std::string_view metric) const;

  // The devices and metrics that the node had at other brokers before its birth here. A broker that has died
  // publishes no will for them.
  std::vector<std::pair<std::string, std::string>> left_behind(const std::string& node) const;

  // The node's values may have been ended or replaced by stale news, so a rebirth is due where else it lives.
  void ask_others(const std::string& node);
  bool is_asked() const;
  // The nodes and devices that others have asked this one for.
  std::set<std::string> take_requests();

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::size_t own_ = 0;
};

}  // namespace grove::sparkplug
