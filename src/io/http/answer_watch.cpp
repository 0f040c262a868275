#include "io/http/answer_watch.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <optional>
#include <thread>

#include "io/net/descriptor.h"
#include "io/net/event_loop.h"

namespace grove {
namespace {

constexpr int size_of_fin = 1;
// A client that leaves its connection open is taken to wait this long for an answer.
constexpr Micros least_patience = second;

// The bytes that wait at the other end, if that is an IPv4 socket of this machine.
std::optional<std::uint32_t> unread_at_peer(int socket) {
  sockaddr_in own{};
  sockaddr_in peer{};
  socklen_t size = sizeof own;
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size) != 0 || own.sin_family != AF_INET ||
      getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0)
    return std::nullopt;
  struct {
    nlmsghdr head;
    inet_diag_req_v2 body;
  } request{};
  request.head = {
      .nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body = {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP};
  request.body.id = {peer.sin_port,
                     own.sin_port,
                     {peer.sin_addr.s_addr},
                     {own.sin_addr.s_addr},
                     0,
                     {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr head;
    inet_diag_msg body;
  } reply{};
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(kernel.get(), &request, sizeof request, 0) < 0 ||
      recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) < 0 ||
      reply.head.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.body.id.idiag_dport != own.sin_port)
    return std::nullopt;
  if (reply.body.idiag_inode == 0) return std::nullopt;  // Its owner has closed it.
  return reply.body.idiag_rqueue;
}

bool is_acknowledged(int socket) {
  int open_bytes = 0;
  return ioctl(socket, SIOCOUTQ, &open_bytes) == 0 && open_bytes <= size_of_fin;
}

tcp_info info_of(int socket) {
  tcp_info info{.tcpi_state = TCP_CLOSE};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// SO_ERROR would take the error from the connection's own thread.
bool is_closed(int socket) { return info_of(socket).tcpi_state == TCP_CLOSE; }

// What is still on its way is in no queue of the client, so the order matters.
bool is_seen_read(int socket) {
  if (!is_acknowledged(socket)) return false;
  const std::optional<std::uint32_t> unread = unread_at_peer(socket);
  return unread && *unread <= size_of_fin && !is_closed(socket);
}

}  // namespace

Micros last_received_at(int socket) {
  const Micros now = EventLoop::now();
  return now - info_of(socket).tcpi_last_data_recv * millisecond;
}

bool has_hung_up(int socket) { return info_of(socket).tcpi_state != TCP_ESTABLISHED; }

bool AnswerWatch::has_arrived() const {
  const std::scoped_lock lock(mutex_);
  if (socket_ < 0) return false;
  if (!is_prompt_) return is_seen_read(socket_);
  return is_acknowledged(socket_) && !is_closed(socket_) && info_of(socket_).tcpi_total_retrans < 2;
}

void AnswerWatch::set_socket(int socket, bool is_prompt) {
  const std::scoped_lock lock(mutex_);
  socket_ = socket;
  is_prompt_ = is_prompt;
}

void WatchedAnswers::add(std::shared_ptr<AnswerWatch> watch) { answers_.push_back({std::move(watch)}); }

void WatchedAnswers::note_sent(Micros now) {
  answers_.back().sent_at = now;
  answers_.back().watch->set_socket(
      socket_, !can_look_at_client() && now - last_received_at(socket_) < least_patience);
}

void WatchedAnswers::end(Outcome outcome, Micros sent_before) {
  while (!answers_.empty() && answers_.front().sent_at < sent_before) {
    const std::shared_ptr<AnswerWatch> watch = std::move(answers_.front().watch);
    answers_.pop_front();
    watch->set_socket(-1);
    watch->on_end(outcome);
  }
}

void WatchedAnswers::send_next_with_end() const {
  const int on = 1;
  setsockopt(socket_, IPPROTO_TCP, TCP_CORK, &on, sizeof on);
}

// No event of a socket tells of an acknowledgment.
AnswerWatch::Outcome WatchedAnswers::await_hangup(Micros deadline) const {
  while (!is_closed(socket_)) {
    if (empty() || is_seen_read(socket_)) return Outcome::read;
    if (EventLoop::now() >= deadline)
      return answers_.back().watch->has_arrived() ? Outcome::read : Outcome::unknown;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_, SOL_SOCKET, SO_ERROR, &error, &size);
  return error == 0 && is_acknowledged(socket_) ? Outcome::read : Outcome::unknown;
}

bool WatchedAnswers::can_look_at_client() {
  if (!can_look_) can_look_ = unread_at_peer(socket_).has_value();
  return *can_look_;
}

void WatchedAnswers::look_at_client() {
  if (is_seen_read(socket_)) end(Outcome::read);
}

}  // namespace grove
