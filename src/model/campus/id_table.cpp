#include "model/campus/id_table.h"

namespace grove {

SparseIds::SparseIds(std::vector<std::uint32_t> ids, std::size_t end) : ids_(std::move(ids)), end_(end) {
  for (std::size_t place = 0; place < ids_.size(); ++place) {
    const std::size_t id = ids_[place];
    GROVE_ASSERT(id < end && (runs_.empty() || id >= runs_.back().end));
    if (runs_.empty() || id != runs_.back().end) runs_.push_back({id, id, place});
    ++runs_.back().end;
  }
}

}  // namespace grove
