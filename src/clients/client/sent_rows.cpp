#include "clients/client/sent_rows.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "clients/client/segment_token.h"
#include "io/deploy/files.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

static_assert(std::endian::native == std::endian::little);

// Of rows that have their verdicts.
constexpr std::size_t rows_in_file = std::size_t{1} << 17;
constexpr std::size_t rows_in_memory = 1024;
constexpr std::chrono::days unused_life{30};

// It covers the round too, so that a damaged entry matches nothing.
std::uint64_t digest_of(Round round, std::span<const std::uint64_t> row) {
  std::uint64_t sum = 0;
  for (std::uint64_t salt = mixed(~round); const std::uint64_t steps : row)
    sum += mixed(steps + (salt += 0x9e3779b97f4a7c15));
  return sum;
}

}  // namespace

SentRows::SentRows(const fs::path& folder, const SourceConfig& source)
    : token_(source.token),
      former_token_(source.former_token),
      is_restart_(source.token_was_granted),
      run_(source.run),
      file_(file_of(folder, token_)) {}

fs::path SentRows::file_of(const fs::path& folder, std::uint64_t token) {
  return folder / fmt::format("{:016x}.1", token);
}

void SentRows::keep(RefusalLog& refusals) {
  if (std::exchange(refusals_, &refusals) != nullptr) return;
  earlier_ = read(file_);
  count_ = earlier_.size();
  // Rows come before the collector says whose that file is, so it is only copied.
  if (is_restart_ && earlier_.empty()) add_earlier(read(former_file()));
  for (const std::uint64_t token : {token_, former_token_}) {
    std::vector<Entry> refused;
    for (const Round round : refusals.take_rounds_of(token)) refused.push_back(refusal_of(round));
    add_earlier(std::move(refused));
  }
  write(0);
}

void SentRows::adopt_former_file() {
  if (!std::exchange(owns_former_file_, true)) add_earlier(read(former_file()));
}

void SentRows::add_earlier(std::vector<Entry> entries) {
  std::erase_if(entries, [&](Entry entry) { return std::ranges::binary_search(earlier_, entry); });
  if (entries.empty()) return;
  unwritten_.insert(unwritten_.end(), entries.begin(), entries.end());
  earlier_.insert(earlier_.end(), entries.begin(), entries.end());
  std::ranges::sort(earlier_);
}

void SentRows::list_files(std::vector<fs::path>& files) const {
  if (refusals_ != nullptr) files.push_back(file_);
  if (owns_former_file_) files.push_back(former_file());
}

SentRows::Entry SentRows::signed_by(RunId run, Entry row) {
  return {row.round, mixed(row.digest + mixed(run))};
}

void SentRows::offer(Round round, std::span<const std::uint64_t> row) {
  offer_again(round, row);
  unwritten_.push_back(signed_by(run_, unsettled_.back()));
}

void SentRows::offer_empty(Round round, std::size_t sensor_count) {
  unwritten_.push_back(signed_by(run_, {round, digest_of(round, std::vector(sensor_count, no_reading))}));
}

void SentRows::offer_again(Round round, std::span<const std::uint64_t> row) {
  unsettled_.push_back({round, digest_of(round, row)});
}

bool SentRows::was_offered_by(RunId run, Round round) const {
  const auto own = std::ranges::lower_bound(unsettled_, round, {}, &Entry::round);
  return own != unsettled_.end() && own->round == round &&
         std::ranges::binary_search(earlier_, signed_by(run, *own));
}

bool SentRows::was_offered_by(RunId run, Round round, std::span<const std::uint64_t> row) const {
  return std::ranges::binary_search(earlier_, signed_by(run, {round, digest_of(round, row)}));
}

void SentRows::note_leap(Round round) {
  if (std::exchange(last_leap_, round) == round) return;
  unwritten_.push_back({round});
  append();
  if (out_) ::fsync(out_.get());
}

SentRows::Entry SentRows::refusal_of(Round round) { return {round, mixed(mixed(round) + 1)}; }

