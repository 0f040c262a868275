#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "clients/client/client_state.h"

namespace grove {

class CollectorSilent : public UserError {
 public:
  using UserError::UserError;
};

// A lease keeps its ids through an edit, and its readings count only under those. They may differ from the
// newest in segment and in what a step means, so a restart must know them before it takes any reading.
class LeaseSearch {
 public:
  // Keeps the reference.
  LeaseSearch(Client& client, std::uint64_t token, bool token_was_granted, LeaseKind lease);

  // For each name, its id under the token's leases, or else its newest if it has one. It asks the collector
  // only if an edit has touched one of the names, and throws CollectorSilent once out of patience.
  std::vector<std::optional<SensorId>> ids_of(std::span<const std::string> names, Micros patience);
  std::vector<std::optional<SensorId>> newest_ids_of(std::span<const std::string> names) const;
  // For a program that will give this token to a feed for each segment, and only for these names. Has those
  // feeds use the ids of one search, and gives each name's segment, or "".
  std::vector<std::string> settle_segments(std::span<const std::string> names, Micros patience);

 private:
  using Ids = std::vector<SensorId>;

  std::vector<Ids> id_lists(std::span<const std::string> names) const;
  std::set<Ids> parts_of(Ids ids) const;
  std::optional<Ids> find_leased(const std::vector<Ids>& lists, Micros deadline) const;
  std::set<Ids> leased_among(const std::set<Ids>& parts, Micros deadline) const;
  bool is_retired(SensorId id) const { return client_.campus.sensors[id].retired(); }

  Client::State& client_;
  std::uint64_t token_;
  LeaseKind lease_;
  bool may_have_lease_;
};

}  // namespace grove
