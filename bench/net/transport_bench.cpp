// Sources send paced messages to one listener on another thread, which answers each with a byte.
// Usage: transport_bench SOURCES BYTES PER_SECOND SECONDS [HOST DIAL_NAMESPACE LISTEN_NAMESPACE]

#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <thread>
#include <unordered_map>

#include "io/keys/authority.h"
#include "io/net/tls_transport.h"

namespace grove {
namespace {

const Peer relay{Peer::Role::relay, "relay"};
const Peer segment{Peer::Role::source, "segment"};

struct Load {
  Bytes message;
  Micros period = 0;
  std::size_t connected = 0;
  std::size_t dials = 0;
  std::vector<Micros> waits;
};

class Answerer final : public Machine {
 public:
  Answerer(Transport& transport, std::size_t message_bytes)
      : transport_(transport), message_bytes_(message_bytes) {}

  void on_connected(ConnectionId, const Peer&, Micros) override {}
  void on_bytes(ConnectionId connection, ByteView bytes, Micros) override {
    std::size_t& held = held_[connection];
    for (held += bytes.size(); held >= message_bytes_; held -= message_bytes_) {
      transport_.send(connection, as_bytes("!"));
    }
  }
  void on_closed(ConnectionId, Micros) override {}
  Micros poll(Micros) override { return never; }

 private:
  Transport& transport_;
  std::size_t message_bytes_;
  std::unordered_map<ConnectionId, std::size_t> held_;
};

class Sender final : public Machine {
 public:
  Sender(EventLoop& loop, const NetworkSettings& settings, Load& load)
      : transport_(loop, settings), load_(load) {
    transport_.drive(*this);
    dial();
  }

  void start(Micros first) {
    next_ = oldest_unanswered_ = first;
    transport_.wake();
  }

  void on_connected(ConnectionId, const Peer&, Micros) override { ++load_.connected; }
  void on_bytes(ConnectionId, ByteView answers, Micros now) override {
    for (std::size_t left = answers.size(); left > 0; --left, oldest_unanswered_ += load_.period) {
      load_.waits.push_back(now - oldest_unanswered_);
    }
  }
  void on_closed(ConnectionId, Micros) override { dial(); }
  Micros poll(Micros now) override {
    for (; next_ <= now; next_ += load_.period) transport_.send(connection_, load_.message);
    return next_;
  }

 private:
  void dial() {
    ++load_.dials;
    connection_ = transport_.dial(relay);
  }

  TlsTransport transport_;
  Load& load_;
  ConnectionId connection_ = 0;
  Micros next_ = never;
  Micros oldest_unanswered_ = 0;
};

struct Usage {
  Usage() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    user = usage.ru_utime.tv_sec * second + usage.ru_utime.tv_usec;
    system = usage.ru_stime.tv_sec * second + usage.ru_stime.tv_usec;
  }

  Micros time = EventLoop::now();
  std::size_t heap_bytes = mallinfo2().uordblks;
  Micros user = 0;
  Micros system = 0;
};

void measure(EventLoop& loop, const NetworkSettings& settings, std::size_t sources, Load& load,
             Micros duration) {
  const Usage idle;
  std::deque<Sender> senders;
  while (senders.size() < sources) senders.emplace_back(loop, settings, load);
  while (load.connected < sources) loop.run_once(never);
  const Micros all_connected = EventLoop::now();
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  const Usage connected;
  fmt::print("{} connections from {} dials in {} ms; for both ends of each: {} us of CPU, {} bytes of heap\n",
             sources, load.dials, (all_connected - idle.time) / millisecond,
             (connected.user + connected.system - idle.user - idle.system) / sources,
             (connected.heap_bytes - idle.heap_bytes) / sources);

  for (std::size_t index = 0; index < sources; ++index) {
    senders[index].start(connected.time + load.period * index / sources);
  }
  while (EventLoop::now() < connected.time + duration) loop.run_once(connected.time + duration);
  const Usage done;
  const auto messages = static_cast<double>(load.waits.size());
  std::ranges::sort(load.waits);
  fmt::print("{:.3f} Mbit/s; CPU for a message and its answer, both ends: {:.2f} us user, {:.2f} us system; ",
             messages * load.message.size() * 8 / duration, (done.user - connected.user) / messages,
             (done.system - connected.system) / messages);
  fmt::print("waits p50 {} us, p99 {} us, max {} us\n", load.waits.at(load.waits.size() / 2),
             load.waits.at(load.waits.size() * 99 / 100), load.waits.back());
}

void run(const std::vector<std::string>& arguments) {
  raise_descriptor_limit();
  const std::filesystem::path folder =
      mkdtemp((std::filesystem::temp_directory_path() / "grove-XXXXXX").string().data());
  const Authority authority(folder / "authority.pem", folder / "authority.key");
  const auto keys_of = [&](const Peer& peer) {
    const Credentials files{folder / "authority.pem", folder / peer.name / "pem", folder / peer.name / "key"};
    authority.issue(peer, files);
    return files;
  };
  const auto optional = [&](std::size_t index, const char* otherwise) {
    return index < arguments.size() ? arguments[index] : otherwise;
  };
  Load load{Bytes(std::stoul(arguments[1])), static_cast<Micros>(second / std::stod(arguments[2]))};
  const std::string host = optional(4, "127.0.0.1");

  EventLoop far_loop;
  TlsTransport listener(far_loop, {keys_of(relay), {{host, 0, optional(6, "")}}});
  Answerer answerer(listener, load.message.size());
  listener.drive(answerer);
  const NetworkSettings settings{
      keys_of(segment), {}, {{relay, {host, listener.listening_port(), optional(5, "")}}}};
  const std::jthread far_end([&](const std::stop_token& token) {
    const std::stop_callback stop(token, [&] { far_loop.stop(); });
    far_loop.run();
  });
  EventLoop loop;
  measure(loop, settings, std::stoul(arguments[0]), load, std::stol(arguments[3]) * second);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) {
  try {
    if (argc != 5 && argc != 8) {
      throw grove::UserError(
          "usage: SOURCES BYTES PER_SECOND SECONDS [HOST DIAL_NAMESPACE LISTEN_NAMESPACE]");
    }
    grove::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
  return 0;
}
