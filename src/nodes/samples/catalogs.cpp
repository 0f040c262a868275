#include "nodes/samples/catalogs.h"

namespace grove {
namespace {

// Tenants mostly divide the campus among them, and then all of their catalogs fit beside the operator's.
constexpr std::size_t copies_of_campus = 4;
constexpr std::size_t spare_lines = 50'000;
// A catalog also has a bit for each series of the campus.
constexpr std::size_t bits_per_line = 4096;

}  // namespace

std::shared_ptr<const SeriesCatalog> Catalogs::of(const std::shared_ptr<const Timeline>& timeline,
                                                  const TagChoice* limit) {
  const std::size_t series = timeline->campus->series.size();
  decltype(by_limit_) forgotten;  // Freed after the lock.
  std::unique_lock lock(mutex_);
  if (!timeline_ || timeline_->index != timeline->index) labels_ = std::make_shared<Lazy<CampusLabels>>();
  if (timeline_ != timeline || size_ > copies_of_campus * series + spare_lines) {
    timeline_ = timeline;
    forgotten.swap(by_limit_);
    size_ = 0;
  }
  auto& entry = by_limit_[limit != nullptr ? std::optional(*limit) : std::nullopt];
  if (!entry) entry = std::make_shared<Lazy<SeriesCatalog>>();
  const auto catalog = entry;
  const auto labels = labels_;
  lock.unlock();

  const std::lock_guard own_turn(catalog->making);
  if (catalog->value) return catalog->value;
  {
    const std::lock_guard common_turn(labels->making);
    if (!labels->value) labels->value = std::make_shared<CampusLabels>(*timeline);
  }
  catalog->value = std::make_shared<SeriesCatalog>(*timeline, labels->value, limit);
  lock.lock();
  size_ += 1 + catalog->value->lines().size() + series / bits_per_line;
  lock.unlock();
  return catalog->value;
}

}  // namespace grove
