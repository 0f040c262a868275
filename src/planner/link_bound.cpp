#include "planner/link_bound.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "planner/relaxation.h"

namespace grove::planning {
namespace {

constexpr std::size_t max_cuts_per_check = 4;
constexpr std::size_t work_per_entry = 20;  // Of an allotment, against one step of a flow.
constexpr double rounding = 1e-6;

constexpr double first_stride = 0.5;
constexpr double least_stride = 0.1;
constexpr double stride_growth = 1.5;
constexpr double stride_shrinkage = 0.8;

// About how many entries the allotments of a packing have, found without making them.
std::size_t arcs_followed(const Network& network, const Packing& packing) {
  double least_bits = unlimited;
  for (const SeriesClass& series : network.classes) least_bits = std::min(least_bits, series.bits);
  const std::vector<double>& bits = packing.front().bits;
  return static_cast<std::size_t>(std::reduce(bits.begin(), bits.end()) / least_bits);
}

// What each commodity needs to follow the trees.
std::vector<Allotment> allotments_of(const Network& network, const Packing& packing) {
  std::vector<Allotment> allotments(local_commodity(network) + 1);
  for (const PackedTree& tree : packing) {
    const auto parent = [&](NodeId node) { return network.arcs[tree.up[node]].to; };
    std::vector<std::size_t> last_class(network.node_count(), network.classes.size());
    std::vector<double> local_bits = tree.bits;
    for (std::size_t index = 0; index < network.classes.size(); ++index) {
      const SeriesClass& series = network.classes[index];
      for (NodeId node : series.homes) {
        for (; node != collector_node && last_class[node] != index; node = parent(node)) {
          last_class[node] = index;
          allotments[index][tree.up[node]] += tree.share * series.bits;
          local_bits[node] -= series.bits;
        }
      }
    }
    for (NodeId node = 0; node < local_bits.size(); ++node) {
      if (local_bits[node] > 0) allotments.back()[tree.up[node]] += tree.share * local_bits[node];
    }
  }
  return allotments;
}

// Holds allotments that are known to work, and tries points between them and the relaxation's solution. A
// point that works replaces them; one that fails yields cuts that the relaxation lacks.
class BoundSearch {
 public:
  BoundSearch(const Network& network, const Packing& packing, Relaxation& relaxation, std::size_t max_work)
      : network_(network),
        relaxation_(relaxation),
        flow_(network, max_work),
        working_(allotments_of(network, packing)),
        rate_(link_rate(network, packing)),
        own_(network.arcs.size()),
        used_(network.arcs.size()),
        max_work_(max_work) {}

  double reached() const { return rate_; }
  bool exhausted() const { return work_ + flow_.work() + relaxation_.work() >= max_work_; }

  // Tries the point `stride` of the way to the relaxation's solution, slowed to `goal`.
  bool step(double stride, double goal) {
    const double rate = 1 / ((1 - stride) / rate_ + stride / goal);
    std::vector<Allotment> trial = blend(stride, rate);
    bool works = true;
    for (std::size_t commodity = 0; commodity < trial.size(); ++commodity) {
      works &= settle(commodity, trial[commodity]);
      if (exhausted()) return false;
    }
    if (!works) return false;
    working_ = std::move(trial);
    rate_ = rate;
    return true;
  }

 private:
  // Room left on an arc goes first to those who would have less than before, so that arcs with slack cause
  // no cuts. The rest is spare, for whoever needs it first.
  std::vector<Allotment> blend(double stride, double rate) {
    std::vector<Allotment> trial(working_.size());
    std::vector<double> lost(network_.arcs.size());
    spare_.clear();
    for (const Arc& arc : network_.arcs) spare_.push_back(arc.bits_per_s / rate);
    for (std::size_t commodity = 0; commodity < trial.size(); ++commodity) {
      Allotment& mixed = trial[commodity] = relaxation_.allotment(commodity);
      for (auto& [arc, bits] : mixed) bits *= stride;
      for (const auto& [arc, before] : working_[commodity]) {
        lost[arc] += std::max(0.0, before - (mixed[arc] += (1 - stride) * before));
      }
      for (const auto& [arc, bits] : mixed) spare_[arc] -= bits;
      work_ += work_per_entry * mixed.size();
    }
    for (std::size_t commodity = 0; commodity < trial.size(); ++commodity) {
      for (const auto& [arc, before] : working_[commodity]) {
        double& bits = trial[commodity][arc];
        if (bits < before) bits += (before - bits) * std::clamp(spare_[arc] / lost[arc], 0.0, 1.0);
      }
    }
    for (ArcId arc = 0; arc < spare_.size(); ++arc) spare_[arc] = std::max(0.0, spare_[arc] - lost[arc]);
    return trial;
  }

