#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

struct mnl_socket;
struct nlmsghdr;

namespace grove::lab {

// Makes the changes that faults need, in one network namespace. The programs ip and tc would first read
// every device there, which takes too long to time what follows a fault. Every call throws UserError.
class RouteSocket {
 public:
  struct Bucket {
    std::uint64_t bytes_per_second = 0;
    std::uint32_t burst_bytes = 0;
    std::uint32_t queue_bytes = 0;
  };
  // A routing rule that discards the packets that arrive on a device, to or from a port.
  struct Drop {
    std::string device;
    bool to_port = false;
    std::uint16_t port = 0;
    std::uint32_t priority = 0;
  };

  explicit RouteSocket(const std::filesystem::path& network_namespace);

  void set_bucket(const std::string& device, const Bucket& bucket);
  void set_drop(const Drop& drop, bool in_force);

 private:
  // The error `already_so` counts as success.
  void request(nlmsghdr* message, const std::string& device, int already_so = 0);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

}  // namespace grove::lab
