// Times making the keys of a campus of 5,000 relays and 4,700 segments. Usage: keys_bench NEW_FOLDER

#include <cstdio>
#include <vector>

#include "io/keys/authority.h"
#include "io/net/event_loop.h"

int main(int argc, char** argv) try {
  using namespace grove;
  if (argc != 2) throw UserError("usage: keys_bench NEW_FOLDER");
  const std::filesystem::path folder = argv[1];
  std::vector<KeyRequest> requests;
  for (int number = 0; number < 9700; ++number) {
    const std::filesystem::path own = folder / std::to_string(number);
    requests.push_back(
        {{Peer::Role::relay, own.filename()}, {own / "authority", own / "certificate", own / "key"}});
  }
  const Micros start = EventLoop::now();
  Authority(folder / "authority.pem", folder / "authority.key").issue(requests);
  std::printf("%zu keys in %ld ms\n", requests.size(), (EventLoop::now() - start) / millisecond);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
