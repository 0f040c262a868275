#include "lab/bench/interrupt.h"

#include <atomic>
#include <csignal>

namespace grove::bench {
namespace {

std::atomic<bool> signalled = false;

}  // namespace

void catch_interrupts() {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, [](int) { signalled = true; });
  std::signal(SIGPIPE, SIG_IGN);
}

bool interrupted() { return signalled; }

}  // namespace grove::bench
