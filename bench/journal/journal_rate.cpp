// What a second copy costs: commits a second with one host and with two, over TLS on loopback, beside a plain
// file that is synced for each batch.
// Usage: journal_rate FOLDER_ON_ONE_DISK FOLDER_ON_ANOTHER [SECONDS]

#include <fmt/core.h>

#include <deque>
#include <mutex>
#include <thread>

#include "gateway/journal/journal.h"
#include "gateway/journal_files/journal_files.h"
#include "io/keys/authority.h"
#include "io/net/tls_transport.h"
#include "protocol/rosters/roster_keeper.h"

namespace grove::journal {
namespace {

namespace fs = std::filesystem;

struct Load {
  std::size_t writers = 0;  // Each waits for its record's commit.
  std::size_t record_bytes = 0;
  Micros duration = 0;
};

double per_second(std::uint64_t count, Micros duration) {
  return static_cast<double>(count) * second / duration;
}

struct SharedKeeper {
  RosterAnswer take(const RosterRequest& request) {
    const std::scoped_lock lock(mutex);
    return keeper.take(request, 0);
  }

  std::mutex mutex;
  RosterKeeper keeper;
};

struct BenchHost {
  BenchHost(const JournalConfig& config, NetworkSettings network, const fs::path& folder,
            SharedKeeper& keeper)
      : transport(loop, std::move(network)),
        files(folder),
        journal(config, transport, files, [&](const RosterRequest& request) {
          loop.post([this, answer = keeper.take(request)] {
            journal.hear(answer);
            transport.wake();
          });
        }) {
    transport.drive(journal);
  }

  double commits_per_s(const Load& load) {
    while (!journal.is_serving()) loop.run_once(never);
    const Copy& copy = journal.copy();
    const LogIndex first = copy.last().index;
    for (const Micros end = EventLoop::now() + load.duration; EventLoop::now() < end; loop.run_once(end)) {
      while (journal.can_append() && copy.last().index - copy.committed_index() < load.writers) {
        journal.append(Bytes(load.record_bytes, 1));
        transport.wake();
      }
    }
    return per_second(copy.committed_index() - first, load.duration);
  }

  EventLoop loop;
  TlsTransport transport;
  JournalFiles files;
  Journal journal;
};

double journal_rate(const std::vector<fs::path>& folders, const Load& load) {
  const fs::path keys = folders.front() / "keys";
  const Authority authority(keys / "authority.pem", keys / "authority.key");
  const auto credentials = [&](const Peer& peer) {
    const Credentials files{keys / "authority.pem", keys / (peer.name + ".pem"), keys / (peer.name + ".key")};
    authority.issue(peer, files);
    return files;
  };
  const Peer first{Peer::Role::source, "first"};
  const Peer other{Peer::Role::source, "second"};
  SharedKeeper keeper;
  if (folders.size() == 1)
    return BenchHost({first}, {credentials(first)}, folders[0], keeper).commits_per_s(load);

  BenchHost listener({other, {first}, 1}, {credentials(other), {{"127.0.0.1"}}}, folders[1], keeper);
  const Endpoint endpoint{"127.0.0.1", listener.transport.listening_port()};
  BenchHost dialler({first, {other}, 2}, {credentials(first), {}, {{other, endpoint}}}, folders[0], keeper);
  while (!listener.journal.is_serving() && !dialler.journal.is_serving()) {
    for (BenchHost* host : {&listener, &dialler}) host->loop.run_once(EventLoop::now() + millisecond);
  }
  BenchHost& primary = dialler.journal.is_serving() ? dialler : listener;
  BenchHost& backup = dialler.journal.is_serving() ? listener : dialler;
  const std::jthread thread([&] { backup.loop.run(); });
  const double rate = primary.commits_per_s(load);
  backup.loop.stop();
  if (primary.journal.copy().roster().members.size() != 2) throw UserError("the backup was dropped");
  return rate;
}

double file_rate(const fs::path& folder, const Load& load) {
  create_directories(folder);
  storage::File file(folder / "plain", storage::File::Mode::create_or_update);
  const Bytes batch(load.writers * load.record_bytes, 1);
  std::uint64_t batches = 0;
  for (const Micros end = EventLoop::now() + load.duration; EventLoop::now() < end; ++batches) {
    file.write_at(batches * batch.size(), batch);
    file.sync();
  }
  return per_second(batches * load.writers, load.duration);
}

void run(const fs::path& one, const fs::path& other, Micros duration) {
  const auto tidied = [&](double rate) {
    remove_all(one);
    remove_all(other);
    return rate;
  };
  fmt::print("writers  bytes  plain file/s  one copy/s  two copies/s  cost\n");
  for (const std::size_t writers : {1, 16}) {
    for (const std::size_t record_bytes : {100, 5'000, 100'000}) {
      const Load load{writers, record_bytes, duration};
      const double plain = tidied(file_rate(one, load));
      const double single = tidied(journal_rate({one}, load));
      const double pair = tidied(journal_rate({one, other}, load));
      fmt::print("{:7} {:6} {:13.0f} {:11.0f} {:13.0f} {:4.0f}%\n", writers, record_bytes, plain, single,
                 pair, 100 * (1 - pair / single));
    }
  }
}

}  // namespace
}  // namespace grove::journal

int main(int argc, char** argv) try {
  if (argc < 3) throw grove::UserError("usage: journal_rate FOLDER_ON_ONE_DISK FOLDER_ON_ANOTHER [SECONDS]");
  grove::journal::run(std::filesystem::path(argv[1]) / "journal_rate.1",
                      std::filesystem::path(argv[2]) / "journal_rate.2",
                      (argc > 3 ? std::stoi(argv[3]) : 2) * grove::second);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
