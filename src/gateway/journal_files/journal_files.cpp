#include "gateway/journal_files/journal_files.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "gateway/journal_files/set_aside.h"
#include "gateway/journal_files/splice.h"
#include "io/storage/format.h"

namespace grove::journal {
namespace {

constexpr std::string_view state_name = "promises";
constexpr std::string_view mark_name = "committed";
// For the records on their way, and for those that let old ones be forgotten.
constexpr std::uint64_t reserve_bytes = 3 * max_record_bytes;
// A primary that gives way drops its uncommitted records, which must not bring its office back.
constexpr std::chrono::seconds room_doubt{8};
// Each write asks for room several times, and no disk fills so much in so short a time.
constexpr std::uint64_t plenty_bytes = std::uint64_t{1} << 30;
constexpr std::chrono::milliseconds plenty_lasts{20};
static_assert(plenty_bytes > reserve_bytes + max_record_bytes);

void make_durably(const std::filesystem::path& folder) {
  if (exists(folder)) return;
  make_durably(folder.parent_path());
  create_directory(folder);
  storage::sync_folder(folder.parent_path());
}

storage::File locked_mark(const std::filesystem::path& folder) {
  make_durably(absolute(folder));
  storage::File mark(folder / mark_name, storage::File::Mode::create_or_update);
  if (!mark.try_lock()) throw UserError(fmt::format("another gateway is using {}", folder.string()));
  return mark;
}

template <class... Fields>
Bytes bytes_of(const Fields&... fields) {
  Bytes content;
  ByteWriter out(content);
  (encode(out, fields), ...);
  return content;
}

}  // namespace

JournalFiles::JournalFiles(const std::filesystem::path& folder, std::size_t file_bytes)
    : files_{folder, ".records"},
      file_bytes_(file_bytes),
      mark_(locked_mark(folder)),
      state_file_(folder / state_name) {}

JournalDisk::Contents JournalFiles::recover() {
  load_state();
  Contents contents{.promises = state_.promises};
  if (const Bytes mark = mark_.read_all(); const auto content = storage::unseal(mark)) {
    ByteReader in(*content);
    decode(in, contents.committed);
  }
  for (const LogIndex first : files_.list()) first_indexes_.insert(first);
  delete_forgotten();

  LogIndex next = state_.first_index;
  for (const LogIndex first : first_indexes_) {
    const bool follows = first == next;
    const RecordFile run(files_.path(first), first, [&](const Position& position) {
      if (!follows || !contents.outline.can_add(position)) return false;
      contents.outline.add(position);
      return true;
    });
    if (follows) next = run.end();
    if (follows && !run.has_debris()) continue;
    const bool may_be_torn = follows && first == *first_indexes_.rbegin() && next > contents.committed.index;
    if (!may_be_torn && !keep_files_from(first) && follows) contents.outline.drop_from(next = first);
    break;
  }
  drop_from(next);
  // After a failed sync the kernel may show bytes that it will never write.
  if (tail_) tail_->write_again();
  storage::sync_folder(files_.folder);
  return contents;
}

void JournalFiles::load_state() {
  if (!state_file_.found()) return;
  ByteReader in(*state_file_.found());
  if (const std::uint64_t format = in.number(); format != journal_format) {
    throw UserError(
        fmt::format("the journal in {} is in format {}, and this version of Grove reads format {}",
                    files_.folder.string(), format, journal_format));
  }
  decode_all(in, state_.promises.roster, state_.promises.term, state_.first_index);
  if (!in.done()) decode(in, state_.promises.signature.emplace());
}

void JournalFiles::save_state() {
  const Promises& promises = state_.promises;
  Bytes content = bytes_of(journal_format, promises.roster, promises.term, state_.first_index);
  ByteWriter out(content);
  if (promises.signature) encode(out, *promises.signature);
  state_file_.save(content);
}

// In both slots, so that damage to either costs no record.
void JournalFiles::save_first_index(LogIndex index) {
  state_.first_index = index;
  save_state();
  save_state();
}

bool JournalFiles::has_set_aside() { return !last_aside_folder(files_.folder).empty(); }

std::vector<Record> JournalFiles::set_aside_after(const Position& position) {
  return has_set_aside() ? records_after(position, last_aside_folder(files_.folder)) : std::vector<Record>();
}

void JournalFiles::for_each_set_aside(const Position& after, const Visitor& visit) {
  for_each_record_after(after, files_.folder, visit);
}

// Mended records lie where they lay before.
Bytes JournalFiles::debris() {
  if (!has_set_aside()) return {};
  const storage::NumberedFiles aside{last_aside_folder(files_.folder), ".records"};
  const bool begins_file = !tail_ || exists(aside.path(next_index()));
  const std::filesystem::path path = aside.path(begins_file ? next_index() : *first_indexes_.rbegin());
  if (!exists(path)) return {};
  Bytes bytes = storage::File(path, storage::File::Mode::read).read_all();
  bytes.erase(bytes.begin(), bytes.begin() + std::min<std::int64_t>(begins_file ? 0 : tail_->size_bytes(),
                                                                    std::ssize(bytes)));
  return bytes;
}

std::optional<Record> JournalFiles::splice(ByteView other_debris) {
  return spliced_record(next_index(), debris(), other_debris);
}

// A crash leaves a copy that ends too early, so this is done again.
bool JournalFiles::skip_damage(const std::function<bool(const Copy&)>& suffices) {
  if (!has_set_aside()) return false;
  const storage::NumberedFiles aside{last_aside_folder(files_.folder), ".records"};
  const std::vector<LogIndex> firsts = files_past_damage(aside.folder);
  if (firsts.empty()) return false;
  const auto begin_there = [&](JournalFiles& files) {
    files.drop_from(1);
    files.save_first_index(firsts.front());
    for (const LogIndex first : firsts) {
      // Opening it cuts off all from any damage on, which must stay here.
      if (first == firsts.back() && RecordFile(aside.path(first), first).has_debris()) {
        copy_file(aside.path(first), files.files_.path(first));
      } else {
        create_hard_link(aside.path(first), files.files_.path(first));
      }
    }
  };
  const std::filesystem::path trial_folder = aside.folder / "trial";
  remove_all(trial_folder);
  JournalFiles trial(trial_folder);
  begin_there(trial);
  const bool is_enough = suffices(Copy(trial));
  remove_all(trial_folder);
  if (!is_enough) return false;

  for (const LogIndex first : first_indexes_) {
    if (!exists(aside.path(first))) create_hard_link(files_.path(first), aside.path(first));
  }
  storage::sync_folder(aside.folder);
  begin_there(*this);
  spdlog::warn(
      "the damage is among delivered readings, which a restore can no longer get from here: make a new "
      "backup");
  return true;
}

// With no room for a copy, it shares the file that has this record, and returns false.
bool JournalFiles::keep_files_from(LogIndex index) {
  const LogIndex file = *std::prev(first_indexes_.upper_bound(index));
  const bool can_copy = space(files_.folder).available > 2 * file_size(files_.path(file));
  const std::filesystem::path aside = make_aside_folder(files_.folder);
  for (auto first = first_indexes_.find(file); first != first_indexes_.end(); ++first) {
    const std::filesystem::path path = files_.path(*first);
    if (*first == file && can_copy) {
      copy_file(path, aside / path.filename());
      storage::File(aside / path.filename(), storage::File::Mode::read).sync();
    } else {
      create_hard_link(path, aside / path.filename());
    }
  }
  storage::sync_folder(aside);
  spdlog::warn(
      "the journal is damaged, or differs from the primary's, from {} on; those files are kept in {}",
      files_.path(file).string(), aside.string());
  return can_copy;
}

Record JournalFiles::read(LogIndex index) {
  if (unwritten_.contains(index)) return unwritten_.at(index);
  if (tail_->holds(index)) return tail_->read(index);
  if (!last_read_ || !last_read_->holds(index)) {
    const LogIndex first = *std::prev(first_indexes_.upper_bound(index));
    last_read_.emplace(files_.path(first), first);
  }
  return last_read_->read(index);
}

bool JournalFiles::has_room() {
  const auto now = std::chrono::steady_clock::now();
  if (now < has_plenty_until_ && unwritten_.empty()) return true;
  const std::uint64_t available = space(files_.folder).available;
  if (available > plenty_bytes) has_plenty_until_ = now + plenty_lasts;
  if (available <= reserve_bytes) doubts_room_until_ = now + room_doubt;
  return available > reserve_bytes + (now < doubts_room_until_ ? max_record_bytes : 0);
}

void JournalFiles::scrub() {
  const auto file = first_indexes_.upper_bound(last_scrubbed_);
  const bool is_whole_file = file != first_indexes_.end() && std::next(file) != first_indexes_.end();
  last_scrubbed_ = is_whole_file ? *file : 0;
  last_read_.reset();
  // The way to its last record leads through all the others.
  if (is_whole_file) read(*std::next(file) - 1);
}

void JournalFiles::save(const Promises& promises) {
  state_.promises = promises;
  save_state();
}

// The newest go first, so that a power cut leaves no gap.
void JournalFiles::drop_from(LogIndex index) {
  unwritten_.erase(unwritten_.lower_bound(index), unwritten_.end());
  if (!unwritten_.empty()) return;
  tail_.reset();
  last_read_.reset();
  while (!first_indexes_.empty() && *first_indexes_.rbegin() >= index) {
    remove(files_.path(*first_indexes_.rbegin()));
    storage::sync_folder(files_.folder);
    first_indexes_.erase(std::prev(first_indexes_.end()));
  }
  if (first_indexes_.empty()) return;
  tail_.emplace(files_.path(*first_indexes_.rbegin()), *first_indexes_.rbegin());
  tail_->drop_from(index);
}

void JournalFiles::append(LogIndex index, const Record& record) {
  if (!unwritten_.empty() || !write(index, record)) unwritten_.emplace(index, record);
}

bool JournalFiles::write(LogIndex index, const Record& record) {
  if (!tail_) save_first_index(index);
  if (!tail_ || tail_->size_bytes() >= file_bytes_) {
    // So only the last file can be torn.
    if (tail_) tail_->sync();
    tail_.emplace(files_.path(index), index);
    storage::sync_folder(files_.folder);
    first_indexes_.insert(index);
  }
  return tail_->append(record);
}

bool JournalFiles::sync() {
  for (auto next = unwritten_.begin(); next != unwritten_.end(); next = unwritten_.erase(next)) {
    if (!write(next->first, next->second)) return false;
  }
  if (tail_) syncs_.add(storage::time_of([&] { tail_->sync(); }));
  return true;
}

TimeSpent JournalFiles::syncs() {
  if (trial_.valid() && trial_.wait_for(std::chrono::seconds(0)) == std::future_status::ready)
    syncs_.add(trial_.get());
  return syncs_;
}

// The mark is written again, since the sync of a clean file says nothing of the disk.
void JournalFiles::begin_trial() {
  if (trial_.valid()) return;
  mark_.write_at(0, mark_.read_all());
  trial_ = std::async(std::launch::async, [this] { return storage::time_of([&] { mark_.sync(); }); });
}

void JournalFiles::mark_committed(const Position& position) try {
  mark_.write_at(0, storage::seal(bytes_of(position)));
} catch (const UserError&) {
  // The first needs a block, and the mark may lag.
  if (errno != ENOSPC) throw;
}

LogIndex JournalFiles::forget_before(LogIndex index) {
  const LogIndex first = *std::prev(first_indexes_.upper_bound(index));
  if (first != state_.first_index) {
    save_first_index(first);
    delete_forgotten();
  }
  return first;
}

void JournalFiles::delete_forgotten() {
  last_read_.reset();
  while (!first_indexes_.empty() && *first_indexes_.begin() < state_.first_index) {
    remove(files_.path(*first_indexes_.begin()));
    first_indexes_.erase(first_indexes_.begin());
  }
}

}  // namespace grove::journal
