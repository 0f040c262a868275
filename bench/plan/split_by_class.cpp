// Lets the product run trees for each class of series. Prints a JSON list with a campus for each class: its
// sensors, the links of its trees, and the share of each link's rate that the plan gives it.
//   build/bench/split_by_class campus.json

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "best_class_trees.h"
#include "model/campus/campus_file.h"
#include "model/campus/lookup.h"
#include "planner/bound.h"

namespace grove::plan_bench {
namespace {

using namespace planning;
using Homes = std::vector<NodeId>;

class Splitter {
 public:
  explicit Splitter(CampusFile file) : file_(std::move(file)) {
    const double bound = flow_bound(campus_, stated_rates(campus_)).rounds_per_s;
    for (const ClassTree& tree : best_class_trees(network_, bound).trees) {
      for (const ArcId arc : tree.arcs) {
        bits_by_class_[tree.carried.homes][arc] += tree.carried.bits;
        all_bits_[arc] += tree.carried.bits;
      }
    }
    for (const Sensor& sensor : campus_.sensors) homes_[sensor.series].insert(network_.home[sensor.segment]);
  }

  std::vector<std::string> campuses() const {
    std::vector<std::string> texts;
    for (const auto& [homes, bits] : bits_by_class_) {
      CampusFile part = file_;
      keep_links(bits, part);
      keep_sensors(homes, part);
      texts.push_back(to_json(part));
    }
    return texts;
  }

 private:
  using BitsByArc = std::map<ArcId, double>;

  // A link has one rate for both directions, so a class gets the larger of its two shares. Whoever runs the
  // parts must check that together they stay within each direction's rate.
  void keep_links(const BitsByArc& bits, CampusFile& part) const {
    std::map<std::uint32_t, double> shares;
    for (const auto& [arc, used] : bits) {
      double& share = shares[network_.arcs[arc].link];
      share = std::max(share, used / all_bits_.at(arc));
    }
    std::set<std::string> ends;
    part.links.clear();
    for (const auto& [link, share] : shares) {
      CampusFile::LinkEntry& entry = part.links.emplace_back(file_.links[link]);
      entry.mbps *= share;
      ends.insert({entry.a, entry.b});
    }
    std::erase_if(part.relays, [&](const std::string& relay) { return !ends.contains(relay); });
  }

  void keep_sensors(const Homes& homes, CampusFile& part) const {
    for (CampusFile::SegmentEntry& segment : part.segments) {
      segment.relays.resize(1);
      std::erase_if(segment.sensors, [&](const CampusFile::SensorEntry& entry) {
        const SensorId first = sensors_.find(entry.count ? entry.name + ".0" : entry.name).value_or(0);
        return !std::ranges::equal(homes_.at(campus_.sensors[first].series), homes);
      });
    }
    std::erase_if(part.segments, [](const auto& segment) { return segment.sensors.empty(); });
  }

  CampusFile file_;
  Campus campus_ = build_campus(file_);
  Network network_{campus_, stated_rates(campus_)};
  SensorIndex sensors_{campus_};
  std::map<SeriesId, std::set<NodeId>> homes_;
  std::map<Homes, BitsByArc> bits_by_class_;
  BitsByArc all_bits_;
};

}  // namespace
}  // namespace grove::plan_bench

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: split_by_class CAMPUS");
  const grove::plan_bench::Splitter splitter(grove::read_campus_file(grove::read_campus_text(argv[1])));
  fmt::print("[{}]\n", fmt::join(splitter.campuses(), ","));
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
