#pragma once

#include <map>
#include <vector>

#include "base/fifo.h"
#include "protocol/ledger/ledger.h"
#include "protocol/mesh/children.h"
#include "protocol/mesh/schedule.h"

namespace grove {

// The leader's end of the trees for one epoch. Partials arrive in any order across trees: it holds each
// until the ledger can take it, and acks each link's partials once they are committed.
class Intake {
 public:
  struct Origin {
    LinkId link = 0;
    std::uint32_t tree = 0;
    std::uint64_t position = 0;  // Among that link's partials for that tree.
  };
  struct Arrival {
    Partial partial;
    Origin origin;
    std::optional<SensorId> waits_for;
  };

  Intake(const Orders& orders, Mesh& mesh);

  void on_partial(LinkId link, const Partial& partial);
  // Offers waiting partials to `ahead`, oldest first, and returns those that it took, up to about max_bytes.
  std::vector<Arrival> release(Ledger& ahead, std::size_t max_bytes, Micros unix_time);
  void on_committed(const Origin& origin);

  void set_floor(Round floor);
  Micros send_feedback(Micros now) { return children_.send_feedback(credit_, now); }

  const Tempo& tempo() const { return tempo_; }
  Round floor() const { return credit_.floor; }

 private:
  struct Stream {
    std::uint64_t confirmed = 0;
    Fifo<std::uint8_t> committed;  // For each partial after the confirmed ones.
  };

  Mesh& mesh_;
  Tempo tempo_;
  Schedule schedule_;
  Credit credit_;
  Children<Stream> children_;
  std::multimap<Round, Arrival> waiting_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace grove
