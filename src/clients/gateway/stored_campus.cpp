#include "clients/gateway/stored_campus.h"

#include "io/deploy/files.h"
#include "model/campus/restored_ids.h"
#include "model/campus/slice.h"

namespace grove::gateway {
namespace {

namespace fs = std::filesystem;

std::optional<Campus> read_if_present(const fs::path& file) {
  return fs::exists(file) ? std::optional(decode_numbered(read_text_file(file))) : std::nullopt;
}

// The collector tells a machine nothing of a segment whose key it lacks, as after its spool has moved.
Campus completed(Campus campus, const std::optional<Campus>& earlier) {
  if (!campus.is_slice() || !earlier || !keeps_ids(*earlier, campus)) return campus;
  SegmentIds segments = own_segments(campus);
  segments.merge(own_segments(*earlier));
  return Slicer(campus).slice(segments, Slicer(*earlier));
}

Campus slice_of(const Campus& campus, const std::vector<std::string>& segments) {
  const Slicer slicer(campus);
  return slicer.slice(slicer.segments().matching(segments));
}

}  // namespace

StoredCampus::StoredCampus(const fs::path& spool_folder, std::vector<std::string> segments)
    : served_file_(spool_folder / "campus.served"),
      fetched_file_(spool_folder / "campus.numbered"),
      segments_(std::move(segments)),
      served_(read_if_present(served_file_)),
      knows_spool_(served_ || !fs::exists(spool_folder) || fs::is_empty(spool_folder)) {}

Campus StoredCampus::newest(const Deployment& deployment) const {
  Campus campus = deployment.campus();
  std::optional<Campus> other = read_if_present(fetched_file_);
  if (other && other->version > campus.version) std::swap(campus, *other);
  return completed(completed(std::move(campus), served_), other);
}

Campus StoredCampus::cut(const Campus& campus) const {
  std::vector<std::string> segments = segments_;
  for (const SegmentId id : served_ ? own_segments(*served_) : SegmentIds())
    segments.push_back(served_->segments[id].name);
  return campus.is_slice() ? slice_of(completed(campus, served_), segments) : slice_of(campus, segments);
}

Campus StoredCampus::start(const Campus& campus, std::span<const SensorId> ids_in_use) {
  SegmentIds in_use;
  for (const SensorId id : ids_in_use) in_use.insert(campus.sensors[id].segment);
  for (const SegmentId id : in_use) segments_.push_back(campus.segments[id].name);
  Campus slice = cut(campus);
  note_served(slice);
  // 0.7.0 stored every site's names.
  if (const std::optional<Campus> fetched = read_if_present(fetched_file_); fetched && !fetched->is_slice()) {
    const fs::file_time_type fetched_at = fs::last_write_time(fetched_file_);
    note_fetched(cut(*fetched));
    fs::last_write_time(fetched_file_, fetched_at);
  }
  return slice;
}

void StoredCampus::note_served(const Campus& slice) {
  replace_file(served_file_, encode_numbered(slice), Sync::yes);
  served_ = slice;
}

void StoredCampus::note_fetched(const Campus& slice) const {
  replace_file(fetched_file_, encode_numbered(slice), Sync::yes);
}

bool StoredCampus::was_fetched_since(fs::file_time_type time) const {
  return fs::exists(fetched_file_) && fs::last_write_time(fetched_file_) >= time;
}

}  // namespace grove::gateway
