#include "clients/client/refusal_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "clients/client/sent_rows.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

constexpr off_t max_bytes = off_t{4} << 20;

bool sync_path(const fs::path& path) {
  return ::fsync(Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get()) == 0;
}

}  // namespace

RefusalLog::RefusalLog(const fs::path& folder, std::uint64_t feed_token)
    : file_(folder / fmt::format("{:016x}.refused.1", feed_token)) {}

std::vector<Round> RefusalLog::take_rounds_of(std::uint64_t segment_token) {
  auto own = earlier_.extract(segment_token);
  return own ? std::move(own.mapped()) : std::vector<Round>();
}

void RefusalLog::sync() {
  const std::vector<Entry> entries = std::exchange(unwritten_, {});
  if (entries.empty()) return;
  if (!out_) {
    out_ = Descriptor(::open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!out_) return;
    sync_path(file_.parent_path());
    sync_path(file_.parent_path() / "..");
  }
  off_t end = ::lseek(out_.get(), 0, SEEK_END);
  if (end >= max_bytes && sync_sent_rows() && ::ftruncate(out_.get(), 0) == 0) end = 0;
  // This overwrites the piece of an entry that a crash may have left.
  end -= end % off_t{sizeof(Entry)};
  if (::pwrite(out_.get(), entries.data(), entries.size() * sizeof(Entry), end) > 0) ::fdatasync(out_.get());
}

RefusalLog::RoundsByToken RefusalLog::read() const {
  RoundsByToken rounds;
  std::ifstream in(file_, std::ios::binary);
  for (Entry entry; in.read(reinterpret_cast<char*>(&entry), sizeof entry);)
    rounds[entry.segment_token].push_back(entry.round);
  return rounds;
}

bool RefusalLog::sync_sent_rows() const {
  return std::ranges::all_of(read(), [&](const auto& segment) {
    const fs::path file = SentRows::file_of(file_.parent_path(), segment.first);
    return ::access(file.c_str(), F_OK) != 0 || sync_path(file);
  });
}

}  // namespace grove
