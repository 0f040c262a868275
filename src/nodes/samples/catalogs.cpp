#include "nodes/samples/catalogs.h"

namespace grove {
namespace {

// Tenants mostly divide the campus among them, and then all of their catalogs fit beside the operator's.
constexpr std::size_t copies_of_campus = 4;
constexpr std::size_t spare_lines = 50'000;
// A catalog also has a bit for each series of the campus.
constexpr std::size_t bits_per_line = 4096;

// Whoever has the lock may be waiting for a turn.
std::unique_lock<std::mutex> lock_without_turn(std::mutex& mutex, const View& view) {
  std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock && view.pace != nullptr) view.pace->rest();
  if (!lock) lock.lock();
  return lock;
}

}  // namespace

std::shared_ptr<const SeriesCatalog> Catalogs::of(const View& view, const TagChoice* limit) {
  const std::shared_ptr<const Timeline>& timeline = view.timeline;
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
  if (entry->value) return entry->value;
  const auto catalog = entry;
  const auto labels = labels_;
  lock.unlock();

  const std::unique_lock own = lock_without_turn(catalog->making, view);
  if (catalog->value) return catalog->value;
  {
    const std::unique_lock common = lock_without_turn(labels->making, view);
    if (!labels->value) labels->value = std::make_shared<CampusLabels>(view);
  }
  const auto made = std::make_shared<const SeriesCatalog>(view, labels->value, limit);
  lock.lock();
  catalog->value = made;
  size_ += 1 + made->lines().size() + series / bits_per_line;
  return made;
}

}  // namespace grove
