#include "results/folds.h"

#include <set>

#include "results/fold_codec.h"

namespace grove {
namespace {

constexpr std::size_t block_cells = std::size_t{1} << 16;
// A fold takes about as much disk as the rows without their waves, so a few waves are left to the reader.
constexpr std::size_t max_cells_per_wave_record = 2;
// So many rounds past the last wave, adding up stops costing a campus in lockstep anything.
constexpr Round tidy_rounds = 4096;
// When rounds leave memory before their waves come, only one stretch in so many is tried.
constexpr Round stretches_per_trial = 16;

}  // namespace

Round Folds::block_length() const {
  return std::clamp<Round>(block_cells / std::max<std::size_t>(1, shape_.series_count), 1,
                           max_partial_rounds);
}

std::size_t Folds::max_blocks() const {
  return std::max<std::size_t>(1, max_growing_bytes / (block_length() * shape_.bytes_per_round()));
}

void Folds::forget() {
  wanted_below_.reset();
  passed_.clear();
  unsaved_.clear();
  const std::lock_guard lock(mutex_);
  is_trusted_ = false;
  next_entry_ = 0;
  growing_.clear();
}

void Folds::begin_step(const View& view, const SummaryMark& mark) {
  const Sheet::Shape shape = Sheet::Shape::of(view.campus());
  while (shape != shape_ && !growing_.empty()) finish_oldest();
  shape_ = shape;
  campus_ = view.timeline->campus;
  if (!is_trusted_ && mark.next_entry != 0) unite(passed_, {0, view.reached});
  unite(passed_, {0, std::max({mark.settled_below, mark.final_before, view.first_round})});
  const std::lock_guard lock(mutex_);
  is_trusted_ = true;
}

Folds::Growing* Folds::block_at(Round first) {
  if (const auto found = growing_.find(first); found != growing_.end()) return &found->second;
  const RoundRange rounds{first, first + block_length()};
  const auto passed = std::ranges::upper_bound(passed_, first, {}, &RoundRange::end);
  const bool is_new = passed == passed_.end() || passed->first >= rounds.end;
  unite(passed_, rounds);
  // Room is made between entries, and one of them may touch any number of blocks.
  if (!is_new || first >= wanted_below_ || growing_.size() > max_blocks() * 5 / 4) return nullptr;
  const std::lock_guard lock(mutex_);
  return &growing_.try_emplace(first, std::make_shared<Sheet>(rounds, shape_)).first->second;
}

void Folds::add(const DecodedEntry& entry) {
  if (entry.index < next_entry_ || entry.rounds.empty()) return;
  while (growing_.size() > max_blocks()) {
    const Round first = growing_.begin()->first;
    if (!finish_oldest())
      unite(passed_, {first, first + stretches_per_trial * max_blocks() * block_length()});
  }
  if (!wanted_below_) wanted_below_ = entry.rounds.first + tidy_rounds;
  std::set<Sheet*> touched;
  const Round length = block_length();
  for (const Partial& partial : entry.partials) {
    if (!has_reading(partial)) continue;
    if (partial.shift != 0)
      wanted_below_ = std::max(*wanted_below_, partial.rounds.end + partial.shift + tidy_rounds);
    for (Round first = partial.rounds.first / length * length; first < partial.rounds.end; first += length) {
      Growing* block = block_at(first);
      if (block == nullptr) continue;
      touched.insert(block->sheet.get());
      if (partial.shift == 0) continue;
      block->wave_records +=
          overlap(partial.rounds, block->sheet->rounds()).size() * partial.cover->series.size();
    }
  }
  for (Sheet* sheet : touched) sheet->add(entry);
  const std::lock_guard lock(mutex_);
  next_entry_ = entry.index + 1;
}

bool Folds::finish_oldest() {
  const Growing& oldest = growing_.begin()->second;
  RoundTable table;
  shape_.start_table(oldest.sheet->rounds(), table);
  oldest.sheet->copy_to(table);
  const std::size_t filled =
      std::ranges::count_if(table.cells, [](const Sums& cell) { return cell.count != 0; });
  const bool is_worth_it = filled != 0 && oldest.wave_records * max_cells_per_wave_record >= filled;
  if (is_worth_it) unsaved_.push_back({table.rounds, next_entry_, encode_fold(table, *campus_)});
  const std::lock_guard lock(mutex_);
  growing_.erase(growing_.begin());
  return is_worth_it;
}

void Folds::end_step(const SummaryMark& mark) {
  // After a step that failed. The mark must vouch for every entry in a stored fold.
  if (next_entry_ > mark.next_entry) return;
  while (!growing_.empty() && growing_.begin()->second.sheet->rounds().end <= mark.final_before)
    finish_oldest();
  if (!unsaved_.empty()) file_.save_folds(std::exchange(unsaved_, {}));
}

std::optional<LogIndex> Folds::read_some(const View& view, RoundRange rounds, RoundTable& table) const {
  std::unique_lock lock(mutex_);
  if (!is_trusted_ || rounds.empty()) return std::nullopt;
  const auto after = growing_.upper_bound(rounds.first);
  const bool has_waves = after != growing_.begin() && std::prev(after)->second.wave_records != 0;
  const std::shared_ptr<Sheet> sheet = has_waves ? std::prev(after)->second.sheet : nullptr;
  LogIndex next_entry = next_entry_;
  lock.unlock();

  const Sheet::Shape shape = Sheet::Shape::of(view.campus());
  if (sheet && rounds.first < sheet->rounds().end && sheet->shape() == shape) {
    shape.start_table(overlap(rounds, sheet->rounds()), table);
    next_entry = std::max(next_entry, sheet->copy_to(table));
  } else if (const std::optional<StoredFold> stored = file_.fold_at(rounds.first)) {
    shape.start_table(overlap(rounds, stored->rounds), table);
    next_entry = stored->next_entry;
    if (!decode_fold(stored->body, table)) return std::nullopt;
  } else {
    return std::nullopt;
  }
  if (next_entry > view.applied + 1 && table.rounds.end > view.final_below) return std::nullopt;
  return next_entry;
}

}  // namespace grove
