#pragma once

#include "protocol/mesh/mesh.h"

namespace grove {

// What each relay has been ordered to do, so that only those whose part changes hear of an epoch's plan.
class OrderBook {
 public:
  explicit OrderBook(Mesh& mesh) : mesh_(mesh) {}

  // Gives all the orders this epoch, the id of the plan's first tree, and one tempo. The tempo stays while it
  // is roughly right, unless the plan is new and so every relay gets orders anyway.
  void stamp(std::vector<Orders>& orders, TreeId first_tree, bool is_new_plan);
  // Call it once the mesh is surveyed. Returns to how many relays it sent any.
  std::size_t send(std::vector<Orders> orders, const Credit& credit);
  // The tempo to go by until the first orders.
  void presume(const Tempo& tempo) { tempo_ = tempo; }
  void on_restart() { last_epoch_ = 0; }

  // The number of the last epoch that gave orders, or 0 from a restart until its own.
  std::uint64_t last_epoch() const { return last_epoch_; }
  const Tempo& tempo() const { return tempo_; }

 private:
  bool has_arrived(const Orders& given) const;

  Mesh& mesh_;
  std::uint64_t last_epoch_ = 0;
  bool last_was_local_ = false;
  Tempo tempo_;
  std::vector<Orders> given_;  // By node.
};

}  // namespace grove
