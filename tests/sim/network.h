#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <random>
#include <set>
#include <stdexcept>
#include <unordered_map>

#include "base/machine.h"

namespace grove::sim {

// A broken promise.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}
  std::uint64_t bits() { return engine_(); }
  std::uint64_t below(std::uint64_t end) { return engine_() % end; }
  std::int64_t between(std::int64_t least, std::int64_t most) { return least + below(most - least + 1); }
  bool one_in(std::uint64_t cases) { return below(cases) == 0; }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  template <class Items>
  auto& among(Items& items) {
    return items[below(items.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// Stands in the way of every connection, for fuzzing.
class Meddler {
 public:
  virtual ~Meddler() = default;
  // May change the bytes that are about to arrive at `receiver`, the id at the far end.
  virtual void on_send(const Peer& from, const Peer& to, ConnectionId receiver, Bytes& bytes) = 0;
  // A machine closed a connection while it was handling the bytes of `reading`.
  virtual void on_rejected(ConnectionId closed, ConnectionId reading) = 0;
};

class Network;

// Where one process runs. It outlives the machines that crash and restart on it.
class Host final : public Transport {
 public:
  Host(Network& network, Peer identity) : network_(network), identity_(std::move(identity)) {}

  void start(Machine& machine);
  // A killed process's connections are reset. After a power loss its peers hear nothing.
  void crash(bool peers_notice);
  void set_paused(bool paused);
  void wake(Micros time = 0);
  // As on a machine that is short of processors: once woken, it waits about this long for one, and now and
  // then several times as long.
  void set_processor_wait(Micros mean) { processor_wait_ = mean; }

  // As under a small quota: it runs for a moment once in this time. 0 ends that.
  void set_stall(Micros time) { stall_ = time; }
  // Whether its waits for a processor are due to its own work.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }

  bool up() const { return machine_ != nullptr; }
  bool running() const { return up() && !paused_; }
  const Peer& identity() const { return identity_; }

  ConnectionId dial(const Peer& peer) override;
  void send(ConnectionId connection, ByteView bytes) override;
  void close(ConnectionId connection) override;
  // A violation, unless somebody meddles.
  void note_protocol_error(ConnectionId connection, std::string_view reason) override;
  Transit transit(ConnectionId connection) const override;
  Micros lag() const override { return lag_; }
  Micros processor_time() const override;

 private:
  friend class Network;
  void set_timer();
  void poll(Micros time);
  // When it next has a processor, which may be now.
  Micros next_turn();

  Network& network_;
  Peer identity_;
  Machine* machine_ = nullptr;
  bool paused_ = false;
  Micros processor_wait_ = 0;
  Micros stall_ = 0;
  bool is_busy_ = false;
  Micros turn_ = 0;
  Micros lag_ = 0;
  Micros poll_at_ = never;
  std::vector<Micros> timers_;  // The latest first.
  Micros last_poll_ = 0;
  unsigned polls_at_once_ = 0;
  std::set<ConnectionId> connections_;
};

// Virtual time, and ordered byte streams between hosts that can be slowed or cut.
class Network {
 public:
  // One direction between two identities.
  struct Path {
    double mbps = 1000;
    Micros delay = 100;
    bool cut = false;
    std::uint64_t loses_one_in = 0;  // Of its packets, which TCP then sends again.
    Micros busy_until = 0;
    std::uint64_t sent_bytes = 0;
    Micros round_trip = 0;  // As the kernel has measured it. Any more delay comes as a surprise.
  };

  explicit Network(Random& random) : random_(random) {}

  Host& add_host(Peer identity);
  // One that can dial under the name, but is not dialled.
  Host& add_unlisted_host(Peer identity) { return hosts_.emplace_back(*this, std::move(identity)); }
  Path& path(const Peer& from, const Peer& to) { return paths_[{from, to}]; }
  std::map<std::pair<Peer, Peer>, Path>& paths() { return paths_; }
  // Delivers what has been waiting behind a cut or a pause that has ended.
  void release_held();

  void set_meddler(Meddler* meddler) {
    meddler_ = meddler;
    was_meddled_with_ = true;
  }

  Micros now() const { return now_; }
  void at(Micros time, std::function<void()> action);
  void after(Micros delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }
  void run_until(Micros time);

 private:
  friend class Host;
  enum class Kind : std::uint8_t { connected, bytes, closed };
  struct Delivery {
    Kind kind = Kind::bytes;
    Micros due = 0;
    Bytes bytes;
    Micros first_due = 0;  // Earlier than `due` if it was lost, or waits behind what was.
    Micros timeout = 0;    // If it was lost: when TCP's timer brings it.
    bool is_resent = false;
  };
  // Ends 2n and 2n + 1 face each other.
  struct End {
    Host* owner = nullptr;
    Peer peer;
    Path* inbound = nullptr;
    std::deque<Delivery> inbox;
    std::size_t inbox_bytes = 0;
  };
  struct Event {
    Micros time = 0;
    std::uint64_t order = 0;
    std::function<void()> action;
    bool operator<(const Event& other) const {
      return std::pair(time, order) > std::pair(other.time, other.order);
    }
  };

  void open_end(ConnectionId id, Host& owner, const Peer& peer);
  void post(ConnectionId to, Kind kind, Micros extra_delay, ByteView bytes = {});
  void send_again(ConnectionId to, End& end);
  void deliver(ConnectionId id);

  Random& random_;
  Micros now_ = 0;
  std::uint64_t next_order_ = 0;
  std::priority_queue<Event> events_;
  std::deque<Host> hosts_;
  std::map<Peer, Host*> listeners_;
  std::map<std::pair<Peer, Peer>, Path> paths_;
  std::unordered_map<ConnectionId, End> ends_;
  std::set<ConnectionId> held_;
  ConnectionId next_connection_ = 2;
  Meddler* meddler_ = nullptr;
  bool was_meddled_with_ = false;
  ConnectionId reading_ = 0;
};

}  // namespace grove::sim
