#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "admin/provision/topology.h"
#include "io/deploy/deployment.h"
#include "io/net/descriptor.h"

namespace grove::admin {

// Where the members of a deployment are: on one machine, on a list of hosts, or at their real addresses.
class Addressing {
 public:
  virtual ~Addressing() = default;

  // Whether this directory holds the member's settings.
  virtual bool has(const Member& member) const = 0;
  virtual std::vector<Endpoint> listen(const Member& member) const = 0;
  virtual Endpoint route(const Wire& wire, const Member& listener) const = 0;
  virtual std::filesystem::path data_dir(const Member& member) const = 0;
  virtual ApiAddress api(const Member& replica) const = 0;
};

// Makes the keys that are missing or shut out. The authority's own key is needed only if some are.
void issue_keys(const Deployment& deployment, const Topology& topology);

void write_new_token(const std::filesystem::path& file);

// Returns the members whose settings changed.
std::set<Peer> write_all_settings(const Deployment& deployment, const Topology& topology,
                                  const Addressing& addressing);

// Held while its files, or a lab's processes and links, change, so that commands on one directory take turns.
Descriptor lock_directory(const Deployment& deployment);

void make_private_directory(const Deployment& deployment);

// Makes the campus files and the keys, but no settings.
void create_deployment(const Deployment& deployment, const Topology& topology, std::string_view campus_text);

// The count to use, given the one asked for and the one that the deployment has, if it exists.
unsigned settle_replica_count(const Deployment& deployment, std::optional<unsigned> asked);

}  // namespace grove::admin
