#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/payloads/batch.h"

namespace grove::gateway {

// Tells the elements of one list apart by a key such as `address`, which names no sensor. A status of one
// ends no value that the list has from another.
class ElementOrigins {
 public:
  // The offers from the first number on are the element's, and its statuses made the ends from the second on.
  void note(const Message& element, const Batch& batch, std::size_t first_offer, std::size_t first_end);
  // After the last element.
  void spare_others_values(Batch& batch) const;

 private:
  using Origin = std::pair<std::string, std::string>;  // The key and its text. Empty if there is none.

  std::map<Slot, std::set<Origin>> of_values_;
  std::vector<std::pair<std::size_t, Origin>> of_ends_;
};

}  // namespace grove::gateway
