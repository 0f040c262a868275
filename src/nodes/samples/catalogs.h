#pragma once

#include <mutex>

#include "nodes/samples/series_catalog.h"

namespace grove {

// Keeps the readers' catalogs for as long as their timeline lasts. The first reader that needs one makes it.
// For any thread.
class Catalogs {
 public:
  // Throws SplitSeries.
  std::shared_ptr<const SeriesCatalog> of(const std::shared_ptr<const Timeline>& timeline,
                                          const TagChoice* limit);

 private:
  template <class Value>
  struct Lazy {
    std::mutex making;
    std::shared_ptr<const Value> value;
  };

  std::mutex mutex_;
  std::shared_ptr<const Timeline> timeline_;
  std::shared_ptr<Lazy<CampusLabels>> labels_;
  std::map<std::optional<TagChoice>, std::shared_ptr<Lazy<SeriesCatalog>>> by_limit_;
  std::size_t size_ = 0;  // Of those, in lines.
};

}  // namespace grove
