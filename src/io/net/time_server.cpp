#include "io/net/time_server.h"

#include <sys/timex.h>

#include "io/net/event_loop.h"

namespace grove {

bool is_clock_synchronized() {
  thread_local Micros valid_until = 0;
  thread_local bool answer = false;
  if (const Micros now = EventLoop::now(); now >= valid_until) {
    timex query{};
    const int state = ::ntp_adjtime(&query);
    answer = state != -1 && state != TIME_ERROR;
    valid_until = now + second;
  }
  return answer;
}

}  // namespace grove
