#include "model/moments/claim.h"

namespace grove {

void Pedigree::add(FormerLease lease) {
  for (FormerLease& earlier : leases) {
    SensorSet rest;
    earlier.sensors.for_each([&](SensorId id) {
      if (!lease.sensors.contains(id)) rest.append(id);
    });
    earlier.sensors = std::move(rest);
  }
  std::erase_if(leases, [](const FormerLease& earlier) { return earlier.sensors.empty(); });
  if (leases.size() == max_leases) leases.erase(leases.begin());
  leases.push_back(std::move(lease));
  has_successor = false;
}

}  // namespace grove
