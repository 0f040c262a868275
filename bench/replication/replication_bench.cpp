// Three replicas on threads of their own, with TLS on loopback and real disks. The leader proposes at a
// steady pace. Then a follower's disk is emptied under that load, and last a log is reopened and read.
// Usage: replication_bench NEW_FOLDER ENTRY_BYTES INTERVAL_US SECONDS

#include <fmt/format.h>

#include <array>
#include <ctime>
#include <random>

#include "io/keys/authority.h"
#include "io/net/tls_transport.h"
#include "io/storage/disk_log.h"
#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uint16_t first_port = 23'870;
constexpr ReplicaId replica_count = 3;

struct Load {
  fs::path folder;
  std::size_t entry_bytes = 0;
  Micros interval = 0;
  std::mutex mutex;
  std::vector<Micros> waits;
  std::atomic<ReplicaId> leader = 0;
  std::atomic<Term> term = 0;
};

Peer peer_of(ReplicaId id) { return {Peer::Role::replica, std::to_string(id)}; }
fs::path data_dir(const Load& load, ReplicaId id) { return load.folder / fmt::format("data{}", id); }

NetworkSettings network_of(const Load& load, ReplicaId id) {
  const fs::path keys = load.folder / fmt::format("keys{}", id);
  NetworkSettings network{.credentials = {keys / "authority", keys / "certificate", keys / "key"}};
  Authority(load.folder / "authority", load.folder / "key").issue(peer_of(id), network.credentials);
  for (ReplicaId other = 1; other <= replica_count; ++other) {
    network.peers[peer_of(other)] = {"127.0.0.1", static_cast<std::uint16_t>(first_port + other)};
  }
  network.listen = {network.peers[peer_of(id)]};
  return network;
}

class Node final : Machine, LogApplication {
 public:
  Node(Load& load, ReplicaId id)
      : load_(load),
        id_(id),
        log_(data_dir(load, id), storage::OnLoss::cut,
             {.on_change = [this] { loop_.post([this] { transport_.wake(); }); }}),
        transport_(loop_, network_of(load, id), {.max_unsent_bytes = max_entry_bytes}),
        consensus_({.id = id, .seed = id}, transport_, log_) {
    consensus_.start(*this);
    transport_.drive(*this);
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~Node() override { loop_.stop(); }

  std::atomic<LogIndex> applied = 0;

 private:
  void on_connected(ConnectionId id, const Peer& peer, Micros now) override {
    consensus_.on_connected(id, peer, now);
  }
  void on_bytes(ConnectionId id, ByteView bytes, Micros now) override { consensus_.on_bytes(id, bytes, now); }
  void on_closed(ConnectionId id, Micros now) override { consensus_.on_closed(id, now); }

  Micros poll(Micros now) override {
    if (consensus_.leading_term() == 0) {
      propose_at_ = now;
      const Micros due = consensus_.poll(now);
      return consensus_.leading_term() == 0 ? due : now;
    }
    load_.leader = id_;
    load_.term = consensus_.leading_term();
    for (; propose_at_ <= now && consensus_.has_room(); propose_at_ += load_.interval) {
      Bytes entry;
      ByteWriter(entry).number(propose_at_);
      entry.resize(load_.entry_bytes, 1);
      consensus_.propose(std::move(entry));
    }
    return std::min(consensus_.poll(now), consensus_.has_room() ? propose_at_ : now + millisecond);
  }

  void apply(LogIndex index, ByteView entry) override {
    applied = index;
    if (consensus_.leading_term() == 0) return;
    const std::scoped_lock lock(load_.mutex);
    load_.waits.push_back(EventLoop::now() - ByteReader(entry).number<Micros>());
  }
  Bytes checkpoint() const override { return Bytes(std::size_t{1} << 20); }
  void restore(LogIndex, ByteView) override {}

  Load& load_;
  ReplicaId id_;
  EventLoop loop_;
  DiskLog log_;
  TlsTransport transport_;
  Consensus consensus_;
  Micros propose_at_ = 0;
  std::jthread thread_;
};

double seconds_since(Micros start) { return static_cast<double>(EventLoop::now() - start) / second; }

void measure(Load& load, std::string_view phase, const std::function<void()>& wait) {
  const Micros start = EventLoop::now();
  const std::clock_t cpu_start = std::clock();
  const Term term = load.term;
  wait();
  const double seconds = seconds_since(start);
  const std::scoped_lock lock(load.mutex);
  std::vector<Micros> waits = std::exchange(load.waits, {});
  std::ranges::sort(waits);
  const auto wait_ms = [&](std::size_t percent) {
    return waits.empty() ? 0 : static_cast<double>(waits[(waits.size() - 1) * percent / 100]) / millisecond;
  };
  fmt::print(
      "{}: {:.2f} s, {:.1f} MB/s, commit p50 {:.2f} p99 {:.2f} max {:.2f} ms, {:.3f} cores, {} elections\n",
      phase, seconds, static_cast<double>(waits.size() * load.entry_bytes) / 1e6 / seconds, wait_ms(50),
      wait_ms(99), wait_ms(100), static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC / seconds,
      load.term - term);
}

void measure_reading(const Load& load) {
  constexpr int reads = 2000;
  Micros start = EventLoop::now();
  const DiskLog log(data_dir(load, 1), storage::OnLoss::refuse);
  fmt::print("opened {} entries in {:.3f} s\n", log.last().index, seconds_since(start));
  std::mt19937_64 random(1);
  start = EventLoop::now();
  for (int read = 0; read < reads; ++read) {
    const LogIndex index = 1 + random() % log.last().index;
    log.read(index, index + 1, [](LogIndex, ByteView) {});
  }
  fmt::print("read an entry at random in {:.1f} us\n", seconds_since(start) * 1e6 / reads);
}

void run(Load& load, int seconds) {
  std::array<std::optional<Node>, replica_count + 1> nodes;
  for (ReplicaId id = 1; id <= replica_count; ++id) bootstrap_replica(data_dir(load, id));
  for (ReplicaId id = 1; id <= replica_count; ++id) nodes.at(id).emplace(load, id);
  while (load.leader == 0) std::this_thread::sleep_for(1ms);
  measure(load, "steady", [&] { std::this_thread::sleep_for(seconds * 1s); });

  const ReplicaId follower = load.leader % replica_count + 1;
  nodes.at(follower).reset();
  remove_all(data_dir(load, follower));
  measure(load, "an empty replica catches up", [&] {
    const Node& node = nodes.at(follower).emplace(load, follower);
    for (LogIndex goal = no_round; node.applied < goal;) {
      goal = nodes.at(load.leader)->applied;
      std::this_thread::sleep_for(20ms);
    }
  });
  measure(load, "the leader stops", [&] {
    const ReplicaId leader = load.leader;
    nodes.at(leader).reset();
    while (load.leader == leader) std::this_thread::sleep_for(1ms);
  });
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) try {
  if (argc != 5 || !std::filesystem::create_directory(argv[1])) {
    throw grove::UserError("usage: replication_bench NEW_FOLDER ENTRY_BYTES INTERVAL_US SECONDS");
  }
  grove::Load load{.folder = argv[1], .entry_bytes = std::stoul(argv[2]), .interval = std::stol(argv[3])};
  grove::run(load, std::stoi(argv[4]));
  grove::measure_reading(load);
  remove_all(load.folder);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