void SentRows::note_refusal(Round round) {
  unwritten_.push_back(refusal_of(round));
  append();
  if (refusals_ != nullptr) refusals_->note(token_, round);
}

bool SentRows::was_refused_earlier(Round round) const {
  return !earlier_.empty() && round <= earlier_.back().round &&
         std::ranges::binary_search(earlier_, refusal_of(round));
}

bool SentRows::is_known_earlier(Round round) const {
  return std::ranges::binary_search(earlier_, round, {}, &Entry::round);
}

void SentRows::append() {
  if (refusals_ == nullptr) {
    if (unwritten_.size() >= 2 * rows_in_memory)
      unwritten_.erase(unwritten_.begin(), unwritten_.end() - rows_in_memory);
    return;
  }
  if (unwritten_.empty()) return;
  if (!out_) {
    std::error_code ignored;
    fs::create_directory(file_.parent_path(), ignored);
    out_ = Descriptor(::open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  }
  // This overwrites the piece of an entry that a crash may have left.
  const std::span<const std::byte> bytes = std::as_bytes(std::span(unwritten_));
  const ssize_t written =
      out_ ? ::pwrite(out_.get(), bytes.data(), bytes.size(), static_cast<off_t>(count_ * sizeof(Entry))) : 0;
  count_ += std::max<ssize_t>(written, 0) / sizeof(Entry);
  unwritten_.clear();
}

void SentRows::write(Round settled_below) {
  while (!unsettled_.empty() && unsettled_.front().round < settled_below) unsettled_.pop_front();
  append();
  if (!out_ || count_ < 2 * std::max(rows_in_file, count_after_trim_)) return;
  const std::vector<Entry> entries = read(file_);
  const std::size_t settled = std::ranges::lower_bound(entries, Entry{settled_below}) - entries.begin();
  replace(std::span(entries).subspan(settled - std::min(settled, rows_in_file)));
  count_after_trim_ = count_;
}

std::vector<SentRows::Entry> SentRows::read(const fs::path& file) try {
  if (::access(file.c_str(), R_OK) != 0) return {};
  const std::string bytes = read_text_file(file);
  std::vector<Entry> entries(bytes.size() / sizeof(Entry));
  std::ranges::copy_n(bytes.data(), static_cast<std::ptrdiff_t>(entries.size() * sizeof(Entry)),
                      reinterpret_cast<char*>(entries.data()));
  std::ranges::sort(entries);
  return entries;
} catch (const std::runtime_error&) {
  ::unlink(file.c_str());
  return {};
}

void SentRows::replace(std::span<const Entry> entries) {
  out_ = Descriptor();
  try {
    replace_file(file_, {reinterpret_cast<const char*>(entries.data()), entries.size_bytes()}, Sync::yes);
    count_ = entries.size();
  } catch (const std::runtime_error&) {
    ::unlink(file_.c_str());
    count_ = 0;
  }
}

void SentRowsFolder::remove_old() {
  if (std::exchange(has_removed_old_, true)) return;
  std::error_code error;
  const fs::file_time_type limit = fs::file_time_type::clock::now() - unused_life;
  for (fs::directory_iterator next(path_, error); next != fs::directory_iterator(); next.increment(error)) {
    if (next->last_write_time(error) < limit && !error) ::unlink(next->path().c_str());
  }
}

RefusalLog& SentRowsFolder::refusals_of(std::uint64_t token) {
  std::optional<RefusalLog>& refusals = tokens_[token].refusals;
  return refusals ? *refusals : refusals.emplace(path_, token);
}

void SentRowsFolder::on_feed_gone(std::uint64_t token, std::span<const fs::path> files, bool has_left) {
  Use& use = tokens_[token];
  use.may_restart |= !has_left;
  use.files.insert(use.files.end(), files.begin(), files.end());
  if (--use.feeds > 0) return;
  if (!use.may_restart) {
    for (const fs::path& file : use.files) ::unlink(file.c_str());
    if (use.refusals && !use.files.empty()) ::unlink(use.refusals->file().c_str());
  }
  tokens_.erase(token);
}

}  // namespace grove
