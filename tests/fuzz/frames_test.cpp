// Whole deployments run while frames are changed, dropped, repeated and misdirected on their way. So the
// decoders meet bad frames in every state, and the machines act on those that happen to be well formed.
#include <gtest/gtest.h>

#include "fuzz/mutation.h"
#include "sim/faults.h"
#include "sim/scenario.h"

namespace grove::fuzz {
namespace {

using Role = Peer::Role;

// Empty if the bytes are not whole frames, as when a long one is written in parts.
std::vector<Bytes> split_frames(const Bytes& bytes) try {
  std::vector<Bytes> frames;
  for (ByteReader in(bytes); !in.done();) frames.push_back(decoded<Bytes>(in));
  return frames;
} catch (const MalformedInput&) {
  return {};
}

class Forger final : public sim::Meddler {
 public:
  Forger(Role sender, Role victim, std::uint64_t seed) : sender_(sender), victim_(victim), random_(seed) {}

  void on_send(const Peer& from, const Peer& to, ConnectionId receiver, Bytes& bytes) override {
    if (from.role != sender_ || to.role != victim_) return;
    const std::vector<Bytes> frames = split_frames(bytes);
    if (frames.empty()) return;
    bytes.clear();
    ByteWriter out(bytes);
    for (const Bytes& frame : frames) {
      // Each type gets about the same attention, however rare it is.
      std::vector<Bytes>& seen = seen_[frame.empty() ? 0 : frame.front()];
      seen.push_back(frame);
      if (random_.one_in(4 + seen.size() / 8)) {
        forge(frame, out);
        forged_.insert(receiver);
      } else {
        out.blob(frame);
      }
    }
    if (forged_.contains(receiver) && random_.one_in(100)) mutate(bytes, random_);
  }

  void on_rejected(ConnectionId closed, ConnectionId reading) override {
    rejections_ += forged_.contains(closed) ? 1 : 0;
    // Between relays, forged orders can make an honest neighbour's data wrong for the tree.
    const bool blames_another = closed != reading && forged_.contains(reading) && !forged_.contains(closed);
    if (blames_another && (sender_ == Role::source || victim_ != Role::relay)) {
      throw sim::Violation("a bad frame closes another connection");
    }
  }

  std::uint64_t rejections() const { return rejections_; }

 private:
  void forge(Bytes frame, ByteWriter& out) {
    const std::uint64_t kind = random_.below(8);
    if (kind == 0) return;
    if (kind <= 2) out.blob(frame);
    if (kind == 2)
      frame = random_.among(std::next(seen_.begin(), random_.between(0, std::ssize(seen_) - 1))->second);
    if (!random_.one_in(8)) mutate(frame, random_);
    out.blob(frame);
  }

  Role sender_;
  Role victim_;
  sim::Random random_;
  std::map<std::uint8_t, std::vector<Bytes>> seen_;
  std::set<ConnectionId> forged_;
  std::uint64_t rejections_ = 0;
};

// Returns how many connections were closed for their frames. Throws if a machine spins, floods or throws.
std::uint64_t run(Role sender, Role victim, std::uint64_t seed) {
  constexpr Micros length = 3 * second;
  sim::Random choices(seed);
  const CampusFile file = sim::random_campus(choices);
  Forger forger(sender, victim, choices.bits());
  sim::World world(choices.bits(), build_campus(file), 1, 500);
  world.audited = false;
  world.network.set_meddler(&forger);
  world.workload = {.period = 25 * millisecond, .skip_one_in = 8};
  const std::uint64_t end_tick = world.workload.tick_at(length);
  sim::add_clients(world, end_tick);

  sim::Faults faults(world, file, end_tick);
  for (Micros time = length / 4; time < length; time += length / 4)
    world.network.at(time, [&] { faults.strike(); });
  world.network.run_until(length);
  return forger.rejections();
}

void fuzz_frames(Role sender, Role victim) {
  const std::uint64_t seeds = seed_count(300);
  std::uint64_t rejections = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    ASSERT_NO_THROW(rejections += run(sender, victim, seed)) << "seed " << seed;
  }
  EXPECT_GT(rejections, seeds);
}

TEST(BadFrames, FromASourceToItsRelay) { fuzz_frames(Role::source, Role::relay); }
TEST(BadFrames, FromARelayToItsSource) { fuzz_frames(Role::relay, Role::source); }
TEST(BadFrames, FromARelayToARelay) { fuzz_frames(Role::relay, Role::relay); }
TEST(BadFrames, FromARelayToTheCollector) { fuzz_frames(Role::relay, Role::replica); }
TEST(BadFrames, FromTheCollectorToARelay) { fuzz_frames(Role::replica, Role::relay); }

}  // namespace
}  // namespace grove::fuzz
