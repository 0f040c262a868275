#include "nodes/api/network_health.h"

#include <absl/container/flat_hash_map.h>

#include "planner/network.h"
#include "protocol/wire/pacer.h"

namespace grove {
namespace {

// Below this, the steps in which relays report would decide the estimate.
constexpr double least_telling_load = 0.002;

using UseByEnds = absl::flat_hash_map<std::pair<NodeId, NodeId>, LinkUse>;

// It may come from a bulletin, and a status is worth having without it.
std::vector<UseNews> decode_use(std::string_view coded) try {
  std::vector<UseNews> use;
  for (ByteReader in(as_bytes(coded)); !in.done();) decode(in, use.emplace_back());
  return use;
} catch (const MalformedInput&) {
  return {};
}

// A link to the collector has a connection to each replica.
UseByEnds add_connections(const std::vector<UseNews>& use) {
  UseByEnds sent;
  for (const UseNews& news : use) {
    for (const LinkUse& link : news.links) {
      LinkUse& sum = sent[{news.node, link.id}];
      sum.wire_bytes_per_s += link.wire_bytes_per_s;
      sum.data_bytes_per_s += link.data_bytes_per_s;
      sum.item_millibits = std::max(sum.item_millibits, link.item_millibits);
      sum.loss_percent = std::max(sum.loss_percent, link.loss_percent);
    }
  }
  return sent;
}

void measure(LinkHealth& link, const LinkUse& use) {
  const auto share = [&](std::uint64_t bytes_per_s) {
    return std::min(1.0, static_cast<double>(bytes_per_s) * 8 / (link.mbps * 1e6));
  };
  link.load = std::max(link.load, share(use.wire_bytes_per_s));
  link.loss_percent = std::max<int>(link.loss_percent, use.loss_percent);
  const double data_load = share(use.data_bytes_per_s * Pacer::packet_bytes / Pacer::packet_payload_bytes);
  if (data_load <= link.data_load) return;
  link.data_load = data_load;
  link.item_bits = static_cast<double>(use.item_millibits) / 1000;
}

double highest(const NetworkHealth& network, double LinkHealth::* share) {
  double most = 0;
  for (const auto* links : {&network.links, &network.segments}) {
    for (const LinkHealth& link : *links) most = std::max(most, link.*share);
  }
  return most;
}

}  // namespace

NetworkHealth::NetworkHealth(const Campus& campus, const Plan& plan, const LinkRates& rates,
                             std::string_view coded_use, const std::optional<Bound>& bound) {
  const std::vector<UseNews> use = decode_use(coded_use);
  const LinkRates stated = stated_rates(campus);
  const bool has_plan = !plan.trees.empty();
  const UseByEnds sent = add_connections(use);
  for (std::size_t index = 0; index < stated.size(); ++index) {
    using enum LinkHealth::State;
    const double mbps = has_plan ? rates[index] : stated[index];
    LinkHealth& link = links.emplace_back(mbps <= 0 ? down : mbps < stated[index] ? slow : up, mbps);
    const Link& ends = campus.links[index];
    for (const auto& direction : {std::pair(ends.a, ends.b), std::pair(ends.b, ends.a)}) {
      if (link.state != down && sent.contains(direction)) measure(link, sent.at(direction));
    }
  }
  if (bound) {
    for (const LimitingLink& limiting : bound->links) links[limiting.link].limiting = true;
  }
  // The campus may itself leave a relay with no sensors unconnected.
  const std::vector<bool> has_path = planning::nodes_with_path(campus, stated);
  for (NodeId node = collector_node + 1; has_plan && node < campus.nodes.size(); ++node) {
    if (has_path[node] && plan.trees.front().parent[node] == no_node) failed_relays.push_back(node);
  }
  for (const Segment& segment : campus.segments) segments.push_back({.mbps = segment.mbps});
  for (const UseNews& news : use) {
    if (std::ranges::binary_search(failed_relays, news.node)) continue;
    for (const LinkUse& segment : news.segments) {
      if (segment.id < segments.size()) measure(segments[segment.id], segment);
    }
  }
}

std::size_t NetworkHealth::count_links(LinkHealth::State state) const {
  return static_cast<std::size_t>(std::ranges::count(links, state, &LinkHealth::state));
}

double NetworkHealth::highest_load() const { return highest(*this, &LinkHealth::load); }

std::optional<double> NetworkHealth::filling_rounds_per_s(double rounds_per_s) const {
  const double load = highest(*this, &LinkHealth::data_load);
  return load >= least_telling_load && rounds_per_s > 0 ? std::optional(rounds_per_s / load) : std::nullopt;
}

}  // namespace grove
