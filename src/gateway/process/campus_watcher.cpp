#include "gateway/process/campus_watcher.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"
#include "gateway/host/journal_campus.h"
#include "gateway/process/api_rest.h"
#include "io/deploy/files.h"
#include "io/net/event_loop.h"
#include "io/storage/format.h"
#include "nodes/api/api_client.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds look_period{1};
constexpr std::chrono::seconds api_patience{2};

void store(const fs::path& file, std::string_view campus) {
  replace_file(file, as_text(storage::seal(as_bytes(campus))), Sync::yes);
}

// A spool may be a deployment's directory too, whose own campus has the usual name.
fs::path fetched_file_in(const fs::path& spool_folder, const Deployment& deployment) {
  std::error_code is_new;
  const bool is_directory =
      fs::equivalent(spool_folder, deployment.dir(), is_new) || fs::exists(spool_folder / "deployment.json");
  return spool_folder / (is_directory ? "campus.fetched" : numbered_campus_name);
}

// 0.8.0 stored it without one. Its time says whether a bundle is newer.
void add_checksum(const fs::path& file) try {
  if (!fs::exists(file)) return;
  const std::string text = read_text_file(file);
  if (storage::unseal(as_bytes(text))) return;
  decode_numbered(text);  // It throws for one with a wrong checksum.
  const fs::file_time_type written_at = fs::last_write_time(file);
  store(file, text);
  fs::last_write_time(file, written_at);
} catch (const std::exception& error) {
  spdlog::warn("{} gets no checksum: {}", file.string(), error.what());
}

// The journal and the API have the campus too, so a damaged file costs only time.
std::optional<Campus> read_fetched(const fs::path& file) try {
  if (!fs::exists(file)) return std::nullopt;
  const std::string text = read_text_file(file);
  return decode_numbered(as_text(storage::unseal(as_bytes(text)).value_or(as_bytes(text))));
} catch (const std::exception& error) {
  spdlog::warn("{} is damaged, and is passed over: {}", file.string(), error.what());
  return std::nullopt;
}

// Such a campus must come with its bundle. Before that, it would only make the gateway's hosts shut each
// other out, and intake would pause.
bool replaces_own_key(const Campus& next, const Campus& own) {
  return std::ranges::any_of(own_segments(own), [&](SegmentId id) {
    return id < next.segments.size() && next.segments[id].key_generation > own.segments[id].key_generation;
  });
}

}  // namespace

CampusWatcher::CampusWatcher(Deployment deployment, const fs::path& spool_folder,
                             std::vector<std::string> segments)
    : deployment_(std::move(deployment)),
      fetched_file_(fetched_file_in(spool_folder, deployment_)),
      host_file_(spool_folder / "host"),
      segments_(std::move(segments)) {}

Campus CampusWatcher::newest() const {
  Campus campus = deployment_.campus();
  const std::optional<Campus> fetched = read_fetched(fetched_file_);
  return fetched && fetched->version > campus.version ? *with_segments_of(*fetched, cut(campus)) : campus;
}

Campus CampusWatcher::cut(const Campus& campus, const Campus* earlier) const {
  const Slicer slicer(campus);
  SegmentIds segments = slicer.segments().matching(segments_);
  if (earlier != nullptr) segments.merge(own_segments(*earlier));
  return slicer.slice(segments);
}

void CampusWatcher::start(Gateway gateway) {
  add_checksum(fetched_file_);
  gateway_ = std::move(gateway);
  thread_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
}

void CampusWatcher::request() {
  wants_own_version_ = true;
  request_other_version();
}

void CampusWatcher::request_other_version() {
  const std::scoped_lock lock(mutex_);
  is_requested_ = true;
  requested_.notify_one();
}

void CampusWatcher::offer(std::vector<std::string> coded_slices) {
  const std::scoped_lock lock(mutex_);
  offered_ = std::move(coded_slices);
  requested_.notify_one();
}

