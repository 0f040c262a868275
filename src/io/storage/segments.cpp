#include "io/storage/segments.h"

namespace grove::storage {
namespace {

constexpr std::uint64_t full_segment_bytes = std::uint64_t{64} << 20;
// At most 32 KiB each.
constexpr std::size_t max_marks_loaded = 2048;
constexpr LogIndex no_end = std::numeric_limits<LogIndex>::max();

}  // namespace

Segments::Segments(const std::filesystem::path& data_dir)
    : files_{data_dir / "log", ".log"}, mark_files_{data_dir / "log", ".marks"} {
  create_directories(files_.folder);
  for (const LogIndex segment : files_.list()) segments_[segment];
  for (const LogIndex segment : files_.list()) {
    if (segment != oldest() && is_empty(files_.path(segment))) drop_if_abandoned(segment);
  }
}

// Its start failed, and the segment before it went on.
void Segments::drop_if_abandoned(LogIndex empty_segment) {
  segments_.erase(empty_segment);
  if (walk(empty_segment, empty_segment + 1, [](const Record&) { return true; }).mark.index > empty_segment) {
    remove(files_.path(empty_segment));
  } else {
    segments_[empty_segment];
  }
}

LogIndex Segments::oldest() const {
  const std::scoped_lock lock(mutex_);
  return segments_.empty() ? 0 : segments_.begin()->first;
}

LogIndex Segments::newest() const {
  const std::scoped_lock lock(mutex_);
  return segments_.empty() ? 0 : segments_.rbegin()->first;
}

Segments::Located Segments::locate(LogIndex index) const {
  Located located;
  {
    const std::scoped_lock lock(mutex_);
    const auto next = segments_.upper_bound(index);
    if (next == segments_.begin()) return located;
    located = {std::prev(next)->first, next == segments_.end() ? no_end : next->first,
               std::prev(next)->second};
  }
  if (located.marks) return located;

  std::optional<Marks> marks = Marks::load(mark_files_.path(located.segment), located.segment);
  if (!marks) {
    marks.emplace(located.segment);
    scan_segment(files_.path(located.segment), {located.segment, 0}, located.end,
                 [&](const Record& record, std::uint64_t offset) {
                   marks->offer({record.position.index, offset});
                   return true;
                 });
  }
  located.marks = std::make_shared<const Marks>(std::move(*marks));

  const std::scoped_lock lock(mutex_);
  const auto found = segments_.find(located.segment);
  if (found == segments_.end() || found->second) return located;
  if (++marks_loaded_ > max_marks_loaded) {
    std::for_each(segments_.begin(), std::prev(segments_.end()), [](auto& sealed) { sealed.second.reset(); });
    marks_loaded_ = 0;
  }
  found->second = located.marks;
  return located;
}

Place Segments::walk(LogIndex first, LogIndex end, const std::function<bool(const Record&)>& visit) const {
  for (;;) {
    const Located located = locate(first);
    if (located.segment == 0) return {};
    const std::filesystem::path path = files_.path(located.segment);
    const auto scan_from = [&](Mark start) {
      return scan_segment(path, start, std::min(end, located.end), [&](const Record& record, std::uint64_t) {
        return record.position.index < first || visit(record);
      });
    };
    Mark stop = scan_from(located.marks->at_or_before(first));
    // Damage to entries that nobody has asked for must not hide the others.
    while (stop.index < first) {
      const std::optional<Mark> next = next_sound_record(path, stop);
      if (!next || next->index > first) break;
      stop = scan_from(*next);
    }
    if (stop.index != located.end || stop.index == end) return {located.segment, stop};
    first = stop.index;
  }
}

LogPosition Segments::last_sound_from(Place place) const {
  LogPosition last;
  const auto note = [&](const Record& record, std::uint64_t) {
    last = std::max(last, record.position);
    return true;
  };
  for (const LogIndex segment : files_.list()) {
    if (segment < place.segment) continue;
    const std::filesystem::path path = files_.path(segment);
    for (std::optional<Mark> next = segment == place.segment ? place.mark : Mark{segment, 0}; next;)
      next = next_sound_record(path, scan_segment(path, *next, no_end, note));
  }
  return last;
}

LogIndex Segments::mend(Place place, std::span<const StoredEntry> entries) {
  const Located located = locate(place.mark.index);
  if (located.segment != place.segment) return place.mark.index;
  Bytes records;
  LogIndex index = place.mark.index;
  for (const StoredEntry& entry : entries.first(std::min<std::size_t>(entries.size(), located.end - index))) {
    append_record({{entry.term, index++}, *entry.content}, records);
  }
  File file(files_.path(place.segment), File::Mode::create_or_update);
  file.write_at(place.mark.offset, records);
  file.sync();
  sync_folder(files_.folder);
  return index;
}

void Segments::cover(LogIndex index) {
  const std::scoped_lock lock(mutex_);
  if (segments_.empty() || segments_.begin()->first > index) segments_[index];
}

void Segments::delete_segment(LogIndex segment) {
  {
    const std::scoped_lock lock(mutex_);
    segments_.erase(segment);
  }
  remove(mark_files_.path(segment));
  remove(files_.path(segment));
}

void Segments::drop_through(LogIndex index) {
  const auto oldest_is_dropped = [&] {
    const std::scoped_lock lock(mutex_);
    return segments_.size() > 1 && std::next(segments_.begin())->first <= index + 1;
  };
  while (oldest_is_dropped()) delete_segment(oldest());
}

void Segments::publish_tail(Place end, Marks marks) {
  tail_end_ = end;
  auto shared = std::make_shared<const Marks>(std::move(marks));
  const std::scoped_lock lock(mutex_);
  segments_[end.segment] = std::move(shared);
}

void Segments::append(std::span<const StoredEntry> entries, const std::function<void()>& once_synced) {
  if (tail_end_.mark.offset >= full_segment_bytes) start_new_segment();
  Marks marks = *locate(tail_end_.segment).marks;
  Mark end = tail_end_.mark;
  buffer_.clear();
  for (const StoredEntry& entry : entries) {
    marks.offer(end);
    append_record({{entry.term, end.index}, *entry.content}, buffer_);
    end = {end.index + 1, tail_end_.mark.offset + buffer_.size()};
  }
  try {
    tail_file_->write_at(tail_end_.mark.offset, buffer_);
    tail_file_->sync();
    once_synced();
  } catch (const std::runtime_error&) {
    // After a failed sync the kernel may count these pages as clean, so they must be written afresh.
    tail_file_->resize(tail_end_.mark.offset);
    throw;
  }
  publish_tail({tail_end_.segment, end}, std::move(marks));
}

void Segments::start_new_segment() {
  if (tail_end_.mark.offset == 0) return;
  const LogIndex sealed = tail_end_.segment;
  const LogIndex segment = tail_end_.mark.index;
  locate(sealed).marks->save(mark_files_.path(sealed));
  File file(files_.path(segment), File::Mode::create_or_update);
  try {
    sync_folder(files_.folder);
  } catch (const std::runtime_error&) {
    // Writing goes on in the old segment, whose later entries this one would hide.
    remove(files_.path(segment));
    remove(mark_files_.path(sealed));
    throw;
  }
  tail_file_ = std::move(file);
  publish_tail({segment, {segment, 0}}, Marks(segment));
  const std::scoped_lock lock(mutex_);
  if (const auto found = segments_.find(sealed); found != segments_.end()) found->second.reset();
}

void Segments::cut_at(Place place) {
  Marks marks = *locate(place.segment).marks;
  marks.cut_at(place.mark.index);
  // Newest first, so that a crash leaves a shorter log and no hole.
  while (newest() > place.segment) delete_segment(newest());
  const bool was_sealed = remove(mark_files_.path(place.segment));
  tail_file_.emplace(files_.path(place.segment), File::Mode::create_or_update);
  sync_folder(files_.folder);
  tail_file_->resize(place.mark.offset);
  tail_file_->sync();
  publish_tail(place, std::move(marks));
  // Its marks may lead past damage, at which the next start would otherwise cut the tail.
  if (was_sealed) start_new_segment();
}

void Segments::delete_all() {
  while (newest() != 0) delete_segment(newest());
  sync_folder(files_.folder);
}

void Segments::restart_at(LogIndex first_index) {
  delete_all();
  cover(first_index);
  cut_at({first_index, {first_index, 0}});
}

}  // namespace grove::storage
