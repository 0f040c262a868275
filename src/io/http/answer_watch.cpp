#include "io/http/answer_watch.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <thread>

#include "io/net/event_loop.h"

namespace grove {
namespace {

bool is_acknowledged(int socket) {
  constexpr int size_of_fin = 1;
  int open_bytes = 0;
  return ioctl(socket, SIOCOUTQ, &open_bytes) == 0 && open_bytes <= size_of_fin;
}

// SO_ERROR would take the error from the connection's own thread.
bool is_closed(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_state == TCP_CLOSE;
}

}  // namespace

bool AnswerWatch::has_arrived() const {
  const std::scoped_lock lock(mutex_);
  return socket_ >= 0 && is_acknowledged(socket_) && !is_closed(socket_);
}

void AnswerWatch::set_socket(int socket) {
  const std::scoped_lock lock(mutex_);
  socket_ = socket;
}

void WatchedAnswers::note_sent(Micros now) {
  answers_.back().sent_at = now;
  answers_.back().watch->set_socket(socket_);
}

void WatchedAnswers::end(bool were_read, Micros sent_before) {
  while (!answers_.empty() && answers_.front().sent_at < sent_before) {
    const std::shared_ptr<AnswerWatch> watch = std::move(answers_.front().watch);
    answers_.pop_front();
    watch->set_socket(-1);
    watch->on_end(were_read);
  }
}

// No event of a socket tells of an acknowledgment.
bool WatchedAnswers::await_arrival(Micros deadline) const {
  while (!is_acknowledged(socket_) && !is_closed(socket_) && EventLoop::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  return is_acknowledged(socket_);
}

}  // namespace grove
