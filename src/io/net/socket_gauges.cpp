#include "io/net/socket_gauges.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "io/net/event_loop.h"

namespace grove {
namespace {

// A longer wait is a pause or a step of the clock.
constexpr Micros longest_wait = second;
constexpr std::uint32_t least_open_window_bytes = 4096;

}  // namespace

void stamp_arrivals(const Descriptor& socket) {
  const int on = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on);
}

Reception receive_stamped(const Descriptor& socket, std::span<std::uint8_t> buffer) {
  iovec space{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{
      .msg_iov = &space, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket.get(), &message, 0);
  const cmsghdr* stamp = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (stamp == nullptr) return {size};
  timeval arrival{};
  std::memcpy(&arrival, CMSG_DATA(stamp), sizeof arrival);
  const Micros waited = EventLoop::unix_time() - (arrival.tv_sec * second + arrival.tv_usec);
  return {size, waited > longest_wait ? 0 : std::max<Micros>(waited, 0)};
}

Transit transit_of(const Descriptor& socket) {
  int undelivered = 0;
  ioctl(socket.get(), SIOCOUTQ, &undelivered);
  tcp_info tcp{};
  socklen_t size = sizeof tcp;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &tcp, &size);
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  size = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  // A machine reads all that it can before it asks, so what the kernel still holds lies behind a gap.
  return {static_cast<std::size_t>(undelivered),
          tcp.tcpi_snd_wnd >= least_open_window_bytes,
          tcp.tcpi_sacked > 0 || memory[SK_MEMINFO_RMEM_ALLOC] > 0,
          // Before the first sample, the one is the largest number and the other 0.
          std::min(tcp.tcpi_min_rtt, tcp.tcpi_rtt),
          {tcp.tcpi_data_segs_out, std::int64_t{tcp.tcpi_total_retrans} - tcp.tcpi_dsack_dups}};
}

}  // namespace grove
