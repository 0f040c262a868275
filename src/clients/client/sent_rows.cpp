#include "clients/client/sent_rows.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "io/deploy/files.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

static_assert(std::endian::native == std::endian::little);

// Of rows that have their verdicts.
constexpr std::size_t rows_in_file = std::size_t{1} << 17;
constexpr std::size_t rows_in_memory = 1024;
constexpr std::chrono::days unused_life{30};

std::uint64_t mixed(std::uint64_t bits) {
  bits = (bits ^ (bits >> 32)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 29)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 32);
}

// It covers the round too, so that a damaged entry matches nothing.
std::uint64_t digest_of(Round round, std::span<const std::uint64_t> row) {
  std::uint64_t sum = 0;
  for (std::uint64_t salt = mixed(~round); const std::uint64_t steps : row)
    sum += mixed(steps + (salt += 0x9e3779b97f4a7c15));
  return sum;
}

}  // namespace

SentRows::SentRows(const fs::path& folder, std::uint64_t token)
    : file_(folder / fmt::format("{:016x}.1", token)) {}

void SentRows::keep() {
  if (std::exchange(is_kept_, true)) return;
  earlier_ = read();
  count_ = earlier_.size();
  write(0);
}

void SentRows::offer(Round round, std::span<const std::uint64_t> row) {
  const Entry offered{round, digest_of(round, row)};
  is_granted_ ? judge(offered) : early_.push_back(offered);
}

void SentRows::judge(Entry offered) {
  if (offered.round >= passed_.end() || !passed_.contains(offered.round)) {
    unwritten_.push_back(offered);
  } else if (!std::ranges::binary_search(earlier_, offered)) {
    in_doubt_.add({offered.round, offered.round + 1});
  }
}

void SentRows::on_skip(Round round) {
  if (earlier_.empty() || earlier_.front().round >= round) return;
  std::erase_if(earlier_, [&](const Entry& entry) { return entry.round < round; });
  replace(earlier_);
}

void SentRows::on_grant(const RoundSet& passed) {
  if (std::exchange(is_granted_, true)) return;
  passed_ = passed;
  if (std::erase_if(earlier_, [&](const Entry& entry) { return !passed.contains(entry.round); }) > 0)
    replace(earlier_);
  for (const Entry offered : std::exchange(early_, {})) judge(offered);
}

void SentRows::write(Round settled_below) {
  if (!in_doubt_.empty()) in_doubt_.drop_before(settled_below);
  if (!is_kept_) {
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
  if (count_ < 2 * std::max(rows_in_file, count_after_trim_)) return;
  const std::vector<Entry> entries = read();
  const std::size_t settled = std::ranges::lower_bound(entries, Entry{settled_below}) - entries.begin();
  replace(std::span(entries).subspan(settled - std::min(settled, rows_in_file)));
  count_after_trim_ = count_;
}

// A run that could not change the file may have made its entries untrue.
std::vector<SentRows::Entry> SentRows::read() const try {
  if (::access(file_.c_str(), R_OK | W_OK) != 0 || ::access(file_.parent_path().c_str(), W_OK) != 0)
    return {};
  const std::string bytes = read_text_file(file_);
  std::vector<Entry> entries(bytes.size() / sizeof(Entry));
  std::ranges::copy_n(bytes.data(), static_cast<std::ptrdiff_t>(entries.size() * sizeof(Entry)),
                      reinterpret_cast<char*>(entries.data()));
  std::ranges::sort(entries);
  return entries;
} catch (const std::runtime_error&) {
  ::unlink(file_.c_str());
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

void SentRowsFolder::on_feed_gone(std::uint64_t token, std::span<const fs::path> files, bool has_left) {
  Use& use = tokens_[token];
  use.may_restart |= !has_left;
  use.files.insert(use.files.end(), files.begin(), files.end());
  if (--use.feeds > 0) return;
  if (!use.may_restart) {
    for (const fs::path& file : use.files) ::unlink(file.c_str());
  }
  tokens_.erase(token);
}

}  // namespace grove
