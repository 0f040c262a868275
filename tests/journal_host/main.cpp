// The processes that tests/e2e/support/journal_site.py drives.
// Usage: journal_host keys KEYS NAME...
//        journal_host keeper
//        journal_host host KEYS FOLDER NAME PORT [OTHER PORT]...

#include <random>

#include "host.h"
#include "io/keys/authority.h"
#include "lines.h"
#include "protocol/rosters/roster_keeper.h"

namespace grove::journal {
namespace {

namespace fs = std::filesystem;
using Words = std::span<const std::string>;

Peer peer(const std::string& name) { return {Peer::Role::source, name}; }

Endpoint loopback(const std::string& port) {
  return {"127.0.0.1", static_cast<std::uint16_t>(std::stoi(port))};
}

Credentials credentials(const fs::path& keys, const std::string& name) {
  return {keys / "authority.pem", keys / (name + ".pem"), keys / (name + ".key")};
}

void issue_keys(const fs::path& keys, Words names) {
  const Authority authority(keys / "authority.pem", keys / "authority.key");
  for (const std::string& name : names) authority.issue(peer(name), credentials(keys, name));
}

// Takes a request or `restore`, and answers each with one line. Its backup is empty.
void run_keeper() {
  RosterKeeper keeper;
  HistoryId history = 0;
  for (std::string line; std::getline(std::cin, line);) {
    if (line == "restore") {
      keeper = RosterKeeper();
      ++history;
    } else {
      line = to_word(keeper.take(from_word<RosterRequest>(line), history));
    }
    say("{}", line);
  }
}

void run_host(const fs::path& keys, const fs::path& folder, Words hosts) {
  std::random_device random;
  JournalConfig config{.self = peer(hosts[0]), .run = std::uniform_int_distribution<Run>()(random)};
  NetworkSettings network{credentials(keys, hosts[0]), {loopback(hosts[1])}};
  for (Words rest = hosts.subspan(2); rest.size() >= 2; rest = rest.subspan(2)) {
    config.others.push_back(peer(rest[0]));
    network.peers.emplace(peer(rest[0]), loopback(rest[1]));
  }
  Host(config, std::move(network), folder).run();
}

void run(Words words) {
  if (words.size() > 2 && words[0] == "keys") return issue_keys(words[1], words.subspan(2));
  if (words.size() == 1 && words[0] == "keeper") return run_keeper();
  if (words.size() > 4 && words[0] == "host") return run_host(words[1], words[2], words.subspan(3));
  throw UserError("usage: see tests/journal_host/main.cpp");
}

}  // namespace
}  // namespace grove::journal

int main(int argc, char** argv) try {
  std::cin.tie(nullptr);
  grove::journal::run(std::vector<std::string>(argv + 1, argv + argc));
} catch (const grove::UserError& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
