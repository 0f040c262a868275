#include "lab/cluster/route_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <future>

#include "base/errors.h"
#include "io/net/descriptor.h"

namespace grove::lab {
namespace {

struct alignas(nlmsghdr) Buffer {
  std::array<char, 1024> bytes{};

  template <class Header>
  nlmsghdr* start(std::uint16_t type, std::uint16_t flags, const Header& header) {
    nlmsghdr* message = mnl_nlmsg_put_header(bytes.data());
    message->nlmsg_type = type;
    message->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(message, sizeof header), &header, sizeof header);
    return message;
  }
};

void require(bool succeeded, const std::string& subject) {
  if (!succeeded) throw UserError(fmt::format("cannot change {}: {}", subject, std::strerror(errno)));
}

// A socket stays in the namespace where it was made, so only a short-lived thread has to go there.
mnl_socket* open_in(const std::filesystem::path& network_namespace) {
  const Descriptor target(::open(network_namespace.c_str(), O_RDONLY | O_CLOEXEC));
  require(target && ::setns(target.get(), CLONE_NEWNET) == 0, network_namespace);
  mnl_socket* opened = mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC);
  require(opened != nullptr, network_namespace);
  return opened;
}

}  // namespace

RouteSocket::RouteSocket(const std::filesystem::path& network_namespace)
    : socket_(std::async(std::launch::async, open_in, network_namespace).get(), mnl_socket_close) {}

void RouteSocket::set_bucket(const std::string& device, const Bucket& bucket) {
  ifreq lookup{};
  device.copy(lookup.ifr_name, IFNAMSIZ - 1);
  require(::ioctl(mnl_socket_get_fd(socket_.get()), SIOCGIFINDEX, &lookup) == 0, device);

  // A queued packet that is larger than a lowered burst would never leave. Another handle makes a new queue.
  constexpr std::uint32_t handle_count = 0x7fff;
  const std::uint32_t handle = (bucket.burst_bytes % handle_count + 1) << 16;
  Buffer buffer;
  nlmsghdr* message =
      buffer.start(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                   tcmsg{.tcm_ifindex = lookup.ifr_ifindex, .tcm_handle = handle, .tcm_parent = TC_H_ROOT});
  mnl_attr_put_strz(message, TCA_KIND, "tbf");
  nlattr* options = mnl_attr_nest_start(message, TCA_OPTIONS);
  const tc_tbf_qopt parameters{.rate = {.linklayer = TC_LINKLAYER_ETHERNET, .rate = 1},
                               .limit = bucket.queue_bytes};
  mnl_attr_put(message, TCA_TBF_PARMS, sizeof parameters, &parameters);
  mnl_attr_put_u64(message, TCA_TBF_RATE64, bucket.bytes_per_second);  // The kernel takes the larger rate.
  mnl_attr_put_u32(message, TCA_TBF_BURST, bucket.burst_bytes);
  mnl_attr_nest_end(message, options);
  request(message, device);
}

void RouteSocket::set_drop(const Drop& drop, bool in_force) {
  Buffer buffer;
  nlmsghdr* message =
      buffer.start(in_force ? RTM_NEWRULE : RTM_DELRULE, in_force ? NLM_F_CREATE | NLM_F_EXCL : 0,
                   fib_rule_hdr{.family = AF_INET, .action = FR_ACT_BLACKHOLE});
  mnl_attr_put_u32(message, FRA_PRIORITY, drop.priority);
  mnl_attr_put_strz(message, FRA_IIFNAME, drop.device.c_str());
  const fib_rule_port_range ports{drop.port, drop.port};
  mnl_attr_put(message, drop.to_port ? FRA_DPORT_RANGE : FRA_SPORT_RANGE, sizeof ports, &ports);
  request(message, drop.device, in_force ? EEXIST : ENOENT);
}

void RouteSocket::request(nlmsghdr* message, const std::string& device, int already_so) {
  require(mnl_socket_sendto(socket_.get(), message, message->nlmsg_len) > 0, device);
  Buffer answer;
  const ssize_t size = mnl_socket_recvfrom(socket_.get(), answer.bytes.data(), answer.bytes.size());
  require(size > 0 && (mnl_cb_run(answer.bytes.data(), size, 0, 0, nullptr, nullptr) != MNL_CB_ERROR ||
                       errno == already_so),
          device);
}

}  // namespace grove::lab
