#include "protocol/collector/barrier.h"

#include <boost/pending/disjoint_sets.hpp>

namespace grove {

void Barrier::on_surveyed(const Campus& campus) {
  reached_ = mesh_.findings().members;
  draining_.clear();
  const std::set<NodeId> lost_before = std::exchange(lost_all_, {});
  for (const LinkReport& report : mesh_.findings().reports) {
    for (const NodeId neighbour : report.draining) draining_.emplace(neighbour, report.node);
  }
  // A relay that has returned since is none the wiser about what its last life sent.
  for (const auto& [neighbour, holder] : draining_) {
    if (lost_before.contains(neighbour) || has_lost_all(neighbour)) lost_all_.insert(neighbour);
  }
  // The question, or its answer, may have been lost.
  for (auto& [token, places] : places_) {
    for (Place& place : places) {
      if (place.recall == Place::Recall::sent) place.recall = Place::Recall::none;
    }
  }
  boost::disjoint_sets_with_storage<> regions(campus.nodes.size());
  for (const Link& link : campus.links) {
    if (has_lost_all(link.a) && has_lost_all(link.b))
      regions.union_set(std::size_t{link.a}, std::size_t{link.b});
  }
  region_of_.resize(campus.nodes.size());
  for (NodeId node = 0; node < region_of_.size(); ++node)
    region_of_[node] = static_cast<NodeId>(regions.find_set(std::size_t{node}));
}

void Barrier::on_drained(const Drained& drained) {
  if (drained.epoch != mesh_.epoch()) return;
  if (const auto found = draining_.find({drained.neighbour, drained.relay}); found != draining_.end())
    draining_.erase(found);
}

void Barrier::on_recalled(const Recalled& recalled) {
  const auto places = places_.find(recalled.token);
  if (places == places_.end()) return;
  for (Place& place : places->second) {
    if (place.relay == recalled.relay && place.recall == Place::Recall::sent)
      place.recall = Place::Recall::answered;
  }
}

void Barrier::presume_granted(std::uint64_t token, const std::vector<NodeId>& relays) {
  for (const NodeId relay : relays) {
    // So a campus that starts from cold needs no recalls.
    if (!has_lost_all(relay) || is_draining_from(relay)) places_[token].push_back({relay});
  }
}

bool Barrier::is_draining_from(NodeId relay) const {
  const auto region = [&](NodeId node) { return node < region_of_.size() ? region_of_[node] : node; };
  return std::ranges::any_of(draining_,
                             [&](const auto& item) { return region(item.first) == region(relay); });
}

bool Barrier::has_missed(NodeId relay, NodeId neighbour) const {
  return std::ranges::any_of(mesh_.findings().reports, [&](const LinkReport& report) {
    return report.node == relay && std::ranges::count(report.down, neighbour) > 0;
  });
}

bool Barrier::has_passed(NodeId sender, NodeId parent) {
  // The parent answered the survey before the link was lost, so it has yet to say what it holds.
  if (is_reached(parent) && has_missed(sender, parent) && !has_missed(parent, sender)) {
    mesh_.raise(Alarm::Cause::link_closed, parent);
    return false;
  }
  return has_lost_all(parent) ? !is_draining_from(parent) : !draining_.contains({sender, parent});
}

bool Barrier::has_passed(std::uint64_t token, std::optional<NodeId> asker, Micros now) {
  const auto found = places_.find(token);
  if (found == places_.end()) return true;
  bool have_all_passed = true;
  // All are recalled at once.
  for (Place& place : found->second) have_all_passed &= has_passed(place, token, asker, now);
  return have_all_passed;
}

bool Barrier::has_passed(Place& place, std::uint64_t token, std::optional<NodeId> asker, Micros now) {
  if (place.relay != asker && is_reached(place.relay) && place.recall != Place::Recall::answered) {
    if (std::exchange(place.recall, Place::Recall::sent) == Place::Recall::none)
      mesh_.send_down(place.relay, Recall{place.relay, token}, now);
    return false;
  }
  return !is_draining_from(place.relay);
}

}  // namespace grove