// `grove apply` waits for the answer, so the first request in a while goes at once. False at a stop.
bool CampusWatcher::await_turn(bool may_hurry, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  requested_.wait_for(lock, stop, look_period,
                      [&] { return (may_hurry && is_requested_) || !offered_.empty(); });
  return !stop.stop_requested();
}

void CampusWatcher::watch(const std::stop_token& stop) {
  std::string last_error;
  ApiRest rest;
  for (bool may_hurry = false; await_turn(may_hurry, stop);) {
    may_hurry = !is_requested_ && !is_owed_;
    const Micros began = EventLoop::now();
    try {
      take_offered();
      // A new bundle may have the addresses that end the failures.
      if (!rest.lasts(began) || fs::last_write_time(deployment_.numbered_campus_file()) != written_at_) {
        look();
      } else {
        gateway_.miss_campus();
      }
    } catch (const std::exception& error) {
      gateway_.miss_campus();
      rest.on_failure(began, EventLoop::now());
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::warn("cannot get the newest campus, and goes on with version {}: {}",
                     gateway_.campus()->version, error.what());
    }
  }
}

void CampusWatcher::look() {
  const std::shared_ptr<const Campus> own = gateway_.campus();
  bool is_requested = is_requested_.exchange(false) || is_owed_;
  const fs::file_time_type written_at = fs::last_write_time(deployment_.numbered_campus_file());
  if (std::exchange(written_at_, written_at) != written_at) {
    auto written = std::make_shared<const Campus>(cut(deployment_.campus(), own.get()));
    ::malloc_trim(0);  // A lab's directory has the whole campus.
    installed_.clear();
    if (written->version > own->version) return gateway_.follow(std::move(written));
    // The relays may have brought this version first, and they bring no segment that is new to the gateway.
    if (is_owed_ && !std::ranges::includes(own_segments(*own), own_segments(*written)))
      return gateway_.follow(with_segments_of(*own, *written));
    // Only the collector can tell a restore from a directory that is behind.
    // The journal may have a campus that this host has never stored.
    const fs::path known = fs::exists(fetched_file_) ? fetched_file_ : host_file_;
    const bool is_news = fs::exists(known) && fs::last_write_time(known) < written_at;
    if (is_news && follows_restore(*written, *own)) installed_ = encode_numbered(*written);
    is_requested |= !installed_.empty();
  }
  if (!is_requested) return;

  // A request stands until the collector has answered it.
  is_owed_ = true;
  owes_own_version_ |= wants_own_version_.exchange(false) || !installed_.empty();
  ApiClient client(api_addresses(deployment_), api_patience);
  const std::optional<Campus> fetched =
      owes_own_version_ ? client.campus() : client.campus_unless(own->version);
  const auto next = fetched ? std::make_shared<const Campus>(cut(*fetched, own.get())) : nullptr;
  is_owed_ = owes_own_version_ = false;
  if (!next) return;
  if (supersedes(*next, *own) || (follows_restore(*next, *own) && encode_numbered(*next) == installed_))
    follow_fetched(next);
}

void CampusWatcher::take_offered() {
  std::unique_lock lock(mutex_);
  const std::vector<std::string> slices = std::exchange(offered_, {});
  lock.unlock();
  std::shared_ptr<const Campus> joined;
  for (const std::string& coded : slices) {
    auto slice = std::make_shared<const Campus>(decode_numbered(coded));
    joined = joined ? with_segments_of(*joined, *slice) : std::move(slice);
  }
  const std::shared_ptr<const Campus> own = joined ? gateway_.campus() : nullptr;
  if (joined && joined->version > own->version && !replaces_own_key(*joined, *own))
    follow_fetched(std::make_shared<const Campus>(cut(*joined, own.get())));
}

void CampusWatcher::follow_fetched(const std::shared_ptr<const Campus>& next) {
  gateway_.follow(next);
  installed_.clear();
  // A restart needs it to find its relays.
  store(fetched_file_, encode_numbered(*next));
}

}  // namespace grove::gateway
