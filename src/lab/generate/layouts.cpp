#include "lab/generate/layouts.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace grove {
namespace {

constexpr double slow_mbps = 10;
constexpr double fast_mbps = 100;
constexpr double backbone_mbps = 1000;
constexpr std::size_t relays_per_district = 60;
constexpr std::size_t max_cores = 4;
constexpr std::size_t floors_per_block = 8;  // What counts as a building in layouts without heads.

using Names = std::vector<std::string>;

class Builder {
 public:
  Builder(const CampusShape& shape, Dice& dice, CampusFile& file) : shape_(shape), dice_(dice), file_(file) {}

  std::vector<Floor> build() && {
    // Too few relays for a building and what it hangs from.
    switch (shape_.relays < 3 ? Layout::chain : shape_.layout) {
      case Layout::campus:
        build_campus();
        break;
      case Layout::ring:
        build_ring();
        break;
      case Layout::chain:
        build_chain();
        break;
      case Layout::grid:
        build_grid();
        break;
      case Layout::mesh:
        build_mesh();
        break;
    }
    return std::move(floors_);
  }

 private:
  struct Building {
    std::string head;
    std::string top;
  };

  void build_campus() {
    const Names cores = add_relays("core", std::clamp<std::size_t>(shape_.relays / 4, 1, max_cores));
    for (std::size_t i = 0; i < cores.size(); ++i) {
      link(cores[i], file_.collector, i % 2 == 0 ? fast_mbps : slow_mbps);
      for (std::size_t other = 0; other < i; ++other) link(cores[other], cores[i], backbone_mbps);
    }
    // Each district is a pair of relays. A small campus has none, and its buildings hang from the cores.
    const Names pairs = add_relays("district", shape_.relays / relays_per_district * 2);
    for (std::size_t i = 0; i < pairs.size(); ++i) {
      link(pairs[i], cores[i % cores.size()], backbone_mbps);
      link(pairs[i], cores[(i + 1) % cores.size()], fast_mbps);
      if (i % 2 == 1) link(pairs[i - 1], pairs[i], backbone_mbps);
    }
    const Names& uplinks = pairs.empty() ? cores : pairs;
    const std::vector<Building> buildings = add_buildings();
    for (std::size_t i = 0; i < buildings.size(); ++i) {
      const std::size_t first = i * ((uplinks.size() + 1) / 2) / buildings.size() * 2;
      link(buildings[i].head, uplinks[first], any_rate(60));
      link(buildings[i].head, uplinks[(first + 1) % uplinks.size()], any_rate(40));
      link(buildings[i].top, buildings.size() > 1 ? buildings[(i + 1) % buildings.size()].head : cores.back(),
           slow_mbps);
    }
  }

  void build_ring() {
    const std::vector<Building> buildings = add_buildings();
    for (std::size_t i = 0; i < buildings.size(); ++i) {
      const std::string& next = buildings[(i + 1) % buildings.size()].head;
      link(buildings[i].head, next, any_rate(80));
      link(buildings[i].top, next, slow_mbps);
    }
    link(buildings.front().head, file_.collector, fast_mbps);
    link(buildings[buildings.size() / 2].top, file_.collector, fast_mbps);
  }

  void build_chain() {
    Names line = add_blocks();
    line.insert(line.begin(), file_.collector);
    for (std::size_t i = 1; i < line.size(); ++i) {
      link(line[i], line[i - 1], any_rate(70));
      if (i > 1) link(line[i], line[i - 2], slow_mbps);
    }
  }

  void build_grid() {
    Names cells = add_blocks();
    cells.insert(cells.begin(), file_.collector);
    const auto width = static_cast<std::size_t>(std::ceil(std::sqrt(cells.size())));
    for (std::size_t i = 1; i < cells.size(); ++i) {
      if (i % width > 0) link(cells[i], cells[i - 1], any_rate(40));
      if (i >= width) link(cells[i], cells[i - width], any_rate(40));
    }
    if (cells.size() % width == 1) link(cells.back(), cells[cells.size() - width], slow_mbps);
  }

  void build_mesh() {
    Names nodes = add_blocks();
    nodes.insert(nodes.begin(), file_.collector);
    for (std::size_t i = 1; i < nodes.size(); ++i) {
      const std::size_t first = dice_.below(i);
      link(nodes[i], nodes[first], any_rate(40));
      if (i > 1) link(nodes[i], nodes[(first + dice_.between(1, i - 1)) % i], any_rate(40));
      if (dice_.chance(25)) link(nodes[i], nodes[dice_.between(1, nodes.size() - 1)], slow_mbps);
    }
  }

  // Spends the remaining relays on buildings: a head, and floors that link to it and to the floor below.
  std::vector<Building> add_buildings() {
    const std::size_t tallest = std::clamp<std::size_t>(shape_.relays / 5, 2, 12);
    std::vector<Building> buildings;
    while (relays_left() > 0) {
      std::size_t levels = dice_.between(std::min<std::size_t>(3, tallest), tallest);
      if (levels + 3 > relays_left()) levels = relays_left() - 1;
      const std::string name = fmt::format("b{:02}", buildings.size());
      Building building{add_relay(name + "-head"), {}};
      for (std::size_t level = 1; level <= levels; ++level) {
        const std::string relay = add_relay(fmt::format("{}-f{}", name, level));
        link(relay, building.head, any_rate(60));
        if (level > 1) link(relay, building.top, slow_mbps);
        floors_.push_back({relay, level > 1 ? building.top : building.head, name, level});
        building.top = relay;
      }
      buildings.push_back(building);
    }
    return buildings;
  }

  // Makes every relay a floor, and leaves the links to the caller.
  Names add_blocks() {
    for (std::size_t i = 0; i < shape_.relays; ++i) {
      const std::string building = fmt::format("b{:02}", i / floors_per_block);
      const std::size_t level = i % floors_per_block + 1;
      floors_.push_back({add_relay(fmt::format("{}-f{}", building, level)), i > 0 ? floors_.back().relay : "",
                         building, level});
    }
    if (floors_.size() > 1) floors_[0].backup = floors_[1].relay;
    return file_.relays;
  }

  Names add_relays(std::string_view stem, std::size_t count) {
    Names names;
    while (names.size() < count) names.push_back(add_relay(fmt::format("{}{}", stem, names.size())));
    return names;
  }

  std::string add_relay(std::string name) { return file_.relays.emplace_back(std::move(name)); }
  std::size_t relays_left() const { return shape_.relays - file_.relays.size(); }
  double any_rate(unsigned percent_fast) { return dice_.chance(percent_fast) ? fast_mbps : slow_mbps; }

  void link(const std::string& a, const std::string& b, double mbps) {
    if (a != b && joined_.insert(std::minmax(a, b)).second)
      file_.links.push_back({a, b, mbps * shape_.link_scale});
  }

  const CampusShape& shape_;
  Dice& dice_;
  CampusFile& file_;
  std::vector<Floor> floors_;
  std::set<std::pair<std::string, std::string>> joined_;
};

}  // namespace

std::vector<Floor> lay_out(const CampusShape& shape, Dice& dice, CampusFile& file) {
  return Builder(shape, dice, file).build();
}

}  // namespace grove
