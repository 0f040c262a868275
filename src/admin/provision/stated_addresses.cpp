#include "admin/provision/stated_addresses.h"

#include <fmt/format.h>

#include "io/deploy/node_address.h"
#include "protocol/consensus/quorum.h"

namespace grove::admin {

StatedAddresses::StatedAddresses(Deployment deployment, const Topology& topology)
    : deployment_(std::move(deployment)) {
  std::map<std::string, std::string> unused = topology.campus().addresses;
  std::map<std::pair<std::string, unsigned>, std::string> users;
  for (const Member& member : topology.members()) {
    auto stated = unused.extract(member.name);
    if (!stated && member.replica != 0 && topology.replica_count() == 1) {
      stated = unused.extract(topology.campus().nodes[collector_node].name);
    }
    if (!stated) {
      throw UserError(fmt::format(
          R"("addresses" has no entry for "{}"{})", member.name,
          member.replica > last_lasting_replica ? ". To have fewer replicas, give --replicas" : ""));
    }
    const Endpoint& endpoint = endpoints_[member.name] = parse_address(member.name, stated.mapped());
    const unsigned last_port = endpoint.port + (member.replica != 0 ? 1 : 0);
    for (unsigned port = endpoint.port; port <= last_port; ++port) {
      const auto [user, fresh] = users.try_emplace({endpoint.host, port}, member.name);
      if (fresh) continue;
      throw UserError(
          fmt::format(R"("{}" and "{}" would both listen on {} port {}; a replica's API takes the )"
                      "port after its own",
                      user->second, member.name, endpoint.host, port));
    }
  }
  if (!unused.empty()) {
    const bool has_next_replica =
        unused.contains(replica_name(topology.campus(), topology.replica_count() + 1));
    throw UserError(fmt::format(R"("addresses" has "{}", which is no relay or replica{})",
                                unused.begin()->first,
                                has_next_replica ? ". To have more replicas, give --replicas" : ""));
  }
}

std::filesystem::path StatedAddresses::data_dir(const Member& member) const {
  return deployment_.folder(member.peer) / "data";
}

ApiAddress StatedAddresses::api(const Member& replica) const {
  const Endpoint& endpoint = endpoints_.at(replica.name);
  return {.host = endpoint.host, .port = static_cast<std::uint16_t>(endpoint.port + 1), .tls = true};
}

}  // namespace grove::admin