  // Replaces `allotment` with what the commodity really uses, and returns whether it got through.
  bool settle(std::size_t commodity, Allotment& allotment) {
    const auto is_kept = [&](const auto& old) { return allotment[old.first] >= old.second * (1 - 1e-12); };
    if (std::ranges::all_of(working_[commodity], is_kept)) {
      allotment = working_[commodity];
      return true;
    }
    for (const auto& [arc, bits] : allotment) own_[arc] = bits;
    const std::array<Flow::Capacity, 2> stages{
        [&](ArcId arc) { return std::max(own_[arc] * (1 + rounding), used_[arc]); },
        [&](ArcId arc) { return own_[arc] * (1 + rounding) + spare_[arc]; }};
    Allotment used;
    const std::vector<NodeSet> cuts = commodity == local_commodity(network_)
                                          ? route_local(stages, used)
                                          : route_class(network_.classes[commodity], stages, used);
    for (const NodeSet& relays : cuts) relaxation_.require(commodity, relays);
    for (auto& [arc, bits] : used) {
      bits = std::exchange(used_[arc], 0);
      spare_[arc] = std::max(0.0, spare_[arc] - std::max(0.0, bits - own_[arc]));
    }
    for (const auto& [arc, bits] : allotment) own_[arc] = 0;
    allotment = std::move(used);
    return cuts.empty();
  }

  std::vector<NodeSet> route_local(std::span<const Flow::Capacity> stages, Allotment& used) {
    std::vector<NodeSet> cuts = flow_.send_all(network_.local_bits, stages);
    keep_flow(used);
    return cuts;
  }

  std::vector<NodeSet> route_class(const SeriesClass& series, std::span<const Flow::Capacity> stages,
                                   Allotment& used) {
    std::vector<NodeSet> cuts;
    NodeSet homes = series.homes;
    std::ranges::sort(homes, {}, scattered);
    for (const NodeId home : homes) {
      double unsent = series.bits;
      for (const Flow::Capacity& capacity : stages) unsent = flow_.send(home, unsent, capacity);
      if (unsent > 0) cuts.push_back(flow_.stuck());
      keep_flow(used);
      flow_.add_sink(home);
      if (cuts.size() == max_cuts_per_check) break;
    }
    flow_.remove_sinks();
    return cuts;
  }

  // Flows of one commodity are merged, so it uses the largest of them on each arc.
  void keep_flow(Allotment& used) {
    for (const ArcId arc : flow_.used_arcs()) {
      if (flow_.on(arc) <= used_[arc]) continue;
      if (used_[arc] == 0) used[arc] = 0;
      used_[arc] = flow_.on(arc);
    }
    flow_.clear();
  }

  const Network& network_;
  Relaxation& relaxation_;
  Flow flow_;
  std::vector<Allotment> working_;
  double rate_;
  std::vector<double> spare_;  // These three are by arc.
  std::vector<double> own_;
  std::vector<double> used_;
  std::size_t max_work_;
  std::size_t work_ = 0;
};

}  // namespace

LinkBound solve_link_bound(const Network& network, const Cut& cut, const Packing& packing, double enough,
                           std::size_t max_work) {
  LinkBound bound{cut.rounds_per_s, cut.rounds_per_s, arcs_out_of(network, cut.relays)};
  if (cut.is_bound) return bound;
  bound.reached = link_rate(network, packing);
  const auto goal = [&] { return std::min(bound.limit, enough); };
  const auto is_close = [&] { return bound.is_settled(enough); };
  if (is_close() || arcs_followed(network, packing) * work_per_entry > max_work) return bound;

  Relaxation relaxation(network, cut.rounds_per_s);
  relaxation.require_all(cut.relays);
  BoundSearch search(network, packing, relaxation, max_work);
  double stride = first_stride;
  for (bool solved = false; !is_close() && !search.exhausted();) {
    if (!solved && !relaxation.solve(max_work)) break;
    if (relaxation.rounds_per_s() < bound.limit * (1 - rounding)) {
      bound.limit = relaxation.rounds_per_s();
      bound.limiting_arcs = relaxation.limiting_arcs();
    }
    solved = search.step(stride, goal() * (1 - bound_tolerance / 2));
    stride = std::clamp(stride * (solved ? stride_growth : stride_shrinkage), least_stride, 1.0);
    bound.reached = search.reached();
  }
  return bound;
}

}  // namespace grove::planning
