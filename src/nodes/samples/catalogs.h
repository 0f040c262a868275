#pragma once

#include <mutex>

#include "nodes/samples/series_catalog.h"

namespace grove {

// Keeps the readers' catalogs for as long as their timeline lasts. The first reader that needs one makes it.
// For any thread.
class Catalogs {
 public:
  // It takes the view's steps, and holds no turn while it waits for another reader. Throws SplitSeries and
  // Cancelled.
  std::shared_ptr<const SeriesCatalog> of(const View& view, const TagChoice* limit);

 private:
  template <class Value>
  struct Lazy {
    std::mutex making;
    std::shared_ptr<const Value> value;  // A catalog is set under both locks, and may be read under either.
  };

  std::mutex mutex_;
  std::shared_ptr<const Timeline> timeline_;
  std::shared_ptr<Lazy<CampusLabels>> labels_;
  std::map<std::optional<TagChoice>, std::shared_ptr<Lazy<SeriesCatalog>>> by_limit_;
  std::size_t size_ = 0;  // Of those, in lines.
};

}  // namespace grove
