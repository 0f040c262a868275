#include "lab/cluster/kernel_links.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "io/net/descriptor.h"
#include "lab/cluster/process.h"
#include "support/temporary_folder.h"

namespace grove::lab {
namespace {

constexpr const char* campus_text = R"({
  "name": "pair", "collector": "collector", "relays": ["f1", "f2"],
  "metrics": [{"name": "t", "unit": "", "min": 0, "max": 1, "resolution": 1}],
  "links": [{"a": "f1", "b": "collector", "mbps": 8}, {"a": "f1", "b": "f2", "mbps": 8}],
  "segments": [{"name": "bus", "relays": ["f1", "f2"], "mbps": 8, "sensors": [{"name": "s", "metric": "t"}]}]})";

const Peer f1{Peer::Role::relay, "f1"};
const Peer f2{Peer::Role::relay, "f2"};
const Peer bus{Peer::Role::source, "bus"};

Descriptor socket_at(const Endpoint& endpoint, int type, int (*attach)(int, const sockaddr*, socklen_t)) {
  Descriptor made;
  std::jthread([&] {
    ::setns(Descriptor(::open(endpoint.network_namespace.c_str(), O_RDONLY)).get(), CLONE_NEWNET);
    made = Descriptor(::socket(AF_INET, type, 0));
  }).join();
  const sockaddr_in address{AF_INET, htons(endpoint.port), {::inet_addr(endpoint.host.c_str())}};
  EXPECT_EQ(attach(made.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  return made;
}

// Whether a byte that one end sends reaches the other.
bool passes(const Descriptor& from, const Descriptor& to) {
  EXPECT_EQ(::write(from.get(), "x", 1), 1) << "a cut must be silent";
  pollfd readable{.fd = to.get(), .events = POLLIN};
  char byte = 0;
  return ::poll(&readable, 1, 100) == 1 && ::read(to.get(), &byte, 1) == 1;
}

class KernelLinks : public testing::Test {
 protected:
  struct Ends {
    Descriptor dialler;
    Descriptor listener;
  };

  void SetUp() override {
    try {
      create_namespaces(layout_.names());
    } catch (const UserError& error) {
      GTEST_SKIP() << error.what();
    }
    change_kernel_state(layout_.names(), {}, wanted_kernel_state(layout_, {}));
    for (const Member& member : layout_.topology().members()) {
      listening_[member.peer] = socket_at(layout_.listen(member)[0], SOCK_STREAM, ::bind);
      ::listen(listening_[member.peer].get(), 8);
    }
  }
  void TearDown() override { remove_kernel_links(layout_.names()); }

  Ends connect(const Peer& from, const Peer& to) {
    const auto wire = std::ranges::find_if(layout_.topology().wires(), [&](const Wire& each) {
      return each.dialler == from && std::ranges::count(each.listeners, to) > 0;
    });
    Descriptor dialler =
        socket_at(layout_.route(*wire, layout_.topology().member(to)), SOCK_STREAM, ::connect);
    return {std::move(dialler), Descriptor(::accept(listening_[to].get(), nullptr, nullptr))};
  }

  void set_faults(const std::vector<Fault>& faults) {
    change_link_faults(layout_, faults_, faults);
    faults_ = faults;
  }

  // The seconds that it takes to send 200,000 bytes on each pair of sockets, all at once.
  static double seconds_to_send(const std::vector<std::pair<const Descriptor*, const Descriptor*>>& flows) {
    const Micros start = monotonic_now();
    std::vector<std::jthread> threads;
    const std::string sent(200'000, 'x');
    for (const auto& flow : flows) {
      threads.emplace_back([&] { ::send(flow.first->get(), sent.data(), sent.size(), 0); });
      threads.emplace_back(
          [&] { ::recv(flow.second->get(), std::string(sent).data(), sent.size(), MSG_WAITALL); });
    }
    threads.clear();
    return static_cast<double>(monotonic_now() - start) / second;
  }

  TemporaryFolder folder_;
  Layout layout_{
      Deployment(folder_.path()), Topology(parse_campus(campus_text), 3), {.links = Links::kernel}};
  std::map<Peer, Descriptor> listening_;
  std::vector<Fault> faults_;
};

// Only lower limits on time are asserted, since a busy machine can only add to it.
TEST_F(KernelLinks, ReplicasShareALinkAndRelaysShareASegment) {
  const Ends first = connect(f1, admin::replica_peer(1));
  const Ends second = connect(f1, admin::replica_peer(2));
  EXPECT_GT(seconds_to_send({{&first.dialler, &first.listener}, {&second.dialler, &second.listener}}), 0.41);
  const Ends home = connect(bus, f1);
  const Ends spare = connect(bus, f2);
  EXPECT_GT(seconds_to_send({{&home.listener, &home.dialler}, {&spare.listener, &spare.dialler}}), 0.41);
}

TEST_F(KernelLinks, ARateTakesEffectAndBytesAreCountedWithTheirHeaders) {
  const Ends ends = connect(f2, f1);
  set_faults({{Fault::Kind::rate, "f1", "f2", 4}});
  EXPECT_GT(seconds_to_send({{&ends.dialler, &ends.listener}}), 0.41);
  const std::vector<Traffic> traffic = kernel_traffic(layout_);
  const auto busiest = std::ranges::max_element(traffic, {}, &Traffic::bytes);
  EXPECT_EQ(busiest->from + ">" + busiest->to, "f2>f1");
  EXPECT_GE(busiest->bytes, 200'000 * 1514 / 1448);
  EXPECT_LT(busiest->bytes, 250'000);
}

TEST_F(KernelLinks, ACutDropsOnlyItsOwnDirectionAndNode) {
  const Ends cut = connect(f1, admin::replica_peer(1));
  const Ends spared = connect(f1, admin::replica_peer(2));
  const Ends between_replicas = connect(admin::replica_peer(2), admin::replica_peer(1));
  set_faults({{Fault::Kind::cut_from, "collector-1"}});
  EXPECT_TRUE(passes(cut.dialler, cut.listener));
  EXPECT_FALSE(passes(cut.listener, cut.dialler));
  EXPECT_FALSE(passes(between_replicas.listener, between_replicas.dialler));
  EXPECT_TRUE(passes(spared.listener, spared.dialler));
}

TEST_F(KernelLinks, ALinkStaysCutWhileAnyCutCoversIt) {
  const Ends link = connect(f2, f1);
  const Ends segment = connect(bus, f1);
  set_faults({{Fault::Kind::cut, "f1"}, {Fault::Kind::cut, "f2"}});
  set_faults({{Fault::Kind::cut, "f2"}});
  EXPECT_TRUE(passes(segment.dialler, segment.listener));
  EXPECT_FALSE(passes(link.dialler, link.listener));
  set_faults({});
  const Ends healed = connect(f2, f1);
  EXPECT_TRUE(passes(healed.dialler, healed.listener));
}

}  // namespace
}  // namespace grove::lab
