#pragma once

#include "model/campus/campus_file.h"
#include "sim/world.h"

namespace grove::sim {

// About 1,200 relays: cores, cities, sites on thin uplinks, and their floors.
CampusFile make_portfolio(Random& random);

// A running campus of many sites, with a binding source on each segment. A segment's last relay is its
// site's.
class Portfolio {
 public:
  struct Site {
    NodeId relay = 0;
    std::set<NodeId> relays;
    std::vector<Network::Path*> uplinks;  // Both ways.
    std::vector<Client*> clients;
    bool is_victim = false;
  };
  // The longest.
  struct Waits {
    Micros victims = 0;
    Micros bystanders = 0;
  };

  Portfolio(std::uint64_t seed, const CampusFile& file, bool verbose);

  void start_sources(Micros period);
  // Gives uplinks round trips of 12 to 600 ms, and up to 2% loss.
  void move_sites_away();
  void set_cut(Site& site, bool cut);
  // Marks the sites whose readings cross the relay.
  void note_victims(NodeId relay);

  void pass(Micros time) { world.network.run_until(world.network.now() + time); }
  // Since the last call.
  Waits take_waits();
  // How many relays have taken part in a later survey than that.
  std::size_t relays_surveyed_since(std::uint64_t epoch) const;
  std::uint64_t sent_bytes();
  std::uint64_t saved_readings() const;
  const Collector& leader();

  World world;
  std::vector<Site> sites;
};

}  // namespace grove::sim
