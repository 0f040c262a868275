#include "io/storage/disk_log.h"

#include <fmt/format.h>

#include <utility>

#include "io/storage/founder_mark.h"
#include "io/storage/one_history.h"

namespace grove {
namespace {

using storage::File;
using storage::Place;
using storage::Record;

constexpr std::size_t max_recent_bytes = std::size_t{16} << 20;
// How far past a mended stretch to look for more damage.
constexpr std::size_t mend_check_bytes = std::size_t{1} << 20;

}  // namespace

File DiskLog::lock_directory(const std::filesystem::path& data_dir) {
  std::error_code error;
  create_directories(data_dir, error);
  if (error) throw UserError(fmt::format("cannot make {}: {}", data_dir.string(), error.message()));
  File lock(data_dir / lock_name, File::Mode::create_or_update);
  if (!lock.try_lock()) throw UserError(fmt::format("another process is using {}", data_dir.string()));
  return lock;
}

DiskLog::DiskLog(const std::filesystem::path& data_dir, storage::OnLoss on_loss,
                 storage::LogWriter::Callbacks callbacks, const std::optional<storage::LoneReplica>& lone)
    : lock_(lock_directory(data_dir)),
      note_(callbacks.note),
      state_file_(data_dir),
      segments_(data_dir),
      checkpoints_(data_dir) {
  const storage::RepairedLog repaired =
      repair_log(data_dir, state_file_, segments_, checkpoints_, on_loss, lone);
  state_ = *state_file_.state();
  if (!repaired.loss.empty()) note_(repaired.loss);
  last_ = repaired.last;
  first_index_ = base().index + 1;
  writer_.emplace(data_dir, segments_, last_, std::move(callbacks));
  if (storage::take_founder_mark(data_dir) && term() == 0 && !storage::was_used(data_dir))
    save_term(log_origin.term);
  storage::mark_as_used(data_dir);
  storage::sync_folder(data_dir);
  storage::sync_folder(data_dir / "..");
}

bool DiskLog::is_in_use(const std::filesystem::path& data_dir) {
  return exists(data_dir / lock_name) && !File(data_dir / lock_name, File::Mode::read).try_lock();
}

void DiskLog::save_state(const std::function<void(storage::State&)>& change) {
  const std::scoped_lock lock(state_file_mutex_);
  storage::State state = *state_file_.state();
  change(state);
  state_file_.save(state);
}

void DiskLog::save_term(Term term) {
  save_state([&](storage::State& state) { state.term = term; });
  state_.term = term;
}

void DiskLog::save_membership(const Membership& membership) {
  save_state([&](storage::State& state) { state.membership = membership; });
  state_.membership = membership;
}

void DiskLog::forget_loss() {
  if (std::exchange(state_.once_reached, {}) != LogPosition{})
    save_state([](storage::State& state) { state.once_reached = {}; });
}

void DiskLog::become_founder() {
  forget_loss();
  writer_->become_founder();
}

void DiskLog::append(StoredEntry entry) {
  last_ = {entry.term, last_.index + 1};
  recent_bytes_ += entry.weight_bytes();
  recent_.push_back(entry);
  writer_->append(std::move(entry));
  while (recent_bytes_ > max_recent_bytes && first_recent_index() <= synced_index()) {
    recent_bytes_ -= recent_.front().weight_bytes();
    recent_.pop_front();
  }
}

void DiskLog::truncate_after(LogIndex index) {
  LogPosition last = base();
  if (index > last.index) {
    const std::vector<StoredEntry> kept = read(index, 1);
    require_format(!kept.empty(), "the end of the log was damaged after it was written");
    last = {kept.front().term, index};
  }
  writer_->truncate_after(last);
  for (LogIndex dropped = last_.index; dropped > index && !recent_.empty(); --dropped) {
    recent_bytes_ -= recent_.back().weight_bytes();
    recent_.pop_back();
  }
  last_ = last;
  const std::scoped_lock lock(damage_mutex_);
  damage_.reset();
}

std::vector<StoredEntry> DiskLog::read(LogIndex first, std::size_t enough_bytes) {
  std::vector<StoredEntry> entries;
  if (first < first_index_) return entries;
  std::size_t bytes = 0;
  const LogIndex first_recent = first_recent_index();
  if (first < first_recent) {
    const Place stop = segments_.walk(first, first_recent, [&](const Record& record) {
      if (bytes >= enough_bytes) return false;
      auto content = std::make_shared<const Bytes>(record.content.begin(), record.content.end());
      bytes += entries.emplace_back(record.position.term, std::move(content)).weight_bytes();
      return true;
    });
    if (stop.mark.index < first_recent) {
      if (bytes < enough_bytes) report_damage(stop);
      return entries;
    }
    first = first_recent;
  }
  for (; first <= last_.index && bytes < enough_bytes; ++first) {
    bytes += entries.emplace_back(recent_[first - first_recent]).weight_bytes();
  }
  return entries;
}

bool DiskLog::read(LogIndex first, LogIndex end, const Visit& visit) const {
  first = std::max(first, log_origin.index + 1);
  if (first >= end) return true;
  if (first < first_index_) return false;
  const Place stop = segments_.walk(first, end, [&](const Record& record) {
    if (!record.content.empty()) visit(record.position.index, record.content);
    return true;
  });
  if (stop.mark.index == end) return true;
  if (first < first_index_) return false;
  report_damage(stop);
  throw DamagedEntry(stop.mark.index);
}

void DiskLog::report_damage(Place place) const {
  if (place.mark.index > synced_index()) return;
  const std::scoped_lock lock(damage_mutex_);
  if (!damage_ || damage_->mark.index < first_index_) damage_ = place;
}

std::optional<LogIndex> DiskLog::damaged_index() const {
  const std::scoped_lock lock(damage_mutex_);
  if (!damage_ || damage_->mark.index < first_index_) return std::nullopt;
  return damage_->mark.index;
}

void DiskLog::mend(LogIndex first, const std::vector<StoredEntry>& entries) {
  LogIndex end = 0;
  {
    const std::scoped_lock lock(damage_mutex_);
    if (!damage_ || damage_->mark.index != first || !has_room()) return;
    const std::size_t count = std::min<std::size_t>(entries.size(), synced_index() + 1 - first);
    end = segments_.mend(*damage_, std::span(entries).first(count));
    damage_.reset();
  }
  note_(fmt::format("rewrote entries {} to {} from another replica", first, end - 1));
  read(end, mend_check_bytes);
}

bool DiskLog::chore_is_running() const {
  return chore_.valid() && chore_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

void DiskLog::start_chore(std::function<void()> work) {
  chore_ = std::async(std::launch::async, [this, work = std::move(work)] {
    try {
      work();
    } catch (const std::runtime_error& error) {
      note_(error.what());
    }
  });
}

void DiskLog::save_checkpoint(Checkpoint checkpoint) {
  save_draft(checkpoint.position,
             [state = std::move(checkpoint.state)]() mutable { return std::move(state); });
}

// The future keeps `finish`, so this thread destroys it, and with it any share of what this thread changes.
void DiskLog::save_draft(LogPosition position, std::function<Bytes()> finish) {
  if (chore_is_running()) return;
  writer_->start_new_segment_soon();
  start_chore([this, position, finish = std::move(finish)] { checkpoints_.save({position, finish()}); });
}

void DiskLog::save_checkpoint_now(const Checkpoint& checkpoint) {
  if (chore_.valid()) chore_.wait();
  checkpoints_.save(checkpoint);
}

std::optional<Checkpoint> DiskLog::load_checkpoint(LogIndex index) {
  auto checkpoint = checkpoints_.newest(base().index, index);
  // If the base's own checkpoint is damaged, the next one is the best there is.
  return checkpoint || base() == log_origin ? std::move(checkpoint) : checkpoints_.oldest(base().index);
}

void DiskLog::move_base(LogPosition base) {
  state_.base = base;
  first_index_ = base.index + 1;
}

void DiskLog::drop_before(LogIndex index) {
  if (index <= first_index_ || chore_is_running()) return;
  const auto checkpoint = checkpoints_.newest(first_index_, index - 1);
  if (!checkpoint) return;
  const LogPosition base = checkpoint->position;
  move_base(base);
  start_chore([this, base] {
    // A leader that waited for a slow disk here would lose the lead.
    save_state([&](storage::State& state) { state.base = base; });
    segments_.drop_through(base.index);
    checkpoints_.keep_only(base.index, std::numeric_limits<LogIndex>::max());
  });
}

void DiskLog::reset(const Checkpoint& checkpoint) {
  if (chore_.valid()) chore_.wait();
  const LogPosition base = checkpoint.position;
  checkpoints_.save(checkpoint);
  move_base(base);
  // A segment after the checkpoint, with the old base, would pass for a log with a hole that nobody can fill.
  writer_->restart_after(base.index, [&] { save_state([&](storage::State& state) { state.base = base; }); });
  checkpoints_.keep_only(base.index, base.index);
  last_ = base;
  recent_.clear();
  recent_bytes_ = 0;
}

void remove_first_log(const std::filesystem::path& data_dir) {
  if (!exists(data_dir / storage::StateFile::name) || DiskLog::is_in_use(data_dir)) return;
  if (storage::was_used(data_dir) || !storage::StateFile(data_dir).is_of_first_log()) return;
  // The state goes last, so that an interrupted call can be repeated.
  for (const std::string_view name : std::initializer_list<std::string_view>{
           "log", "checkpoints", storage::SyncedFile::name, storage::StateFile::name})
    remove_all(data_dir / name);
  storage::sync_folder(data_dir);
}

void bootstrap_replica(const std::filesystem::path& data_dir, Term term) {
  DiskLog log(data_dir, storage::OnLoss::refuse);
  if (!is_empty(log.last())) throw UserError(fmt::format("{} already holds a log", data_dir.string()));
  log.save_term(std::max(term, log.term()));
}

}  // namespace grove
